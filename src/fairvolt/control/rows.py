"""Saving and restoring some rows of a batch, which is how a single controller freezes or starts afresh."""

from functools import cache
from typing import Any, ClassVar

import numpy as np

from fairvolt.compiled import Column, Lane
from fairvolt.units import Array

Saved = dict[str, Any]


def whole(rows: Array) -> Array:
    """A view of structured rows that NumPy copies whole, not field by field."""
    return rows.view(_bytes_type(rows.itemsize))


@cache
def _bytes_type(size: int) -> np.dtype:
    return np.dtype((np.void, size))


def every(flags: Array) -> bool:
    """As `flags.all()`, at a fifth of its fixed cost."""
    return np.count_nonzero(flags) == flags.size


class RowState:
    """Every array attribute has a row for each lane; so has every attribute that is itself a RowState."""

    voided_by: ClassVar[tuple[str, ...]] = ()  # a lane begins this state afresh when one of these settings changes

    def save(self, rows: Array) -> Saved:
        saved: Saved = {}
        for name, value in vars(self).items():
            if isinstance(value, RowState):
                saved[name] = value.save(rows)
            elif isinstance(value, np.ndarray | Column):
                saved[name] = value[rows]
        return saved

    def restore(self, rows: Array, saved: Saved) -> None:
        for name, value in saved.items():
            if isinstance(value, dict):
                getattr(self, name).restore(rows, value)
            else:
                getattr(self, name)[rows] = value


class LaneState(Lane, RowState):
    """The same, for compiled code."""
