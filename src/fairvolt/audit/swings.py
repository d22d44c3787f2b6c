"""Promise 5's second half: in steady weather a silent device's ratio stays within 0.05, from 20 s on."""

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.audit.ratios import table_kw
from fairvolt.audit.stretch import Stretch
from fairvolt.audit.tally import Tally
from fairvolt.units import TICKS_PER_S, Array

_STEADY_PU, _STEADY_S = 0.001, 60
_SETTLE_TICKS = 20 * TICKS_PER_S
_SWING = 0.05
_RATIO_PER_PU = 200  # what it takes to hold a bus at the band's edge, if a ratio of 1 moves it by 0.005 pu
_LONG_TICKS = 300 * TICKS_PER_S  # over longer, falling charge would move a sound controller by a swing
_SHORT_TICKS = 10 * TICKS_PER_S  # so that one move of a neighbor does not excuse minutes of ringing
_SUN_STEP = 0.01  # of kw; the lag then shows as a change in the share that is curtailed
_LEAST_SEGMENT = 0.05  # of kw: a narrower part of the table would turn watts into swings


class _Excursions:
    """The greatest rise and the greatest fall of each column, since it was last reset."""

    def __init__(self, *shape: int) -> None:
        self._least, self._most, self.rise, self.fall = np.zeros((4, *shape), np.float32)

    def reset(self, rows: Array) -> None:
        self._least[..., rows], self._most[..., rows], self.rise[..., rows], self.fall[..., rows] = (
            np.inf,
            -np.inf,
            0,
            0,
        )

    def feed(self, rows: Array, values: Array) -> None:
        least = np.minimum(self._least[..., rows], np.minimum.accumulate(values))
        most = np.maximum(self._most[..., rows], np.maximum.accumulate(values))
        self._least[..., rows], self._most[..., rows] = least[-1], most[-1]
        self.rise[..., rows] = np.maximum(self.rise[..., rows], (values - least).max(axis=0))
        self.fall[..., rows] = np.maximum(self.fall[..., rows], (most - values).max(axis=0))


class _Window:
    """Each watched device's ratio beside what has moved its voltage from outside, begun anew every `ticks`."""

    def __init__(self, count: int, ticks: int) -> None:
        self.ratio, self._outside = _Excursions(2, count), _Excursions(count)
        self._ticks, self._since = ticks, np.zeros(count, int)

    def unexplained(self, tick: int, new: Array, rows: Array, ratio: Array, outside_pu: Array) -> tuple[Array, Array]:
        """Whether each of the rows has risen, and fallen, by a swing more than the outside accounts for."""
        new = new | (self._since <= tick - self._ticks)
        self._since[new] = tick
        for excursions, values in ((self.ratio, ratio), (self._outside, outside_pu)):
            excursions.reset(new)
            excursions.feed(rows, values)
        return (
            self.ratio.rise[:, rows].max(axis=0) >= _SWING + _RATIO_PER_PU * self._outside.fall[rows],
            self.ratio.fall[:, rows].max(axis=0) >= _SWING + _RATIO_PER_PU * self._outside.rise[rows],
        )


