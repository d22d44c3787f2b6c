"""The mail in which bars spread among the radios around a bottleneck."""

import struct
from typing import NamedTuple

import numpy as np

from fairvolt.control.relief.bars import WIDEST
from fairvolt.units import Array

KNOT_NUMBERS = 2**16
_TAG = b"\xe2"
_BODY = struct.Struct("<cHIH???8H")
BODY_BYTES = _BODY.size
_STEP = 0.01


def is_about_relief(body: bytes) -> bool:
    return body[:1] == _TAG


def rounded(bars: Array) -> Array:
    """As a letter carries them. The steps are coarse, so that few of a trunk's many claims are news."""
    return np.rint(bars / _STEP) * _STEP


class Letter(NamedTuple):
    zone: int
    element: int
    knot: int  # the one that its sender is claiming for, modulo `KNOT_NUMBERS`
    metered: bool  # the element's meter has spoken in this round
    void: bool  # and has ended all bars
    held: bool  # a device has claimed the last bars again, since its own spill hides the loading
    bars: Array  # at the knot before, and at that one

    def body(self) -> bytes:
        return _BODY.pack(_TAG, *self[:-1], *np.rint(self.bars / _STEP).astype(int).ravel().tolist())

    @classmethod
    def read(cls, body: bytes) -> "Letter | None":
        """A later version may append fields."""
        if len(body) < _BODY.size:
            return None
        _, zone, element, knot, metered, void, held, *steps = _BODY.unpack_from(body)
        bars = np.minimum(np.array(steps).reshape(2, -1) * _STEP, WIDEST)
        return cls(zone, element, knot, metered, void, held, bars)
