"""Python that Numba turns into machine code. docs/compiled.md says how to write it."""

import os
from typing import TYPE_CHECKING

from fairvolt.compiled.arguments import Doubles, Flags, Floats, Indices, array_of
from fairvolt.compiled.lanes import F32, F64, I32, I64, TILE, U8, Column, Flag, Lane, cells, tiles, width
from fairvolt.compiled.scalars import clip, double, fmax, fmin, integer, maximum, minimum, single, where
from fairvolt.compiled.storage import side_by_side

# A box then needs no Numba, which 32-bit ARM lacks, starts at once and takes half the memory. Off because one device
# takes ten times as long, and a batch far more. A box's install sets it. journal/decisions/a-box-without-a-compiler.md
IS_UNCOMPILED = os.environ.get("FAIRVOLT_UNCOMPILED") == "1"

if TYPE_CHECKING or not IS_UNCOMPILED:
    from fairvolt.compiled.functions import compiled, inlined, kernel, load_kernels, uncompiled_kernels
    from fairvolt.compiled.shelf import keep_code_at_need_in
    from fairvolt.compiled.vectors import cells_above, copy_cells, raise_cells
else:
    from fairvolt.compiled.uncompiled.functions import compiled, kernel, load_kernels
    from fairvolt.compiled.uncompiled.library import cells_above, copy_cells, raise_cells

    inlined, uncompiled_kernels, keep_code_at_need_in = compiled, list, lambda home: None

__all__ = [
    "F32",
    "F64",
    "I32",
    "I64",
    "TILE",
    "U8",
    "Column",
    "Doubles",
    "Flag",
    "Flags",
    "Floats",
    "Indices",
    "Lane",
    "array_of",
    "cells",
    "cells_above",
    "clip",
    "compiled",
    "copy_cells",
    "double",
    "fmax",
    "fmin",
    "inlined",
    "integer",
    "keep_code_at_need_in",
    "kernel",
    "load_kernels",
    "maximum",
    "minimum",
    "raise_cells",
    "side_by_side",
    "single",
    "tiles",
    "uncompiled_kernels",
    "where",
    "width",
]
