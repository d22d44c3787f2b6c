"""How a running controller takes new settings, without any part of it having code for that.

Its state is built afresh twice, from the old settings and from the new. Where the two differ, a value follows from the
settings, and the new one is taken. Every other value goes on as it is, unless its part is `voided_by` what has changed.
"""

from typing import Any, NamedTuple

import numpy as np

from fairvolt.compiled import Column, Lane
from fairvolt.control.rows import RowState, is_field, whole
from fairvolt.control.rule import Lanes, Rule
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.control.whole_lanes import cell_groups, copy_lanes, gathered, scatter
from fairvolt.units import Array

_RECORDED = ("id", "kind", "kva", "kw", "kwh", "soc")  # durable records count from these


class _Match(NamedTuple):
    """The rows that go on: where they were and are, and their settings before and after."""

    old_rows: Array
    rows: Array
    old_settings: Array
    settings: Array


def changed_rows(old: Fleet, new: Fleet) -> Array:
    """Refuses what new settings cannot bring."""
    if not np.array_equal(old.neighbors, new.neighbors):
        raise ValueError("new settings must be for the same devices, with the same links")
    for name in _RECORDED:
        if _differs(old.settings[name], new.settings[name]).any():
            raise ValueError(f"new settings cannot change a device's {name}")
    changed = _rows_differ(old.settings, new.settings)
    if old.regulating is None or new.regulating is None:
        return changed
    return changed | (old.regulating.dtype != new.regulating.dtype or _rows_differ(old.regulating, new.regulating))


def carry_rule(running: Rule, first: Rule, new: Rule) -> None:
    """Lets `new` go on from `running`, which began as `first`. A relay's lane for another zone is a new one."""
    _, old_rows, rows = np.intersect1d(_names(running.lanes), _names(new.lanes), return_indices=True)
    _carry(running, first, new, _Match(old_rows, rows, running.lanes.settings[old_rows], new.lanes.settings[rows]))


def carry_rows(running: RowState, first: RowState, new: RowState, old_fleet: Fleet, fleet: Fleet) -> None:
    """The same, for state that has a row for each controller."""
    rows = np.arange(len(fleet))
    _carry(running, first, new, _Match(rows, rows, old_fleet.settings, fleet.settings))


def _carry(running: RowState, first: RowState, new: RowState, whole_match: _Match) -> None:
    """Most rows keep their settings, and are only copied."""
    differs = whole(whole_match.old_settings) != whole(whole_match.settings)
    kept = whole_match.old_rows[~differs], whole_match.rows[~differs]
    _carry_parts(running, first, new, _Match(*(column[differs] for column in whole_match)), kept)


def _carry_parts(
    running: RowState, first: RowState, new: RowState, match: _Match, kept: tuple[Array, Array], is_tiled: bool = False
) -> None:
    """A part that `is_tiled` has had its cells carried with those of the whole."""
    for setting in new.voided_by:
        same = ~_rows_differ(match.old_settings[setting], match.settings[setting])
        match = match if same.all() else _Match(*(column[same] for column in match))
    if isinstance(new, Lane) and not is_tiled:
        _carry_cells(running, first, new, match, kept)
    for name, fresh in vars(new).items():
        if isinstance(fresh, RowState):
            _carry_parts(getattr(running, name), getattr(first, name), fresh, match, kept, is_field(new, name))
        elif isinstance(fresh, np.ndarray | Column) and not is_field(new, name):
            follows_settings = _differs(getattr(first, name)[match.old_rows], fresh[match.rows])
            fresh[match.rows] = np.where(follows_settings, fresh[match.rows], getattr(running, name)[match.old_rows])
            fresh[kept[1]] = getattr(running, name)[kept[0]]


def _carry_cells(running: Any, first: Any, new: Any, match: _Match, kept: tuple[Array, Array]) -> None:
    fresh, began, now = gathered(new, match.rows), gathered(first, match.old_rows), gathered(running, match.old_rows)
    for size, group in cell_groups(new).items():
        is_taken = fresh[size] != began[size]
        for setting, cells in group.voided_by.items():
            is_taken |= _rows_differ(match.old_settings[setting], match.settings[setting])[:, None] & cells
        fresh[size] = np.where(is_taken, fresh[size], now[size])
    copy_lanes(running, kept[0], new, kept[1])
    scatter(new, match.rows, fresh)


def _names(lanes: Lanes) -> Array:
    """A controller's own lane keeps its name in any zone."""
    return lanes.settings["id"].astype(np.uint64) << np.uint64(32) | np.where(lanes.own, NOBODY, lanes.settings["zone"])


def _differs(old: Array, new: Array) -> Array:
    if old.dtype.names:
        fields = (_differs(old[name], new[name]) for name in old.dtype.names)
        return np.any([field.any(axis=tuple(range(old.ndim, field.ndim))) for field in fields], axis=0)
    return (old != new) & ((old == old) | (new == new))  # two NaNs are the same


def _rows_differ(old: Array, new: Array) -> Array:
    return np.asarray(_differs(old, new).any(axis=tuple(range(1, old.ndim))))
