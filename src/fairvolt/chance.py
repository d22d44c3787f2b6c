"""Random numbers as a hash of what they are for, so that no result depends on how work is batched or split."""

import zlib
from typing import Any

import numpy as np

from fairvolt.compiled import inlined
from fairvolt.units import Array

_GOLDEN = 0x9E3779B97F4A7C15
_MASK = 2**64 - 1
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
    salt = ((seed << 32) + zlib.crc32(purpose.encode())) * _GOLDEN & _MASK
    return _mix(_mix(ids.astype(np.uint64) + np.uint64(1)) ^ np.uint64(salt))


@inlined
def bits_of(stream: Any, draw: Any) -> Any:
    """64 random bits: the draw with that number. This and `uniform_of` are for compiled code."""
    return _mix(stream + np.uint64(draw) * _STEP)


@inlined
def uniform_of(stream: Any, draw: Any) -> Any:
    """Uniform on [0, 1), in double precision."""
    return np.int64(bits_of(stream, draw) >> _BY_11) * 2.0**-53


def bits(streams: Array, draw: int | Array) -> Array:
    return bits_of(streams, np.array(draw, ndmin=1))


def uniform(streams: Array, draw: int | Array) -> Array:
    return uniform_of(streams, np.array(draw, ndmin=1))


def normal(streams: Array, draw: int | Array) -> Array:
    """Standard normal, in single precision."""
    halves = (bits(streams, draw).view(np.uint32) >> 8).astype(np.float32)
    radius = np.sqrt(-2 * np.log((halves[..., ::2] + 1) * np.float32(2.0**-24)))
    return radius * np.cos(halves[..., 1::2] * np.float32(2 * np.pi * 2.0**-24))
