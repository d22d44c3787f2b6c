"""Judges a record that rolls, period by period.

Each period has an auditor of its own, which first reads the two minutes before, and then takes over what the last one
remembered. So nothing grows, any process can go on where another was killed, and a new device needs no new start.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.durability.asked import Asked, asked_by_hand, asked_unlogged
from fairvolt.audit.durability.editions import charge_in_same_range, last_edition
from fairvolt.audit.durability.promise import State
from fairvolt.audit.durability.requests import Ledger, Request, parse
from fairvolt.audit.groups.hearing import host_links
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.results.stitch import since_seam
from fairvolt.audit.results.summary import merged, without_deadlines
from fairvolt.audit.results.tally import Breach
from fairvolt.audit.rolling.judged import Judged, read_judged
from fairvolt.audit.stream.stretch import cut
from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.record import layout, rolling
from fairvolt.record.operator_absences import operator_absences
from fairvolt.record.read import Record, with_late_joiners
from fairvolt.record.starts import grid_starts, restores
from fairvolt.units import TICKS_PER_S


class Period(NamedTuple):
    from_tick: int  # where the last one ended
    first_tick: int  # later than that after a hole
    end_tick: int
    unix_s: int  # at its first tick

    @property
    def month(self) -> str:
        return rolling.month_of(self.unix_s)


class RollingRegion:
    def __init__(self, record: Record, number: int) -> None:
        self.record, self.number = record, number
        self.region = region = record.regions()[number]
        self.prefix = layout.region_prefix(region)
        self.detail = record.detail[self.prefix]
        self.end_tick = max((piece.end_tick for piece in self.detail), default=0)
        # That of a later edition begins where the last one's ended.
        self.first_tick: int = record.info.get("first_ticks", {}).get(str(record.info["region_grids"][number]), 0)

    @cached_property
    def blank(self) -> Findings:
        return Auditor(self.region).findings()

    @cached_property
    def earlier_detail(self) -> list[rolling.Piece]:
        """The end of the last edition's record, if that had this region."""
        pieces = rolling.earlier_detail(self.record.folder, self.prefix, self.first_tick)
        block, own = (next(self.record.blocks_of(self.region, some), None) for some in (pieces[-1:], self.detail))
        return pieces if block and own and block.steppers.shape[1] == own.steppers.shape[1] else []

    def read(self, path: Path) -> Judged:
        return read_judged(path, self.blank, self.region.buses.name)

    def periods(self, from_tick: int, until_tick: int) -> Iterator[Period]:
        """Those that the detail holds between these ticks. None runs into another month."""
        from_tick = max(from_tick, self.first_tick)
        while coming := [piece for piece in self.detail if from_tick < piece.end_tick]:
            if (first_tick := max(from_tick, coming[0].first_tick)) >= until_tick:
                return
            unix_s = coming[0].unix_s_at(first_tick)
            ends = [first_tick - first_tick % rolling.PERIOD_TICKS + rolling.PERIOD_TICKS, until_tick]
            next_month_s = rolling.next_month_s(unix_s)
            for piece in coming:
                if (
                    first_tick
                    < (tick := piece.first_tick + max(next_month_s - piece.unix_s, 0) * TICKS_PER_S)
                    < piece.end_tick
                ):
                    ends.append(tick)
            end_tick = min(*ends, max(piece.end_tick for piece in coming if piece.first_tick < min(ends)))
            yield Period(from_tick, first_tick, end_tick, unix_s)
            from_tick = end_tick

    def judge(self, period: Period, before: Judged, sink: Callable[[Block], None] = lambda _: None) -> Judged:
        """`sink` gets each of the period's blocks."""
        audit = _PeriodAudit(self, period, before)
        judged = audit.run([], sink)
        is_broken = any(tally.counts for tally in judged.findings.promises.values())
        if is_broken and (unlogged := audit.unlogged + audit.unlogged_just_after()):
            judged = audit.run(asked_unlogged(unlogged), lambda _: None)
        return judged


