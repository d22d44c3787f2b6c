"""All cells of a field at once, as a few vector instructions. It has at most 64, which lie `together`."""

from collections.abc import Callable
from math import prod
from typing import Any

from llvmlite import ir
from numba.core import types
from numba.extending import intrinsic

from fairvolt.compiled.lane_types import CellsType, tagged


def _as_cells(kind: Any) -> CellsType:
    """A record's field of several cells serves too."""
    return kind if isinstance(kind, CellsType) else CellsType(kind.dtype, kind.shape, kind.strides, "")


def _address(context: Any, builder: Any, kind: Any, value: Any) -> Any:
    return value if isinstance(kind, CellsType) else context.make_array(kind)(context, builder, value).data


def _as_field(builder: Any, access: Any, kind: CellsType) -> Any:
    return tagged(builder, access, kind.tag) if kind.tag else access


def _of_two_fields(result: Any) -> Callable[[Callable[..., Any]], Any]:
    """`build` gets both as vectors, and where the first holds more. With no result, its value replaces the first."""

    def define(build: Callable[..., Any]) -> Any:
        def typed(_: Any, one: Any, other: Any) -> Any:
            ours, theirs = _as_cells(one), _as_cells(other)
            count, element = prod(ours.shape), ours.element
            assert (element, ours.shape, ours.strides) == (theirs.element, theirs.shape, theirs.strides) and count <= 64
            assert ours.strides[-1] * 8 == element.bitwidth, "its cells must lie together"

            def lower(context: Any, builder: Any, _: Any, values: Any) -> Any:
                pointer = ir.VectorType(ir.IntType(element.bitwidth), count).as_pointer()
                first = builder.bitcast(_address(context, builder, one, values[0]), pointer)
                second = builder.bitcast(_address(context, builder, other, values[1]), pointer)
                a = _as_field(builder, builder.load(first, align=1), ours)
                b = _as_field(builder, builder.load(second, align=1), theirs)
                more = (builder.icmp_signed if element.signed else builder.icmp_unsigned)(">", a, b)
                if result == types.none:
                    _as_field(builder, builder.store(build(builder, a, b, more), first, align=1), ours)
                    return context.get_dummy_value()
                return build(builder, a, b, more)

            return result(one, other), lower

        typed.__name__ = build.__name__
        return intrinsic(typed)

    return define


@_of_two_fields(types.uint64)
def cells_above(builder: Any, a: Any, b: Any, more: Any) -> Any:
    """A bit for each cell of the first that holds more than the second's."""
    return builder.zext(builder.bitcast(more, ir.IntType(a.type.count)), ir.IntType(64))


@_of_two_fields(types.none)
def raise_cells(builder: Any, a: Any, b: Any, more: Any) -> Any:
    """The first becomes the greater of the two, cell by cell."""
    return builder.select(more, a, b)


@_of_two_fields(types.none)
def copy_cells(builder: Any, a: Any, b: Any, more: Any) -> Any:
    """The first becomes the second."""
    return b
