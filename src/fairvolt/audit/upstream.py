"""Buses that are held upstream: a source or a regulator's setting keeps them out of band, and no spilled sun helps."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from fairvolt.audit.holders import SOURCE, Holders
from fairvolt.audit.plant import Plant, Point
from fairvolt.grid.network import Rest
from fairvolt.units import Array

HELD_PU = 0.005

_BESIDE_PU = 0.01  # a bus no further out than this beyond its holder's terminal has that terminal's voltage to blame
_LINEAR_PU = 1e-3  # so small a change is taken from the linear response, with the switches where they rested


@dataclass(frozen=True)
class Held:
    side: Array  # for each bus: -1 if it is held high, 1 if low, else 0
    terminal: Array  # for each bus, the bus where its holder is


class Resting:
    """Brings the switches to rest, unless an earlier answer lies so near that it serves."""

    def __init__(self, plant: Plant) -> None:
        self._network = plant.network
        self._last: tuple[Point, Rest] | None = None

    def at(self, point: Point) -> Rest:
        if self._last is not None:
            old, rest = self._last
            if all(np.array_equal(getattr(point, n), getattr(old, n)) for n in ("switches", "load", "source_pu")):
                change_pu = self._network.response(point.kw - old.kw, point.kvar - old.kvar)
                if abs(change_pu).max() < _LINEAR_PU:
                    return rest._replace(v_pu=rest.v_pu + change_pu)
        rest = self._network.at_rest(point.kw, point.kvar, point.load, point.source_pu, point.switches)
        self._last = point, rest
        return rest


class Upstream:
    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self.applies = plant.scenario.circuit is not None
        self._with_sun, self._without_sun = Resting(plant), Resting(plant)

    @cached_property
    def holders(self) -> Holders:
        return Holders(self._plant.scenario)

    def held(self, point: Point, rows: Array, commanded: Array | None = None) -> Held:
        """`point` has the solar among `rows` giving all that it can. A `commanded` switch's setting holds nothing."""
        plant = self._plant
        sunny = self._with_sun.at(point)
        terminal = self.holders.terminals(sunny.switches)
        side = plant.side_of(sunny.v_pu) * plant.scenario.buses.watched
        if commanded is not None and commanded.any():
            side *= ~self.holders.below(commanded)
        if not side.any():
            return Held(side, terminal)
        kw = point.kw.copy()
        kw[rows[plant.is_solar[rows]]] = 0
        dark_pu, dark_switches, _ = self._without_sun.at(replace(point, kw=kw, switches=sunny.switches))
        fall_pu = sunny.v_pu - dark_pu
        unmoved = np.where(side < 0, fall_pu, abs(fall_pu)) < HELD_PU
        # A regulator lets its terminal wander over its own band. That is no gain if the bus stays out all the same.
        still_out = (dark_pu > plant.high_pu) & (self.holders.switch_of[terminal] != SOURCE)
        unmoved |= still_out & (fall_pu - fall_pu[terminal] < HELD_PU)
        # With little sun nothing moves, so the holder must be seen to be the cause.
        caused = side * (dark_pu[terminal] - dark_pu) < _BESIDE_PU
        if not np.array_equal(dark_switches, sunny.switches):  # they took back what curtailing gave
            caused |= (side < 0) & (plant.network.response(point.kw - kw, 0 * kw) >= HELD_PU)
        return Held(side * (unmoved & caused), terminal)
