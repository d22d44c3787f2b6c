"""What the simulator, the audit and commissioning ask of the wires."""

from typing import Protocol

from fairvolt.grid.solution import Rest
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array


class Network(Protocol):
    """`kw` and `kvar` have a value for each device, `load` and `source_pu` for each bus. Leading axes are batches."""

    steppers: Array  # int16 positions of taps and capacitors, empty if there are none; assign to replay a record

    def voltages(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Array:
        """Each bus's voltage, with the steppers where they are. `load` multiplies the bus's load."""

    def at_rest(self, kw: Array, kvar: Array, load: Array, source_pu: Array, start: Array | None = None) -> Rest:
        """One case, not a batch, after the steppers have moved from `start`, or else from where they are.

        The network itself stays as it was: its steppers, their timers and its later answers.
        """

    def response(self, kw: Array, kvar: Array) -> Array:
        """The linear change in each bus's voltage for a change in the devices' output."""

    def held_response(self, kw: Array, kvar: Array) -> Array:
        """`response` once ideal regulators, without steps or limits, have undone what they sense of it."""

    def held_band_pu(self) -> Array:
        """For each bus, the width of the band of its nearest regulator upstream; 0 if it has none."""

    def sensitivity(self, bus: int) -> tuple[Array, Array]:
        """One bus's change in voltage for a kW, and for a kvar, of each device."""

    def at_devices(self, v_pu: Array) -> Array:
        """The voltage that each device sees, from those of the buses."""

    def with_metered(self, kw: Array, kvar: Array) -> tuple[Array, Array]:
        """The devices' powers, and for a meter on a line or transformer what it reads in the last solution."""

    def advance(self, leased: Array | None = None, by: Array | None = None) -> None:
        """Let regulators and capacitors act for one tick on the last solution. Those `leased` move `by` that much."""


def build_network(scenario: Scenario) -> Network:
    if scenario.circuit is None:
        from fairvolt.grid.balanced import BalancedNetwork

        return BalancedNetwork(scenario)
    from fairvolt.grid.unbalanced.network import UnbalancedNetwork

    return UnbalancedNetwork(scenario)
