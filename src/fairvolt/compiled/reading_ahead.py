"""A loop visits a tile's fields in no order that a processor can foresee, and so waits for memory at each of them."""

from typing import Any

from llvmlite import ir
from numba.core import cgutils, types
from numba.core.typing import templates
from numba.extending import lower_builtin

from fairvolt.compiled.lane_types import BatchType
from fairvolt.compiled.lanes import Lane, layout

_LINE_BYTES = 64
_WORD = ir.IntType(64)


def read_ahead(tile: int, *batches: Lane) -> None:
    """Brings this tile of each batch, or part of one, into the cache in one sweep. For those that are mostly used."""


@templates.infer_global(read_ahead)
class _Typed(templates.AbstractTemplate):
    def generic(self, arguments: Any, _: Any) -> Any:
        if all(isinstance(each, BatchType) for each in arguments[1:]):
            return types.none(types.intp, *arguments[1:])


@lower_builtin(read_ahead, types.intp, types.VarArg(types.Any))
def _sweep(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    for kind, batch in zip(signature.args[1:], values[1:], strict=True):
        address, tile_bytes, _ = cgutils.unpack_tuple(builder, batch, 3)
        first = builder.gep(address, [builder.mul(values[0], tile_bytes)])
        with cgutils.for_range(builder, _WORD(layout(kind.instance_class).tile_bytes // _LINE_BYTES)) as line:
            at = builder.gep(first, [builder.mul(line.index, _WORD(_LINE_BYTES))])
            builder.load_atomic(at, "monotonic", 1)  # a processor drops most prefetches, and LLVM an unused plain load
    return context.get_dummy_value()
