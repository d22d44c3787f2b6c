"""A region's network as the scenario's events open and close its line switches."""

from dataclasses import replace
from functools import cached_property
from typing import TYPE_CHECKING, cast

import numpy as np

from fairvolt.grid.balanced import BalancedNetwork
from fairvolt.grid.lasting import recall, remembered
from fairvolt.grid.live_wires import live_wires, normal_wires
from fairvolt.grid.network import Network, build_network
from fairvolt.scenario.model import RegulatorSettings, Scenario
from fairvolt.scenario.switchgear import Switchgear
from fairvolt.units import Array

if TYPE_CHECKING:
    from fairvolt.grid.unbalanced.network import UnbalancedNetwork

NEVER_DEAD = -1
_MOST_BUILT = 16


class LiveNetwork:
    """It follows from the scenario and the tick alone, so there is nothing to save or to record."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario, self.switchgear = scenario, Switchgear(scenario)
        self.wires = normal_wires(scenario)
        self.restored_tick = np.full(len(scenario.buses), NEVER_DEAD)  # when each bus last came back
        self._built: dict[bytes, Network] = {}  # an imported feeder's, by the states of its switches

    @cached_property
    def network(self) -> Network:
        return self._normal

    @cached_property
    def _normal(self) -> Network:
        return build_network(self._scenario)

    def build_ahead(self) -> None:
        """For a run in real time: a large feeder's network takes many ticks to build."""
        switchgear = Switchgear(self._scenario)
        while self._scenario.circuit is not None and len(self._built) < _MOST_BUILT and switchgear.operate():
            self._feeder_network(switchgear.closed)

    def follow(self, tick: int) -> bool:
        """Returns whether any switch was operated since the last call. Ticks must not fall."""
        dead = self.wires.dead
        while events := self.switchgear.operate(tick):
            was_dead, dead = dead, self.switchgear.dead()
            self.restored_tick[was_dead & ~dead] = events[0].tick
        if dead is self.wires.dead:
            return False
        self.wires = live_wires(self._scenario, self.switchgear.closed)
        if self._scenario.circuit is None:
            self.network = BalancedNetwork(self.wires.scenario, self.wires.dead)
        else:
            taps_and_timers, self.network = remembered(self.network), self._feeder_network(self.switchgear.closed)
            recall(self.network, taps_and_timers)
        return True

    def at(self, tick: int) -> Network:
        self.follow(tick)
        return self.network

    def _feeder_network(self, closed: Array) -> Network:
        network = self._built.get(closed.tobytes()) or build_network(live_wires(self._as_set, closed).scenario)
        if len(self._built) < _MOST_BUILT:
            self._built[closed.tobytes()] = network
        return network

    @cached_property
    def _as_set(self) -> Scenario:
        """Regulators keep the standby settings that were left in them for the usual wires."""
        regulators = cast("UnbalancedNetwork", self._normal).circuit.regulators
        circuit = {**(self._scenario.circuit or {}), "regulators": regulators}
        return replace(self._scenario, circuit=circuit, regulators=RegulatorSettings("own"))
