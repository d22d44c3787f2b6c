"""For tests that step one part of a controller by itself."""

import numpy as np

from fairvolt.compiled import kernel
from fairvolt.control.frames import Delivery
from fairvolt.control.sensing.measured import Measured


def started(part, settings, *more):
    lanes = part(len(settings))
    lanes.start(settings, *more)
    return lanes


def as_lanes(measured):
    _take(seen := Measured(len(measured)), measured)
    return seen


@kernel
def _take(seen, measured):
    for row in range(len(seen)):
        seen[row].take(measured[row])


def delivered(rows, frames, hearing):
    return Delivery(np.array(rows, np.intp), frames, np.arange(len(rows)), [], hearing)
