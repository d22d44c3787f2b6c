"""The moves that other promises leave a silent device no choice but to make, even in steady weather."""

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.audit.ratios import table_kw
from fairvolt.audit.stretch import Stretch
from fairvolt.units import Array

STEADY_PU = 0.001

_WELL_INSIDE_PU = 0.01  # a bus that is this far in band asks for no more
_WAYS = np.array([[1], [-1]])


class ForcedMoves:
    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        # (up and down, devices): how far the watched devices have moved its voltage, from where they held it least.
        self._moved_pu = np.zeros((2, len(plant.kind)))
        self._by_others_pu = np.zeros(len(plant.kind))
        self.stirred_at = np.zeros(len(plant.kind), int)  # when the other devices last moved its voltage

    def feed(self, stretch: Stretch, watched: Array, new: Array) -> Array:
        """(up and down, devices): the ratio up to which it must go, times the way; -inf if it need not move."""
        plant, block = self._plant, stretch.block
        kw = stretch.outputs.kw[1][-1]
        moves = kw - table_kw(plant, stretch.earlier)[1][-1], block.q_kvar[-1] - stretch.earlier.q_kvar[-1]
        before_pu = self._moved_pu * ~new
        self._moved_pu = np.maximum(before_pu + _WAYS * self._response_pu(*(each * watched for each in moves)), 0)
        self._by_others_pu += self._response_pu(*(each * ~watched for each in moves))
        stirred = new | (abs(self._by_others_pu) >= STEADY_PU)
        self._by_others_pu[stirred], self.stirred_at[stirred] = 0, stretch.first_tick
        v_pu, voltages = np.where(stretch.misled, block.read_pu, block.v_pu), stretch.voltages
        room_pu = self._room_pu(stretch, v_pu[-1:], voltages.judged_pu[-1:])
        forced_to = np.full(room_pu.shape, -np.inf)
        if (curtailing := watched & plant.is_solar & (kw < 0)).any():
            # Promise 6: it must stop spilling sun that no bus needs spilled.
            forced_to[0, curtailing & (self._response_pu(-kw * curtailing, 0 * kw) < room_pu[1])] = -1
        # Promise 5: it must stop pushing its bus away from 1.0 pu.
        forced_to[np.array([v_pu.min(axis=0) < 1 + plant.doubt_pu, v_pu.max(axis=0) > 1 - plant.doubt_pu])] = 0
        # Promise 2: a bus is out of band, or would be had the silent devices stood still.
        needed = self._room_pu(stretch, v_pu, np.array([voltages.lowest_pu, voltages.highest_pu])) < plant.doubt_pu
        forced_to[needed | (room_pu < np.minimum(self._moved_pu + plant.doubt_pu, _WELL_INSIDE_PU))] = np.inf
        return forced_to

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
