"""How the members' layer is laid out, and the state of it that no other part holds."""

import numpy as np

from fairvolt.compiled import F32, F64, I32, Flag, Lane, inlined
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.clocks.zone_clock import Clock
from fairvolt.control.sensing.measured import U32
from fairvolt.control.sensing.reading import BySide
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers.reporting import RegulatorWatch, Reporter
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.units import STEPPER, Array


class Role(Lane):
    """One radio's part in one section, as `settings.SECTION_LANE` has it."""

    radio: I32  # its row
    device: U32
    section: I32
    inside: Flag
    regulated: Flag  # its radio's nearest regulator is this section's
    heeded: Flag
    own: Flag  # see `_own_lanes`
    offset_pu: BySide
    boost_pu: F32  # for each position

    def __init__(self, fleet: Fleet) -> None:
        assert fleet.regulating is not None
        table = fleet.regulating["lanes"]
        used = table["section"] != NO_SECTION
        lanes, rows = table[used], np.nonzero(used)[0]
        super().__init__(len(lanes))
        self.radio, self.device, self.section = rows, fleet.settings["id"][rows], lanes["section"]
        self.inside, self.heeded, self.own = lanes["inside"], lanes["heeded"], _own_lanes(table)[used]
        regulated = table["inside"] & table["has_regulator"] & used
        self.regulated = (regulated & (regulated.cumsum(axis=1) == regulated.sum(axis=1, keepdims=True)))[used]
        # A section with no device is read by the steppers in it, and by its regulator from source side and position.
        boost_pu = (lanes["step_pu"].mean(axis=1) - fleet.regulating["terminal_step_pu"][rows]) * lanes["served"]
        boost_pu *= fleet.settings["kind"][rows] == STEPPER  # an inverter's `position` is its state
        self.offset_pu, self.boost_pu = lanes["offset_pu"], boost_pu


class Span(Lane):
    """Where a row's lanes are. A stepper has a lane of `Stepping` too, and one of `Section` for each of its own."""

    first: I32
    count: I32
    stepper: I32
    first_section: I32

    def __init__(self, fleet: Fleet) -> None:
        assert fleet.regulating is not None
        super().__init__(len(fleet))
        is_stepper = fleet.settings["kind"] == STEPPER
        self.count = count = (fleet.regulating["lanes"]["section"] != NO_SECTION).sum(axis=1)
        self.first, self.stepper = count.cumsum() - count, is_stepper.cumsum() - 1
        self.first_section = (count * is_stepper).cumsum() - count

    @inlined
    def lanes(self) -> range:
        return range(self.first, self.first + self.count)

    @inlined
    def sections(self) -> range:
        return range(self.first_section, self.first_section + self.count)


class Radio(LaneState):
    """A lane for each row."""

    reporter: Reporter
    regulator: RegulatorWatch
    clock: Clock
    last_s: F64
    passed_s: F32  # since its last tick,
    unstepped_s: F32  # and since its last decision

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(len(fleet))
        self.reporter.start(fleet)
        self.regulator.start()
        self.clock.start(fleet.settings["least_hop_s"])
        self.last_s = np.nan


class Wishes(LaneState):
    """What makes a lane ask to hear its section."""

    curious: Flag
    unheard_s: F32


def _own_lanes(lanes: Array) -> Array:
    """For each stepper, the sections that it serves, or else the one that it moves most."""
    moved_pu = abs(lanes["step_pu"]).max(axis=2)
    most = lanes["heeded"] & (moved_pu == moved_pu.max(axis=1, keepdims=True))
    return np.where(lanes["served"].any(axis=1, keepdims=True), lanes["served"], most)
