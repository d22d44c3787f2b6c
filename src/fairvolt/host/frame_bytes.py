"""A rule's frames as the bytes that an agent sends."""

from collections.abc import Sequence

import numpy as np

from fairvolt.control.rule import Rule
from fairvolt.units import Array


def pack(rule: type[Rule], frames: Array) -> list[bytes]:
    return rule.packing.pack(frames) if rule.packing and len(frames) else [frame.tobytes() for frame in frames]


def unpack(rule: type[Rule], packed: Sequence[bytes]) -> Array:
    """Raises ValueError if any is no frame."""
    if rule.packing:
        return rule.packing.unpack(packed)
    if any(len(each) != rule.frame_type().itemsize for each in packed):
        raise ValueError("a frame has the wrong length")
    return np.frombuffer(bytearray().join(packed), rule.frame_type())


def own_frame(rule: type[Rule], sender: int, packed: bytes) -> Array:
    """Raises ValueError unless it is a frame of that sender."""
    if (frames := unpack(rule, [packed]))["sender"][0] != sender:
        raise ValueError("a frame names another sender")
    return frames
