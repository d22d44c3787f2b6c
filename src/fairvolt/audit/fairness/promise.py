"""Promise 3: from 30 s after its last shock and its last change, a group shares one ratio to within 0.02."""

from collections import Counter
from copy import deepcopy
from dataclasses import dataclass
from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.array_types import IndexTable
from fairvolt.audit.fairness.excuses import Excused, Excuses
from fairvolt.audit.fairness.ramps import Ramps
from fairvolt.audit.fairness.ratio_table import TOLERANCE
from fairvolt.audit.fairness.ratios import Span
from fairvolt.audit.groups.grouping import DEADLINE_TICKS, Groups
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import EXCUSE_TICKS, Plant
from fairvolt.audit.physics.prospects import Prospects
from fairvolt.audit.physics.shocks import SETTLE_TICKS
from fairvolt.audit.results.tally import Breach, Tally, names
from fairvolt.audit.stream.columns import Truths
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import Flags, Indices, array_of, kernel
from fairvolt.units import TICKS_PER_S, Array

_WIDTH = 2 * TOLERANCE
_MAX_CASES_ONCE_BROKEN = 64
_REEXAMINE_TICKS = 5 * TICKS_PER_S
_FEW = 0.1  # of a group's devices
_FRESH = dict.fromkeys(("conflict_at", "misled", "first_churn", "last_churn"), -NEVER) | {"examine_at": 0}
_CLOCKS = np.dtype([(name, int) for name in ("since", "last_fair", *_FRESH)])


@dataclass(frozen=True)
class Shares:
    """Arrays have a value for each of the scenario's zones."""

    ticks_to_fair: Array
    group_ticks: Array
    fair_group_ticks: Array
    crossing_s: Array
    unfair_now: Array  # a group of the zone was unfair at the last tick
    overdue_now: Array  # and fairness was due
    counts: Counter[str]  # of device-ticks and group-ticks: excused, and in all


def bounds(groups: Groups, span: Span) -> tuple[Array, Array]:
    """(ticks, groups): the ratios that every device's output fits."""
    return groups.reduce(np.maximum, span.low), groups.reduce(np.minimum, span.high)


