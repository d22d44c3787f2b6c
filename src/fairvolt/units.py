"""Constants that the promises fix. Power is positive when it flows into the grid."""

import math
from typing import Any

from numpy.typing import NDArray

Array = NDArray[Any]

TICK_S = 0.1
TICKS_PER_S = 10
V_LOW_PU = 0.95
V_HIGH_PU = 1.05
COMMAND_LIFE_TICKS = 20
KVAR_SHARE = 0.44
KW_SHARE = math.sqrt(1 - KVAR_SHARE**2)
HEADROOM_HOURS = 2.0
RATIO_LIMIT = 2.0

KINDS = ("solar", "battery", "sensor")
ROW_KINDS = (*KINDS, "switch")  # a stepper is a member regulator or capacitor; those come from the circuit
SOLAR, BATTERY, SENSOR, STEPPER = range(4)