class _PeriodAudit:
    def __init__(self, own: RollingRegion, period: Period, before: Judged) -> None:
        self._record, self._region, self._period, self._before = own.record, own.region, period, before
        self._number = own.number
        self._rows = {name: row for row, name in enumerate(own.region.devices.name)}
        within = [each for each in own.detail if period.from_tick <= each.first_tick < period.end_tick]
        # On lost data, a grid process replays the last edition's ticks until its hosts tell it the time.
        since_first = [each for each in own.detail if each.end_tick > own.first_tick]
        if period.from_tick < own.first_tick + rolling.LEAD_IN_TICKS:
            since_first = own.earlier_detail + since_first
        self._edition_tick = own.first_tick
        self._pieces = rolling.lead_in(since_first, period.from_tick) + within
        self._first_tick = first_tick = self._pieces[0].first_tick
        self._restores = restores(own.record.info, own.number)
        if first_tick < own.first_tick and (earlier := last_edition(own.record, own.first_tick)):
            self._restores += restores(earlier.info)
        logged = range(first_tick, period.end_tick + rolling.GRACE_TICKS)
        self._lines = [
            line for line in own.record.requests(logged) if str(line.get("device")) in self._rows and _is_sound(line)
        ]
        self._links = host_links(own.record.hearing_of(own.number, logged))
        self.unlogged: list[dict] = []  # in the lead-in, too
        self._grace = [each for each in own.detail if each.end_tick >= period.end_tick and each.first_tick in logged]

    def unlogged_just_after(self) -> list[dict]:
        """A change ramps its device before it is committed, and nothing else tells of one that is not logged."""
        ticks, changes = np.arange(-1, rolling.GRACE_TICKS) + self._period.end_tick, []
        logged = {(each.device, each.answer.version) for each in parse(self._lines) if each.answer}
        for old, new in pairwise(self._record.blocks_of(self._region, self._grace, ticks)):
            for row in np.flatnonzero(new.version[0] > old.version[0]):
                if (name := self._region.devices.name[row], new.version[0, row]) not in logged:
                    changes.append({"device": name, "t_s": new.first_tick / TICKS_PER_S})
        return changes

    def run(self, unlogged: list[Asked], sink: Callable[[Block], None]) -> Judged:
        period, auditor = self._period, self._auditor(unlogged)
        at_seam, first, breaches, breach_ticks, audited_ticks, messages = None, None, 0, [], 0, 0
        is_led_in = period.from_tick == self._edition_tick
        for block in self._blocks():
            first = first or block
            is_led_in |= block.first_tick + len(block) == period.from_tick
            if at_seam is None and block.first_tick >= period.from_tick:
                at_seam = auditor.take_over(self._before.memory, period.from_tick)
            auditor.feed(block)
            if at_seam is not None:
                sink(block)
                audited_ticks, messages = audited_ticks + len(block), messages + int(block.messages.sum())
                breach_ticks += [block.first_tick] * (breaches < (breaches := auditor.breaches))
        at_seam = at_seam or auditor.take_over(self._before.memory, period.from_tick)
        auditor.end_period(period.end_tick)
        breach_ticks += [period.end_tick] * (breaches < auditor.breaches)
        at_end = auditor.findings()
        if not is_led_in:
            detail = "the ticks just before were judged, and were gone when those that follow them were"
            at_end.record.add(Breach("seam unjudged", period.from_tick / TICKS_PER_S, detail))
        if 0 < self._first_tick == self._edition_tick == period.from_tick and (at_end.spells.first_until >= 0).any():
            detail = "an excursion may have begun under the last edition, whose record does not lead up to this one"
            at_end.promises["voltage"].doubt(Breach("late", period.from_tick / TICKS_PER_S, detail))

        requests = [each for each in parse(self._lines) if each.last_logged_s * TICKS_PER_S >= self._first_tick]
        ledger = Ledger(False, period.end_tick, period.from_tick)
        if first:
            kva = dict(zip(at_end.devices, at_end.kva.tolist(), strict=True))
            ledger.judge(requests, self._states(first, at_end.states, requests), kva, lambda _: self._restores)
        self.unlogged = [{"device": device, "t_s": tick / TICKS_PER_S} for device, tick in ledger.unlogged]
        own_unlogged = [change for change in self.unlogged if change["t_s"] >= period.from_tick / TICKS_PER_S]
        breach_ticks += [round(each.t_s * TICKS_PER_S) for each in ledger.safety.breaches + ledger.durability.breaches]
        return Judged(
            _of_the_period(at_end, at_seam, ledger),
            audited_ticks,
            messages,
            _counted(requests, period) + Counter(unlogged_changes=len(own_unlogged)),
            own_unlogged,
            auditor.memory(),
            [tick for tick in self._before.breach_ticks if tick > self._first_tick - rolling.LEAD_IN_TICKS]
            + breach_ticks,
            month=period.month,
            spans=[(period.from_tick, period.end_tick)],
        )

    def _auditor(self, unlogged: list[Asked]) -> Auditor:
        hosts, ids = self._record.hosts(), self._record.scenario.devices.id
        own_hosts = None if hosts is None else hosts[ids.searchsorted(self._region.devices.id)]
        auditor = Auditor(self._region, own_hosts, self._links)
        auditor.begin_at(self._first_tick, self._before.memory)
        auditor.note_grid_starts(grid_starts(self._record.info, self._number))
        auditor.note_restores(self._restores)
        auditor.note_operator_absences(operator_absences(self._record))
        auditor.note_edition(tick := self._edition_tick)
        if tick and self._first_tick <= tick:
            auditor.note_new_ranges(tick, charge_in_same_range(last_edition(self._record, tick), self._region))
        for device, tick, commit_tick in asked_by_hand(self._lines) + unlogged:
            if max(tick, commit_tick) >= self._first_tick:
                auditor.add_request(self._rows[device], tick, commit_tick)
        return auditor

    def _blocks(self) -> Iterator[Block]:
        """None lies across an end of the period."""
        blocks = self._record.blocks_of(self._region, self._pieces)
        for block in with_late_joiners(blocks, self._region) if self._first_tick < self._edition_tick else blocks:
            seam, end = np.clip(
                np.array([self._period.from_tick, self._period.end_tick]) - block.first_tick, 0, len(block)
            ).tolist()
            yield from filter(len, (cut(block, 0, seam), cut(block, seam, end)))

    def _states(self, first: Block, seen: dict[str, list[State]], requests: list[Request]) -> dict[str, list[State]]:
        """What came before the lead-in is like a break in the record: a request may repeat one of that time."""
        states = {}
        for name in seen.keys() | {request.device for request in requests}:
            held = State(
                0, *(column[0, self._rows[name]].item() for column in (first.version, first.scale, first.enrolled))
            )
            states[name] = [replace(held, unseen_from=0 if held.version else None), *seen.get(name, [])[1:]]
        return states


