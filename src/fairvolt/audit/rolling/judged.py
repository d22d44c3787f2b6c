"""What the audit has found in one region over some time, as a record that rolls keeps it when the ticks are gone."""

import io
import json
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, fields, is_dataclass, replace
from functools import cache
from itertools import takewhile
from pathlib import Path
from typing import Any, get_args, get_type_hints

import numpy as np

from fairvolt.array_files import open_arrays
from fairvolt.audit.groups.history import upgraded
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.results.stitch import stitched
from fairvolt.audit.results.summary import merged
from fairvolt.errors import InputError, require_format
from fairvolt.grid.lasting import Memory
from fairvolt.record.accounts import DAMAGED_ARRAYS, Book, in_one_book
from fairvolt.saving import write_whole
from fairvolt.units import Array

FORMAT = 2  # 1 had whole rows of groups

_MOST_UNLOGGED = 100
# In a memory:
_BY_DEVICE = (
    "safety.",
    "fairness.",
    "durability.",
    "accounts.",
    "reentry.",
    "orders.",
    "costs.least_soc",
    "no_control.counters_kwh",
    "no_control.grid.trips.",
)
_FULL_OF_NAMES = "bus_names"  # each ruling has the whole region's


class Damaged(InputError):
    pass


@dataclass(frozen=True)
class Judged:
    findings: Findings  # up to its `ticks`, with the requests judged
    audited_ticks: int = 0
    messages: int = 0
    requests: Counter[str] = field(default_factory=Counter)
    unlogged: list[dict[str, Any]] = field(default_factory=list)  # the latest
    memory: Memory = field(default_factory=dict)  # the auditor's, for the time that follows
    breach_ticks: list[int] = field(default_factory=list)  # recent ones, whose detail is to be kept
    # Installations that a restore from backup has undone:
    former_devices: Array = field(default_factory=lambda: np.zeros(0, object))
    former_accounts: dict[str, Array] = field(default_factory=dict)
    # The clock's zone may change, so neither can be worked out later:
    month: str = ""
    spans: list[tuple[int, int]] = field(default_factory=list)  # of ticks, holes included

    def covers(self, tick: int) -> bool:
        return any(first <= tick < end for first, end in self.spans)

    @property
    def book(self) -> Book:
        present = Book(self.findings.devices, self.findings.accounts)
        return in_one_book([present, Book(self.former_devices, self.former_accounts)])


def joined(parts: Sequence[Judged]) -> Judged:
    """As large as one of them, however many there are, but for the series."""
    parts = sorted(parts, key=lambda part: part.findings.ticks)
    found = stitched([part.findings for part in parts])
    promises = {name: merged([tally]) for name, tally in found.promises.items()}
    former = in_one_book([Book(part.former_devices, part.former_accounts) for part in parts])
    return replace(
        parts[-1],
        spans=united([span for part in parts for span in part.spans]),
        former_devices=former.names,
        former_accounts=dict(former.columns),
        findings=replace(found, promises=promises, record=merged([found.record]), real_time=merged([found.real_time])),
        audited_ticks=sum(part.audited_ticks for part in parts),
        messages=sum(part.messages for part in parts),
        requests=sum((part.requests for part in parts), Counter()),
        unlogged=[change for part in parts for change in part.unlogged][-_MOST_UNLOGGED:],
    )


def united(spans: Sequence[tuple[int, int]]) -> list[tuple[int, int]]:
    whole: list[tuple[int, int]] = []
    for first, end in sorted(spans):
        if whole and first <= whole[-1][1]:
            whole[-1] = whole[-1][0], max(whole[-1][1], end)
        else:
            whole.append((first, end))
    return whole


def write_judged(path: Path, judged: Judged) -> None:
    arrays: dict[str, Any] = {}
    tree = json.dumps({"format": FORMAT, "judged": _encoded(judged, arrays)})
    np.savez_compressed(content := io.BytesIO(), tree=np.frombuffer(tree.encode(), np.uint8), **arrays)
    path.parent.mkdir(parents=True, exist_ok=True)
    write_whole(path, content.getvalue())


@contextmanager
def _opened(path: Path) -> Iterator[tuple[Any, Mapping[str, Array]]]:
    """The encoded `Judged` and its arrays. What fails to decode within this is damage too."""
    try:
        with open_arrays(path.read_bytes()) as arrays:
            tree = json.loads(arrays["tree"].tobytes())
            require_format(path, tree["format"], 1, FORMAT)
            yield tree["judged"], arrays
    except InputError:
        raise
    except DAMAGED_ARRAYS as error:
        raise Damaged(f"{path}: is damaged ({error}); put back a copy, or remove it") from error


