"""What acting hands on: to the frame and the inverter in this tick, and to the earlier stages in the next."""

from fairvolt.compiled import F32, Flag, Lane, inlined, maximum
from fairvolt.control.rules.corridor.act.table import Table
from fairvolt.control.sensing.reading import direction_of

_OWN_SWING_PU = 0.004


class Effort(Lane):
    """What a lane is doing as a tick opens."""

    applied: F32  # the ratio that the ramp limit has let it reach
    push: F32  # what its droop adds
    reflex: F32  # the least ratio that it gives after a jump, or 0
    vain_reflex: F32  # its reflex, where that has had its time and left its bus near the lower limit; else 0
    freeing_push: F32  # see `Droop`

    @inlined
    def own_relief_pu(self, side: int) -> float:
        """Roughly what its push does for its own bus and no neighbor's."""
        return _OWN_SWING_PU * maximum(direction_of(side) * self.push, 0)


class Action(Lane):
    table: Table
    acting: Flag  # it has a ratio, or follows a curve although it hears
    at_edge: Flag  # a bus in its care is, so it may have to act at any moment
    curve_would_act: Flag  # if it were alone
