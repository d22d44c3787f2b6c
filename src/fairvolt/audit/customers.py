"""On an imported feeder, an inverter that is installed during a run makes its bus a customer from then on."""

from dataclasses import replace

import numpy as np

from fairvolt.scenario.imported import with_inverters_watched
from fairvolt.scenario.model import Scenario
from fairvolt.units import SENSOR, Array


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
