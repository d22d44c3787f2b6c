"""Each access to a tile's field also asks for that field of the next tile, which arrives during this one's work.

A processor cannot foresee the order of a loop's fields, and a prefetch would keep that loop from being vectorized.
So they are added to LLVM's text once it has been optimized. They are only hints: a wrong address changes no result.
"""

import re
from collections.abc import Iterator
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types
from numba.extending import intrinsic

from fairvolt.compiled.lanes import Cells, bytes_in_tile, layout
from fairvolt.compiled.storage import LINE_BYTES

_FIELD = re.compile(r'^(!\d+) = !\{!"(<class .+>)\.\w+"', re.MULTILINE)  # see `tagged`
_TAG = re.compile(r"^(!\d+) = !\{(!\d+), \2, i64 0\}", re.MULTILINE)
_ACCESS = re.compile(r' (?:load|store|call) .*?ptr (?:\w+ \d* ?)*(%[-\w.$]+|%"[^"]+").*!tbaa (!\d+)')
_PREFETCH = "void @llvm.prefetch.p0"


def _prefetch(_: Any, batch: Any, tile: Any, names: Any) -> Any:
    """`prefetch(batch, tile, "name another")` asks for all of those fields, which no loop over all lanes reads."""
    fields = map(layout(batch.instance_class).fields.__getitem__, names.literal_value.split())
    lines = [at for offset, kind in fields for at in range(offset, offset + bytes_in_tile(kind), LINE_BYTES)]

    def lower(context: Any, builder: Any, _: Any, values: Any) -> None:
        address, tile_bytes, _ = cgutils.unpack_tuple(builder, values[0], 3)
        start, hints = builder.gep(address, [builder.mul(values[1], tile_bytes)]), [*map(cgutils.int32_t, (0, 2, 1))]
        kind = ir.FunctionType(ir.VoidType(), [each.type for each in (start, *hints)])
        function = cgutils.get_or_insert_function(builder.module, kind, "llvm.prefetch.p0")
        for at in lines:
            builder.call(function, [builder.gep(start, [cgutils.intp_t(at)]), *hints])

    return types.none(batch, types.intp, names), lower


prefetch: Any = intrinsic(prefer_literal=True)(_prefetch)


def with_prefetches(text: str, strides: dict[Any, str]) -> str:
    """`strides` names, for each batch, the global that holds its bytes from tile to tile."""
    stride_of = {
        str(part): name for batch, name in reversed(strides.items()) if batch.is_streamed for part in _parts(batch)
    }
    owner_of = dict(_FIELD.findall(text))
    by_tag = {tag: stride_of.get(owner_of.get(field, "")) for tag, field in _TAG.findall(text)}
    lines: list[str] = []
    asked: set[str] = set()
    for at, line in enumerate(text.splitlines()):
        if not line.startswith(" "):  # a new block
            asked.clear()
        elif (access := _ACCESS.search(line)) and (stride := by_tag.get(access[2])) and access[1] not in asked:
            asked.add(address := access[1])
            lines += (
                f'  %stride.{at} = load i64, ptr @"{stride}", !invariant.load !{{}}',
                f"  %ahead.{at} = getelementptr i8, ptr {address}, i64 %stride.{at}",
                f"  call {_PREFETCH}(ptr %ahead.{at}, i32 0, i32 3, i32 1)",  # to read, into the first level, as data
            )
        lines.append(line)
    text = "\n".join(lines)
    return f"{text}\ndeclare {_PREFETCH}(ptr, i32, i32, i32)" if f"declare {_PREFETCH}" not in text else text


def _parts(batch: type) -> Iterator[type]:
    yield batch
    for _, kind in layout(batch).fields.values():
        if not isinstance(kind, Cells):
            yield from _parts(kind)
