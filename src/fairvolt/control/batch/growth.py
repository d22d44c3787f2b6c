"""How running controllers go on in a batch that has gained rows or links."""

import numpy as np

from fairvolt.compiled import TILE, Column
from fairvolt.control.batch.rows import RowState, Saved
from fairvolt.units import Array


def carry_over(old: RowState, new: RowState, places: Array, kept: Array, count: int) -> None:
    """Lane `i` goes on at `places[i]` if it is `kept`. The others of the `count` new lanes stay as they began.

    Nearly all keep their places, so everything is copied as it lies, and the rest are put right afterwards.
    """
    begun = np.delete(np.arange(count), places[kept])
    moved = np.flatnonzero(kept & (places != np.arange(len(places))))
    as_begun, as_moved = new.save(begun), overlaid(new.save(places[moved]), old.save(moved)) if len(moved) else {}
    _copy(old, new)
    new.restore(begun, as_begun)
    new.restore(places[moved], as_moved)


def overlaid(fresh: Saved, old: Saved) -> Saved:
    """The old state in the shapes of the fresh one, whose tables of links may be wider."""
    for name, value in old.items():
        if isinstance(value, dict):
            overlaid(fresh[name], value)
        else:
            fresh[name][tuple(map(slice, value.shape))] = value
    return fresh


def _copy(old: RowState, new: RowState) -> None:
    for name, value in vars(old).items():
        if isinstance(value, RowState):
            _copy(value, getattr(new, name))
        elif isinstance(value, Column):
            tiles = value._tiled()[: -(-len(value) // TILE)]  # it may have more to spare
            getattr(new, name)._tiled()[: len(tiles)] = tiles
        elif isinstance(value, np.ndarray):
            getattr(new, name)[tuple(map(slice, value.shape))] = value
