"""Writing a record. Each file appears whole or not at all, so what a killed writer leaves can be read."""

import json
import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.record import layout
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.units import TICKS_PER_S, Array

_PUBLIC_SCHEMA = pa.schema(
    [
        pa.field("t_s", pa.float64(), nullable=False),
        pa.field("device", pa.dictionary(pa.int32(), pa.string()), nullable=False),
        *(pa.field(name, pa.from_numpy_dtype(kind), nullable=False) for name, kind in layout.PUBLIC_COLUMNS.items()),
    ]
)
# One row for each block; a cell holds all of a column's values, tick after tick.
_SIGNAL_SCHEMA = pa.schema(
    [("ticks", pa.large_binary()), *((name, pa.large_binary()) for name in layout.SIGNAL_COLUMNS)]
)


def start_record(out: Path | str, scenario: Scenario, record: str = "full", **info: Any) -> None:
    """Makes `out` an empty record of this scenario, in place of any earlier record. `info` goes into run.json."""
    out = Path(out)
    if record not in ("full", "light"):
        raise InputError(f"a record is 'full' or 'light', not {record!r}")
    try:
        out.mkdir(parents=True, exist_ok=True)
        _clear(out)
        begun = {"fairvolt_record": True, "format": layout.FORMAT, "scenario": scenario.name, "seed": scenario.seed}
        _write_json(out / layout.INFO, begun | {"record": record, "complete": False, "notes": []} | info)
        for name in (layout.SCENARIO, layout.DEVICES, layout.SIGNALS):
            (out / name).mkdir()
        write_scenario(scenario, out / layout.SCENARIO)
    except OSError as error:
        raise InputError(f"cannot write a record in {out}: {error.strerror}") from error


def finish_record(out: Path | str, **info: Any) -> dict[str, Any]:
    """Marks the record complete, adds `info` to run.json and returns all of that file."""
    path = Path(out) / layout.INFO
    finished = json.loads(path.read_bytes()) | {"complete": True} | info
    _write_json(path, finished)
    return finished


def keep_summary(out: Path | str, summary: Mapping[str, Any]) -> None:
    """A light record cannot be audited again, so it keeps the verdict of the audit that saw every tick."""
    _write_json(Path(out) / layout.KEPT_SUMMARY, summary)


def append_event(out: Path | str, table: Mapping[str, Any]) -> None:
    with (Path(out) / layout.EVENTS).open("a", encoding="utf-8") as file:
        file.write(json.dumps(table) + "\n")


def _write_json(path: Path, content: Mapping[str, Any]) -> None:
    layout.draft_of(path).write_text(json.dumps(content, indent=2) + "\n", encoding="utf-8")
    layout.draft_of(path).replace(path)


def _clear(out: Path) -> None:
    present = [out / name for name in (layout.INFO, *layout.OWN_NAMES) if (out / name).exists()]
    if present and not _is_record(out):
        raise InputError(f"{present[0]} exists and is no part of a fairvolt record; choose another folder for --out")
    for path in present[1:]:
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink()


def _is_record(out: Path) -> bool:
    try:
        return json.loads((out / layout.INFO).read_bytes())["fairvolt_record"] is True
    except (OSError, ValueError, KeyError, TypeError):
        return False


class Recorder:
    """A sink for one region's blocks. `part` tells writers of one region apart; their ticks must not overlap.

    A writer that is killed loses the piece that it had open: at most `piece_ticks`, rounded up to whole blocks.
    """

    def __init__(
        self, out: Path | str, region: Scenario, part: int = 0, light: bool = False, piece_ticks: int = 10 * TICKS_PER_S
    ) -> None:
        self._out, self._part, self._piece_ticks = Path(out), part, piece_ticks
        self._every_ticks = layout.LIGHT_EVERY_TICKS if light else 1
        self._prefix = layout.region_prefix(region)
        self._piece: _Piece | None = None
        self.widen(region)

    def __call__(self, block: Block) -> None:
        kept = slice(-block.first_tick % self._every_ticks, None, self._every_ticks)
        ticks = np.arange(block.first_tick, block.first_tick + len(block), dtype=np.int64)[kept].copy()
        if not len(ticks):
            return
        if self._piece is None:
            stem = f"{self._prefix}tick{block.first_tick:09}-part{self._part}"
            self._piece = _Piece(layout.piece_paths(self._out, stem), block.first_tick)
        columns = {
            name: np.ascontiguousarray(getattr(block, name)[kept], kind).ravel()
            for name, kind in (layout.PUBLIC_COLUMNS | layout.SIGNAL_COLUMNS).items()
        }
        self._piece.write(ticks, self._names, columns)
        if block.first_tick + len(block) - self._piece.first_tick >= self._piece_ticks:
            self.close()

    def widen(self, region: Scenario) -> None:
        """Later blocks have this region's devices."""
        self.close()
        self._names = _strings(region.devices.name)

    def close(self) -> None:
        if self._piece is not None:
            piece, self._piece = self._piece, None
            piece.close()


class _Piece:
    def __init__(self, paths: tuple[Path, Path], first_tick: int) -> None:
        self.first_tick = first_tick
        self._paths = paths
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
        public, signals = map(layout.draft_of, self._paths)
        self._public = pq.ParquetWriter(
            public,
            _PUBLIC_SCHEMA,
            compression="lz4",
            use_dictionary=["device"],
            use_byte_stream_split=[name for name, kind in layout.PUBLIC_COLUMNS.items() if kind.kind == "f"],
            write_statistics=["t_s"],
            write_batch_size=16384,
            store_schema=False,  # so that `device` is read as plain strings
        )
        self._file = pa.OSFile(str(signals), "wb")
        options = pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)
        self._signals = pa.ipc.new_file(self._file, _SIGNAL_SCHEMA, options=options)

    def write(self, ticks: Array, names: pa.Array, columns: dict[str, Array]) -> None:
        t_s = np.repeat(ticks / TICKS_PER_S, len(names))
        rows = np.tile(np.arange(len(names), dtype=np.int32), len(ticks))
        device = pa.DictionaryArray.from_arrays(_column(rows), names, safe=False)
        public = [_column(t_s), device, *(_column(columns[name]) for name in layout.PUBLIC_COLUMNS)]
        self._public.write_table(pa.Table.from_arrays(public, schema=_PUBLIC_SCHEMA), max(len(t_s), 1))
        signals = [ticks, *(columns[name] for name in layout.SIGNAL_COLUMNS)]
        self._signals.write_batch(pa.record_batch([_cell(values) for values in signals], schema=_SIGNAL_SCHEMA))

    def close(self) -> None:
        self._public.close()
        self._signals.close()
        self._file.close()
        for path in self._paths:  # the signals last: they say that the piece exists
            layout.draft_of(path).replace(path)


def _column(values: Array) -> pa.Array:
    return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [None, pa.py_buffer(values)])


def _strings(names: Array) -> pa.Array:
    """As `pa.array`, which would import pandas: a third of a second in each process."""
    encoded = [name.encode() for name in names]
    offsets = np.cumsum([0, *map(len, encoded)], dtype=np.int32)
    return pa.StringArray.from_buffers(len(encoded), pa.py_buffer(offsets), pa.py_buffer(b"".join(encoded)))


def _cell(values: Array) -> pa.Array:
    offsets = np.array([0, values.nbytes], np.int64)
    return pa.Array.from_buffers(pa.large_binary(), 1, [None, pa.py_buffer(offsets), pa.py_buffer(values.view("u1"))])
