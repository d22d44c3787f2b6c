"""Writing a record. Each file appears whole or not at all, so what a killed writer leaves can be read."""

import json
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fairvolt import files
from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.grid.unbalanced.network import standby_settings
from fairvolt.record import checksums, layout, rolling
from fairvolt.record.size import require_budget, require_room
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.units import TICKS_PER_S, Array

PIECE_TICKS = 10 * TICKS_PER_S
_LIGHT_GROUP_ROWS = 100_000  # each group of rows costs a millisecond, however small it is

_PUBLIC_SCHEMA = pa.schema(
    [
        pa.field("t_s", pa.float64(), nullable=False),
        pa.field("device", pa.dictionary(pa.int32(), pa.string()), nullable=False),
        *(pa.field(name, pa.from_numpy_dtype(kind), nullable=False) for name, kind in layout.PUBLIC_COLUMNS.items()),
    ]
)
# One row for each block; a cell holds all of a column's values, tick after tick.
_SIGNAL_SCHEMA = pa.schema(
    [(layout.STORED_NAMES.get(name, name), pa.large_binary()) for name in ("ticks", *layout.SIGNAL_COLUMNS)]
)


class Copies(NamedTuple):
    """A fleet's files, with which a record can be begun from any part of its scenario."""

    scenario: Mapping[str, bytes]  # by name
    hosts: bytes
    devices: int


def claim_record(out: Path | str, with_cluster: bool = False, cluster: str | None = None) -> files.Claim:
    """The right to replace the record in `out`, if any, with all that was worked out from it."""
    out = Path(out)
    if _prepared_in(out) not in (None, cluster):
        raise InputError(
            f"{out}: is a cluster's folder, whose {layout.SCENARIO}/ a record would replace; choose another"
        )
    if rolling.pieces_on(out / rolling.DETAIL) or rolling.has_findings(out):
        raise InputError(
            f"{out}: holds a record that rolls, whose accounts would be lost; remove it, or choose another folder"
        )
    names, earlier = [layout.INFO, layout.KEPT_SUMMARY, *layout.EVIDENCE, *layout.DERIVED], _earlier_info(out)
    if earlier is None or files.is_listed(out, layout.INFO):
        with_cluster |= files.is_listed(out, f"{layout.CLUSTER}/cluster.json")
        return files.Claim(out, names + [layout.CLUSTER] * with_cluster, layout.DERIVED if earlier else ())
    # Without a list nothing shows what its owner has changed, and without a lock only its end shows that it is over.
    if not earlier.get("complete"):
        raise InputError(
            f"{out}: holds an unfinished run of an earlier fairvolt, which may still be running; "
            "remove it, or choose another folder"
        )
    launched = "cluster" in earlier and (out / layout.CLUSTER / "logs" / "grid-0.jsonl").exists()
    return files.Claim(out, names + [layout.CLUSTER] * (with_cluster or launched), names + [layout.CLUSTER] * launched)


@contextmanager
def starting_record(
    claim: files.Claim,
    scenario: Scenario,
    record: str,
    placement: Array | None,
    info: Mapping[str, Any],
    copies: Copies | None = None,
) -> Iterator[Path]:
    """Yields the draft of an empty record, to add to. `info`, as it is by then, goes into run.json."""
    devices = copies.devices if copies else 0
    if record not in ("full", "light"):
        raise InputError(f"a record is 'full' or 'light', not {record!r}")
    if "budget_bytes" in info:
        files.refuse_links(claim.folder, rolling.FOLDERS)
    if "first_ticks" in info:  # a cluster that has run goes on with the room that there is
        pass
    elif "budget_bytes" in info:
        require_budget(claim.folder, scenario, info["budget_bytes"], devices)
    else:
        require_room(claim.folder, scenario, record, devices=devices)
    with claim.replacing() as draft:
        yield draft
        begun = {"fairvolt_record": True, "format": layout.FORMAT, "scenario": scenario.name, "seed": scenario.seed}
        begun |= {"record": record, "complete": False, "notes": [], **info}
        if standby := standby_settings(scenario):
            begun["standby"] = standby
        (draft / layout.INFO).write_text(_as_json(begun), encoding="utf-8")
        for name in (layout.DEVICES, layout.SIGNALS, layout.SCENARIO):
            (draft / name).mkdir()
        if copies:
            (draft / layout.HOSTS).write_bytes(copies.hosts)
            for name, content in copies.scenario.items():
                (draft / layout.SCENARIO / name).write_bytes(content)
        else:
            write_scenario(scenario, draft / layout.SCENARIO)
        if placement is not None and not copies:
            hosts = dict(zip(scenario.devices.name.tolist(), placement.tolist(), strict=True))
            (draft / layout.HOSTS).write_text(json.dumps(hosts, separators=(",\n", ": ")), encoding="utf-8")
    files.start_growing(claim.folder, layout.GROWING)


