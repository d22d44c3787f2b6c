"""Whose bus it is. A bus is in the zone of its nearest device, running or not, and never passes to another zone."""

from functools import cached_property

import numpy as np
from scipy.sparse import csr_array

from fairvolt.audit.voltage.holders import Holders
from fairvolt.grid import hardware
from fairvolt.grid.distance import nearest_device
from fairvolt.scenario.elements import fed_by_elements
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.supplies import supplies_by_feeder
from fairvolt.units import Array


class Territory:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._zone = np.r_[scenario.devices.zone.astype(np.intp), -1]
        self._last: tuple[Array, Array] | None = None

    @cached_property
    def owner(self) -> Array:
        """Each bus's nearest device; -1 if its tree has none."""
        return nearest_device(self._scenario, np.ones(len(self._scenario.devices), bool))

    @cached_property
    def zone_of_bus(self) -> Array:
        return self._zone[self.owner]

    @cached_property
    def meter_error_pu(self) -> Array:
        """How far off each bus may be read: by the meters on it, or else by the nearest."""
        of_devices = hardware.meter_error_pu(self._scenario)
        error_pu = np.r_[of_devices, 0.0][self.owner]
        np.maximum.at(error_pu, self._scenario.devices.bus, of_devices)
        return error_pu

    @cached_property
    def supply_of_bus(self) -> Array:
        return supplies_by_feeder(self._scenario.buses, self._scenario.devices, self._scenario.circuit)

    @cached_property
    def holders(self) -> Holders:
        return Holders(self._scenario)

    @cached_property
    def fed_by_elements(self) -> csr_array:
        assert self._scenario.circuit is not None
        return fed_by_elements(self._scenario.buses, self._scenario.circuit)

    @cached_property
    def is_metered(self) -> Array:
        """For each of those elements."""
        assert self._scenario.circuit is not None
        return np.isin(self._scenario.circuit["equipment_name"], self._scenario.devices.meters.astype(str))

    def nearest(self, present: Array) -> Array:
        """Each bus's nearest present device of its own zone; -1 if there is none on its wires."""
        if self._last is None or not np.array_equal(present, self._last[0]):
            self._last = present.copy(), self._search(present)
        return self._last[1]

    def _search(self, present: Array) -> Array:
        nearest = nearest_device(self._scenario, present)
        strayed = (nearest >= 0) & (self._zone[nearest] != self.zone_of_bus)
        for zone in np.unique(self.zone_of_bus[strayed]):
            own = strayed & (self.zone_of_bus == zone)
            nearest[own] = nearest_device(self._scenario, present & (self._zone[:-1] == zone))[own]
        return nearest
