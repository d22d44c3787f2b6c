"""How a running controller takes new settings, without any part of it having code for that.

Its lanes are built afresh, from the old settings and from the new. Where the two differ, a value follows from the
settings, and the new one is taken. Every other value goes on as it is, unless its part is `voided_by` what has changed.
"""

from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from fairvolt.compiled import Column, Lane
from fairvolt.control.batch.rows import RowState, copied, differing, is_field, taken, whole
from fairvolt.control.batch.whole_lanes import cell_groups, copy_lanes, gathered, replace_lanes, scatter, set_length
from fairvolt.control.rule import Lanes
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.units import Array

_RECORDED = ("id", "kind", "kva", "kw", "kwh", "soc")  # durable records count from these
_ANY = "_any_"  # begins the name of a flag that says whether any lane of a batch needs some step


class Built(NamedTuple):
    state: RowState
    lanes: Lanes  # some of those for which it was
    places: Array  # where it has them


class _Match(NamedTuple):
    """The lanes that go on with other settings: where they are in each state, and those settings before and after."""

    running_rows: Array
    first_rows: Array
    rows: Array
    old_settings: Array
    settings: Array


def changed_rows(old: Fleet, new: Fleet) -> Array:
    """Whether each has other settings. Refuses what those cannot bring."""
    if not np.array_equal(old.neighbors, new.neighbors):
        raise ValueError("new settings must be for the same devices, with the same links")
    changed = differing(old.settings, new.settings)
    for name in _RECORDED:
        if _differs(old.settings[name][changed], new.settings[name][changed]).any():
            raise ValueError(f"new settings cannot change a device's {name}")
    return changed


def changed_relays(old: Fleet, new: Fleet) -> Array:
    width = max(old.relays.shape[1], new.relays.shape[1])
    return np.asarray((_widened(old.relays, width) != _widened(new.relays, width)).any(axis=1))


def with_rows(fleet: Fleet, rows: Array, part: Fleet, overwrites: bool = False) -> Fleet:
    """With `part` at those rows. If it `overwrites` the fleet's settings, it need not copy all the others."""
    settings, regulating = fleet.settings if overwrites else copied(fleet.settings), fleet.regulating
    relays = _widened(fleet.relays, width := max(fleet.relays.shape[1], part.relays.shape[1]))
    whole(settings)[rows], relays[rows] = whole(part.settings), _widened(part.relays, width)
    if regulating is not None:
        (regulating := copied(regulating))[rows] = part.regulating
    return replace(fleet, settings=settings, relays=relays, regulating=regulating)


def _widened(relays: Array, width: int) -> Array:
    wider = np.full((len(relays), width), NOBODY)
    wider[:, : relays.shape[1]] = relays
    return wider


def changed_roles(old: Fleet, new: Fleet) -> Array:
    """The same for their parts in the members' layer."""
    assert old.regulating is not None and new.regulating is not None
    return _rows_differ(old.regulating, new.regulating)


def carry(running: Built, first: Built, new: Built) -> None:
    """Lets `new` go on from `running`. Lanes with other settings began as in `first`, and the rest are only copied.

    A relay's lane for another zone is a new one.
    """
    names, running_rows, rows = np.intersect1d(_names(running.lanes), _names(new.lanes), True, True)
    _, at, first_rows = np.intersect1d(names, _names(first.lanes), True, True)
    settings = taken(first.lanes.settings, first_rows), taken(new.lanes.settings, rows[at])
    running_rows, rows = running.places[running_rows], new.places[rows]
    match = _Match(running_rows[at], first.places[first_rows], rows[at], *settings)
    _carry_parts(running.state, first.state, new.state, match, (np.delete(running_rows, at), np.delete(rows, at)))


def hand_limits(state: RowState, lanes: Array, settings: Array) -> None:
    """The one exception: a part that reads any of the `LIMITS` does so in its `take_limits`."""
    state.take_limits(lanes, settings)
    for part in vars(state).values():
        if type(part) is not Column and isinstance(part, RowState):
            hand_limits(part, lanes, settings)


