"""The ratio table read backward: which ratios a device's actual output stands for."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.fairness import ranges
from fairvolt.audit.fairness.bottlenecks import Bottlenecks, Withheld
from fairvolt.audit.fairness.ranges import FAR, Range, Shown
from fairvolt.audit.fairness.ratio_table import HOURS_OF_HEADROOM, TINY, TOLERANCE, Corners, Table
from fairvolt.audit.physics.delays import Delayed
from fairvolt.audit.physics.plant import CHARGE_ERROR, Plant, Ratings, is_able
from fairvolt.audit.stream.columns import Reals, Truths, one_row_if_steady, reals
from fairvolt.compiled import Floats, clip, kernel, maximum, minimum, single, where
from fairvolt.grid.block import Block
from fairvolt.units import COMMAND_LIFE_TICKS, RATIO_LIMIT, TICK_S, Array

LATE_TICKS = 4  # a ramp that misses this many commands still counts as one
FULL_RAMP = 0.98  # of a step


@dataclass(frozen=True)
class Span:
    """The least and greatest ratio that each output fits. `low > high` where its kW and kvar disagree."""

    low: Array
    high: Array

    def at_limit(self, side: int) -> Array:
        return (self.high if side > 0 else -self.low) >= RATIO_LIMIT - TOLERANCE

    def without(self, excused: Array) -> "Span":
        return Span(np.where(excused, np.float32(-2), self.low), np.where(excused, np.float32(2), self.high))


def nearest_zero(low: Array, high: Array) -> Array:
    """The ratio nearest zero within the bounds, or midway between bounds that cross."""
    return clip(np.where(low > high, (low + high) / 2, clip(low, 0, high)), -2, 2)


class Outputs:
    """The outputs of a few ticks in the table's terms. `earlier` ends with the tick before them."""

    def __init__(
        self,
        plant: Plant,
        block: Block,
        earlier: Block,
        delayed: Delayed | None = None,
        held: Array | None = None,
        known_job_kw: Array | None = None,
        cap_kw: Array | None = None,
        bottlenecks: Bottlenecks | None = None,
    ) -> None:
        """`held` is as `NextPhases` gives it, `known_job_kw` as `KnownJobs` does, and `cap_kw` as `Reentry`."""
        self._cap_kw, self._bottlenecks = cap_kw, bottlenecks
        self._plant, self._block, self._earlier, self._delayed, self._held = plant, block, earlier, delayed, held
        self._shown, self._known_job_kw = Shown.of(block, plant.ratings, plant.vars), known_job_kw

    @cached_property
    def able(self) -> Array:
        """Whether each inverter is in service or returning to it. One that is not fits every ratio."""
        return is_able(self._block.service)

    @cached_property
    def table(self) -> Table:
        return self._table_beside(self._block.job_kw)

    def _table_beside(self, job_kw: Array) -> Table:
        return self._plant.table(one_row_if_steady(self._block.scale), self._block.soc, self._block.sun_kw, job_kw)

    @cached_property
    def _beside_known_jobs(self) -> list[Corners]:
        """Beside the least, and the most, that each job lately gave."""
        if self._known_job_kw is None:
            return [self.table.corners] * 2
        return [self._table_beside(job_kw).corners for job_kw in self._known_job_kw]

    @property
    def _least_known(self) -> Corners:
        """On each side, the smallest table that a controller may have gone by."""
        taking, giving = self._beside_known_jobs
        return taking._replace(inject_kw=giving.inject_kw, inject_limit_kw=giving.inject_limit_kw)

    @cached_property
    def kw(self) -> tuple[Array, Array]:
        least, most = table_kw(self._plant, self._block)
        if self._cap_kw is not None:
            most[self._plant.is_solar & self._at_cap(self._cap_kw)[1]] = 0
        return least, most

    def _at_cap(self, cap_kw: Array) -> tuple[Array, Array]:
        """Whether each takes, and gives, all that its return to service allows."""
        most_kw = cap_kw - 10 * self._plant.rounding_kw
        return self._plant.is_battery & (self._block.p_kw <= -most_kw), self._block.p_kw >= most_kw

    @cached_property
    def exact(self) -> Span:
        return self._span(*self._ranges)

    @cached_property
    def arrived(self) -> Span:
        """Also counts one that its charge, its wires or the next phase holds back, and a lag's last 2% to a corner."""
        return self._span(*self._as_good_as_there(*map(Range.copy, self._ranges)))

    @cached_property
    def settled(self) -> Span:
        """Also counts a delayed command, and kW that answer the sun or the job that its controller knew of."""
        return self._span(*self._settled_ranges)

    @cached_property
    def moving(self) -> Span:
        """Also counts a device that its ramp holds, as being anywhere further on."""
        return self._span(*self._moving_ranges)

    @cached_property
    def arriving(self) -> Span:
        """Also counts a device whose command is at the limit, while its output follows."""
        (kw, kvar), known_sun_kw = map(Range.copy, self._moving_ranges), self._last_sun_kw
        if self._delayed:
            known_sun_kw = np.minimum(known_sun_kw, self._delayed.sun_kw)
        earlier = table_kw(self._plant, self._earlier)[0], self._earlier.q_kvar
        ranges.allow_for_commands_at_limit(self._shown, self._least_known, known_sun_kw, self.kw[0], *earlier, kw, kvar)
        if self._plant.limits_spills:
            kw = kw.opened(self._spills_its_most(self._block.cmd_kw, known_sun_kw), np.zeros(1, bool))
        return self._span(kw, kvar)

    @cached_property
    def stoppable_kw(self) -> tuple[Array, Array]:
        """The most that a battery may absorb, and inject, and still stop in time if this command is its last.

        For a roof, the most that its owner lets it spill.
        """
        plant, soc = self._plant, self._block.soc
        efficiency = plant.scenario.devices.efficiency.astype(np.float32)
        hold_s = ((COMMAND_LIFE_TICKS + LATE_TICKS + plant.delay_ticks) * TICK_S + plant.own_lag_s).astype(np.float32)
        kws, (absorb_kw, inject_kw) = plant.kwh * 3600, np.empty((2, *soc.shape), np.float32)
        own = plant.ratings, plant.ramp_kw_s, hold_s, plant.taper_s, soc, self._block.job_kw
        _fill_stoppable(*own, -1, plant.soc_max, kws / np.maximum(efficiency, TINY), absorb_kw)
        _fill_stoppable(*own, 1, plant.soc_maybe_kept, kws * efficiency, inject_kw)
        if plant.limits_spills:
            absorb_kw = np.where(plant.most_spill < 1, plant.most_spill * self._block.sun_kw, absorb_kw)
        return absorb_kw, inject_kw

    @cached_property
    def _ranges(self) -> tuple[Range, Range]:
        (least, most), shown, rounding = self.kw, self._shown, 10 * self._plant.rounding_kw
        kw, kvar = Range(least - rounding, most + rounding), Range(shown.q_kvar - rounding, shown.q_kvar + rounding)
        if self._plant.limits_kvar:
            ranges.allow_for_var_limits(shown, kvar)
        if np.count_nonzero(weak := self._plant.useful_kvar < 1):
            # A gain under 1 holds it as a rating would. Vars that are missing or reversed stand for no ratio.
            most_kvar, useless = self._plant.useful_kvar * self.table.kvar, self._plant.useful_kvar == 0
            kvar = kvar.opened(weak & (kvar.least <= -most_kvar) | useless, weak & (kvar.most >= most_kvar) | useless)
        if self._plant.has_jobs:
            ranges.allow_for_jobs_at_rating(shown, kw)
        if np.count_nonzero(doubt_kwh := (self._plant.soc_maybe_kept - self._plant.soc_kept) * self._plant.kwh):
            held_back_kw = np.minimum(doubt_kwh / HOURS_OF_HEADROOM, self.table.inject_kw)
            kw.most[:] += held_back_kw * (kw.most >= 0)
        if self._cap_kw is not None:
            kw = kw.opened(*self._at_cap(self._cap_kw))
        if np.count_nonzero(self._block.service):
            kw, kvar = (each.opened(~self.able, ~self.able) for each in (kw, kvar))
        return kw, kvar

    @cached_property
    def _last_sun_kw(self) -> Array:
        return np.concatenate([self._earlier.sun_kw[-1:], self._block.sun_kw[:-1]])

    @cached_property
    def _settled_ranges(self) -> tuple[Range, Range]:
        shown, (kw, kvar) = self._shown, map(Range.copy, self._ranges)
        if self._delayed:
            ranges.allow_for_delay(shown, self._delayed.coming_kw, self._delayed.coming_kvar, kw, kvar)
        for known_kw in [self._last_sun_kw, *([self._delayed.sun_kw] if self._delayed else [])]:
            ranges.allow_for_known_sun(shown, known_kw, self.kw[0], kw)
        if self._known_job_kw is not None:
            ends_kw = kw.copy()
            for job_kw, known in zip(self._known_job_kw, self._beside_known_jobs, strict=True):
                for end_kw in ends_kw:
                    ranges.allow_for_known_job(shown, self.table.corners, job_kw, known, end_kw, kw)
        return self._as_good_as_there(kw, kvar)

    def _as_good_as_there(self, kw: Range, kvar: Range) -> tuple[Range, Range]:
        """It writes to both."""
        ranges.allow_for_lag(self._shown, self.table.corners, self.kw[1], kw, kvar)
        if self._held is not None:
            kw, kvar = (each.opened(np.zeros_like(self._held), self._held) for each in (kw, kvar))
        if withheld := self.withheld:
            kw, kvar = (each.opened(way < 0, way > 0) for each, way in zip((kw, kvar), withheld[:2], strict=True))
        if self._plant.limits_spills:
            kw = kw.opened(self._spills_its_most(kw.least, self._block.sun_kw), self._plant.follows_volt_watt)
        absorb_kw, inject_kw = self.stoppable_kw
        if np.count_nonzero(is_ordered := self._plant.soc_maybe_kept > self._plant.soc_min):
            # A reserve stops a battery at once, and a slow one then rings around its limit, which is a ratio of 0.
            inject_kw = np.where(is_ordered & (inject_kw <= 0), -TOLERANCE * self.table.corners.absorb_kw, inject_kw)
        return kw.opened(kw.least <= -absorb_kw, kw.most >= inject_kw), kvar

    @cached_property
    def withheld(self) -> Withheld | None:
        span = self.exact
        return self._bottlenecks.withheld(self.table, span.low[-1], span.high[-1]) if self._bottlenecks else None

    def _spills_its_most(self, kw: Array, sun_kw: Array) -> Array:
        most_spill = self._plant.most_spill
        return (most_spill < 1) & (kw <= (TOLERANCE - most_spill) * sun_kw)

    @cached_property
    def _moving_ranges(self) -> tuple[Range, Range]:
        kw, kvar = self._settled_ranges
        return kw.opened(*self._at_full_ramp("cmd_kw")), kvar.opened(*self._at_full_ramp("cmd_kvar"))

    def _at_full_ramp(self, name: str) -> tuple[Array, Array]:
        commands = np.concatenate([getattr(self._earlier, name), getattr(self._block, name)])
        change, full = commands[1:] - commands[:-1], np.maximum(FULL_RAMP * self._plant.step_kw, TINY)
        ticks, age = len(self._block), self._block.command_age_ticks
        latest, commanded = change[-ticks:], age <= COMMAND_LIFE_TICKS
        for back in range(1, min(LATE_TICKS, len(change) - ticks + 1, int(age.max(initial=0)))):
            if np.count_nonzero(late := (latest == 0) & (age > back) & commanded):
                latest = np.where(late, change[-ticks - back : -back], latest)
        return (latest <= -full) & commanded, (latest >= full) & commanded

    def _span(self, kw: Range, kvar: Range) -> Span:
        span = Span(*np.empty((2, *kw.least.shape), np.float32))
        _fill_span(self._shown, self.table.corners, kw, kvar, span.low, span.high)
        return span


