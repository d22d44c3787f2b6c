"""Promise 6 gives no grace after a shock to a zone that was only returning its batteries to their charge."""

import numpy as np

from fairvolt.array_types import GivenFlags, IndexTable
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Breach, Tally, names
from fairvolt.audit.stream.columns import Reals
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import kernel, single
from fairvolt.units import TICKS_PER_S, Array

_NEAR_PU = 0.03  # the widest guard: a zone may rightly push for a bus that would be this near its limit,
_LETTING_GO_TICKS = 120 * TICKS_PER_S  # and take this long to let go
_DRIFTED = 0.01  # of a battery's capacity
_WAYS = (1, -1)  # up and down


class Recharges:
    def __init__(self, plant: Plant, tally: Tally, allowed_pu: float) -> None:
        self._plant, self._tally, self._allowed_pu = plant, tally, allowed_pu
        self._right_until: Array | None = None  # (ways, buses): the last tick at which a push may be for that bus

    def feed(self, stretch: Stretch) -> None:
        plant, voltages = self._plant, stretch.voltages
        if self._right_until is None:  # what came before a later part of a run is not known
            until = stretch.first_tick + _LETTING_GO_TICKS if stretch.first_tick else -1
            self._right_until = np.full((len(_WAYS), len(plant.scenario.buses)), until)
        near_pu, until = (plant.low_pu + _NEAR_PU, plant.high_pu - _NEAR_PU), int(stretch.ticks[-1]) + _LETTING_GO_TICKS
        _note_near(voltages.bare_pu, plant.scenario.buses.watched, *near_pu, until, self._right_until)
        if not voltages.any_out:
            return
        out_pu = voltages.highest_pu - plant.high_pu, plant.low_pu - voltages.lowest_pu
        for way, right_until, beyond_pu in zip(_WAYS, self._right_until, out_pu, strict=True):
            if (far_out := beyond_pu > self._allowed_pu).any():
                holding = plant.zone_of_bus[right_until >= stretch.first_tick]
                for zone in np.setdiff1d(plant.zone_of_bus[far_out], holding).tolist():
                    if self._is_recharging(stretch, zone, way):
                        self._judge(stretch, zone, way)

    def _is_recharging(self, stretch: Stretch, zone: int, way: int) -> bool:
        """Its batteries push that way, which returns the one that is furthest off. A bad sensor is another cause."""
        devices, block = self._plant.scenario.devices, stretch.block
        returns = self._plant.is_battery & ~self._plant.has_job & ~(devices.vars_only | devices.vars_first)
        rows = np.flatnonzero(returns & (devices.zone == zone) & block.enrolled[0])
        if not len(rows) or stretch.standing.faulty[devices.zone == zone].any():
            return False
        target = np.where(np.isnan(devices.soc_target), devices.soc, devices.soc_target)[rows]
        drift = way * (block.soc[0, rows] - target)
        pushing = way * block.p_kw[0, rows].sum() > self._plant.rounding_kw[rows].sum()
        return bool(pushing and drift.max() > max(_DRIFTED, -drift.min()))

    def _judge(self, stretch: Stretch, zone: int, way: int) -> None:
        """Holds the zone's worst bus against its worst without control, or the limit."""
        plant, scenario = self._plant, self._plant.scenario
        buses = np.flatnonzero((plant.zone_of_bus == zone) & scenario.buses.watched)
        v_pu, unaided_pu = way * stretch.voltages.solved_pu[:, buses], way * stretch.unaided_pu[:, buses]
        limit_pu = plant.high_pu if way > 0 else -plant.low_pu
        further_pu = v_pu.max(axis=1) - np.maximum(unaided_pu.max(axis=1), limit_pu)
        if not (ticks := int(np.count_nonzero(further_pu > self._allowed_pu))):
            return
        at = int(further_pu.argmax())
        detail = (
            f"it is at {way * v_pu[at].max():.4f} pu while batteries return to their charge, "
            f"and its zone's worst would be {way * unaided_pu[at].max():.4f} without control"
        )
        t_s, title = stretch.ticks[at].item() / TICKS_PER_S, scenario.zones[zone]
        worst = names(scenario.buses.name, buses[[v_pu[at].argmax()]])
        self._tally.add(Breach("widened by recharging", t_s, detail, title, title, buses=worst), ticks)


@kernel
def _note_near(
    bare_pu: Reals, watched: GivenFlags, low_pu: float, high_pu: float, tick: int, until: IndexTable
) -> None:
    for bus in range(len(watched)):
        if watched[bus] & (bare_pu[-1, bus] < single(low_pu)):
            until[0, bus] = tick
        if watched[bus] & (bare_pu[-1, bus] > single(high_pu)):
            until[1, bus] = tick
