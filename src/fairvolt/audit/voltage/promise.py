"""Promise 2: a bus is out of band for at most 10 s in one spell or one calm minute, or has a right verdict."""

from collections import Counter
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS, Grouping, Groups
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import EXCUSE_TICKS, Plant
from fairvolt.audit.physics.prospects import Prospects
from fairvolt.audit.physics.shocks import Shocks
from fairvolt.audit.results.tally import Breach, Tally, counted, names
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.elsewhere import Elsewhere, Enough
from fairvolt.audit.voltage.held_buses import NONE_HELD_TICKS
from fairvolt.audit.voltage.overdue import (
    BROKEN,
    CONFLICT,
    HELD,
    PAUSED,
    SHORT,
    UNCORROBORATED,
    UNDECIDED,
    Overdue,
    Verdict,
)
from fairvolt.audit.voltage.rulings import Ruling, Rulings, out_of_band
from fairvolt.audit.voltage.short_spells import MINUTE_TICKS, ShortSpells
from fairvolt.audit.voltage.spell_clocks import STAY_TICKS, SpellClocks, history_of
from fairvolt.audit.voltage.verdicts import Judge
from fairvolt.units import TICKS_PER_S, Array

_COME_BACK_TICKS = 20 * TICKS_PER_S
_LONGEST_CONFLICT_TICKS = 120 * TICKS_PER_S  # journal/decisions/a-deadline-for-conflicts.md
_COMMANDS_KEPT_TICKS = 60 * TICKS_PER_S
_EXACT_BREACHES = 200
_MAX_SHORT_LISTED = 10
_REEXAMINE_TICKS = 5 * TICKS_PER_S
_MAX_CASES_ONCE_BROKEN = 64
_RULES = {SHORT: "not at limit", HELD: "reserve spent in vain", BROKEN: "late"}  # else the verdict's own name


@dataclass(frozen=True)
class Extreme:
    v_pu: float
    bus: str | None = None
    t_s: float | None = None


@dataclass(frozen=True)
class Spells:
    longest_s: float
    longest_with_capacity_s: float
    to_limit_s: float | None
    out_of_band_bus_s: float
    lowest: Extreme
    highest: Extreme
    rulings: list[Ruling]
    rulings_left_out: bool
    verdicts: Counter[str]  # group-ticks
    buses_out_now: int
    # For each bus, or -1, so that the audits of a run's parts can be joined:
    open_since: Array  # the first tick of its spell that has not ended
    first_until: Array  # the last tick out of the spell that it was in when the audit began