@kernel
def _fill_span(shown: Shown, table: Corners, kw: Range, kvar: Range, lows: FloatTable, highs: FloatTable) -> None:
    for at in range(len(lows)):
        for d in range(lows.shape[1]):
            full_kvar = maximum(shown.full_kvar(at, d), TINY)
            low, high = kvar.least[at, d] / full_kvar, kvar.most[at, d] / full_kvar
            low = maximum(low - FAR * (low <= -1), table.ratio(at, d, kw.least[at, d]))
            high = minimum(high + FAR * (high >= 1), table.ratio(at, d, kw.most[at, d]))
            # An output past the table fits no ratio; 3 keeps that plain without overflowing any sum.
            lows[at, d], highs[at, d] = clip(low, -RATIO_LIMIT, 3), clip(high, -3, RATIO_LIMIT)


@kernel
def _fill_stoppable(
    ratings: Ratings,
    ramp_kw_s: Floats,
    hold_s: Floats,
    taper_s: Floats,
    soc: Reals,
    job_kw: Reals,
    way: int,
    edge: Floats,
    kws_per_soc: Floats,
    out: FloatTable,
) -> None:
    for at in range(len(out)):
        for d in range(len(edge)):
            room_kws = maximum(single(way) * (soc[at, d] - edge[d]) - CHARGE_ERROR, 0) * kws_per_soc[d]
            held_kw = ramp_kw_s[d] * hold_s[d]
            kw = np.sqrt(held_kw * held_kw + 2 * room_kws * ramp_kw_s[d]) - held_kw
            # Where a job tapers, it only makes way for what is added.
            left_kw = room_kws / taper_s[d] - maximum(single(way) * job_kw[at, d], 0)
            out[at, d] = where(ratings.is_battery[d], where(ratings.has_job[d], clip(left_kw, 0, kw), kw), FAR)


