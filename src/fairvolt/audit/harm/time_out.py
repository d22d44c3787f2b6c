"""Over any 5 minutes, control adds at most 10% to the bus-seconds out of band, besides the 10 s after each shock."""

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.physics.plant import TWO_SOLUTIONS_PU, Plant
from fairvolt.audit.results.tally import Breach, Tally, names
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array

WINDOW_S = 300
ADDED_SHARE = 0.1


class TimeOut:
    """A run of under 5 minutes is one window."""

    lasting = ("_out_ticks", "_counted_ticks")

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        # Bus-ticks: (with control and with none, in calm and just after a shock, each second of the window).
        self._out_ticks = np.zeros((2, 2, WINDOW_S), np.int64)
        self._counted_ticks = np.zeros(1, np.int64)  # without a break
        self._last_out: tuple[str, ...] = ()

    def feed(self, stretch: Stretch, last_shock: Array, undone_job_kw: Array) -> None:
        """`undone_job_kw` is what each job would give besides, had control left its charge alone."""
        plant, end_tick = self._plant, stretch.first_tick + len(stretch)
        if stretch.follows_break:
            self._out_ticks[:] = self._counted_ticks[:] = 0
        this_second = self._out_ticks[..., stretch.first_tick // TICKS_PER_S % WINDOW_S]
        if stretch.first_tick % TICKS_PER_S == 0:
            this_second[:] = 0
        unaided_pu = stretch.unaided_pu
        if not stretch.unaided and undone_job_kw.any():
            unaided_pu = unaided_pu + plant.network.response(undone_job_kw, 0 * undone_job_kw)
        this_second += self._count(stretch, unaided_pu, last_shock)
        self._counted_ticks += len(stretch)
        if self._counted_ticks[0] >= min(WINDOW_S * TICKS_PER_S, plant.scenario.ticks) and (
            end_tick % TICKS_PER_S == 0 or end_tick == plant.scenario.ticks
        ):
            self._judge(end_tick / TICKS_PER_S)

    def _count(self, stretch: Stretch, unaided_pu: Array, last_shock: Array) -> Array:
        plant, voltages = self._plant, stretch.voltages
        may_be_out = (np.minimum(voltages.lowest_pu, unaided_pu.min(axis=0)) < plant.low_pu) | (
            np.maximum(voltages.highest_pu, unaided_pu.max(axis=0)) > plant.high_pu
        )
        if not len(buses := np.flatnonzero(may_be_out & plant.scenario.buses.watched)):
            return np.zeros((2, 2), int)
        v_pu, unaided_pu = voltages.solved_pu[:, buses], unaided_pu[:, buses]
        out = plant.side_of(v_pu) != 0
        # A run in which control did nothing must not differ from no control by the solver's tolerance.
        out_anyway = (plant.side_of(unaided_pu) != 0) | out & (abs(v_pu - unaided_pu) < TWO_SOLUTIONS_PU)
        shocked = (stretch.ticks[:, None] - last_shock < DEADLINE_TICKS)[:, plant.zone_of_bus[buses]]
        if (added := (out & ~out_anyway & ~shocked).any(axis=0)).any():
            self._last_out = names(plant.scenario.buses.name, buses[added])
        return np.array([[np.count_nonzero(each & when) for when in (~shocked, shocked)] for each in (out, out_anyway)])

    def _judge(self, t_s: float) -> None:
        (calm_s, shocked_s), anyway_s = self._out_ticks.sum(axis=-1) / TICKS_PER_S
        out_s = calm_s + min(shocked_s, anyway_s[1])
        if out_s > (1 + ADDED_SHARE) * anyway_s.sum():
            detail = (
                f"{out_s:,.1f} bus-seconds out of band in the last {min(t_s, WINDOW_S):g} s, "
                f"against {anyway_s.sum():,.1f} with no control"
            )
            self._tally.add(Breach("more time out of band", t_s, detail, buses=self._last_out))
