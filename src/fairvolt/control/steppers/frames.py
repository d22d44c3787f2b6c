"""A rule's frames and the sections' share one radio, so both are padded to one size and told apart by their version."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import Flags, Indices, array_of, kernel
from fairvolt.control.batch.rows import bytes_of
from fairvolt.control.mesh.packing import Packing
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


def are_overheard(fleet: Fleet, rule: type[Rule]) -> bool:
    """Sections count on that, so they get it beside any rule."""
    return rule.overhears or fleet.regulating is not None


def read_as(frames: Array, own_type: np.dtype) -> Array:
    """Without their padding. Those of the other kind then make no sense."""
    if frames.dtype is own_type:
        return frames
    return np.frombuffer(bytes_of(frames)[:, : own_type.itemsize].ravel(), own_type)


def joined(
    of_rule: tuple[Array, Array], of_sections: tuple[Array, Array], is_stepper: Array, carried_type: np.dtype
) -> tuple[Array, Array]:
    """Each pair has senders' rows and their frames. A stepper takes no part in the rule."""
    (rule_rows, rule_frames), (section_rows, section_frames) = of_rule, of_sections
    rows = np.empty(len(rule_rows) + len(section_rows), np.intp)
    data = np.zeros((len(rows), carried_type.itemsize), np.uint8)
    count = _append(rows, data, 0, rule_rows, bytes_of(rule_frames), is_stepper, False)
    count = _append(rows, data, count, section_rows, bytes_of(section_frames), is_stepper, True)
    return rows[:count], np.frombuffer(data, carried_type, count)


@kernel
def _append(
    rows: Indices,
    data: Annotated[Array, array_of(np.uint8, 2)],
    count: int,
    more_rows: Indices,
    more_data: Annotated[Array, array_of(np.uint8, 2, read_only=True)],
    is_stepper: Flags,
    with_steppers: bool,
) -> int:
    for at, row in enumerate(more_rows):
        if with_steppers or not is_stepper[row]:
            rows[count], target = row, data[count]
            for byte in range(more_data.shape[1]):
                target[byte] = more_data[at, byte]
            count += 1
    return count
