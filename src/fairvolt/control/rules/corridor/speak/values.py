"""What speaking hands on to the next tick."""

from fairvolt.compiled import Flag
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.frame import Id


class Spoken(LaneState):
    called: Id  # by its frame, or NOBODY
    unsaid: Flag  # it may have claimed something that no frame has carried
