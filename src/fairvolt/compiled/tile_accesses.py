"""Two changes to the accesses to a tile's fields, which LLVM cannot be asked for: they are made in its text."""

import re
from collections.abc import Iterable, Iterator

from fairvolt.compiled.lanes import Cells, layout
from fairvolt.compiled.storage import LINE_BYTES

_NAME = r'(?:%[-\w.$]+|%"[^"]+")'
_FIELD = re.compile(r'^(!\d+) = !\{!"(<class .+>\.\w+)"', re.MULTILINE)  # see `tagged`
_TAG = re.compile(r"^(!\d+) = !\{(!\d+), \2, i64 0\}", re.MULTILINE)
_ACCESS = re.compile(rf" (?:load|store|call) .*?ptr (?:\w+ \d* ?)*({_NAME}).*!tbaa (!\d+)")
_VECTOR_ACCESS = re.compile(rf" (?:load|store) <(\d+) x (\w+)>.*ptr ({_NAME})")
_KIND = r"(?P<kind><\d+ x \w+>)"
_UNDER_MASK = rf"ptr [^%]*(?P<address>{_NAME}), (?:i32 \d+, )?(?P<mask><\d+ x i1> {_NAME})"
_NOTES = r"(?P<notes>, (?:.*, )?!tbaa (?P<tag>!\d+).*)"
_MASKED_LOAD = re.compile(
    rf"\n  (?P<value>{_NAME}) = .*?{_KIND} @llvm.masked.load[.\w]+\({_UNDER_MASK}, (?P<other>.*)\){_NOTES}"
)
_MASKED_STORE = re.compile(rf"\n  [\w ]+@llvm.masked.store[.\w]+\({_KIND} (?P<value>.*), {_UNDER_MASK}\){_NOTES}")
_WIDE_STORE = re.compile(r"store (?=<\d+ x (?:float|double|i32|i64)>.*!tbaa)")
_WHOLE_LOAD = """
  %whole.{at} = load {kind}, ptr {address}, align 1{notes}
  {value} = select {mask}, {kind} %whole.{at}, {other}"""
_WHOLE_STORE = """
  %old.{at} = load {kind}, ptr {address}, align 1{notes}
  %new.{at} = select {mask}, {kind} {value}, {kind} %old.{at}
  store {kind} %new.{at}, ptr {address}, align 1{notes}"""
_AHEAD_BYTES = 512  # in a plain array
_PREFETCH = "void @llvm.prefetch.p0"


def without_masks(text: str, batches: Iterable[type]) -> str:
    """A tile has room for all of its lanes, so all can be read and written back where only some are meant."""
    # Cells that lie together are one lane's, and a mask may be there because that lane is not.
    across_lanes = {tag for tag, (_, cells) in _fields_by_tag(text, batches).items() if not cells.together}

    def whole(access: re.Match[str]) -> str:
        lines = _WHOLE_LOAD if access.re is _MASKED_LOAD else _WHOLE_STORE
        return lines.format(at=access.start(), **access.groupdict()) if access["tag"] in across_lanes else access[0]

    text = _MASKED_STORE.sub(whole, _MASKED_LOAD.sub(whole, text))
    return _WIDE_STORE.sub("store volatile ", text)  # or LLVM masks it again, in a way that is slow on AMD's AVX2


def with_prefetches(text: str, strides: dict[type, str]) -> str:
    """Each access also asks for that field of the next tile, which arrives during this one's work.

    A processor cannot foresee the order of a loop's fields, and in the source a prefetch would keep that loop from
    being vectorized. It is only a hint: a wrong address changes no result.
    """
    stride_of = {tag: strides[batch] for tag, (batch, _) in _fields_by_tag(text, strides).items()}
    lines: list[str] = []
    asked: set[str] = set()
    for at, line in enumerate(text.splitlines()):
        if not line.startswith(" "):  # a new block
            asked.clear()
        elif (access := _ACCESS.search(line)) and (stride := stride_of.get(access[2])) and access[1] not in asked:
            asked.add(address := access[1])
            lines.append(f'  %stride.{at} = load i64, ptr @"{stride}", !invariant.load !{{}}')
            lines += _prefetch(f"%ahead.{at}", address, f"%stride.{at}")
            if _spans_two_lines(line):
                lines += _prefetch(f"%further.{at}", f"%ahead.{at}", LINE_BYTES)
        elif not access and (in_array := _VECTOR_ACCESS.search(line)):
            lines += _prefetch(f"%ahead.{at}", in_array[3], _AHEAD_BYTES)
        lines.append(line)
    text = "\n".join(lines)
    return f"{text}\ndeclare {_PREFETCH}(ptr, i32, i32, i32)" if _PREFETCH in text else text


def _spans_two_lines(line: str) -> bool:
    vector = _VECTOR_ACCESS.search(line)
    return vector is not None and vector[2] in ("double", "i64") and 8 * int(vector[1]) > LINE_BYTES


def _prefetch(name: str, address: str, ahead_bytes: int | str) -> tuple[str, str]:
    return (
        f"  {name} = getelementptr i8, ptr {address}, i64 {ahead_bytes}",
        f"  call {_PREFETCH}(ptr {name}, i32 0, i32 3, i32 1)",  # to read, into the first level, as data
    )


def _fields_by_tag(text: str, batches: Iterable[type]) -> dict[str, tuple[type, Cells]]:
    """Each with the first batch that has it."""
    by_name = {name: (batch, cells) for batch in reversed([*batches]) for name, cells in _fields(batch)}
    name_of = dict(_FIELD.findall(text))
    return {tag: by_name[name_of[field]] for tag, field in _TAG.findall(text) if name_of.get(field) in by_name}


def _fields(state: type) -> Iterator[tuple[str, Cells]]:
    for name, (_, kind) in layout(state).fields.items():
        yield from [(f"{state}.{name}", kind)] if isinstance(kind, Cells) else _fields(kind)