class Swings:
    """A ratio may follow what the weather and the devices that are not being watched do to its voltage, no more."""

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        count = len(plant.kind)
        self._steady_since = np.zeros(count, int)
        self._bare_pu = np.full((count, 2, _STEADY_S), np.nan, np.float32)  # least and most, by second
        self._watching, self._faulty = np.zeros((2, count), bool)
        self._long, self._short = _Window(count, _LONG_TICKS), _Window(count, _SHORT_TICKS)
        self._by_others_pu = np.zeros(count)

    def feed(self, stretch: Stretch) -> None:
        plant, silent, faulty = self._plant, stretch.silent.all(axis=0), stretch.standing.faulty
        disturbed, self._faulty = ~silent | (faulty != self._faulty), faulty
        if not silent.any():
            self._steady_since[:], self._watching[:] = stretch.ticks[-1] + 1, False
            return
        bare_pu = plant.network.at_devices(stretch.voltages.bare_pu)
        disturbed[self._unsteady(stretch, bare_pu, np.flatnonzero(silent))] = True
        self._steady_since[disturbed | self._moved_by_its_own(stretch)] = stretch.ticks[-1] + 1
        watching = self._steady_since + plant.delay_ticks <= stretch.first_tick - _SETTLE_TICKS
        new, self._watching = watching & ~self._watching, watching
        rows = np.flatnonzero(watching)
        if not len(rows):
            return
        earlier_pu = self._by_others_pu[rows]
        self._by_others_pu += self._moved_by_others_pu(stretch)
        outside_pu = bare_pu[:, rows] + np.linspace(earlier_pu, self._by_others_pu[rows], len(stretch))
        ratio = _ratios(stretch)[..., rows] if stretch.active.any() else np.zeros((1, 2, len(rows)))
        long, short = (
            each.unexplained(stretch.first_tick, new, rows, ratio, outside_pu) for each in (self._long, self._short)
        )
        wrong = np.logical_or(*long) | np.logical_and(*short)
        rise, fall = self._long.ratio.rise[:, rows].max(axis=0), self._long.ratio.fall[:, rows].max(axis=0)
        self._tally.flag(
            "oscillates",
            wrong[None],
            plant.scenario,
            stretch.ticks[-1],
            lambda _, d: f"in steady weather its ratio rose by {rise[d]:.3f} and fell by {fall[d]:.3f}",
            rows,
        )
        self._watching[rows[wrong]] = False

    def _unsteady(self, stretch: Stretch, bare_pu: Array, rows: Array) -> Array:
        """Those of the rows whose weather has moved within the last minute, counted from its last disturbance."""
        ring, slot, own_pu = self._bare_pu, stretch.first_tick // TICKS_PER_S % _STEADY_S, bare_pu[:, rows]
        ring[rows[self._steady_since[rows] >= stretch.first_tick]] = np.nan
        if stretch.first_tick % TICKS_PER_S == 0:
            ring[rows, :, slot] = np.nan
        ring[rows, 0, slot] = np.fmin(ring[rows, 0, slot], own_pu.min(axis=0))
        ring[rows, 1, slot] = np.fmax(ring[rows, 1, slot], own_pu.max(axis=0))
        moved_pu = np.fmax.reduce(ring[rows, 1], axis=1) - np.fmin.reduce(ring[rows, 0], axis=1)
        stepped_pu = abs(self._plant.network.at_devices(stretch.voltages.earlier_bare_pu)[rows] - own_pu[0])
        return rows[np.maximum(moved_pu, stepped_pu) >= _STEADY_PU]

    def _moved_by_its_own(self, stretch: Stretch) -> Array:
        """For each device, whether its own sun, rating, restart or charge limit has moved it."""
        plant, block, earlier = self._plant, stretch.block, stretch.earlier
        disturbed = abs(block.sun_kw[-1] - earlier.sun_kw[-1]) > _SUN_STEP * plant.kw
        disturbed |= stretch.changed("scale") | ~stretch.able.all(axis=0)
        disturbed |= np.maximum(stretch.standing.asked_at, stretch.standing.back_at) >= stretch.first_tick
        if stretch.active.any():
            absorb_kw, inject_kw = stretch.outputs.stoppable_kw
            kw, tapering = block.p_kw[-1], abs(block.p_kw[-1] - earlier.p_kw[-1]) > 10 * plant.rounding_kw
            disturbed |= tapering & plant.is_battery & ((kw > inject_kw[-1]) | (kw < -absorb_kw[-1]))
        return disturbed

    def _moved_by_others_pu(self, stretch: Stretch) -> Array | float:
        plant, others = self._plant, ~self._watching
        kw = (stretch.outputs.kw[1][-1] - table_kw(plant, stretch.earlier)[1][-1]) * others
        kvar = (stretch.block.q_kvar[-1] - stretch.earlier.q_kvar[-1]) * others
        return plant.network.at_devices(plant.network.response(kw, kvar)) if kw.any() or kvar.any() else 0.0


def _ratios(stretch: Stretch) -> Array:
    """(ticks, 2, devices): the ratio by kvar and reserve, and by a battery's kW. Both are smooth off the table too."""
    table, kw = stretch.outputs.table, stretch.outputs.kw[1]
    head_kw = np.where(kw > 0, table.inject_kw, table.absorb_kw)
    limit_kw = np.where(kw > 0, table.inject_limit_kw, table.absorb_limit_kw)
    least_kw = _LEAST_SEGMENT * stretch.plant.kw * stretch.scale + np.float32(1e-6)
    within_kw = np.clip(kw, -head_kw, head_kw)
    reserve = (kw - within_kw) / np.maximum(limit_kw - head_kw, least_kw)
    by_kvar = stretch.block.q_kvar / np.maximum(table.kvar, np.float32(1e-6))
    return np.stack([by_kvar + reserve, within_kw / np.maximum(head_kw, least_kw)], axis=1)
