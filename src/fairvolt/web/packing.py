"""Arrays as compact JSON for the pages; assets/unpack.js is the reverse."""

import base64
import zlib
from typing import Any

import numpy as np

from fairvolt.units import Array

Packed = dict[str, Any]

_LONG_S = 10**6


def whole(values: Array, per_unit: float, size: int = 4) -> Array:
    """Values as counts of 1/`per_unit`, in integers of `size` bytes. The lowest integer stands for a missing value."""
    limits = np.iinfo(f"i{size}")
    scaled = np.rint(np.asarray(values, np.float64) * per_unit)
    return np.where(np.isfinite(scaled), scaled.clip(limits.min + 1, limits.max), limits.min).astype(f"<i{size}")


def pack_counts(counts: Array, per_unit: float) -> Packed:
    """Packs the result of `whole`, of one or two dimensions."""
    changes = counts.copy()  # from one row to the next: they are small, so they deflate well
    if counts.ndim == 2:
        changes[1:] -= counts[:-1]
    packed = base64.b64encode(zlib.compress(changes.tobytes(), 1)).decode()
    return {"packed": packed, "shape": counts.shape, "per_unit": per_unit, "bytes": counts.itemsize}


def pack_exactly(values: Array) -> Packed:
    """Of one dimension, for values whose range no count holds."""
    return pack_counts(values.astype("<f8"), 1)


def pack_times(t_s: Array, per_unit: float = 1) -> Packed:
    """Counted from the first, since the ticks of seven years pass 31 bits."""
    origin_s = int(t_s[0]) if len(t_s) and t_s[0] > _LONG_S else 0
    return pack(t_s - origin_s, per_unit) | {"origin": origin_s}


def pack(values: Array, per_unit: float = 1) -> Packed:
    return pack_counts(whole(values, per_unit), per_unit)
