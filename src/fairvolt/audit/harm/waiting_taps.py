"""Where the taps would rest without a spill. A spill that keeps a regulator from moving only does that one's work."""

from dataclasses import replace

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.physics.plant import Plant, Point
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.upstream import Resting
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.units import TICKS_PER_S, Array


class WaitingTaps:
    """A control may wait for minutes, and promise 2 needs the spill until it has acted.

    So one that the record shows to be on its way counts where it stands, for its own delay and a deadline.
    """

    def __init__(self, plant: Plant, asked_every_ticks: int) -> None:
        self._plant, self._gap_ticks = plant, 2 * asked_every_ticks
        self._resting, self._resting_as_recorded = Resting(plant), Resting(plant)
        self._allowed_ticks = _delays_s(plant) * TICKS_PER_S + DEADLINE_TICKS
        # Of each stepper's latest wait: where it stood, and when that was first and last seen.
        self._position, self._first_tick, self._last_tick = np.full((3, len(self._allowed_ticks)), -np.inf)

    def at_rest_pu(self, stretch: Stretch, at: int, point: Point, unmoved_pu: Array) -> Array:
        """`unmoved_pu` is at `point`. Members move when they are told to, so beside them that is the answer."""
        is_rewired = stretch.plant.network is not self._plant.network
        if not len(point.steppers) or stretch.commanded_steppers[at].any() or is_rewired:
            return unmoved_pu
        rest, rest_as_recorded = self._resting.at(point), self._resting_as_recorded.at(stretch.point(at))
        on_its_way = (rest.steppers - point.steppers) * (rest_as_recorded.steppers - point.steppers) > 0
        on_its_way[[*rest_as_recorded.hunts]] = False
        waiting = self._in_time(on_its_way, point.steppers, int(stretch.ticks[at]))
        if not waiting.any():
            return rest.v_pu
        return self._plant.voltages(replace(point, steppers=np.where(waiting, point.steppers, rest.steppers)))

    def _in_time(self, on_its_way: Array, position: Array, tick: int) -> Array:
        """A spill that restarts a control's timer again and again would otherwise be excused for ever."""
        anew = on_its_way & ((position != self._position) | (tick - self._last_tick > self._gap_ticks))
        self._position[anew], self._first_tick[anew] = position[anew], tick
        self._last_tick[on_its_way] = np.maximum(self._last_tick[on_its_way], tick)
        return on_its_way & (tick - self._first_tick <= self._allowed_ticks)


def _delays_s(plant: Plant) -> Array:
    delays_s = np.zeros(len(plant.network.steppers))
    if isinstance(plant.network, UnbalancedNetwork):
        regulators, capacitors = plant.network.circuit.regulators, plant.network.circuit.capacitors
        delays_s[regulators["switch"]] = np.maximum(regulators["delay_s"], regulators["tap_delay_s"])
        delays_s[capacitors["switch"]] = np.maximum(capacitors["on_delay_s"], capacitors["off_delay_s"])
    return delays_s
