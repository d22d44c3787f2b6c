"""On an imported feeder, an inverter that is installed during a run makes its bus a customer from then on."""

from dataclasses import replace

import numpy as np

from fairvolt.grid.block import Block
from fairvolt.scenario.imported import with_inverters_watched
from fairvolt.scenario.model import Scenario
from fairvolt.units import SENSOR, Array


class Enrollment:
    def __init__(self, scenario: Scenario) -> None:
        self._first_tick = np.zeros(len(scenario.devices), int)
        for event in sorted(scenario.events, key=lambda event: -event.tick):
            if event.kind == "enroll":
                self._first_tick[event.devices] = event.tick

    def has_begun(self, block: Block, at: int = 0) -> Array:
        """Perhaps before this record did. A change to a device that is yet to come is no retirement."""
        return block.enrolled[at] | (block.version[at] > 0) & (block.first_tick + at > self._first_tick)


class Customers:
    """`region` has its own `buses.watched`, which grows in place, so that every rule sees the same customers."""

    def __init__(self, region: Scenario) -> None:
        self.region = replace(region, buses=replace(region.buses, watched=region.buses.watched.copy()))
        self._installed = np.zeros(len(region.devices), bool)

    def admit(self, enrolled: Array) -> bool:
        """Whether these devices bring a new customer."""
        buses, devices, circuit = self.region.buses, self.region.devices, self.region.circuit
        if circuit is None or not (enrolled & ~self._installed).any():
            return False
        self._installed |= enrolled
        present = replace(devices, kind=np.where(self._installed, devices.kind, SENSOR))
        new = with_inverters_watched(buses, present, circuit).watched & ~buses.watched
        buses.watched[new] = True
        return bool(new.any())
