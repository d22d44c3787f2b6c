"""Buses that are still out of band after 10 s, and the verdicts that they can get."""

from dataclasses import dataclass

from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array

SHORT, CONFLICT, UNCORROBORATED, BROKEN = "short of capacity", "conflict", "uncorroborated", "broken promise"
HELD, NEW_GROUP, UNDECIDED, NOBODY = "held upstream", "new group", "undecided", "nobody running"
PAUSED = "paused"

_BEHIND_THE_BEST_S = 5.0


@dataclass(slots=True)
class Overdue:
    """One group's overdue buses on one side of the band, at one tick."""

    stretch: Stretch
    at: int
    group: int  # -1 if nobody in their zone is running
    side: int  # the way that the voltage must go: +1 for low buses
    buses: Array  # worst first
    elapsed_s: float  # since the earliest of their deadlines began
    calm_s: float  # since the last shock at any of them, or the start of the run
    commands_then: tuple[Array, Array] | None  # every device's kW and kvar at that time, if still known
    owed_since: Array  # for every bus, the tick since which it has been in a conflict that the group could ease, or -1
    added_up: bool  # no one spell is overdue, only their sum
    was_short: bool  # all of them have been found short of capacity in their present spells

    @property
    def must_come_back(self) -> bool:
        return bool(self.owed_since[self.buses[0]] >= 0)

    @property
    def zone(self) -> int:
        return int(self.stretch.plant.zone_of_bus[self.buses[0]])

    @property
    def v_pu(self) -> Array:
        return self.stretch.voltages.judged_pu[self.at]

    @property
    def tick(self) -> int:
        return self.stretch.first_tick + self.at

    @property
    def judged_s(self) -> float:
        """The time at which to ask what any design could have done: the deadline, or a little before now."""
        return max(DEADLINE_TICKS / TICKS_PER_S, self.elapsed_s - _BEHIND_THE_BEST_S)

    def witnesses(self, devices: Array) -> Array:
        return devices[self.is_out(self.stretch.block.v_pu[self.at, devices])]

    def seeing(self, devices: Array) -> Array:
        """The witnesses, but for those whose faulty sensor hides it."""
        rows = self.witnesses(devices)
        return rows[~self.stretch.misled[rows] | self.is_out(self.stretch.block.read_pu[self.at, rows])]

    def is_out(self, v_pu: Array) -> Array:
        return v_pu < self.stretch.plant.low_pu if self.side > 0 else v_pu > self.stretch.plant.high_pu


@dataclass(slots=True)
class Verdict:
    name: str
    right: bool | None  # None: only if the buses come back
    detail: str = ""
    devices: Array | None = None
    out_of_reach: str | None = None
    holder: str = ""  # the source or regulator, if it is held upstream
    owed: Array | None = None  # the buses that must come back, if not all
