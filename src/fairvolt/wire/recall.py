"""The rows in which a host tells a grid process what it knows of the inverters."""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np

from fairvolt.grid.nameplates import SHOWN

RECALL = np.dtype("u1")  # the question, which says nothing more
RECALLED = np.dtype([*SHOWN.descr, ("source", "u1")])
AWAITED = np.dtype("<u2")  # a host's number
TALLY = np.dtype([("host", "<u2"), ("tally", "<i8")])
WITNESSED = np.dtype([("device", "<u4"), ("version", "<u4")])


class Source(IntEnum):
    NOTHING = 0  # so that an answer is never empty
    SEEN = 1  # in a measurement, since the host started
    STORED = 2  # in an earlier one, by the host's disk
    COPY = 3  # the newest record that the host holds of any device. It may have been only proposed
    RECOVERING = 4  # as SEEN, but the measurement named a later version, whose record the host has yet to find
    UPGRADED = 5  # as NOTHING, from a host that had a store but no measurement: it may have run without witnesses


def advice(awaited: Sequence[int]) -> str:
    numbers = " ".join(map(str, awaited))
    return (
        f"the grid process has started, and waits for what these hosts keep for it: {numbers}. "
        f"Start them, with room on their disks, or start `fairvolt grid` again, adding `--give-up {numbers}`"
    )
