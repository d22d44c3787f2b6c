"""One region in virtual time: its grid, and whatever answers the measurements. No files, no clock."""

from collections.abc import Callable
from typing import Any, Protocol

from fairvolt.commissioning.commission import commission
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rule import Rule
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import Fleet
from fairvolt.grid.block import Block
from fairvolt.grid.simulator import Grid
from fairvolt.host.node_faults import faults
from fairvolt.host.scripted_node import ScriptedNode
from fairvolt.host.store import VirtualDisk
from fairvolt.host.switch_radios import switch_reports
from fairvolt.operator.scripted import Operator
from fairvolt.operator.scripted_orders import VirtualOrders, scripted_orders
from fairvolt.radio.links import radio_events
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.switchgear import power_cuts
from fairvolt.units import TICKS_PER_S, Array


class Control(Protocol):
    def step(self, tick: int, measurements: Array) -> tuple[Array, Array]:
        """The commands and reports that answer this tick's measurements."""

    def requests(self) -> list[dict[str, Any]]:
        """The operator's log so far."""


class VirtualCluster:
    """A region's controllers with their radio, disks and operator. `hosts` has each device's host."""

    def __init__(
        self, region: Scenario, control: str | type[Rule], hosts: Array, host_count: int, fleet: Fleet | None = None
    ) -> None:
        fleet = commission(region) if fleet is None else fleet
        self.operator = Operator(region)
        self.node = ScriptedNode(
            fleet,
            Placement.of(fleet, hosts, host_count),
            find_rule(control),
            region.radio,
            radio_events(region),
            faults(region, hosts),
            region.seed,
            VirtualDisk(),
            switch_reports=switch_reports(region),
        )
        self.node.note_outages(faults(region, events=power_cuts(region)))
        self.orders = VirtualOrders(region, self.node) if scripted_orders(region) else None

    def step(self, tick: int, measurements: Array) -> tuple[Array, Array]:
        self.operator.step(tick, self.node)
        output = self.node.step(tick, tick / TICKS_PER_S, measurements)
        self.node.arrive(tick, output.frames, output.mail)
        self.node.arrive_from_hosts(output.host_mail)
        if self.orders:
            self.orders.step(tick)
        return output.commands, output.reports

    def requests(self) -> list[dict[str, Any]]:
        return self.operator.log

    def attach(self, grid: Grid) -> None:
        """For a yardstick that knows the truth. Real controllers have only their measurements."""


class RegionRun:
    def __init__(
        self,
        region: Scenario,
        control: Control,
        sink: Callable[[Block], None],
        block_ticks: int = 50,
        first_tick: int = 0,
    ) -> None:
        self.region, self.control = region, control
        self.grid = Grid(region, sink, block_ticks, first_tick)
        if isinstance(control, VirtualCluster):
            control.attach(self.grid)

    def step(self) -> Array:
        """One tick. Returns its measurements."""
        measurements = self.grid.step()
        self.grid.accept(*self.control.step(self.grid.tick, measurements))
        return measurements

    def run(self, until_tick: int | None = None) -> None:
        """The ticks before that one, or else all that remain, handed to the sink."""
        while self.grid.tick + 1 < (self.region.ticks if until_tick is None else until_tick):
            self.step()
        self.grid.close()
