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

from fairvolt.compiled.lane_types import cell_address
from fairvolt.compiled.lanes import Cells, layout

_FIELD = re.compile(r'^(!\d+) = !\{!"(<class .+>)\.\w+"', re.MULTILINE)  # see `tagged`
_TAG = re.compile(r"^(!\d+) = !\{(!\d+), \2, i64 0\}", re.MULTILINE)
_ACCESS = re.compile(r' (?:load|store|call) .*?ptr (?:\w+ \d* ?)*(%[-\w.$]+|%"[^"]+").*!tbaa (!\d+)')
_INTRINSIC = "llvm.prefetch.p0"
_PREFETCH = f"void @{_INTRINSIC}"
_HINTS = 0, 3, 1  # to read, into the first level, as data


def _prefetch(_: Any, lane: Any, names: Any) -> Any:
    """`prefetch(lane, "name another")` asks early for those fields. Of more than two dozen at once, some are lost."""

    def lower(context: Any, builder: Any, _: Any, values: Any) -> None:
        for name in names.literal_value.split():
            given = cell_address(builder, lane, values[0], name), *map(cgutils.int32_t, _HINTS)
            kind = ir.FunctionType(ir.VoidType(), [each.type for each in given])
            builder.call(cgutils.get_or_insert_function(builder.module, kind, _INTRINSIC), given)

    return types.none(lane, names), lower


prefetch: Any = intrinsic(prefer_literal=True)(_prefetch)


def with_prefetches(text: str, strides: dict[type, str]) -> str:
    """`strides` names, for each batch, the global that holds its bytes from tile to tile."""
    stride_of = {str(part): name for batch, name in reversed(strides.items()) for part in _parts(batch)}
    owner_of = dict(_FIELD.findall(text))
    by_tag = {tag: stride_of.get(owner_of.get(field, "")) for tag, field in _TAG.findall(text)}
    hints = ", ".join(f"i32 {hint}" for hint in _HINTS)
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
                f"  call {_PREFETCH}(ptr %ahead.{at}, {hints})",
            )
        lines.append(line)
    text = "\n".join(lines)
    return f"{text}\ndeclare {_PREFETCH}(ptr, i32, i32, i32)" if f"declare {_PREFETCH}" not in text else text


def _parts(batch: type) -> Iterator[type]:
    yield batch
    for _, kind in layout(batch).fields.values():
        if not isinstance(kind, Cells):
            yield from _parts(kind)
