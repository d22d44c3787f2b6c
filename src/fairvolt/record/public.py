"""Reading devices.parquet, as it was written or as an outside script has rewritten it."""

import tempfile
from pathlib import Path
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fairvolt.errors import InputError
from fairvolt.record import layout
from fairvolt.units import TICKS_PER_S, Array

_COLUMNS = ["t_s", "device", *layout.PUBLIC_COLUMNS]
_BATCH_ROWS = 1 << 19
_TICK_SLACK = 0.25  # of a tick: enough for a day's times in single precision


def read_as_written(file: pq.ParquetFile, group: int, ticks: Array, names: pa.Array) -> dict[str, Array] | None:
    """One row group as (ticks, devices) columns; None unless its rows are just those, in that order."""
    shape = (len(ticks), len(names))
    if group >= file.num_row_groups or file.metadata.row_group(group).num_rows != len(ticks) * len(names):
        return None
    table = file.read_row_group(group, _COLUMNS, use_threads=False)
    if (_numbers(table["t_s"]).reshape(shape) != ticks[:, None] / TICKS_PER_S).any():
        return None
    if (_device_rows(table["device"].combine_chunks(), names).reshape(shape) != np.arange(len(names))).any():
        return None
    return {name: _typed(table[name], kind).reshape(shape) for name, kind in layout.PUBLIC_COLUMNS.items()}


def open_table(path: Path, columns: list[str] = _COLUMNS) -> pq.ParquetFile:
    missing = [name for name in columns if name not in pq.read_schema(layout.for_arrow(path)).names]
    if missing:
        raise InputError(f"{path}: has no column {', '.join(missing)}")
    return pq.ParquetFile(layout.for_arrow(path), read_dictionary={"device"} & {*columns}, pre_buffer=False)


def table_files(path: Path) -> list[Path]:
    if not path.exists():
        raise InputError(f"{path} is missing")
    if path.is_file():
        return [path]
    return sorted(file for file in path.rglob("*") if file.is_file() and not file.name.startswith((".", "_")))


class Rearranged:
    """One region's rows from any files in any order, sorted in one pass into arrays that a temporary file backs."""

    def __init__(self, path: Path, ticks: Array, names: pa.Array) -> None:
        self._path, self._names = path, names
        self._slot = np.full(ticks.max() + 1, -1)
        self._slot[ticks] = np.arange(len(ticks))
        self._shape, size = (len(ticks), max(len(names), 1)), len(ticks) * max(len(names), 1)
        self._columns = {name: _scratch(size, kind) for name, kind in layout.PUBLIC_COLUMNS.items()}
        self._found = _scratch(size, np.dtype("u4"))
        for file in table_files(path):
            # A partitioned table keeps columns in the names of its folders, as in `device=F01b3/`.
            parted = dict(folder.split("=", 1) for folder in file.relative_to(path).parent.parts if "=" in folder)
            stored = [name for name in _COLUMNS if name not in parted]
            for batch in open_table(file, stored).iter_batches(_BATCH_ROWS, columns=stored, use_threads=False):
                for name, value in parted.items():
                    batch = batch.append_column(name, pa.repeat(unquote(value), len(batch)))
                self._place(batch)

    def read(self, ticks: Array, devices: int) -> dict[str, Array]:
        slots = self._slot[ticks]
        found = self._found.reshape(self._shape)[slots, :devices]
        if (found != 1).any():
            tick, row = np.argwhere(found != 1)[0]
            raise InputError(
                f"{self._path}: has {found[tick, row]} rows for device {self._names[int(row)].as_py()!r} "
                f"at t_s = {ticks[tick] / TICKS_PER_S}, and must have one"
            )
        return {name: column.reshape(self._shape)[slots, :devices] for name, column in self._columns.items()}

    def _place(self, batch: pa.RecordBatch) -> None:
        row = _device_rows(batch["device"], self._names)
        ours = np.flatnonzero(row >= 0)
        tick = _numbers(batch["t_s"])[ours] * np.float64(TICKS_PER_S)
        timed = (abs(tick - np.rint(tick)) <= _TICK_SLACK) & (tick > -0.5) & (tick < len(self._slot) - 0.5)
        slot = self._slot[np.rint(tick[timed]).astype(np.intp)]
        ours = ours[timed][slot >= 0]
        places = slot[slot >= 0] * len(self._names) + row[ours]
        np.add.at(self._found, places, np.uint32(1))
        for name, column in self._columns.items():
            column[places] = _typed(batch[name], column.dtype)[ours]


def _scratch(size: int, kind: np.dtype) -> Array:
    with tempfile.TemporaryFile() as file:
        return np.asarray(np.memmap(file, kind, "w+", shape=size))


def _device_rows(column: pa.Array, names: pa.Array) -> Array:
    """-1 for a device of another region."""
    coded = column.dictionary_encode()
    row = pc.index_in(coded.dictionary.cast(pa.string()), names).fill_null(-1).to_numpy()
    return np.r_[row, -1].take(coded.indices.fill_null(-1).to_numpy())


def _numbers(column: pa.Array | pa.ChunkedArray) -> Array:
    """An empty cell becomes NaN."""
    if not pa.types.is_floating(column.type):
        column = column.cast(pa.float64())
    return column.to_numpy(zero_copy_only=False)


def _typed(column: pa.Array | pa.ChunkedArray, kind: np.dtype) -> Array:
    if kind.kind == "f":
        return _numbers(column).astype(kind, copy=False)
    return column.cast(pa.from_numpy_dtype(kind)).fill_null(0).to_numpy(zero_copy_only=False)