def can_take(running: RowState, new: RowState) -> bool:
    """Whether what holds for its whole batch, such as the width of a table, also suits the lanes of `new`."""
    return all(
        _suits(getattr(running, name), part)
        for name, part in vars(new).items()
        if type(part) is not Column and not name.startswith(_ANY)
    )


def _suits(running: Any, new: Any) -> bool:
    if isinstance(new, RowState):
        return can_take(running, new)
    if isinstance(new, np.ndarray):
        return all(ours >= theirs for ours, theirs in zip(running.shape[1:], new.shape[1:], strict=True))
    return not np.isscalar(new) or bool(running == new)


class Shift(NamedTuple):
    """A batch gets another number of lanes, and some of those that stay get other places."""

    length: int
    sources: Array
    places: Array


class Implant(NamedTuple):
    length: int  # of the running batch
    places: Array  # that get new ones, after any shift
    new_length: int  # of the batch that has those
    sources: Array
    shift: Shift | None = None


def implant(running: Any, new: Any, how: Implant, is_tiled: bool = False) -> None:
    """Lanes of `new` take places in `running`. A part that `is_tiled` has had its cells moved with the whole."""
    shift = how.shift
    if isinstance(new, Lane) and not is_tiled and (len(running), len(new)) == (how.length, how.new_length):
        if shift:
            set_length(running, max(how.length, shift.length))
            replace_lanes(running, shift.places, running, shift.sources)
            set_length(running, shift.length)
        replace_lanes(running, how.places, new, how.sources)
    for name, part in vars(new).items():
        if type(part) is Column:
            continue
        if isinstance(part, RowState | Lane):
            implant(getattr(running, name), part, how, is_field(new, name))
        elif isinstance(part, np.ndarray):
            if shift:
                setattr(running, name, _shifted(getattr(running, name), shift))
            getattr(running, name)[how.places, *map(slice, part.shape[1:])] = part[how.sources]
        elif name.startswith(_ANY):
            setattr(running, name, getattr(running, name) or part)


def _shifted(values: Array, shift: Shift) -> Array:
    new = np.zeros_like(values, shape=(shift.length, *values.shape[1:]))
    new[: len(values)] = values[: shift.length]
    new[shift.places] = values[shift.sources]
    return new


def _carry_parts(
    running: RowState, first: RowState, new: RowState, match: _Match, kept: tuple[Array, Array], is_tiled: bool = False
) -> None:
    """A part that `is_tiled` has had its cells carried with those of the whole."""
    for setting in new.voided_by:
        same = ~_rows_differ(match.old_settings[setting], match.settings[setting])
        match = match if same.all() else _Match(*(taken(column, same) for column in match))
    if isinstance(new, Lane) and not is_tiled:
        _carry_cells(running, first, new, match, kept)
    for name, fresh in vars(new).items():
        if isinstance(fresh, RowState):
            _carry_parts(getattr(running, name), getattr(first, name), fresh, match, kept, is_field(new, name))
        elif isinstance(fresh, np.ndarray | Column) and not is_field(new, name):
            values = fresh[match.rows]
            began = _laid_over(values, getattr(first, name)[match.first_rows])
            now = _laid_over(values, getattr(running, name)[match.running_rows])
            fresh[match.rows] = np.where(_differs(began, values), values, now)
            if len(kept[0]):
                fresh[kept[1]] = _laid_over(fresh[kept[1]], getattr(running, name)[kept[0]])


def _laid_over(values: Array, others: Array) -> Array:
    """A table is as wide as its batch's widest row needs."""
    values, shared = values.copy(), tuple(map(slice, map(min, values.shape, others.shape)))
    values[shared] = others[shared]
    return values


def _carry_cells(running: Any, first: Any, new: Any, match: _Match, kept: tuple[Array, Array]) -> None:
    fresh, began = gathered(new, match.rows), gathered(first, match.first_rows)
    now = gathered(running, match.running_rows)
    for size, group in cell_groups(new).items():
        is_taken = fresh[size] != began[size]
        for setting, cells in group.voided_by.items():
            is_taken |= _rows_differ(match.old_settings[setting], match.settings[setting])[:, None] & cells
        fresh[size] = np.where(is_taken, fresh[size], now[size])
    if len(kept[0]):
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
