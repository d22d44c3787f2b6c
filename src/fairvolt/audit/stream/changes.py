"""Some columns of the record seldom change. While one does not, a single row stands for it."""

from itertools import compress
from operator import attrgetter
from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.audit.stream.columns import Bytes, Numbers, Reals, Truths, differs
from fairvolt.compiled import array_of, kernel
from fairvolt.grid.block import Block
from fairvolt.units import Array


class _Seldom(NamedTuple):
    scale: Reals
    enrolled: Truths
    epoch: Numbers
    version: Numbers
    curve: Annotated[Array, array_of(np.uint64, 2, read_only=True)]
    service: Bytes


_columns_of = attrgetter(*_Seldom._fields)


class Changes:
    """Contains the name of each such column that differs anywhere from the tick before the block."""

    def __init__(self, block: Block, earlier: Block) -> None:
        changed = _find_changed(_Seldom._make(_columns_of(block)), _Seldom._make(_columns_of(earlier)))
        self._block, self._names = block, set(compress(_Seldom._fields, changed))

    def __contains__(self, name: str) -> bool:
        return name in self._names

    def rows(self, name: str) -> Array:
        return getattr(self._block, name)[: None if name in self._names else 1]


@kernel
def _find_changed(new: _Seldom, old: _Seldom) -> tuple[bool, ...]:
    return (
        differs(new.scale, old.scale[-1]),
        differs(new.enrolled, old.enrolled[-1]),
        differs(new.epoch, old.epoch[-1]),
        differs(new.version, old.version[-1]),
        differs(new.curve, old.curve[-1]),
        differs(new.service, old.service[-1]),
    )
