"""The rows in which a host tells a grid process what it knows of the inverters."""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np

from fairvolt.control.registry.records import block_of
from fairvolt.grid.nameplates import SHOWN
from fairvolt.units import Array

RECALL = np.dtype("u1")  # the question, which says nothing more
RECALLED = np.dtype([*SHOWN.descr, ("source", "u1")])
COUNTED = np.dtype([("device", "<u4"), ("tick", "<u4"), ("in_kwh", "<f8"), ("out_kwh", "<f8")])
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
    COUNTED = 6  # the charge counters of another host's battery, and nothing else


class Wait(IntEnum):
    FOR_WITNESSES = 0  # nothing shows that a change is missing. Only this wait is ended by giving them up
    FOR_A_LOST_CHANGE = 1
    TO_TAKE_CHANGES = 2


def is_for_a_remnant(epochs: Array) -> Array:
    """Kept for hosts that are no quorum, but go on since the others are given up."""
    return (block_of(epochs) + 1) % BLOCKS_PER_REMNANT == 0


def advice(wait: Wait, awaited: Sequence[int]) -> str:
    numbers = " ".join(map(str, awaited))
    remedy = "Start them on the data that they had, with room on their disks"
    if wait == Wait.FOR_A_LOST_CHANGE:
        return f"these hosts may have a change that this one lacks, after a handover or lost disk: {numbers}. {remedy}"
    if wait == Wait.TO_TAKE_CHANGES:
        return f"changes wait for these hosts, which may have the only copies of an earlier one: {numbers}. {remedy}"
    return (
        f"the grid process has started, and waits for what these hosts keep for it: {numbers}. {remedy}. "
        f"To have control go on meanwhile, start `fairvolt grid` again, adding `--give-up {numbers}`. "
        "New changes then wait, and if its own data is lost or old, earlier ones may be out of force until they return"
    )
