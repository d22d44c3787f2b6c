"""Python that Numba turns into machine code. docs/compiled.md says how to write it."""

from fairvolt.compiled.arguments import Doubles, Flags, Floats, Indices, array_of
from fairvolt.compiled.functions import compiled, inlined, kernel, load_kernels, uncompiled_kernels
from fairvolt.compiled.lanes import F32, F64, I32, I64, TILE, U8, Column, Flag, Lane, cells, tiles, width
from fairvolt.compiled.scalars import clip, double, fmax, fmin, integer, maximum, minimum, single, where
from fairvolt.compiled.storage import side_by_side
from fairvolt.compiled.vectors import cells_above, copy_cells, raise_cells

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