def read_judged(path: Path, blank: Findings, bus_names: Array) -> Judged:
    """With the devices and the figures that `blank` has, though they may have come after it was written."""
    with _opened(path) as (stored, arrays):
        judged = _decoded(stored, {**arrays, _FULL_OF_NAMES: bus_names}, Judged(blank))
        judged = _by_name(judged, *_books(stored, arrays), blank)
    if not judged.spans:  # as a release wrote it
        length = judged.audited_ticks + judged.findings.record.counts["ticks missing"]
        judged = replace(judged, spans=[(judged.findings.ticks - length, judged.findings.ticks)])
    series = replace(judged.findings.series, group_history=upgraded(judged.findings.series.group_history))
    return replace(judged, findings=replace(judged.findings, series=series))


def book_in(path: Path) -> Book:
    """As it was written, for a reader that lacks the region's tables."""
    with _opened(path) as content:
        return in_one_book(_books(*content))


def end_tick_in(path: Path) -> int:
    with open_arrays(path.read_bytes()) as arrays:
        return json.loads(arrays["tree"].tobytes())["judged"][1]["findings"][1]["ticks"]


def _books(stored: Any, arrays: Mapping[str, Array]) -> tuple[Book, Book]:
    """Of the devices that it had when it was written, and of former ones."""
    judged, found = stored[1], stored[1]["findings"][1]
    present = found["devices"], found["accounts"]
    former = judged.get("former_devices", ["names", []]), judged.get("former_accounts", ["dict", {}])
    return Book(*(_decoded(each, arrays) for each in present)), Book(*(_decoded(each, arrays) for each in former))


def _by_name(judged: Judged, stored: Book, stored_former: Book, blank: Findings) -> Judged:
    """Where rows have changed hands, accounts follow the names, and nothing else is remembered of those rows."""
    pairs = zip(stored.names.tolist(), blank.devices.tolist(), strict=False)
    same = len(list(takewhile(lambda pair: pair[0] == pair[1], pairs)))
    if same == len(stored.names) and not len(stored_former.names):
        return judged
    whole = in_one_book([Judged(blank).book, stored, stored_former])
    former, accounts = whole.without(blank.devices), dict(whole.of(blank.devices).columns)
    return replace(
        judged,
        findings=replace(
            judged.findings, devices=blank.devices, kva=blank.kva, is_battery=blank.is_battery, accounts=accounts
        ),
        memory={key: each[..., :same] if key.startswith(_BY_DEVICE) else each for key, each in judged.memory.items()},
        former_devices=former.names,
        former_accounts=dict(former.columns),
    )


def _encoded(value: Any, arrays: dict[str, Array]) -> Any:
    """Plain values stand for themselves. Anything else is a pair of its kind and its content."""
    if isinstance(value, np.ndarray):
        if value.dtype.hasobject:
            return ["names", value.tolist()]
        arrays[key := str(len(arrays))] = value
        return ["array", key]
    if is_dataclass(value) or isinstance(value, dict):
        parts = (value if isinstance(value, dict) else vars(value)).items()
        content = {key: ["array", key] if key == _FULL_OF_NAMES else _encoded(part, arrays) for key, part in parts}
        return [type(value).__name__, content]
    if isinstance(value, list | tuple):
        return [type(value).__name__, [_encoded(part, arrays) for part in value]]
    return value.item() if isinstance(value, np.generic) else value


def _decoded(stored: Any, arrays: Mapping[str, Array], blank: Any = None) -> Any:
    if not isinstance(stored, list):
        return stored
    kind, content = stored
    if kind in ("array", "names"):
        values = arrays[content] if kind == "array" else np.array(content, object)
        return values if blank is None or not blank.size or blank.shape == values.shape else _laid_over(blank, values)
    if kind in ("list", "tuple"):
        return (list if kind == "list" else tuple)(_decoded(part, arrays) for part in content)
    known = dict(vars(blank) if is_dataclass(blank) else blank or {})
    parts = known | {key: _decoded(part, arrays, known.get(key)) for key, part in content.items()}
    if kind in ("dict", "Counter"):
        return parts if kind == "dict" else Counter(parts)
    return _kinds()[kind](**{each.name: parts[each.name] for each in fields(_kinds()[kind]) if each.name in parts})


def _laid_over(blank: Array, values: Array) -> Array:
    whole, both = blank.copy(), tuple(map(slice, np.minimum(blank.shape, values.shape)))
    whole[both] = values[both]
    return whole


@cache
def _kinds() -> dict[str, type]:
    """The only classes that a file can name."""
    kinds, waiting = {}, [Judged]
    while waiting:
        if is_dataclass(kind := waiting.pop()):
            kinds[kind.__name__] = kind
            waiting += get_type_hints(kind).values()
        waiting += get_args(kind)
    return dict(kinds)