def start_record(
    out: Path | str,
    scenario: Scenario,
    record: str = "full",
    placement: Array | None = None,
    copies: Copies | None = None,
    **info: Any,
) -> files.Lock:
    """Makes `out` an empty record, with each device's host as `placement` says. Keep the lock while writing."""
    claim = claim_record(out, cluster=info.get("cluster"))
    try:
        with starting_record(claim, scenario, record, placement, info, copies):
            return claim
    except BaseException:
        claim.close()
        raise


def finish_record(out: Path | str, **info: Any) -> dict[str, Any]:
    """Marks the record complete, adds `info` to run.json and returns all of that file."""
    path = Path(out) / layout.INFO
    finished = json.loads(path.read_bytes()) | {"complete": True} | info
    _write_json(path, finished)
    if finished["complete"]:
        files.stop_growing(path.parent, layout.GROWING)
    return finished


def keep_summary(out: Path | str, summary: Mapping[str, Any]) -> None:
    """A light record cannot be audited again, so it keeps the verdict of the audit that saw every tick."""
    _write_json(Path(out) / layout.KEPT_SUMMARY, summary)


def append_event(out: Path | str, table: Mapping[str, Any]) -> None:
    files.append_lines(Path(out) / layout.EVENTS, [table])


def _as_json(content: Mapping[str, Any]) -> str:
    return json.dumps(content, indent=2) + "\n"


def _write_json(path: Path, content: Mapping[str, Any]) -> None:
    files.write_text(path, _as_json(content), "", set_aside=True)


def _prepared_in(out: Path) -> str | None:
    """The cluster whose grid processes read their scenario there."""
    with suppress(OSError, ValueError, LookupError, TypeError):
        plan = json.loads((out / "cluster.json").read_bytes())
        return plan["cluster"] if plan["grids"] else None
    return None


def _earlier_info(out: Path) -> dict[str, Any] | None:
    try:
        info = json.loads((out / layout.INFO).read_bytes())
        return info if info["fairvolt_record"] is True else None
    except (OSError, ValueError, KeyError, TypeError):
        return None