def _is_sound(line: dict[str, Any]) -> bool:
    """Anybody's client may log there, and its slip must not stop the audit. Its change then counts as not logged."""
    try:
        return math.isfinite(parse([line])[0].sent_s)
    except InputError:
        return False


def _of_the_period(at_end: Findings, at_seam: Findings, ledger: Ledger) -> Findings:
    """Machines that fall behind leave this period's deadlines unproven, and no other's."""
    found, behind = since_seam(at_end, at_seam), at_end.real_time.breaches
    promises = found.promises | {
        "safety": merged([found.promises["safety"], ledger.safety]),
        "durability": merged([found.promises["durability"], ledger.durability]),
    }
    if behind:
        promises = {name: without_deadlines(name, tally, behind) for name, tally in promises.items()}
    spent = replace(found.spent, messages=found.spent.messages[:0])
    return replace(found, promises=promises, real_time=at_end.real_time, spent=spent, states={})


def _counted(requests: list[Request], period: Period) -> Counter[str]:
    ticks, counts = range(period.from_tick, period.end_tick), Counter[str]()
    for request in requests:
        if max(round(request.sent_s * TICKS_PER_S), 0) in ticks:
            counts.update(sent=1, scripted=int(request.is_scripted))
        if request.answer:
            counts["acknowledged"] += request.answer.tick in ticks
        elif request.refused:
            counts["refused"] += round(request.last_logged_s * TICKS_PER_S) in ticks
    return counts
