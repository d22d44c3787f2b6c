"""The audit of one region while it runs. It learns what the final audit will: events, requests, cuts, devices."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.durability.asked import Asked, asked_by_hand, asked_unlogged
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.results.stitch import since_seam, stitched
from fairvolt.audit.results.summary import exit_code, summarize
from fairvolt.audit.results.tally import Tally
from fairvolt.cluster.launcher.backlog import is_recorded
from fairvolt.cluster.launcher.live_cuts import LiveCuts, Reports
from fairvolt.grid.block import Block
from fairvolt.record import layout
from fairvolt.record.limits import UNNUMBERED
from fairvolt.record.read import Record, with_late_joiners
from fairvolt.record.rolling import LEAD_IN_TICKS, SHOWN_TICKS, lead_in
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.hearing import CUT_S

_CUT_IS_KNOWN_S = CUT_S + 1  # a grid process writes the report with its next block


class RecordedFleet:
    """The regions as the record has them, with their hosts. Reading one takes reading all, so their audits share it."""

    def __init__(self, out: Path, parts: Collection[int]) -> None:
        self._parts = parts
        self._out, self._written, self.reports = out, list[tuple[int, int]](), Reports(out)
        self._regions: dict[int, tuple[Scenario, Array]] = {}

    def region(self, part: int, least_devices: int) -> tuple[Scenario, Array]:
        logs = [path.stat() for name in (layout.EVENTS, layout.LIMITS) if (path := self._out / name).exists()]
        written, known = [(each.st_ino, each.st_size) for each in logs], self._regions
        if not known or written != self._written or len(known[part][0].devices) < least_devices:
            known.clear()
            record, self._written = Record(self._out), written
            hosts, ids = record.hosts(), record.scenario.devices.id
            assert hosts is not None
            regions = record.regions()
            known |= {each: (regions[each], hosts[ids.searchsorted(regions[each].devices.id)]) for each in self._parts}
        return known[part]


class LiveAudit:
    """An auditor can neither take in a device nor revise the past, so for those it begins again from the record.

    If that `rolls`, it begins from the detail that is left, and forgets its findings each hour, so as not to grow.
    An installation closes the record's open piece. For any other new start it goes on until that piece has closed.
    """

    _at_seam: Findings | None
    _before_seam: list[Findings]
    _sure_until_tick: float

    def __init__(
        self,
        out: Path,
        part: int,
        region: Scenario,
        hosts: Array,
        rolls: bool = False,
        recorded: RecordedFleet | None = None,
    ) -> None:
        self._out, self._part, self._rolls, self._fleet = out, part, rolls, recorded or RecordedFleet(out, [part])
        self._recent: list[Block] = []  # all since a new start became due
        self._next_tick = 0
        self._is_start_due = False
        self._asked: set[Asked] = set()
        self._requests: dict[str, list[Mapping[str, Any]]] = defaultdict(list)  # lines, by device
        self._heard: set[tuple[str, str]] = set()  # devices and requests' ids
        self._versions = np.zeros(0, np.uint32)
        self._cuts = LiveCuts()
        self.starts = self._hour = 0
        self._begin(region, hosts)

    def add(self, event: Event) -> None:
        if event.number == UNNUMBERED or event.number not in self._event_numbers:
            self.auditor.add(event)

    def hear(self, lines: Sequence[Mapping[str, Any]]) -> None:
        """What the operators have logged since the last call."""
        first_lines = []
        for line in lines:
            self._requests[line["device"]].append(line)
            if (request := (line["device"], line["id"])) not in self._heard:
                self._heard.add(request)
                first_lines.append(line)
        self._ask(asked_by_hand(first_lines))

    def feed(self, blocks: Sequence[Block]) -> list[Block]:
        """Reads any that were left out from the record. Returns them as wide as `region`, which may have grown."""
        next_tick, self._next_tick = self._next_tick, blocks[-1].first_tick + len(blocks[-1])
        missed = range(next_tick, blocks[0].first_tick)
        if len(missed):
            self._recent.clear()
        self._recent += blocks
        self._is_start_due |= self._rolls and len(missed) > LEAD_IN_TICKS
        has_grown = blocks[-1].version.shape[1] > len(self.region.devices)
        if has_grown or (self._is_start_due and (missed or is_recorded(self._recent[0], blocks[-1]))):
            self._begin_again()
        else:
            for block in chain(self._recorded(missed) if missed else (), self._widened(blocks)):
                if self._rolls:
                    self._follow_hours(block.first_tick)
                self.auditor.feed(block)
        self._excuse_unlogged(blocks[-1].version[-1])
        widened = self._widened(blocks)
        for link in self._cuts.follow(self._fleet.reports.links(), self.hosts, widened[-1]):
            self._doubt_from(link.tick)
        if not self._is_start_due:
            self._recent.clear()
        return widened

    def findings(self) -> Findings:
        """Without the breaches that a new start, which is due or may soon be, may take back."""
        found = self._of_the_hour()
        # Hosts cannot yet have reported a cut of the last seconds, which would part the group that seems unfair.
        fairness, known_until_s = found.promises["fairness"], self._next_tick / TICKS_PER_S - _CUT_IS_KNOWN_S
        if any(breach.t_s >= known_until_s for breach in fairness.breaches):
            found = replace(found, promises=found.promises | {"fairness": _before(fairness, known_until_s)})
        if self._sure_until_tick == math.inf:
            return found
        until_s = self._sure_until_tick / TICKS_PER_S
        return replace(found, promises={name: _before(tally, until_s) for name, tally in found.promises.items()})

    def _of_the_hour(self) -> Findings:
        found = self.auditor.findings()
        if self._at_seam is None:
            return found
        return replace(stitched([*self._before_seam, since_seam(found, self._at_seam)]), states=found.states)

    def _follow_hours(self, tick: int) -> None:
        """Each has a seam a lead-in before it. What was found until then is kept apart, and goes as the hour begins."""
        if (hour := (tick + LEAD_IN_TICKS) // SHOWN_TICKS) > self._hour:
            self._hour, self._before_seam = hour, [self._of_the_hour()]
            self.auditor.forget_series()
            self._at_seam = self.auditor.take_over({}, tick)
        if self._before_seam and tick // SHOWN_TICKS == hour:
            seam_tick = self._before_seam.pop().ticks
            self._forget_before(seam_tick)
            self.auditor.forget_changes_before(seam_tick)
            self.starts += 1

    def _recorded(self, ticks: range) -> Iterator[Block]:
        record = Record(self._out)
        if not self._rolls:
            return record.blocks(self.region, only_ticks=np.array(ticks))
        pieces = [piece for piece in record.detail[layout.region_prefix(self.region)] if piece.end_tick > ticks.start]
        return record.blocks_of(self.region, pieces, np.array(ticks))

    def _excuse_unlogged(self, versions: Array) -> None:
        """Only a commit shows that a client with no log has asked."""
        before, self._versions = np.pad(self._versions, (0, len(versions) - len(self._versions))), versions
        changed = self.region.devices.name[np.flatnonzero(versions != before)].tolist()
        if not changed:
            return
        found = self.auditor.findings()
        found = replace(found, states={name: found.states[name] for name in changed if name in found.states})
        requests = [line for name in changed for line in self._requests.get(name, ())]
        summary = summarize([found], requests, {"mode": "run", "live": True})
        if self._ask(asked := asked_unlogged(summary["requests"]["unlogged"])) and exit_code(summary) == 1:
            self._doubt_from(min(tick for _, tick, _ in asked))

    def _doubt_from(self, tick: int) -> None:
        self._is_start_due, self._sure_until_tick = True, min(self._sure_until_tick, tick)

    def _begin(self, region: Scenario, hosts: Array) -> None:
        self.region, self.hosts, self.auditor = region, hosts, Auditor(region, hosts, self._cuts.links)
        self.starts, self._is_start_due, self._sure_until_tick = self.starts + 1, False, math.inf
        self._at_seam, self._before_seam = None, []
        self._event_numbers = {event.number for event in region.events}
        self._rows = {name: row for row, name in enumerate(region.devices.name)}
        asked, self._asked = self._asked, set()
        self._ask(list(asked))

    def _begin_again(self) -> None:
        record = Record(self._out)
        region, hosts = self._fleet.region(self._part, max(self._recent[-1].version.shape[1], len(self.region.devices)))
        pieces = lead_in(record.detail[layout.region_prefix(region)], self._recent[0].first_tick)
        first_tick = (pieces or self._recent)[0].first_tick if self._rolls else 0
        self._forget_before(first_tick)
        self._begin(region, hosts)
        self.auditor.begin_at(first_tick)
        self._hour = (self._recent[-1].first_tick + LEAD_IN_TICKS) // SHOWN_TICKS
        for block in record.blocks_of(region, pieces) if self._rolls else record.blocks(region):
            if block.first_tick >= self._recent[0].first_tick:
                break
            self.auditor.feed(block)
        for block in with_late_joiners(iter(self._recent), region):
            self.auditor.feed(block)

    def _forget_before(self, tick: int) -> None:
        self._asked = {asked for asked in self._asked if max(asked[1:]) >= tick}
        for lines in self._requests.values():
            lines[:] = [line for line in lines if line["t_s"] * TICKS_PER_S >= tick]
        self._heard = {(device, line["id"]) for device, lines in self._requests.items() for line in lines}

    def _ask(self, asked: Sequence[Asked]) -> bool:
        """Whether any of them is news."""
        new = set(asked) - self._asked
        self._asked |= new
        for device, *ticks in new:
            if device in self._rows:
                self.auditor.add_request(self._rows[device], *ticks)
        return bool(new)

    def _widened(self, blocks: Sequence[Block]) -> list[Block]:
        whole = blocks[0].version.shape[1] == len(self.region.devices)
        return list(blocks if whole else with_late_joiners(iter(blocks), self.region))


def _before(tally: Tally, t_s: float) -> Tally:
    breaches = [breach for breach in tally.breaches if breach.t_s < t_s]
    return replace(tally, breaches=breaches, counts=Counter({each.rule: tally.counts[each.rule] for each in breaches}))