class Fairness:
    lasting = ("_times",)

    def __init__(self, plant: Plant, groups: Groups, prospects: Prospects) -> None:
        self.tally, self._prospects = Tally(), prospects
        self._plant, self._groups, self._excuses = plant, groups, Excuses(plant)
        self._clocks = np.zeros(0, _CLOCKS)
        self._powered = self._powered_in_company = np.zeros(0, int)
        self._misled, self._ramps = np.zeros(len(plant.kind), bool), Ramps(plant)
        self._in_conflict_kw = np.zeros((2, len(plant.kind)), np.float32)  # and kvar: its commands when last in one
        zones = len(plant.scenario.zones)
        self._ticks_to_fair, self._group_ticks, self._fair_ticks = np.zeros((3, zones), np.int64)
        self._crossing_s, self._largest = np.zeros(zones), np.zeros(zones, int)
        self._unfair_now, self._overdue_now = np.zeros((2, zones), bool)
        self.reported_at = np.full(zones + 1, -NEVER)  # when each zone is told of the switchings so far
        self._measured: Groups | None = None
        self._counts: Counter[str] = Counter()

    def feed(self, stretch: Stretch, last_shock: Array, doubted: Array) -> Array:
        """(ticks, groups): whether each is fair, with nothing excused."""
        groups = stretch.groups
        if groups is not self._groups:
            self._regroup(groups, stretch.first_tick)
        if stretch.first_tick - groups.tick >= TICKS_PER_S and self._measured is not groups:
            self._measure_crossing(groups)
        clocks = self._clocks
        if np.count_nonzero(newly := stretch.misled & ~self._misled):
            clocks["misled"][groups.reduce(np.maximum, newly)] = stretch.first_tick
        self._misled = (self._misled | newly) & stretch.standing.faulty
        since = np.maximum(last_shock.take(groups.zone, axis=1), clocks["since"])
        due = self._due(stretch, since)
        fair = np.ones(since.shape, bool)
        if stretch.active.any():
            span = stretch.outputs.exact
            low, high = bounds(groups, span)
            fair = low - high <= _WIDTH
            all_fair = np.count_nonzero(fair) == fair.size
            excused = self._excuses.feed(stretch, span if all_fair else stretch.outputs.settled, doubted, not all_fair)
            if not all_fair:
                bound = groups.spread(due, False)
                span = self._ramps.credited(stretch, bound if excused is None else bound & ~excused.any_reason)
                fair = np.subtract(*bounds(groups, span)) <= _WIDTH
            self._judge(stretch, since, due, fair, _not_zero(low, high), excused, span)
        else:
            self._excuses.note_idle(stretch)

        self._unfair_now[:] = self._overdue_now[:] = False
        zones = _Zones(self._ticks_to_fair, self._group_ticks, self._fair_ticks, self._unfair_now, self._overdue_now)
        of_groups = groups.zone.astype(np.intp), groups.size, clocks
        due_ticks, member_ticks = _count(*of_groups, stretch.first_tick, since, due, fair, zones)
        self._counts["due"] += due_ticks
        self._counts["in_a_group"] += member_ticks
        return fair

    def doubt_beside(self, stretch: Stretch, on_its_word: Array) -> None:
        """These stand aside, and only their own word says that they may. That matters once their zone is at work."""
        if np.count_nonzero(on_its_word):
            scenario, t_s = self._plant.scenario, stretch.first_tick / TICKS_PER_S
            at_work = scenario.devices.zone[stretch.active & stretch.groups.member]
            if len(rows := np.flatnonzero(on_its_word & np.isin(scenario.devices.zone, at_work))):
                detail = "a controller says that it is paused, but no acknowledgment of that order is in the record"
                self.tally.doubt(Breach("unfair", t_s, detail, devices=names(scenario.devices.name, rows)))

    @property
    def _times(self) -> Array:
        """For each device, when its group was last disturbed, and last fair."""
        return self._groups.spread(np.array([self._clocks["since"], self._clocks["last_fair"]]), NEVER)

    @_times.setter
    def _times(self, times: Array) -> None:
        for name, ticks in zip(("since", "last_fair"), times[:, self._groups.first], strict=True):
            self._clocks[name] = np.where(ticks < NEVER, ticks, self._clocks[name])

    def forget_extremes(self) -> None:
        self._ticks_to_fair[:] = 0

    def shares(self) -> Shares:
        ticks = self._ticks_to_fair, self._group_ticks, self._fair_ticks
        return deepcopy(Shares(*ticks, self._crossing_s, self._unfair_now, self._overdue_now, self._counts))

    def _due(self, stretch: Stretch, since: Array) -> Array:
        return stretch.ticks[:, None] - np.maximum(since, self.reported_at[stretch.groups.zone]) >= SETTLE_TICKS

    def _regroup(self, groups: Groups, tick: int) -> None:
        """A few devices that keep coming and going put the deadline off for 30 s in all, and no more."""
        fresh = np.array([(tick, tick - 1, *_FRESH.values())], _CLOCKS)
        was, moved = groups.likest(self._groups)
        was[moved > np.maximum(_FEW * groups.size, 1)] = -1
        self._clocks = clocks = np.concatenate([self._clocks, fresh])[was]
        churned = (was >= 0) & (moved > 0)
        clocks["first_churn"][churned & (tick - clocks["last_churn"] > SETTLE_TICKS)] = tick
        clocks["last_churn"][churned] = tick
        self._excuses.note_joined(groups.spread(churned, False) & (self._groups.label != groups.spread(was, -1)), tick)
        put_off = churned & (tick - clocks["first_churn"] <= SETTLE_TICKS)
        clocks["since"][put_off], clocks["last_fair"][put_off] = tick, tick - 1
        self._groups, self._powered = groups, groups.reduce(np.add, (self._plant.kva > 0).astype(int))
        self._powered_in_company = self._powered * (groups.size > 1)

    def _measure_crossing(self, groups: Groups) -> None:
        """A zone's crossing time is that of the largest group that it has had."""
        self._measured = groups
        for group in np.flatnonzero(groups.size > self._largest[groups.zone]):
            zone = groups.zone[group]
            if groups.size[group] > self._largest[zone]:
                self._largest[zone], self._crossing_s[zone] = groups.size[group], groups.crossing_s[group]

    def _judge(
        self,
        stretch: Stretch,
        since: Array,
        due: Array,
        fair: Array,
        acting: Array,
        excused: Excused | None,
        credited: Span,
    ) -> None:
        groups, bound = stretch.groups, self._powered
        if excused is not None:
            powered = self._plant.kva > 0
            away = groups.reduce(np.add, (excused.any_reason & powered).view(np.uint8).astype(np.int32))
            bound = bound - away
            low, high = bounds(groups, stretch.outputs.exact.without(excused.any_reason | self._excuses.is_held))
            is_asked = groups.reduce(np.maximum, (stretch.block.cmd_kw != 0) | (stretch.block.cmd_kvar != 0))
            acting = np.where(bound > 0, _not_zero(low, high), acting & is_asked)
            silent = groups.reduce(np.add, (excused.silence & powered).view(np.uint8).astype(np.int32))
            silent *= acting & (groups.size > 1)
            self._counts["silent_while_due"] += int(silent[due].sum())
            self._counts["silent_at_any_time"] += int(silent.sum())
            self._counts["excused_device_ticks"] += int(away[due & acting].sum())
        at_work = acting * self._powered_in_company
        self._counts["acting"] += int(at_work.sum())
        self._counts["acting_while_due"] += int(at_work[due].sum())
        self.tally.exercised = self.tally.exercised or bool((due & acting & (bound > 1)).any())
        if not np.count_nonzero(due & ~fair):
            return
        span = credited if excused is None else credited.without(excused.any_reason)
        wrong = due & (np.subtract(*bounds(groups, span)) > _WIDTH)
        for number, group in enumerate(np.flatnonzero(wrong.any(axis=0)).tolist()):
            if number >= _MAX_CASES_ONCE_BROKEN and self.tally.broken_in_reach:
                self.tally.count("not examined", int(wrong[:, group].sum()))
            else:
                self._rule_on(stretch, span, group, np.flatnonzero(wrong[:, group]), since[:, group])

    def _rule_on(self, stretch: Stretch, span: Span, group: int, wrong: Array, since: Array) -> None:
        groups, rows = stretch.groups, stretch.groups.rows(group)
        crossing_s = float(groups.crossing_s[group])
        # The soonest that a group can be sure to agree: the news crosses it, and then its inverters get there.
        settle_s = float(self._plant.settle_s(stretch.block.scale[0])[rows].max())
        agreed_ticks = round((crossing_s + settle_s) * TICKS_PER_S)
        tick, clocks = stretch.ticks[wrong[0]], self._clocks[group]
        if tick >= clocks["examine_at"]:
            band_pu = self._plant.ordered_band_pu.get(int(groups.zone[group]))
            if self._prospects.conflict(stretch, wrong[0], rows, groups.buses(group), band_pu):
                clocks["conflict_at"], self._in_conflict_kw[:, rows] = tick, _commands(stretch, wrong[0], rows)
            elif self.tally.broken_in_reach:
                clocks["examine_at"] = tick + _REEXAMINE_TICKS  # only the counts depend on it now
        way_kw = np.zeros(len(self._plant.kind), np.float32)
        way_kw[rows] = abs(_commands(stretch, wrong[-1], rows) - self._in_conflict_kw[:, rows]).sum(axis=0)
        needed_s = crossing_s + self._plant.settle_s(stretch.block.scale[0], way_kw)[rows].max()
        excuse_ticks = min(agreed_ticks, EXCUSE_TICKS + round(needed_s * TICKS_PER_S))
        in_conflict = stretch.ticks[wrong] <= clocks["conflict_at"] + excuse_ticks
        self._counts["conflict_group_ticks"] += int(in_conflict.sum())
        wrong = wrong[~in_conflict]
        elapsed = stretch.ticks[wrong] - since[wrong]
        if crossing_s * TICKS_PER_S >= DEADLINE_TICKS:
            # A sensor that goes wrong looks like a shock, and the voltage deadline leaves no time to agree on it first.
            elapsed = np.minimum(elapsed, stretch.ticks[wrong] - clocks["misled"])
        slowest = "inverters" if settle_s > crossing_s else "crossing"
        for reason, ats in ((slowest, wrong[elapsed <= agreed_ticks]), (None, wrong[elapsed > agreed_ticks])):
            if not len(ats):
                continue
            at, (zone, title) = ats[0], groups.title(group)
            self.tally.exercised = True
            self.tally.count("unfair", len(ats), reason)
            if self.tally.wants("unfair", title, reason):
                ends = rows[[span.low[at, rows].argmax(), span.high[at, rows].argmin()]]
                ahead, behind = devices = names(self._plant.scenario.devices.name, ends)
                detail = (
                    f"{ahead} is at {span.low[at, ends[0]]:.4f} or more and {behind} at {span.high[at, ends[1]]:.4f} or"
                    f" less (median {np.median([span.low[at, rows], span.high[at, rows]]):.4f}, {len(rows)} devices),"
                    f" {(stretch.ticks[at] - since[at]) / TICKS_PER_S} s after the group's last disturbance or change"
                )
                t_s = int(stretch.ticks[at]) / TICKS_PER_S
                self.tally.show(Breach("unfair", t_s, detail, zone, title, devices, (), crossing_s, reason))


