"""How a protocol's frames use a shared channel."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np

from fairvolt.control.rule import Rule
from fairvolt.control.settings import Fleet
from fairvolt.control.steppers import frames as sections
from fairvolt.units import Array


def whole_bytes(frames: Array) -> Array:
    return np.full(len(frames), frames.itemsize, np.int32)


@dataclass(frozen=True)
class Framing:
    size_bytes: Callable[[Array], Array] = whole_bytes  # of each frame, as it goes on the air
    overheard: bool = False  # a broadcast frame reaches every radio in range, and not only its sender's links
    latest_only: bool = False  # a frame replaces a waiting one with the same sender, addressee and zone


PLAIN = Framing()


def framing_for(fleet: Fleet, rule: type[Rule]) -> Framing:
    rule_bytes = rule.packing.size_bytes if rule.packing else whole_bytes
    overheard = sections.are_overheard(fleet, rule)
    size_bytes = rule_bytes if fleet.regulating is None else partial(_beside_sections, rule_bytes)
    return Framing(size_bytes, overheard, rule.overhears or (overheard and not rule.payload))


def _beside_sections(rule_bytes: Callable[[Array], Array], frames: Array) -> Array:
    of_section = frames["version"] == sections.FRAME_VERSION
    if (count := np.count_nonzero(of_section)) in (0, len(frames)):
        return (sections.PACKING.size_bytes if count else rule_bytes)(frames)
    return np.where(of_section, sections.PACKING.size_bytes(frames), rule_bytes(frames))
