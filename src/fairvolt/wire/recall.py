"""The rows in which a host tells a grid process what it knows of the inverters."""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np

from fairvolt.control.registry.records import block_of
from fairvolt.grid.nameplates import SHOWN
from fairvolt.units import Array

RECALL = np.dtype("u1")  # the question, which says nothing more
RECALLED = np.dtype([*SHOWN.descr, ("source", "u1")])
AWAITED = np.dtype("<u2")  # a host's number
TALLY = np.dtype([("host", "<u2"), ("tally", "<i8")])
WITNESSED = np.dtype([("device", "<u4"), ("version", "<u4")])  # an epoch's version 0 stands for that epoch

BLOCKS_PER_REMNANT = 10

# A tally of no host. Earlier releases kept none, so after an upgrade it says whether the others cover every change yet.
UPGRADE, UNCOVERED, COVERED = 2**16 - 1, 1, 2


class Source(IntEnum):
    NOTHING = 0  # so that an answer is never empty
    SEEN = 1  # in a measurement, since the host started
    STORED = 2  # in an earlier one, by the host's disk
    COPY = 3  # the newest record that the host holds of any device. It may have been only proposed
    RECOVERING = 4  # as SEEN, but the measurement named a later version, whose record the host has yet to find
    UPGRADED = 5  # as NOTHING, from a host that had a store but no measurement: it may have run without witnesses


def is_for_a_remnant(epochs: Array) -> Array:
    """Kept for hosts that are no quorum, but go on since the others are given up."""
    return (block_of(epochs) + 1) % BLOCKS_PER_REMNANT == 0


def advice(awaited: Sequence[int]) -> str:
    numbers = " ".join(map(str, awaited))
    return (
        f"the grid process has started, and waits for what these hosts keep for it: {numbers}. "
        f"Start them, with room on their disks, or, if its own data is neither lost nor old, "
        f"start `fairvolt grid` again, adding `--give-up {numbers}`"
    )