class _Zones(NamedTuple):
    """As in `Shares`."""

    ticks_to_fair: Indices
    group_ticks: Indices
    fair_group_ticks: Indices
    unfair_now: Flags
    overdue_now: Flags


@kernel
def _count(
    zone_of: Indices,
    size: Indices,
    clocks: Annotated[Array, array_of(_CLOCKS)],
    first_tick: int,
    since: IndexTable,
    due: Truths,
    fair: Truths,
    zones: _Zones,
) -> tuple[int, int]:
    """Returns the device-ticks for which fairness was due, and all in any group."""
    due_ticks = member_ticks = 0
    for group, zone in enumerate(zone_of):
        own = clocks[group]
        for at in range(len(fair)):
            own["since"], due_ticks = since[at, group], due_ticks + due[at, group] * size[group]
            if fair[at, group]:
                own["last_fair"] = max(own["last_fair"], first_tick + at) if at else first_tick
                zones.fair_group_ticks[zone] += 1
            else:  # unfairness that begins long after any disturbance is timed from its own start
                origin = own["since"] if own["last_fair"] + 1 - own["since"] < SETTLE_TICKS else own["last_fair"] + 1
                zones.ticks_to_fair[zone] = max(zones.ticks_to_fair[zone], first_tick + at + 1 - origin)
        zones.group_ticks[zone] += len(fair)
        zones.unfair_now[zone] |= ~fair[-1, group]
        zones.overdue_now[zone] |= ~fair[-1, group] & due[-1, group]
        member_ticks += len(fair) * size[group]
    return due_ticks, member_ticks


def _commands(stretch: Stretch, at: int, rows: Array) -> Array:
    return np.array([stretch.block.cmd_kw[at, rows], stretch.block.cmd_kvar[at, rows]])


def _not_zero(low: Array, high: Array) -> Array:
    return (low > TOLERANCE) | (high < -TOLERANCE)
