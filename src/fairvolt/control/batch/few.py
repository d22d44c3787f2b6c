"""The few lanes of a tile that have something rare to do, as a bit each.

A vectorized loop gathers the bits, and `while few: i, few = next_of(few)` visits just those lanes.
"""

from typing import Any

import numpy as np

from fairvolt.compiled import inlined
from fairvolt.control.mesh.names import count_names

NONE: Any = np.uint64(0)
_ONE = np.uint64(1)


@inlined
def lane_if(flag: bool, i: int) -> Any:
    return np.uint64(flag) << np.uint64(i)


@inlined
def next_of(few: Any) -> tuple[int, Any]:
    """The first of them, and the rest."""
    return count_names(~few & few - _ONE), few & few - _ONE
