"""Many ranges of indexes, written out at once."""

import numpy as np

from fairvolt.units import Array


def spans(first: Array, count: Array) -> tuple[Array, Array]:
    """Range i has `count[i]` indexes from `first[i]` on. Returns i and the index, for each index of each range."""
    which = np.arange(len(first)).repeat(count)
    return which, np.arange(len(which)) + (first + count - count.cumsum())[which]
