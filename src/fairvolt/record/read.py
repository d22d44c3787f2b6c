"""Reading a record."""

import errno
import json
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import cached_property, partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from fairvolt import files, progress
from fairvolt.errors import CutShort, InputError, require_format
from fairvolt.grid.block import Block
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.weather import Weather
from fairvolt.record import checksums, joined, layout, public, rolling
from fairvolt.record.bundles import bundled_regions
from fairvolt.record.limits import UNNUMBERED
from fairvolt.record.run_secrets import remove_if_left
from fairvolt.record.strikes import as_struck
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.join import Join, read_joins, with_device
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array

Columns = dict[str, Array]

_UNREADABLE = (pa.ArrowException, OSError, InputError)
_BAD_SECTOR, _MOST_FAILED_READS = (errno.EIO, errno.EBADMSG, errno.ENODATA), 2
_CACHED_LOGS = 8  # regions read the same ones


class Shelved(CutShort):
    """A cluster has begun its next record while the last was being read."""


class Unreadable(InputError):
    bad_piece: rolling.Piece | None = None  # if the disk blames its content, and not the state of the machine


class Record:
    def __init__(self, folder: Path | str, until_tick: int | None = None, part: Scenario | None = None) -> None:
        """Pictures of a record that rolls are of its last hour, or of the one before `until_tick`.

        With a `part` of its tables, its `scenario` is of just that part, and the rest is not read.
        """
        self.folder, self._part = Path(folder), part
        path = self.folder / layout.INFO
        if not path.is_file():
            raise InputError(f"{self.folder} is not the record of a run: it has no {layout.INFO}")
        self.info = _parsed(path.read_bytes(), str(path))
        require_format(path, self.info.get("format"), layout.FORMAT)
        self._logs: dict[tuple[Path, range], list[dict[str, Any]]] = {}
        # Listed before the scenario is read, which then has every device that these pieces have.
        self.detail, self.opened_unix_s = rolling.pieces_on(self.folder / rolling.DETAIL), time.time()
        self.last_tick = max((piece.end_tick for own in self.detail.values() for piece in own), default=0)
        end_tick = self.last_tick if until_tick is None else min(until_tick, self.last_tick)
        start_tick = max(end_tick - rolling.SHOWN_TICKS, 0)
        self.shown_ticks = range(start_tick - start_tick % TICKS_PER_S, end_tick)

    @property
    def rolls(self) -> bool:
        return "budget_bytes" in self.info

    @property
    def light(self) -> bool:
        """It holds one tick a second, too few to audit."""
        return self.info.get("record") == "light"

    @cached_property
    def scenario(self) -> Scenario:
        """With the events and the devices that were added during the run."""
        if not (self.folder / layout.SCENARIO).is_dir():
            raise InputError(f"{self.folder / layout.SCENARIO} is missing")
        scenario = self._part or load_scenario(self.folder / layout.SCENARIO, any_units=True)
        tables, first_number = self._lines(layout.EVENTS), len(scenario.events)
        joins, is_part = self.joins(), self._part is not None
        if is_part and joins:
            buses = set(scenario.buses.name.tolist())
            joins = [join for join in joins if join.bus in buses]
        try:
            scenario = self._with_joins(scenario, joins)
        except (ValueError, LookupError, TypeError) as error:
            raise InputError(f"{self.folder / layout.JOINS}: cannot add its devices: {error!r}") from error
        live = [parse_event(table, scenario, number, is_part) for number, table in enumerate(tables, first_number)]
        limits = [parse_event(table, scenario, UNNUMBERED) for table in self._lines(layout.LIMITS)]
        events = (as_struck(event, self.info) for event in (*scenario.events, *limits, *live))
        return replace(scenario, events=tuple(sorted(events, key=lambda event: event.tick)))

    def _with_joins(self, scenario: Scenario, joins: list[Join]) -> Scenario:
        return with_device(scenario, *joins)

    def added_events(self) -> list[dict[str, Any]]:
        """As they were noted during the run. Unlike `scenario`, this reads no tables."""
        return self._lines(layout.EVENTS) + self._lines(layout.LIMITS)

    def joins(self) -> list[Join]:
        path = self.folder / layout.JOINS
        try:
            return read_joins(path.read_bytes() + b"\n" * bool(self.info.get("complete"))) if path.exists() else []
        except (InputError, TypeError) as error:
            raise InputError(f"{path}: {error}") from error

    @contextmanager
    def lock(self) -> Iterator[None]:
        """Meanwhile no new run replaces this record. Its own cluster may shelve it, since control cannot wait."""
        try:
            with files.Lock(self.folder):
                self.require_in_place()
                remove_if_left(self.folder / layout.CLUSTER)
                yield
        finally:
            self.require_in_place()

    def require_in_place(self) -> None:
        """Before anything that was read of it is saved or shown."""
        found = {}
        with suppress(OSError, ValueError):
            found = json.loads((self.folder / layout.INFO).read_bytes())
        if any(found.get(key) != self.info.get(key) for key in ("cluster", "edition", "placement_number")):
            raise Shelved(f"{self.folder}: its cluster has just moved this record to {rolling.SHELF}/; try again")

    def progress(self, label: str) -> progress.Progress:
        """For one pass through every region's blocks."""
        ticks = self.scenario.ticks / (layout.LIGHT_EVERY_TICKS if self.light else 1)
        if self.rolls:
            ticks = rolling.PERIOD_TICKS + rolling.LEAD_IN_TICKS
        return progress.Progress(label, ticks * (len(self.scenario.devices) + len(self.regions())))

    def hosts(self) -> Array | None:
        """The host of each of the scenario's devices, or -1. None for a record from before they were stored."""
        path = self.folder / layout.HOSTS
        if not path.exists():
            return None
        host = _parsed(path.read_bytes(), str(path))
        names = self.scenario.devices.name.tolist()
        host |= {join.name: join.host for join in self.joins()}
        if not all(type(number) is int and 0 <= number < 2**31 for number in host.values()):
            raise InputError(f"{path}: a host must be a whole number from 0")
        return np.array([host.get(name, -1) for name in names], int)

    def regions(self) -> list[Scenario]:
        return self._regions

    def region_numbers(self) -> list[int]:
        """Of those whose tables it has."""
        return list(range(len(self.regions())))

    def prefixes(self) -> list[str]:
        """Of each region's files."""
        return list(map(layout.region_prefix, self.regions()))

    def end_tick_of(self, number: int) -> int:
        return self.end_tick(self.regions()[number])

    def requests(self, ticks: range | None = None) -> list[dict[str, Any]]:
        """Of a record that rolls: at least those of these ticks, or else of the shown ones."""
        if self.rolls:
            return self._rolled_lines(self.folder / layout.REQUESTS, ticks or self.shown_ticks)
        return self._lines(layout.REQUESTS)

    def hearing_of(self, region: int, ticks: range) -> list[dict[str, Any]]:
        """In a record that rolls, hosts report to each of their grid processes."""
        return self._rolled_lines(layout.hearing_path(self.folder, self.info["region_grids"][region]), ticks)

    def hearing(self) -> list[dict[str, Any]]:
        """Each host reports to one grid process, so its lines are in order."""
        others = [str(path.relative_to(self.folder)) for path in sorted(self.folder.glob(layout.OTHER_HEARING))]
        return [line for name in (layout.HEARING, *others) for line in self._lines(name)]

    def stored_summary(self) -> dict[str, Any]:
        """The verdict that a light record kept."""
        path = self.folder / layout.KEPT_SUMMARY
        if not path.is_file():
            raise InputError(f"{self.folder} is a light record of a run that did not finish, so it has no verdict")
        source = (
            f"This record is light. The verdict is the one that the audit gave during the run, kept in {path.name}."
        )
        return _parsed(path.read_bytes(), str(path)) | {"source": source}

    def blocks(self, region: Scenario, every_ticks: int = 1, only_ticks: Array | None = None) -> Iterator[Block]:
        """In order of time. Where only some ticks are held or asked for, each is a block of its own."""
        if self.rolls:
            shown = np.arange(self.shown_ticks.start, self.shown_ticks.stop, every_ticks)
            yield from self._rolling_blocks(region, shown if only_ticks is None else only_ticks)
            return
        if only_ticks is None and every_ticks > 1:
            only_ticks = np.arange(0, region.ticks, every_ticks)
        blocks = self._stored_blocks(region, only_ticks)
        with self._readable():
            yield from with_late_joiners(blocks, region) if (self.folder / layout.JOINS).exists() else blocks

    def blocks_of(
        self, region: Scenario, pieces: Iterable[rolling.Piece], only_ticks: Array | None = None
    ) -> Iterator[Block]:
        """A piece that a power cut has damaged, or that has just rolled out, is a hole like any other."""

        def stored() -> Iterator[Block]:
            names = pa.array(region.devices.name.tolist(), pa.string())
            for piece in pieces:
                public_path, signals_path = piece.paths
                with _unless_lost(piece):
                    for path in (public_path, signals_path):
                        checksums.verify(path)
                    table = public.open_table(public_path)
                    for group, (ticks, read) in enumerate(_signals(signals_path)):
                        progress.advance(len(ticks) * (len(names) + 1))
                        wanted = None if only_ticks is None else np.isin(ticks, only_ticks)
                        if wanted is None or wanted.any():
                            signals = read(layout.SIGNAL_COLUMNS)
                            if columns := public.read_as_written(
                                table, group, ticks, names[: signals["read_pu"].shape[1]]
                            ):
                                yield from _as_blocks(ticks, columns | signals, wanted)

        return with_late_joiners(stored(), region) if region.installed_ids else stored()

    def unsealed(self) -> Iterator[rolling.Piece]:
        """The pieces of detail with ticks that no period has yet."""
        sealed = rolling.pieces_on(self.folder)
        for prefix, pieces in rolling.pieces_on(self.folder / rolling.DETAIL).items():
            sealed_tick = max((piece.end_tick for piece in sealed[prefix]), default=0)
            yield from (piece for piece in pieces if piece.end_tick > sealed_tick)

    def _rolling_blocks(self, region: Scenario, ticks: Array) -> Iterator[Block]:
        pieces, last_tick = (
            self._rolling_pieces(region, ticks.min(initial=self.last_tick), ticks.max(initial=0) + 1),
            -1,
        )
        for block in self.blocks_of(region, pieces, ticks):
            if block.first_tick > last_tick:  # the latest period is both light and in the detail
                last_tick = block.first_tick
                yield block

    def _rolling_pieces(self, region: Scenario, from_tick: int, until_tick: int) -> list[rolling.Piece]:
        prefix = layout.region_prefix(region)
        pieces = rolling.pieces_on(self.folder, prefix)[prefix] + self.detail[prefix]
        return [piece for piece in pieces if piece.end_tick > from_tick and piece.first_tick < until_tick]

    def _rolled_lines(self, path: Path, ticks: range) -> list[dict[str, Any]]:
        if (path, ticks) in self._logs:
            return self._logs[path, ticks]
        texts: list[bytes] = []
        with suppress(FileNotFoundError):  # read first, so that a roll meanwhile only repeats lines
            texts.append(path.read_bytes())
        earlier = [(tick, part) for tick, part in rolling.earlier_logs(self.folder, path) if tick >= ticks.start]
        for _, part in reversed(earlier[: sum(tick < ticks.stop for tick, _ in earlier) + 1]):
            with suppress(FileNotFoundError):
                texts.insert(0, part.read_bytes())
        self._logs = dict(list(self._logs.items())[-_CACHED_LOGS:])
        self._logs[path, ticks] = sound_lines(dict.fromkeys(line for text in texts for line in text.splitlines()))
        return self._logs[path, ticks]

    def signal(self, region: Scenario, name: str) -> Iterator[tuple[Array, Array]]:
        """Ticks, and one of `SIGNAL_COLUMNS` in them, for the devices of that time. Far quicker than whole blocks."""
        with self._readable():
            for _, path in self._pieces(region):
                with suppress(*_UNREADABLE * self.rolls):
                    for ticks, read in _signals(path):
                        yield ticks, read([name])[name]

    def end_tick(self, region: Scenario) -> int:
        """The one after the last that it holds of this region."""
        if self.rolls:
            return max((piece.end_tick for piece in self.detail[layout.region_prefix(region)]), default=0)
        with self._readable():
            return max(
                (int(ticks[-1]) + 1 for _, path in self._pieces(region)[-1:] for ticks, _ in _signals(path)), default=0
            )

    @contextmanager
    def _readable(self) -> Iterator[None]:
        try:
            yield
        except (pa.ArrowException, OSError) as error:
            raise InputError(f"{self.folder}: the record is damaged: {error}") from error

    @cached_property
    def _regions(self) -> list[Scenario]:
        return bundled_regions(self.scenario, self.info.get("bundle_devices", 0))

    @cached_property
    def _stems(self) -> list[str]:
        return sorted(path.stem for path in (self.folder / layout.SIGNALS).glob("region*.arrow"))

    @cached_property
    def _has_own_files(self) -> bool:
        own = [layout.piece_paths(self.folder, stem)[0] for stem in self._stems]
        return public.table_files(self.folder / layout.DEVICES) == own

    def _pieces(self, region: Scenario) -> list[tuple[Path, Path]]:
        if self.rolls:
            return [each.paths for each in self._rolling_pieces(region, self.shown_ticks.start, self.shown_ticks.stop)]
        prefix = layout.region_prefix(region)
        return [layout.piece_paths(self.folder, stem) for stem in self._stems if stem.startswith(prefix)]

    def _stored_blocks(self, region: Scenario, only_ticks: Array | None) -> Iterator[Block]:
        names, pieces = pa.array(region.devices.name.tolist(), pa.string()), self._pieces(region)
        rearranged, held_ticks = None, 0
        for public_path, signals_path in pieces:
            table = public.open_table(public_path) if self._has_own_files else None
            for group, (ticks, read) in enumerate(_signals(signals_path)):
                held_ticks += len(ticks)
                progress.advance(len(ticks) * (len(names) + 1))
                wanted = None if only_ticks is None else np.isin(ticks, only_ticks)
                if wanted is not None and not wanted.any():
                    continue
                signals = read(layout.SIGNAL_COLUMNS)
                devices = signals["read_pu"].shape[1]
                if devices > len(names):
                    raise InputError(f"{signals_path}: has more devices than the record's scenario")
                columns = None if table is None else public.read_as_written(table, group, ticks, names[:devices])
                if columns is None:
                    if rearranged is None:
                        all_ticks = np.concatenate([held for _, path in pieces for held, _ in _signals(path)])
                        rearranged = public.Rearranged(self.folder / layout.DEVICES, np.unique(all_ticks), names)
                    columns = rearranged.read(ticks, devices)
                yield from _as_blocks(ticks, columns | signals, wanted)
        expected = len(range(0, self.info.get("ticks", 0), layout.LIGHT_EVERY_TICKS if self.light else 1))
        # One grid process cannot speak for another, whose part may have been copied in. The audit says "ends early".
        if self.info.get("complete") and self.info.get("grids", 1) == 1 and held_ticks < expected:
            raise InputError(f"{self.folder / layout.SIGNALS}: holds {held_ticks} of a region's {expected} ticks")

    def _lines(self, name: str) -> list[dict[str, Any]]:
        path = self.folder / name
        lines = path.read_bytes().split(b"\n") if path.exists() else []
        if not self.info.get("complete"):
            lines = lines[:-1]  # a killed writer may have left half a line
        if self.rolls or self.info.get("grid_restarted"):
            return sound_lines(lines)
        return [_parsed(line, f"{path}, line {number}") for number, line in enumerate(lines, 1) if line.strip()]


