"""The moves that other promises leave a silent device no choice but to make, even in steady weather."""

import numpy as np

from fairvolt.audit.fairness.ratios import table_kw
from fairvolt.audit.fallback.leeway import Leeway
from fairvolt.audit.physics.plant import WELL_INSIDE_PU, Plant
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.grid.sensors import fixed_errors_pu
from fairvolt.units import TICKS_PER_S, Array

STEADY_PU = 0.001

_MOST_GAIN = 2  # to offset what others do to its voltage takes about as much again
_RECALLED_TICKS = 30 * TICKS_PER_S
_WAYS = np.array([[1], [-1]])


class ForcedMoves:
    lasting = ("_moved_pu", "_pending_pu", "_travel_pu", "_by_taps_pu", "_leeway", "stirred_at")

    def __init__(self, plant: Plant) -> None:
        self._plant, self._errors_pu = plant, fixed_errors_pu(plant.scenario)
        # (up and down, devices): how far the watched devices have moved its voltage, from where they held it least.
        self._moved_pu = np.zeros((2, len(plant.kind)))
        # (by the watched and by all else, devices): its voltage's last small move, and the sum of its recent ones.
        self._pending_pu, self._travel_pu = np.zeros((2, 2, len(plant.kind)))
        self._by_taps_pu = np.zeros(len(plant.kind))
        self._leeway = Leeway(len(plant.kind))
        self.stirred_at = np.zeros(len(plant.kind), int)  # when others last left it no choice but to turn

    def feed(self, stretch: Stretch, watched: Array, new: Array) -> Array:
        """(up and down, devices): the ratio up to which it must go, times the way; -inf if it need not move."""
        plant, block = self._plant, stretch.block
        kw = stretch.outputs.kw[1][-1]
        moves = kw - table_kw(plant, stretch.earlier)[1][-1], block.q_kvar[-1] - stretch.earlier.q_kvar[-1]
        own_pu, others_pu = (self._response_pu(*(each * who for each in moves)) for who in (watched, ~watched))
        self._moved_pu = np.maximum(self._moved_pu * ~new + _WAYS * own_pu, 0)
        others_pu = others_pu + self._others_taps_pu(stretch, watched)
        v_pu, voltages = np.where(stretch.misled, block.read_pu, block.v_pu + self._errors_pu), stretch.voltages
        room_pu = self._room_pu(stretch, v_pu[-1:], voltages.judged_pu[-1:])
        forced_to = np.full(room_pu.shape, -np.inf)
        # Promise 6: it must stop spilling sun that no bus needs spilled.
        curtailing = watched & plant.is_solar & (kw < 0)
        spilled_pu = self._response_pu(-kw * curtailing, 0 * kw)
        needless = curtailing & (np.minimum(spilled_pu, WELL_INSIDE_PU) < room_pu[1])
        forced_to[0, needless] = -1
        # Promise 5: it must stop pushing its bus away from 1.0 pu.
        forced_to[np.array([v_pu.min(axis=0) < 1 + plant.doubt_pu, v_pu.max(axis=0) > 1 - plant.doubt_pu])] = 0
        # Promise 2: a bus is out of band, or would be had the silent devices stood still.
        needed = (
            self._room_pu(stretch, self._blurred(v_pu), np.array([voltages.lowest_pu, voltages.highest_pu]))
            < plant.doubt_pu
        )
        forced_to[needed | (room_pu < np.minimum(self._moved_pu + plant.doubt_pu, WELL_INSIDE_PU))] = np.inf
        rise_pu = np.where(needless, np.minimum(spilled_pu, room_pu[1]), -np.inf)
        self._leeway.feed(stretch.first_tick, own_pu, self._free_pu(stretch, v_pu[-1:]), rise_pu, new)
        stirred = self._leeway.used_up & self._answers_others(stretch, np.array([own_pu, others_pu]), new)
        self._leeway.renew(stretch.first_tick, stirred)
        self.stirred_at[new | stirred] = stretch.first_tick
        return forced_to

    def _free_pu(self, stretch: Stretch, v_pu: Array) -> Array:
        """(down and up, devices): how far promises 2 and 5 let its voltage be from where it is."""
        v_pu = self._blurred(v_pu)
        pushes = (-_WAYS * stretch.block.q_kvar[-1] > 0) | (-_WAYS * stretch.outputs.kw[1][-1] > 0)
        to_one_pu = np.where(pushes, np.array([v_pu.min(axis=0) - 1, 1 - v_pu.max(axis=0)]), np.inf)
        room_pu = self._room_pu(stretch, v_pu, stretch.voltages.judged_pu[-1:])
        return np.minimum(room_pu, to_one_pu) - self._plant.doubt_pu

    def _answers_others(self, stretch: Stretch, moved_pu: Array, new: Array) -> Array:
        """A ripple explains no swing that moves the voltage much further than it does."""
        self._pending_pu = (self._pending_pu + moved_pu) * ~new
        counts = abs(self._pending_pu) >= STEADY_PU
        recalled = np.exp(-len(stretch) / _RECALLED_TICKS) * ~new
        own_pu, others_pu = self._travel_pu = self._travel_pu * recalled + abs(self._pending_pu) * counts
        self._pending_pu[counts] = 0
        return own_pu < _MOST_GAIN * others_pu

    def _others_taps_pu(self, stretch: Stretch, watched: Array) -> Array:
        """What control's steps of steppers have just done, unless only the watched can have provoked them."""
        voltages, before_pu = stretch.voltages, self._by_taps_pu
        self._by_taps_pu = self._plant.network.at_devices(voltages.bare_pu[-1] - voltages.uncontrolled_pu[-1])
        return (self._by_taps_pu - before_pu) * (stretch.commanded_steppers.any() | stretch.active[~watched].any())

    def _blurred(self, v_pu: Array) -> Array:
        """The least and the most that a meter with steps shows as it shows these."""
        if not (step_pu := self._plant.scenario.inverters.step_pu):
            return v_pu
        return np.concatenate([(np.round(v_pu / step_pu) + half) * step_pu for half in (-0.5, 0.5)])

    def _room_pu(self, stretch: Stretch, v_pu: Array, bus_pu: Array) -> Array:
        """(low and high edge, devices): how far inside the band its own bus is, and those that it is nearest to."""
        plant, nearest = self._plant, stretch.groups.nearest
        lowest_pu, highest_pu, owned = v_pu.min(axis=0), v_pu.max(axis=0), (nearest >= 0) & plant.scenario.buses.watched
        np.minimum.at(lowest_pu, nearest[owned], bus_pu.min(axis=0)[owned])
        np.maximum.at(highest_pu, nearest[owned], bus_pu.max(axis=0)[owned])
        return np.array([lowest_pu - plant.low_pu, plant.high_pu - highest_pu])

    def _response_pu(self, kw: Array, kvar: Array) -> Array:
        network = self._plant.network
        return network.at_devices(network.response(kw, kvar)) if kw.any() or kvar.any() else np.zeros(len(kw))
