"""What claiming hands on, beside the claims that it has put into the draft."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Flag, cells
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.plan import Ticks


class Claimed(LaneState):
    led_tick: Ticks  # when it last made a claim of its own,
    led_level: Annotated[Any, cells(np.uint8, 2)]  # and the most that it has lately claimed
    in_conflict: Flag  # its zone's plan may then never take over what its droop pushes
    traded: F32  # the ratio of vars that the high side gives up for a spill