@contextmanager
def _unless_lost(piece: rolling.Piece) -> Iterator[None]:
    """Skips what is gone or malformed. Another try may cure a failure of the disk or of memory, so that is no hole.

    A bad sector is one once it has stopped the audit twice, or no later tick would reach the accounts.
    """
    try:
        yield
    except _UNREADABLE as error:
        is_bad = (code := getattr(error, "errno", None)) in _BAD_SECTOR
        is_lost = code in (None, errno.ENOENT) or (is_bad and piece.failed_reads >= _MOST_FAILED_READS)
        if isinstance(error, MemoryError) or not is_lost:
            failure = Unreadable(f"{piece.paths[0]}: this piece cannot be read now: {error}")
            failure.bad_piece = piece if is_bad else None
            raise failure from error


def sound_lines(lines: Iterable[bytes]) -> list[dict[str, Any]]:
    sound = []
    for line in lines:
        with suppress(InputError):  # half a line after a power cut must not stop the audit for good
            sound.append(_parsed(line, ""))
    return sound


def _parsed(text: bytes, where: str) -> dict[str, Any]:
    try:
        content = json.loads(text)
    except ValueError as error:
        raise InputError(f"{where}: is not JSON: {error}") from error
    if not isinstance(content, dict):
        raise InputError(f"{where}: must be a JSON object")
    return content


