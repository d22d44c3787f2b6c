"""The record's columns as compiled code takes them: (ticks, devices), each in one piece of memory."""

from dataclasses import replace
from typing import Annotated

import numpy as np

from fairvolt.compiled import array_of, compiled, kernel
from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.record.layout import PUBLIC_COLUMNS, SIGNAL_COLUMNS
from fairvolt.units import Array

Reals = Annotated[Array, array_of(np.float32, 2, read_only=True)]
Truths = Annotated[Array, array_of(bool, 2, read_only=True)]
Bytes = Annotated[Array, array_of(np.uint8, 2, read_only=True)]
Counts = Annotated[Array, array_of(np.uint16, 2, read_only=True)]
Numbers = Annotated[Array, array_of(np.uint32, 2, read_only=True)]


def laid_out(block: Block, devices: int, steppers: int) -> Block:
    """Compiled code takes their sizes on trust."""
    columns: dict = {
        name: np.asarray(getattr(block, name), dtype) for name, dtype in (PUBLIC_COLUMNS | SIGNAL_COLUMNS).items()
    }
    others = {"steppers": (len(block), steppers), "lag_s": (len(block),)}
    for name, column in columns.items():
        if column.shape != (shape := others.get(name, (len(block), devices))):
            raise InputError(f"the record does not fit its scenario: `{name}` has shape {column.shape}, not {shape}")
    return replace(block, **columns)


def reals(*columns: Array) -> list[Array]:
    return [np.ascontiguousarray(column, np.float32) for column in columns]


def one_row_if_steady(column: Array) -> Array:
    """Ratings seldom change, and a single row makes all that is worked out from them ten times cheaper."""
    return column[:1] if len(column) < 2 or _is_steady(np.ascontiguousarray(column).view(np.uint8)) else column


@kernel
def _is_steady(column: Bytes) -> bool:
    return not differs(column[1:], column[0])


@compiled
def differs(column: Array, row: Array) -> bool:
    """At any tick."""
    found = False
    for at in range(len(column)):
        for d in range(len(row)):
            found |= column[at, d] != row[d]
    return found
