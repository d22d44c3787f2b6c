"""Where promises 2 and 6 pull apart: a device on one phase pulls the next phase of its own service down."""

import numpy as np

from fairvolt.grid.network import Network
from fairvolt.scenario.imported import services
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_TO_BLAME_PU = 0.002


class NextPhases:
    """Only an imported feeder has phases."""

    def __init__(self, scenario: Scenario, network: Network) -> None:
        self._network, self._low_pu, self._bus = network, scenario.band_pu[0], scenario.devices.bus
        self._service, sun_kw = services(scenario.buses), scenario.devices.sun_kw(1.0)
        self._buses = np.flatnonzero(scenario.buses.watched & np.isin(self._service, self._service[self._bus]))
        self._rise_pu = network.response(sun_kw, 0 * sun_kw)
        least_pu, most_pu = np.full((2, len(self._service)), [[np.inf], [-np.inf]])
        np.minimum.at(least_pu, self._service, self._rise_pu)
        np.maximum.at(most_pu, self._service, self._rise_pu)
        self._most_unseen_pu = (most_pu - least_pu)[self._service[self._buses]]
        self._moved_by: dict[int, tuple[Array, Array, Array]] = {}

    def held(self, v_pu: Array, bare_pu: Array, kw: Array, kvar: Array) -> Array | None:
        """(ticks, devices): whether a device cannot give more without pulling a customer further under the band.

        Control has left that customer lower than none would, this device has a part in it, and the customer is out of
        band. Or it would be under a sun that lifts the two phases unequally, which a battery cannot see.
        """
        held, v_pu = np.zeros(kw.shape, bool), v_pu[:, self._buses]
        room_pu = np.where(v_pu < bare_pu[:, self._buses], v_pu - self._low_pu, np.inf)
        for column in np.flatnonzero(room_pu.min(axis=0) < self._most_unseen_pu).tolist():
            rows, per_kw, per_kvar = self._sensitivity(bus := int(self._buses[column]))
            to_blame = (per_kw * kw[:, rows] + per_kvar * kvar[:, rows] < -_TO_BLAME_PU) & (kvar[:, rows] > 0)
            unseen_pu = abs(self._rise_pu[bus] - self._rise_pu[self._bus[rows]])
            held[:, rows] |= to_blame & (room_pu[:, [column]] < unseen_pu)
        return held if held.any() else None

    def _sensitivity(self, bus: int) -> tuple[Array, Array, Array]:
        """The devices of its service, and what a kW and a kvar of each do to it."""
        if bus not in self._moved_by:
            rows = np.flatnonzero(self._service[self._bus] == self._service[bus])
            per_kw, per_kvar = self._network.sensitivity(bus)
            self._moved_by[bus] = rows, per_kw[rows], per_kvar[rows]
        return self._moved_by[bus]