def _signals(path: Path) -> Iterator[tuple[Array, Callable[[Iterable[str]], Columns]]]:
    """Each block's ticks, and a function that reads columns of it by name."""
    with pa.OSFile(layout.for_arrow(path)) as file:
        whole = pa.ipc.open_file(file)
        own_names = {in_file: name for name, in_file in layout.STORED_NAMES.items()}
        stored = [own_names.get(name, name) for name in whole.schema.names]

        def cells(index: int, names: Iterable[str]) -> Any:
            options = pa.ipc.IpcReadOptions(use_threads=False, included_fields=[*map(stored.index, names)])
            batch = pa.ipc.open_file(file, options=options).get_batch(index)
            return {own_names.get(name, name): batch[name] for name in batch.schema.names}

        def read(index: int, length: int, names: Iterable[str]) -> Columns:
            names = [name for name in names if name in stored or name not in layout.OPTIONAL_COLUMNS]
            with _sound(path):
                batch = cells(index, names)
                return {
                    name: np.frombuffer(batch[name][0].as_buffer(), layout.SIGNAL_COLUMNS[name]).reshape(
                        length if name == "lag_s" else (length, -1)
                    )
                    for name in names
                }

        for index in range(whole.num_record_batches):
            with _sound(path):
                ticks = np.frombuffer(cells(index, ["ticks"])["ticks"][0].as_buffer(), np.int64)
            yield ticks, partial(read, index, len(ticks))


