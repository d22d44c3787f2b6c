"""Saving and restoring some rows of a batch, which is how a single controller freezes or starts afresh."""

from functools import cache
from math import gcd
from typing import Any, ClassVar

import numpy as np

from fairvolt.compiled import Column, Lane
from fairvolt.compiled.lanes import layout
from fairvolt.control.batch.whole_lanes import gathered, scatter
from fairvolt.units import Array

Saved = dict[str, Any]
_CELLS = "its cells"


def whole(rows: Array) -> Array:
    """A view of structured rows that NumPy copies whole, not field by field."""
    return rows.view(_bytes_type(rows.itemsize))


def taken(rows: Array, at: Any) -> Array:
    """As `rows[at]`, which for structured rows takes ten times as long."""
    return whole(rows)[at].view(rows.dtype)


def copied(rows: Array) -> Array:
    return np.frombuffer(whole(rows).copy(), rows.dtype)


def joined(rows: Array, others: Array) -> Array:
    return np.concatenate([whole(rows), whole(others)]).view(rows.dtype)


def bytes_of(rows: Array) -> Array:
    """With a row for each. `view` would first check their fields, in Python."""
    return np.ndarray((len(rows), rows.itemsize), np.uint8, np.ascontiguousarray(rows))


def differing(rows: Array, others: Array) -> Array:
    """Whether each structured row has other bytes."""
    word = np.dtype((f"u{gcd(rows.itemsize, 8)}", (rows.itemsize // gcd(rows.itemsize, 8),)))
    return np.asarray((whole(rows).view(word) != whole(others).view(word)).any(axis=1))


@cache
def _bytes_type(size: int) -> np.dtype:
    return np.dtype((np.void, size))


def every(flags: Array) -> bool:
    """As `flags.all()`, at a twentieth of its fixed cost. They must be booleans."""
    return 0 not in flags.tobytes()


class RowState:
    """Every array attribute has a row for each lane; so has every attribute that is itself a RowState."""

    voided_by: ClassVar[tuple[str, ...]] = ()  # a lane begins this state afresh when one of these settings changes

    def take_limits(self, rows: Array | slice, settings: Array) -> None:
        """Sets all of its own that follows from the `LIMITS` of those rows' settings. Orders change them often."""

    def save(self, rows: Array) -> Saved:
        return _saved(self, rows)

    def restore(self, rows: Array, saved: Saved) -> None:
        for name, value in saved.items():
            if isinstance(value, dict):
                getattr(self, name).restore(rows, value)
            else:
                getattr(self, name)[rows] = value


class LaneState(Lane, RowState):
    """The same, for compiled code."""

    def save(self, rows: Array) -> Saved:
        return {_CELLS: gathered(self, rows)} | _saved(self, rows)

    def restore(self, rows: Array, saved: Saved) -> None:
        if _CELLS in saved:
            scatter(self, rows, saved[_CELLS])
        super().restore(rows, {name: value for name, value in saved.items() if name != _CELLS})


def is_field(state: RowState, name: str) -> bool:
    """Its cells then lie in the tiles of `state`, and are moved with those."""
    return isinstance(state, Lane) and name in layout(type(state)).fields


def _saved(state: RowState, rows: Array) -> Saved:
    """All but the cells in its tiles."""
    saved: Saved = {}
    for name, value in vars(state).items():
        if type(value) is Column and is_field(state, name):
            continue
        if isinstance(value, RowState):
            saved[name] = _saved(value, rows) if is_field(state, name) else value.save(rows)
        elif isinstance(value, np.ndarray | Column):
            saved[name] = value[rows]
    return saved


def filled_by_name(blank: Array, stored: Array) -> Array:
    """Settings are added and dropped between versions."""
    for name in set(blank.dtype.names or ()) & set(stored.dtype.names or ()):
        blank[name] = filled_by_name(blank[name], stored[name]) if blank[name].dtype.names else stored[name]
    return blank
