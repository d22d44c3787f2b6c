"""Arrays as compact JSON for the pages; assets/unpack.js is the reverse."""

import base64
import zlib
from typing import Any

import numpy as np

from fairvolt.units import Array

Packed = dict[str, Any]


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


def pack(values: Array, per_unit: float = 1) -> Packed:
    return pack_counts(whole(values, per_unit), per_unit)
