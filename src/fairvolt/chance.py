"""Random numbers as a hash of what they are for, so that no result depends on how work is batched or split."""

import zlib
from typing import Any

import numpy as np

from fairvolt.array_types import FloatTable, Uint64s
from fairvolt.compiled import inlined, kernel
from fairvolt.units import Array

_GOLDEN = 0x9E3779B97F4A7C15
_MASK = 2**64 - 1
_RADIANS_PER_STEP = 2 * np.pi * 2.0**-24
_STEP, _FIRST_FACTOR, _SECOND_FACTOR, _BY_11, _BY_27, _BY_30, _BY_31 = map(
    np.uint64, (_GOLDEN, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB, 11, 27, 30, 31)
)


@inlined
def _mix(x: Any) -> Any:
    x ^= x >> _BY_30
    x *= _FIRST_FACTOR
    x ^= x >> _BY_27
    x *= _SECOND_FACTOR
    x ^= x >> _BY_31
    return x


def keys(seed: int, purpose: str, ids: Array) -> Array:
    """One independent stream for each id."""
    return key_of(np.uint64(salt(seed, purpose) & _MASK), ids)


def salt(seed: int, purpose: str) -> int:
    """With a sign, as a kernel takes it."""
    return (((seed << 32) + zlib.crc32(purpose.encode())) * _GOLDEN + 2**63 & _MASK) - 2**63


@inlined
def key_of(salt: Any, id_: Any) -> Any:
    return _mix(_mix(np.uint64(id_) + np.uint64(1)) ^ np.uint64(salt))


@inlined
def bits_of(stream: Any, draw: Any) -> Any:
    """64 random bits: the draw with that number. This, `key_of` and `uniform_of` are for compiled code."""
    return _mix(stream + np.uint64(draw) * _STEP)


@inlined
def uniform_of(stream: Any, draw: Any) -> Any:
    """Uniform on [0, 1), in double precision."""
    return np.int64(bits_of(stream, draw) >> _BY_11) * 2.0**-53


def bits(streams: Array, draw: int | Array) -> Array:
    return bits_of(streams, np.array(draw, ndmin=1))


def uniform(streams: Array, draw: int | Array) -> Array:
    return uniform_of(streams, np.array(draw, ndmin=1))


def normal(streams: Array, draw: int) -> Array:
    """Standard normal, in single precision. NumPy's logarithm and cosine are vectorized, and Numba's are not."""
    _polar(streams, draw, polar := np.empty((2, len(streams)), np.float32))
    return np.sqrt(-2 * np.log(polar[0])) * np.cos(polar[1])


@kernel
def _polar(streams: Uint64s, draw: int, out: FloatTable) -> None:
    for at in range(len(streams)):
        both = np.int64(bits_of(streams[at], draw))
        out[0, at] = (np.float32(both >> 8 & 0xFFFFFF) + 1) * 2.0**-24
        out[1, at] = np.float32(both >> 40 & 0xFFFFFF) * _RADIANS_PER_STEP
