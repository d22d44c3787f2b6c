"""Picking some lanes of a batch, by the quickest ways that NumPy has."""

from fairvolt.control.rows import every
from fairvolt.units import Array

Selection = Array | slice  # lanes by number, or `ALL`
ALL = slice(None)


def which(flags: Array) -> Array:
    """As `np.flatnonzero` for one axis, at a fraction of its fixed cost."""
    return flags.nonzero()[0]


def select(flags: Array) -> Selection:
    """For work that usually falls to every lane at once: indexing by `ALL` gives views, and so copies nothing."""
    return ALL if every(flags) else which(flags)


def among(at: Selection, flags: Array) -> Array:
    """The selected lanes that are flagged. There is a flag for each selected lane."""
    return which(flags) if isinstance(at, slice) else at[flags]


def columns(table: Array, column: int | slice, at: Selection) -> Array:
    """`table[at, ..., column].T` of a Fortran-order table. Lanes go last: NumPy is quick only along a long axis."""
    chosen = table.T[column]
    return chosen if isinstance(at, slice) else chosen.take(at, axis=-1)


def at_tick(ticks: Array, period_ticks: int, tick: int = 0) -> Array:
    """`ticks % period_ticks == tick`. NumPy divides integers several times quicker than it takes their remainder."""
    return ticks - ticks // period_ticks * period_ticks == tick
