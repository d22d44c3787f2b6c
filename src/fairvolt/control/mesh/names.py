"""Each radio has one bit of 64, so that a set of a few is one number."""

from typing import Any

import numpy as np

from fairvolt import chance
from fairvolt.compiled import inlined

EVERY_NAME = ~np.uint64(0)

_ODD_BITS, _ODD_PAIRS, _ODD_FOURS, _BYTES = (EVERY_NAME // np.uint64(each) for each in (3, 5, 17, 255))


@inlined
def name_bit(device: Any) -> Any:
    return np.uint64(1) << chance.bits_of(np.uint64(device), 1) % np.uint64(64)


@inlined
def count_names(bits: Any) -> Any:
    """Numba has no `bitwise_count`. The compiler knows this way to count, and makes one instruction of it."""
    bits = bits - (bits >> np.uint64(1) & _ODD_BITS)
    bits = (bits & _ODD_PAIRS) + (bits >> np.uint64(2) & _ODD_PAIRS)
    return np.int64(((bits + (bits >> np.uint64(4))) & _ODD_FOURS) * _BYTES >> np.uint64(56))
