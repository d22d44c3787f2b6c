"""Each access to a tile's field also asks for that field of the next tile, which arrives during this one's work.

A processor cannot foresee the order of a loop's fields, and a prefetch would keep that loop from being vectorized.
So they are added to LLVM's text once it has been optimized. They are only hints: a wrong address changes no result.
"""

import re
from collections.abc import Iterator

from fairvolt.compiled.lanes import Cells, layout

_FIELD = re.compile(r'^(!\d+) = !\{!"(<class .+>)\.\w+"', re.MULTILINE)  # see `tagged`
_TAG = re.compile(r"^(!\d+) = !\{(!\d+), \2, i64 0\}", re.MULTILINE)
_ACCESS = re.compile(r' (?:load|store|call) .*?ptr (?:\w+ \d* ?)*(%[-\w.$]+|%"[^"]+").*!tbaa (!\d+)')
_VECTOR_ACCESS = re.compile(r' (?:load|store) <.*ptr (%[-\w.$]+|%"[^"]+")')
_AHEAD_BYTES = 512  # in a plain array
_PREFETCH = "void @llvm.prefetch.p0"


def with_prefetches(text: str, strides: dict[type, str]) -> str:
    """`strides` names, for each batch, the global that holds its bytes from tile to tile."""
    stride_of = {str(part): name for batch, name in reversed(strides.items()) for part in _parts(batch)}
    owner_of = dict(_FIELD.findall(text))
    by_tag = {tag: stride_of.get(owner_of.get(field, "")) for tag, field in _TAG.findall(text)}
    lines: list[str] = []
    asked: set[str] = set()
    for at, line in enumerate(text.splitlines()):
        if not line.startswith(" "):  # a new block
            asked.clear()
        elif (access := _ACCESS.search(line)) and (stride := by_tag.get(access[2])) and access[1] not in asked:
            asked.add(address := access[1])
            lines.append(f'  %stride.{at} = load i64, ptr @"{stride}", !invariant.load !{{}}')
            lines += _prefetch(at, address, f"%stride.{at}")
        elif not access and (in_array := _VECTOR_ACCESS.search(line)):
            lines += _prefetch(at, in_array[1], _AHEAD_BYTES)
        lines.append(line)
    text = "\n".join(lines)
    return f"{text}\ndeclare {_PREFETCH}(ptr, i32, i32, i32)" if _PREFETCH in text else text


def _prefetch(at: int, address: str, ahead_bytes: int | str) -> tuple[str, str]:
    return (
        f"  %ahead.{at} = getelementptr i8, ptr {address}, i64 {ahead_bytes}",
        f"  call {_PREFETCH}(ptr %ahead.{at}, i32 0, i32 3, i32 1)",  # to read, into the first level, as data
    )


def _parts(batch: type) -> Iterator[type]:
    yield batch
    for _, kind in layout(batch).fields.values():
        if not isinstance(kind, Cells):
            yield from _parts(kind)