def table_kw(plant: Plant, block: Block) -> tuple[Array, Array]:
    """The least and greatest command that the actual kW fits. They differ only for solar that its rating holds."""
    least, most = np.empty((2, *block.p_kw.shape), np.float32)
    given = reals(block.scale, block.p_kw, block.q_kvar, block.sun_kw, block.job_kw, least, most)
    _fill_table_kw(plant.ratings, plant.has_jobs, np.ascontiguousarray(block.enrolled), *given)
    return least, most


@kernel
def _fill_table_kw(
    ratings: Ratings,
    has_jobs: bool,
    enrolled: Truths,
    scale: Reals,
    p_kw: Reals,
    q_kvar: Reals,
    sun_kw: Reals,
    job_kw: Reals,
    least: FloatTable,
    most: FloatTable,
) -> None:
    for at in range(len(least)):
        for d in range(len(ratings.kva)):
            kw, kvar, kva, is_solar = p_kw[at, d], q_kvar[at, d], ratings.kva[d] * scale[at, d], ratings.is_solar[d]
            shines = is_solar & (enrolled[at, d] | ratings.always_connected[d])
            least[at, d] = added_kw = kw - sun_kw[at, d] * shines - where(has_jobs, job_kw[at, d], 0)
            most[at, d] = where(is_solar & (kw * kw + kvar * kvar >= kva * kva * 0.9999), 0, added_kw)
