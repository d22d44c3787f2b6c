"""All cells of a field at once, as a few vector instructions. It has at most 64, which lie `together`."""

from collections.abc import Callable
from math import prod
from typing import Any

from llvmlite import ir
from numba.core import types
from numba.extending import intrinsic

from fairvolt.compiled.lane_types import CellsType, tagged


def _of_two_fields(result: Any) -> Callable[[Callable[..., Any]], Any]:
    """`build` gets both as vectors, and where the first holds more. With no result, its value replaces the first."""

    def define(build: Callable[..., Any]) -> Any:
        def typed(_: Any, one: CellsType, other: CellsType) -> Any:
            count, element = prod(one.shape), one.element
            assert (element, one.shape, one.strides) == (other.element, other.shape, other.strides) and count <= 64
            assert one.strides[-1] * 8 == element.bitwidth, "its cells must lie together"

            def lower(context: Any, builder: Any, _: Any, addresses: Any) -> Any:
                pointer = ir.VectorType(ir.IntType(element.bitwidth), count).as_pointer()
                first, second = (builder.bitcast(address, pointer) for address in addresses)
                a = tagged(builder, builder.load(first, align=1), one.tag)
                b = tagged(builder, builder.load(second, align=1), other.tag)
                more = (builder.icmp_signed if element.signed else builder.icmp_unsigned)(">", a, b)
                if result == types.none:
                    tagged(builder, builder.store(build(builder, a, b, more), first, align=1), one.tag)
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
