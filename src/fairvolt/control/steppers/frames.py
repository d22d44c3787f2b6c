"""A rule's frames and the sections' share one radio, so both are padded to one size and told apart by their version."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import array_of
from fairvolt.control.packing import Packing
from fairvolt.control.rule import FRAME_HEADER, Rule
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers import envelope, sending
from fairvolt.control.steppers.envelope import NOTHING_PU, UNIT_PU
from fairvolt.units import Array

FRAME_VERSION = 0x82  # apart from the rules'
# Its `zone` counts sections down from the top, so that the radio does not give two frames one fate.
FRAME = np.dtype(
    [
        *FRAME_HEADER,
        ("stamp_s", "<f8"),  # by the fastest clock that the section has heard of
        *envelope.FIELDS,
        ("own", "<i2", (2,)),  # how far below and above 1.0 pu the sender's own reading is
        *sending.FIELDS,
    ]
)
PACKING = Packing(FRAME, dict.fromkeys(("value", "own"), np.rint(NOTHING_PU / UNIT_PU)))

SectionFrames = Annotated[Array, array_of(FRAME)]


def frame_type(fleet: Fleet, rule: type[Rule]) -> np.dtype:
    """What the radio carries."""
    if fleet.regulating is None:
        return rule.frame_type()
    body_bytes = max(rule.frame_type().itemsize, FRAME.itemsize) - np.dtype(FRAME_HEADER).itemsize
    return np.dtype([*FRAME_HEADER, ("body", "u1", (body_bytes,))])


def read_as(frames: Array, own_type: np.dtype) -> Array:
    """Without their padding. Those of the other kind then make no sense."""
    if frames.itemsize == own_type.itemsize:
        return frames if frames.dtype is own_type else frames.view(own_type)
    return _bytes(frames)[:, : own_type.itemsize].ravel().view(own_type)


def joined(rule_frames: Array, section_frames: Array, carried_type: np.dtype) -> Array:
    data = np.zeros((len(rule_frames) + len(section_frames), carried_type.itemsize), np.uint8)
    data[: len(rule_frames), : rule_frames.itemsize] = _bytes(rule_frames)
    data[len(rule_frames) :, : FRAME.itemsize] = _bytes(section_frames)
    return data.ravel().view(carried_type)


def _bytes(frames: Array) -> Array:
    return np.ascontiguousarray(frames).view(np.uint8).reshape(len(frames), frames.itemsize)
