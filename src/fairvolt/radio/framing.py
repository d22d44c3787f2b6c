"""How a protocol's frames use a shared channel."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fairvolt.units import Array


def whole_bytes(frames: Array) -> Array:
    return np.full(len(frames), frames.itemsize, np.int32)


@dataclass(frozen=True)
class Framing:
    size_bytes: Callable[[Array], Array] = whole_bytes  # of each frame, as it goes on the air
    # Both save airtime, and are off because a rule must be written for them: it must take frames of radios that are
    # not its neighbors, and say in each frame all that its earlier ones did. journal/shared-channel.md
    overheard: bool = False  # a broadcast frame reaches every radio in range, and not only its sender's links
    latest_only: bool = False  # a frame replaces a waiting one with the same sender, addressee and zone


PLAIN = Framing()
