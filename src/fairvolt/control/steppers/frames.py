"""A rule's frames and the sections' share one radio, so both are padded to one size and told apart by their version."""

import numpy as np

from fairvolt.control.frames import Delivery
from fairvolt.control.rule import FRAME_HEADER, Rule
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers.layer import FRAME, FRAME_VERSION
from fairvolt.units import Array


def frame_type(fleet: Fleet, rule: type[Rule]) -> np.dtype:
    """What the radio carries."""
    if fleet.regulating is None:
        return rule.frame_type()
    body_bytes = max(rule.frame_type().itemsize, FRAME.itemsize) - np.dtype(FRAME_HEADER).itemsize
    return np.dtype([*FRAME_HEADER, ("body", "u1", (body_bytes,))])


def read_as(frames: Array, own_type: np.dtype) -> Array:
    """Without their padding. Those of the other kind then make no sense."""
    return frames if frames.dtype == own_type else _bytes(frames)[:, : own_type.itemsize].ravel().view(own_type)


def of_sections(heard: Delivery) -> tuple[Array, Array]:
    theirs = (heard.sent["version"] == FRAME_VERSION)[heard.index]
    return heard.rows[theirs], read_as(heard.sent, FRAME)[heard.index[theirs]]


def joined(rule_frames: Array, section_frames: Array, carried_type: np.dtype) -> Array:
    data = np.zeros((len(rule_frames) + len(section_frames), carried_type.itemsize), np.uint8)
    data[: len(rule_frames), : rule_frames.itemsize] = _bytes(rule_frames)
    data[len(rule_frames) :, : FRAME.itemsize] = _bytes(section_frames)
    return data.ravel().view(carried_type)


def _bytes(frames: Array) -> Array:
    return np.ascontiguousarray(frames).view(np.uint8).reshape(len(frames), frames.itemsize)
