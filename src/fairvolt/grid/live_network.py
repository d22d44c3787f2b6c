"""A region's network as the scenario's events open and close its line switches."""

from functools import cached_property

import numpy as np

from fairvolt.grid.balanced import BalancedNetwork
from fairvolt.grid.live_wires import live_wires, normal_wires
from fairvolt.grid.network import Network, build_network
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.switchgear import Switchgear

NEVER_DEAD = -1


class LiveNetwork:
    """It follows from the scenario and the tick alone, so there is nothing to save or to record."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario, self.switchgear = scenario, Switchgear(scenario)
        self.wires = normal_wires(scenario)
        self.restored_tick = np.full(len(scenario.buses), NEVER_DEAD)  # when each bus last came back

    @cached_property
    def network(self) -> Network:
        return build_network(self._scenario)

    def follow(self, tick: int) -> bool:
        """Returns whether any switch was operated since the last call. Ticks must not fall."""
        dead = self.wires.dead
        while events := self.switchgear.operate(tick):
            was_dead, dead = dead, self.switchgear.dead()
            self.restored_tick[was_dead & ~dead] = events[0].tick
        if dead is self.wires.dead:
            return False
        self.wires = live_wires(self._scenario, self.switchgear.closed)
        self.network = BalancedNetwork(self.wires.scenario, self.wires.dead)
        return True

    def at(self, tick: int) -> Network:
        self.follow(tick)
        return self.network