class Recorder:
    """A sink for one region's blocks. `part` tells writers of one region apart; their ticks must not overlap.

    A writer that is killed loses the piece that it had open: at most `piece_ticks`, rounded up to whole blocks.
    So does one that loses power, if it `syncs`. A simulation need not, since it can be run again.
    """

    has_checksums = False

    def __init__(
        self,
        out: Path | str,
        region: Scenario,
        part: int = 0,
        light: bool = False,
        piece_ticks: int = PIECE_TICKS,
        syncs: bool = True,
    ) -> None:
        self._syncs = syncs
        self._out, self._part, self._piece_ticks = Path(out), part, piece_ticks
        self._every_ticks = layout.LIGHT_EVERY_TICKS if light else 1
        self._prefix = layout.region_prefix(region)
        self._piece: _Piece | None = None
        self._waiting: list[tuple[Array, dict[str, Array]]] = []
        self._group_ticks, self._end_tick = _LIGHT_GROUP_ROWS // (len(region.devices) + 1) if light else 1, 0
        self.widen(region)

    def __call__(self, block: Block) -> None:
        kept = slice(-block.first_tick % self._every_ticks, None, self._every_ticks)
        ticks = np.arange(block.first_tick, block.first_tick + len(block), dtype=np.int64)[kept].copy()
        if not len(ticks):
            return
        if self._piece is None:
            self._piece = _Piece(self._out, block.first_tick, self.has_checksums)
        may_wait = self._group_ticks > 1 or None  # a view would keep its whole block alive meanwhile
        columns = {
            name: np.array(getattr(block, name)[kept], kind, copy=may_wait).ravel()
            for name, kind in (layout.PUBLIC_COLUMNS | layout.SIGNAL_COLUMNS).items()
        }
        self._waiting.append((ticks, columns))
        self._end_tick = block.first_tick + len(block)
        if sum(len(held) for held, _ in self._waiting) >= self._group_ticks:
            self._write_group(self._piece)
        if self._end_tick - self._piece.first_tick >= self._piece_ticks:
            self.close()

    def widen(self, region: Scenario) -> None:
        """Later blocks have this region's devices."""
        self.close()
        self._names = _strings(region.devices.name)

    def close(self) -> None:
        if self._piece is not None:
            piece, self._piece = self._piece, None
            try:
                self._write_group(piece)
                drafts = piece.close()
                files.sync(*drafts * self._syncs)
                self._publish(drafts, piece.first_tick, self._end_tick)
            except OSError:
                self._piece = piece
                self.abandon()
                raise

    def abandon(self) -> None:
        """The open piece, after a write has failed."""
        piece, self._piece, self._waiting = self._piece, None, []
        for draft in piece.drafts if piece else ():
            draft.unlink(missing_ok=True)

    def _write_group(self, piece: "_Piece") -> None:
        waiting, self._waiting = self._waiting, []
        if len(waiting) > 1:
            ticks, parts = zip(*waiting, strict=True)
            waiting = [
                (np.concatenate(ticks), {name: np.concatenate([each[name] for each in parts]) for name in parts[0]})
            ]
        for held, columns in waiting:
            piece.write(held, self._names, columns)

    def _publish(self, drafts: tuple[Path, Path], first_tick: int, end_tick: int) -> None:
        paths = layout.piece_paths(self._out, f"{self._prefix}tick{first_tick:09}-part{self._part}")
        for draft, path in zip(drafts, paths, strict=True):  # the signals last: they say that it exists
            path.parent.mkdir(exist_ok=True)
            files.publish(self._out, draft, path)


class _Piece:
    def __init__(self, out: Path, first_tick: int, has_checksums: bool) -> None:
        self.first_tick, self._has_checksums = first_tick, has_checksums
        out.mkdir(parents=True, exist_ok=True)
        # Not beside the pieces, where DuckDB and Polars would trip over them.
        self.drafts = public, signals = files.draft_in(out), files.draft_in(out)
        self._public = pq.ParquetWriter(
            layout.for_arrow(public),
            _PUBLIC_SCHEMA,
            compression="zstd",
            use_dictionary=["device"],  # and plain numbers, since some readers know no other encoding
            write_statistics=["t_s"],
            write_batch_size=16384,
            store_schema=False,  # so that `device` is read as plain strings
        )
        self._file = pa.OSFile(layout.for_arrow(signals), "wb")
        options = pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)
        schema = _SIGNAL_SCHEMA
        if has_checksums:
            schema = schema.with_metadata(checksums.BLANK)
            self._public.add_key_value_metadata(checksums.BLANK)
        self._signals = pa.ipc.new_file(self._file, schema, options=options)

    def write(self, ticks: Array, names: pa.Array, columns: dict[str, Array]) -> None:
        t_s = np.repeat(ticks / TICKS_PER_S, len(names))
        rows = np.tile(np.arange(len(names), dtype=np.int32), len(ticks))
        device = pa.DictionaryArray.from_arrays(_column(rows), names, safe=False)
        public = [_column(t_s), device, *(_column(columns[name]) for name in layout.PUBLIC_COLUMNS)]
        self._public.write_table(pa.Table.from_arrays(public, schema=_PUBLIC_SCHEMA), max(len(t_s), 1))
        signals = [ticks, *(columns[name] for name in layout.SIGNAL_COLUMNS)]
        self._signals.write_batch(pa.record_batch([_cell(values) for values in signals], schema=_SIGNAL_SCHEMA))

    def close(self) -> tuple[Path, Path]:
        self._public.close()
        self._signals.close()
        self._file.close()
        for draft in self.drafts * self._has_checksums:
            checksums.stamp(draft)
        return self.drafts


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