class Voltage:
    lasting = ("_start", "_due_from", "_limit_at", "_fixable_at", "_lacking", "_short")

    def __init__(
        self, plant: Plant, grouping: Grouping, shocks: Shocks, prospects: Prospects, paused_until: Array
    ) -> None:
        """`paused_until` is kept up to date by the caller."""
        self.tally, self._paused_until = Tally(), paused_until
        self.doubted = np.zeros(len(plant.kind), bool)  # devices that a verdict of this stretch wants at their limit
        self.hearsay_until = np.full(len(paused_until), -1)  # as in `Orders`
        self.buses_out = 0  # the most at any tick of this stretch
        self._plant, self._shocks, self._prospects = plant, shocks, prospects
        self._judge, self._elsewhere = Judge(plant, grouping, prospects), Elsewhere(plant)
        buses = len(plant.scenario.buses)
        self._open = np.zeros(buses, bool)
        self._side = np.zeros(buses, np.int8)
        self._start, self._due_from, self._last_out, self._limit_at, self._fixable_at = np.full((5, buses), -1)
        self._sums = ShortSpells(plant.zone_of_bus)
        self._returned_at = np.full(buses, -NEVER)  # from a conflict: the first time within a minute
        self._lacking = np.zeros(buses, bool)  # this spell has been short of capacity, or in a conflict beyond fixing
        self._short = np.zeros(buses, bool)
        self._answered = np.zeros(buses, bool)  # on its present side, its group has done what could be done
        self._commands: dict[int, tuple[Array, Array]] = {}
        self._longest_ticks = np.full(3, -1)  # of any spell, of one with capacity, and to a short group's limit
        self._out_ticks = 0
        self._began_at, self._first_until = NEVER, np.full(buses, -1)
        self._last_tick = -1
        self._lowest, self._highest = Extreme(np.inf), Extreme(-np.inf)
        self._rulings = Rulings()
        self._verdicts: Counter[str] = Counter()
        self._wrong: dict[tuple[int, int, int], Verdict] = {}
        self._groups_at_limit: dict[int, Array] = {}  # of this stretch, for each way

    def forget_extremes(self) -> None:
        self._longest_ticks, self._lowest, self._highest = np.full(3, -1), Extreme(np.inf), Extreme(-np.inf)
        self._rulings, self._wrong = Rulings(), {}

    def note_wires(self) -> None:
        self._sums.zone_of_bus = self._plant.zone_of_bus
        self._judge.note_wires()

    def feed(self, stretch: Stretch, last_shock: Array) -> None:
        plant, voltages = self._plant, stretch.voltages
        self._began_at, self._last_tick = min(self._began_at, stretch.first_tick), int(stretch.ticks[-1])
        self._lowest = self._further(self._lowest, stretch, voltages.lowest_pu, -1)
        self._highest = self._further(self._highest, stretch, voltages.highest_pu, 1)
        self.doubted, self.buses_out = np.zeros(len(self.doubted), bool), 0
        if stretch.first_tick % _REEXAMINE_TICKS == 0 or stretch.first_tick == stretch.groups.tick:
            self._wrong = {}
        if not self.tally.exercised:
            self.tally.exercised = bool((plant.side_of(voltages.bare_pu) * plant.scenario.buses.watched).any())
        if not (voltages.any_out or np.count_nonzero(self._open)):
            return
        (columns,) = (
            self._open | (voltages.lowest_pu < plant.low_pu) | (voltages.highest_pu > plant.high_pu)
        ).nonzero()
        self.tally.exercised = True
        self._judge.begin(stretch, columns)
        self._groups_at_limit = {}
        sides = plant.side_of(voltages.judged_pu.take(columns, axis=1))
        times = self._start, self._due_from, self._last_out, self._first_until, self._limit_at
        clocks = SpellClocks(self._open, self._side, self._answered, *times, self._shocks.of_bus, self._sums.over_since)
        low, high, inside = np.empty((3, len(columns)), np.intp)
        for at, tick in enumerate(stretch.ticks.tolist()):
            lows, highs, insides, falls_due = clocks.advance(
                tick, self._began_at, columns, sides[at], low, high, inside
            )
            self._out_ticks, self.buses_out = self._out_ticks + lows + highs, max(self.buses_out, lows + highs)
            if falls_due:
                self._commands[tick] = stretch.block.cmd_kw[at].copy(), stretch.block.cmd_kvar[at].copy()
            for way, out, opposite in ((1, low[:lows], high[:highs]), (-1, high[:highs], low[:lows])):
                if len(out):
                    self._sums.add(tick, out, self._paused_until, last_shock[at])
                    self._judge_side(stretch, at, clocks, way, out, opposite)
            if len(back := inside[:insides]):
                self._note_returns(stretch, at, back)
                self._close(stretch, at, back[self._last_out[back] <= tick - STAY_TICKS])
        self._commands = {t: c for t, c in self._commands.items() if t > stretch.first_tick - _COMMANDS_KEPT_TICKS}
        if stretch.ticks[-1] == self._plant.scenario.ticks - 1:
            self._give_up_on_conflicts(stretch.groups, NEVER, "had not come back at the end")
        else:
            how = f"had not come back after {_LONGEST_CONFLICT_TICKS // TICKS_PER_S} s"
            self._give_up_on_conflicts(stretch.groups, self._last_tick - _LONGEST_CONFLICT_TICKS, how)

    def _give_up_on_conflicts(self, groups: Groups, owed_before_tick: int, how: str) -> None:
        """A conflict that goes on is then judged anew."""
        (owed,) = (self._open & (self._fixable_at >= 0) & (self._fixable_at < owed_before_tick)).nonzero()
        self._never_back(groups, owed, how)
        self._fixable_at[owed] = -1

    def spells(self) -> Spells:
        longest, with_capacity, to_limit = (self._longest_with(np.flatnonzero(self._open)) / TICKS_PER_S).tolist()
        out_s = self._out_ticks / TICKS_PER_S
        return Spells(
            max(longest, 0),
            max(with_capacity, 0),
            None if to_limit < 0 else to_limit,
            out_s,
            self._lowest,
            self._highest,
            [*self._rulings.listed],
            self._rulings.left_out,
            self._verdicts.copy(),
            int(np.count_nonzero(self._open & (self._last_out == self._last_tick))),
            np.where(self._open, self._start, -1),
            self._first_until.copy(),
        )

    def _further(self, old: Extreme, stretch: Stretch, extremes_pu: Array, way: int) -> Extreme:
        watched = self._plant.scenario.buses.watched
        if not len(further := ((extremes_pu > old.v_pu if way > 0 else extremes_pu < old.v_pu) & watched).nonzero()[0]):
            return old
        bus = further[(way * extremes_pu[further]).argmax()]
        tick = stretch.first_tick + int((way * stretch.voltages.judged_pu[:, bus]).argmax())
        return Extreme(float(extremes_pu[bus]), self._plant.scenario.buses.name[bus], tick / TICKS_PER_S)

    def _judge_side(
        self, stretch: Stretch, at: int, clocks: SpellClocks, way: int, out: Array, opposite: Array
    ) -> None:
        tick, of_bus, limits = stretch.first_tick + at, stretch.groups.of_bus, self._at_limit(stretch, way)
        at_limit, overdue = limits[0, at].copy(), np.empty(len(out), np.intp)
        if not len(overdue := overdue[: clocks.find_overdue(tick, out, of_bus, at_limit, limits[1, at], overdue)]):
            return
        if np.count_nonzero(paused := self._paused_until[overdue] > tick):
            self._judge_overdue(stretch, at, overdue[paused], way, Verdict(PAUSED, True))
            if (self.hearsay_until[overdue[paused]] > tick).any():
                detail = "only its controllers say so: no acknowledgment of that pause is in the record"
                self.tally.doubt(Breach(PAUSED, tick / TICKS_PER_S, detail))
            overdue = overdue[~paused]
        if len(overdue):
            if np.count_nonzero(at_limit):
                at_limit[of_bus[opposite]] = False
                overdue = self._without_the_plain(stretch, at, overdue, at_limit)
            self._judge_overdue(stretch, at, overdue, way)

    def _at_limit(self, stretch: Stretch, way: int) -> Array:
        """(there and on its way, ticks, groups), with a last column for no group."""
        if way not in self._groups_at_limit:
            spans = stretch.outputs.arrived, stretch.outputs.arriving
            each = stretch.groups.reduce(np.minimum, np.array([span.at_limit(way) for span in spans]))
            self._groups_at_limit[way] = np.concatenate([each, np.zeros((*each.shape[:2], 1), bool)], axis=2)
        return self._groups_at_limit[way]

    def _note_returns(self, stretch: Stretch, at: int, back: Array) -> None:
        """Control has answered if it holds a bus in, and took no longer than its radio and its inverters need."""
        if not len(back := back[~self._answered[back]]):
            return
        back = back[self._plant.side_of(stretch.voltages.bare_pu[at, back]) == self._side[back]]
        plant, groups, block = self._plant, stretch.groups, stretch.block
        for since in self._commands.keys() & self._due_from[back].tolist():
            buses, (kw, kvar) = back[self._due_from[back] == since], self._commands[since]
            way_kw = np.maximum(abs(block.cmd_kw[at] - kw), abs(block.cmd_kvar[at] - kvar))
            # Short of its limit, an output that is driven at full ramp is only one lag behind.
            prompt_s = EXCUSE_TICKS / TICKS_PER_S + plant.settle_s(block.scale[at], way_kw, lags=1)
            settle_s = np.minimum(plant.settle_s(block.scale[at]), prompt_s)
            needed_s = np.r_[groups.crossing_s + groups.reduce(np.maximum, settle_s), 0][groups.of_bus[buses]]
            self._answered[buses] = self._last_out[buses] - since < needed_s * TICKS_PER_S

    def _without_the_plain(self, stretch: Stretch, at: int, overdue: Array, at_limit: Array) -> Array:
        """Groups at their limit are short of capacity. A silent zone makes thousands, so only the worst are listed."""
        group = stretch.groups.of_bus[overdue]
        plain = at_limit[group]
        self._short[overdue[plain]] = self._lacking[overdue[plain]] = True
        if np.count_nonzero(at_limit) <= _MAX_SHORT_LISTED:
            return overdue
        worst_first = group[plain][
            np.argsort(-abs(stretch.voltages.judged_pu[at, overdue[plain]] - self._plant.middle_pu))
        ]
        unlisted = worst_first[np.sort(np.unique(worst_first, return_index=True)[1])[_MAX_SHORT_LISTED:]]
        members = np.flatnonzero(stretch.groups.member)
        if len(unlisted) and (held := self._prospects.held.of(stretch, at, members, NONE_HELD_TICKS)):
            # For a held bus the limit is the wrong place to be.
            suspects = unlisted[np.isin(unlisted, group[held.side[overdue] != 0])]
            unlisted = np.setdiff1d(unlisted, suspects[:_MAX_SHORT_LISTED])
        self._verdicts[SHORT] += len(unlisted)
        self._rulings.left_out |= bool(len(unlisted))
        return overdue[~np.isin(group, unlisted)] if len(unlisted) else overdue

    def _judge_overdue(
        self, stretch: Stretch, at: int, overdue: Array, side: int, given: Verdict | None = None
    ) -> None:
        tick, group_of = stretch.first_tick + at, stretch.groups.of_bus[overdue]
        owner = np.where(group_of < 0, -2 - self._plant.zone_of_bus[overdue], group_of)  # or else its zone
        order = np.lexsort((side * stretch.voltages.judged_pu[at, overdue], owner))
        overdue, owner = overdue[order], owner[order]
        for first, stop in pairwise([0, *((owner[1:] != owner[:-1]).nonzero()[0] + 1).tolist(), len(owner)]):
            buses = overdue[first:stop]
            group = int(stretch.groups.of_bus[buses[0]])
            since, shocked_at, all_short = history_of(buses, self._due_from, self._shocks.of_bus, self._short)
            added_up = tick - since < DEADLINE_TICKS
            elapsed_s = max(tick - since, DEADLINE_TICKS) / TICKS_PER_S
            calm_s = np.float64(tick - shocked_at) / TICKS_PER_S
            then = None if added_up else self._commands.get(since)
            past = self._fixable_at, added_up, all_short
            case = Overdue(stretch, at, group, side, buses, elapsed_s, calm_s, then, *past)
            # After many breaches only the counts are at stake, so a wrong verdict stands for a few seconds.
            verdict = given or self._wrong.get((group, case.zone, side))
            if verdict is None and len(self._wrong) >= _MAX_CASES_ONCE_BROKEN:
                self.tally.count("not examined")
                continue
            for part, found in [(case, verdict)] if verdict else self._judge.verdicts(case, self.tally.broken_in_reach):
                if found.right is False and not found.out_of_reach and self.tally.counts.total() > _EXACT_BREACHES:
                    self._wrong[group, case.zone, side] = found
                self._apply(part, self._owe(part, found) if found.name == CONFLICT else found)

    def _owe(self, case: Overdue, verdict: Verdict) -> Verdict:
        """A conflict is right if its buses come back, but not over and over."""
        if verdict.right is None:
            owed = case.buses if verdict.owed is None else verdict.owed
            self._fixable_at[owed[self._fixable_at[owed] < 0]], self._lacking[owed] = case.tick, False
        owed = case.buses[self._fixable_at[case.buses] >= 0]
        returned_at = self._returned_at[owed]
        if ((self._sums.over_since[owed] > returned_at) & (returned_at > case.tick - MINUTE_TICKS)).any():
            return Verdict(CONFLICT, False, "they came back from a conflict, and did not stay")
        return verdict

    def _apply(self, case: Overdue, verdict: Verdict) -> None:
        buses, groups, tick, scenario = case.buses, case.stretch.groups, case.tick, self._plant.scenario
        zone, group = groups.title(case.group) if case.group >= 0 else ((*scenario.zones, "")[case.zone], "")
        worst_pu, t_s = float(case.v_pu[buses[0]]), tick / TICKS_PER_S
        is_shown = verdict.name == UNDECIDED or verdict.right is False
        bus_names = names(scenario.buses.name, buses) if is_shown else ()
        if verdict.name == SHORT:
            self._short[buses] = self._lacking[buses] = True
        if verdict.name == PAUSED:
            self._fixable_at[buses] = -1
        if verdict.name in (CONFLICT, HELD, PAUSED) and verdict.right is True:  # beyond help
            self._lacking[buses[self._fixable_at[buses] < 0]] = True
        if verdict.name == UNCORROBORATED:
            self.doubted[verdict.devices] = True
        if verdict.name == UNDECIDED:
            self.tally.doubt(Breach(UNDECIDED, t_s, verdict.detail, zone, group, (), bus_names, bus_count=len(buses)))
            return
        if verdict.right is False:
            rule = (
                "out too often" if case.added_up and verdict.name == BROKEN else _RULES.get(verdict.name, verdict.name)
            )
            self.tally.count(rule, 1, verdict.out_of_reach)
            if self.tally.wants(rule, group or zone, verdict.out_of_reach):
                span = "over 10 s in one minute" if case.added_up else f"{case.elapsed_s:.1f} s"
                state = f"{counted(len(buses), 'bus', 'buses')} out of band for {span}, the worst at {worst_pu:.4f} pu"
                rows = buses[:0] if verdict.devices is None else verdict.devices
                crossing_s = float(groups.crossing_s[case.group]) if group else None
                detail = f"{state}{f', held by {verdict.holder}' * bool(verdict.holder)}; {verdict.detail}"
                who = zone, group, names(scenario.devices.name, rows), bus_names
                self.tally.show(
                    Breach(rule, t_s, detail, *who, crossing_s, verdict.out_of_reach, len(buses), len(rows))
                )
        if right := verdict.right is not False:
            self._answered[buses] = True
        self._verdicts[verdict.name] += 1
        enough = self._elsewhere.enough(case) if right and verdict.name in (SHORT, HELD) else Enough()
        near = groups.buses(case.group) if case.group >= 0 else np.sort(buses)
        near = near[(self._last_out[near] == tick) & (self._side[near] == case.side)]
        out = out_of_band(near, case.v_pu, t_s, buses)
        where = zone, group, t_s, (tick + 1) / TICKS_PER_S, out, scenario.buses.name
        why = verdict.holder, enough.cut_off, enough.enough_with
        self._rulings.add(Ruling(verdict.name, right, *where, *why, case.side < 0, case.added_up))

    def _close(self, stretch: Stretch, at: int, ended: Array) -> None:
        if not len(ended):
            return
        # Buses that took long to come back from a conflict did so by the weather's doing, unless it still stands.
        slow = ended[
            (self._fixable_at[ended] >= 0) & (self._last_out[ended] - self._fixable_at[ended] >= _COME_BACK_TICKS)
        ]
        for group in np.unique(stretch.groups.of_bus[slow]) if len(slow) else ():
            if group < 0 or not self._prospects.conflict(
                stretch, at, stretch.groups.rows(group), stretch.groups.buses(group)
            ):
                self._never_back(
                    stretch.groups, slow[stretch.groups.of_bus[slow] == group], "came back only when it passed"
                )
        returned = ended[
            (self._fixable_at[ended] >= 0) & (self._returned_at[ended] <= stretch.first_tick - MINUTE_TICKS)
        ]
        self._returned_at[returned] = self._last_out[returned]
        self._longest_ticks = self._longest_with(ended)
        self._open[ended] = self._lacking[ended] = self._short[ended] = False
        self._limit_at[ended] = self._fixable_at[ended] = -1

    def _never_back(self, groups: Groups, buses: Array, how: str) -> None:
        for group in np.unique(groups.of_bus[buses]) if len(buses) else ():
            own = buses[groups.of_bus[buses] == group]
            zone, title = groups.title(group) if group >= 0 else ("", "")
            t_s = int(self._fixable_at[own].min()) / TICKS_PER_S
            count = counted(len(own), "bus", "buses")
            detail = f"{count} in a conflict, which an unequal dispatch would ease or bring back, {how}"
            bus_names = names(self._plant.scenario.buses.name, own)
            self.tally.add(Breach(CONFLICT, t_s, detail, zone, title, (), bus_names, bus_count=len(own)))
            self._rulings.overturn_conflicts(zone, t_s)

    def _longest_with(self, buses: Array) -> Array:
        ticks = self._last_out[buses] + 1 - self._start[buses]
        to_limit = np.where(self._limit_at[buses] < 0, ticks, self._limit_at[buses] - self._start[buses])
        spans = ticks, ticks[~self._lacking[buses]], to_limit[self._short[buses]]
        return np.maximum(self._longest_ticks, [span.max(initial=-1) for span in spans])