@contextmanager
def _sound(path: Path) -> Iterator[None]:
    try:
        yield
    except (KeyError, ValueError) as error:
        raise InputError(f"{path}: is damaged: {error}") from error


def _as_blocks(ticks: Array, columns: Columns, wanted: Array | None) -> Iterator[Block]:
    if wanted is None and ticks[-1] - ticks[0] == len(ticks) - 1:
        yield Block(int(ticks[0]), **columns)
        return
    for at in np.arange(len(ticks)) if wanted is None else np.flatnonzero(wanted):
        yield Block(int(ticks[at]), **{name: column[at : at + 1].copy() for name, column in columns.items()})


def with_late_joiners(blocks: Iterator[Block], region: Scenario) -> Iterator[Block]:
    live, weather = LiveNetwork(region), Weather(region)
    for block in blocks:
        absent = len(region.devices) - block.v_pu.shape[1]
        if absent:
            kw, kvar = (np.pad(power, ((0, 0), (0, absent))) for power in (block.p_kw, block.q_kvar))
            _, load, source_pu = zip(*(weather.at(block.first_tick + at) for at in range(len(block))), strict=True)
            cases = kw, kvar, np.array(load), np.array(source_pu)
            switched = np.flatnonzero(np.diff(block.steppers, axis=0).any(axis=1)) + 1
            stretches = []
            rewired = np.clip([event.tick - block.first_tick for event in live.switchgear.coming], 0, len(block))
            for start, stop in pairwise(sorted({0, *switched, *rewired, len(block)})):
                network = live.at(block.first_tick + start)
                network.steppers = block.steppers[start].copy()
                stretches.append(network.at_devices(network.voltages(*(case[start:stop] for case in cases))))
            block = joined.padded(block, region.devices, np.concatenate(stretches))
        yield block
