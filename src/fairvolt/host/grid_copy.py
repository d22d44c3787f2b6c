"""All that a host keeps for its grid processes, so that none of them depends on its own disk alone."""

import math
from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from pathlib import Path

import numpy as np

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, DeviceRecord, Entry
from fairvolt.control.settings import NOBODY
from fairvolt.grid import nameplates
from fairvolt.host import counters
from fairvolt.host.shown import Shown
from fairvolt.host.tallies import Tallies
from fairvolt.saving import Saver, log_failure, write_in_kept_room
from fairvolt.scenario.join import Join
from fairvolt.units import Array
from fairvolt.wire.addresses import grid_number
from fairvolt.wire.amendments import join_in
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.ledger import HELD, PIECE, Ledger, read_ledger, write_ledger
from fairvolt.wire.recall import (
    AWAITED,
    COUNTED,
    RECALL,
    RECALLED,
    TALLY,
    UNCOVERED,
    UPGRADE,
    WITNESSED,
    Source,
    Wait,
    advice,
    is_for_a_remnant,
)

FROM_GRID: dict[Kind, np.dtype] = {
    Kind.RECALL: RECALL,
    Kind.AWAITED: AWAITED,
    Kind.LEDGER_HELD: HELD,
    Kind.LEDGER_PIECES: PIECE,
    Kind.TALLIES: TALLY,
    Kind.COUNTED: COUNTED,
    Kind.WITNESSED: WITNESSED,
}
SITE_FILES = "joins-{}.jsonl", "epochs-{}.jsonl", "tallies-{}.jsonl"  # with a grid process's index

_TELLING_GAP_S = 1.0
_REPEATING_GAP_S = 0.2
_ASKING_GAP_S = 0.05
_ADVICE_LIFE_S = 3.0
_STANDSTILL_S = 2.0
_JOINS_AT_ONCE = 500
_TURN = 0.618  # the golden ratio spreads its multiples most evenly

_is_for_a_remnant = lru_cache(is_for_a_remnant)


def _save_epochs(path: Path, epochs: int) -> None:
    """Nobody commands after a power cut until a quorum has done this, and the same logs fill all disks alike."""
    write_ledger(path, [b"%d" % epochs], write_in_kept_room)


class _Site:
    """One grid process's installations, reserved epochs and tallies, as this host has them."""

    def __init__(self, data: Path, grid: int, saved: Callable[[], None]) -> None:
        joins, path, tallies = (data / name.format(grid) for name in SITE_FILES)
        self.ledger = Ledger(joins, saved)
        self.epochs = max(map(int, read_ledger(path)), default=0)
        self.epochs_saver = Saver(partial(_save_epochs, path), self.epochs, log_failure, saved)
        self.tallies = Tallies(tallies, saved)
        self.theirs: np.void | None = None  # the grid process's last word on its own
        self.words = 0  # how many of those it has heard
        self.may_give_up = True  # until this start of the grid process has said that it does not
        self.given_up = self.taken = 0
        self.missed = math.inf  # how many lines the grid process had when this start first heard it
        self.told, self.told_s, self.alike = b"", -math.inf, False
        self.reminded_s, self.reminders = -math.inf, 0
        self._held: tuple[object, bytes] = None, b""

    def held(self) -> bytes:
        """A row of HELD. It is asked for in every turn, and seldom changes."""
        basis = len(self.ledger), self.ledger.synced, self.epochs_saver.saved, self.words
        if basis != self._held[0]:
            held = self.ledger.held(self.theirs)
            held["epochs"] = self.epochs_saver.saved
            self._held = basis, held.tobytes()
        return self._held[1]


class GridCopy:
    def __init__(
        self,
        data: Path,
        grids: Sequence[int],
        records: Callable[[], list[Entry]],
        send: Callable[[int, Kind, int, Array], None],
        saved: Callable[[], None],
        had_store: bool = False,
    ) -> None:
        """`records` gives all that the host holds. `saved` is called, on another thread, after each sync."""
        self.shown = Shown(data / nameplates.FILE_NAME, saved)
        self._counters = counters.Counters(data / counters.FILE_NAME)
        self._data, self._records, self._send, self._saved = data, records, send, saved
        self.last_table_id = -1  # the tables have taken in the installations up to here
        self._is_upgraded = had_store and not len(self.shown.rows)
        self._sites: dict[int, _Site] = {}
        self._advice, self._advised_s = "", -math.inf
        self._awake_s = math.inf
        self._own_grids = [grid_number(grid) for grid in grids]
        self._witnessed: dict[int, int] = {}  # versions, by device
        self._unwitnessed: dict[int, int] = {}  # those that are waited for
        self._asked_s = -math.inf
        for grid in grids:
            self.keep_for(grid)

    def keep_for(self, grid: int) -> None:
        self._sites[grid_number(grid)] = site = _Site(self._data, grid, self._saved)
        if self._is_upgraded:
            site.tallies.keep(np.array([(UPGRADE, UNCOVERED)], TALLY))

    def hear(self, datagram: Datagram, now_s: float) -> None:
        grid, site = datagram.sender, self._sites[datagram.sender]
        if datagram.kind == Kind.RECALL:
            self.remind(grid, now_s)
        elif datagram.kind == Kind.AWAITED:
            self._advice, self._advised_s = advice(Wait(datagram.tick), rows_of([datagram], AWAITED).tolist()), now_s
        elif datagram.kind == Kind.LEDGER_PIECES:
            site.ledger.take(rows_of([datagram], PIECE))
        elif datagram.kind == Kind.TALLIES:
            site.tallies.keep(rows_of([datagram], TALLY))
        elif datagram.kind == Kind.COUNTED:
            self._counters.keep(rows_of([datagram], COUNTED), datagram.tick)
        elif datagram.kind == Kind.WITNESSED:
            self._witnessed.update(rows_of([datagram], WITNESSED).tolist())
        else:
            site.may_give_up, site.given_up = bool(datagram.tick), max(datagram.tick - 1, 0)
            self._compare(grid, site, rows_of([datagram], HELD)[0])

    def is_noted(self, record: DeviceRecord) -> bool:
        """Whether it would stay in force if its grid process lost its disk, alone or with this host's.

        Nor may its epoch be forgotten then: a proposal made in it would outrank the changes of later runs.
        A grid process that gives up hosts is asked even about the table's record, since it may know of no later one.
        """
        epoch = self.shown.epoch_of(record.device)
        version = max(record.version, epoch * VERSIONS_PER_EPOCH if _is_for_a_remnant(epoch) else 0)
        unasked = -1 if any(self._sites[grid].may_give_up for grid in self._own_grids) else 0
        if not (is_witnessed := self._witnessed.get(record.device, unasked) >= version):
            self._unwitnessed[record.device] = version
        return is_witnessed and (not record.version or self.shown.has_synced(record))

    def hindrance(self, now_s: float) -> str:
        """Why some devices get no measurements or take no changes, if a grid process has just said so."""
        return self._advice if now_s - self._advised_s < _ADVICE_LIFE_S else ""

    def sound(self, grid: int, measured: Array, now_s: float) -> Array:
        """Those of its measurements that may be acted on."""
        self._notice_standstill(now_s)
        if len(sound := self.shown.sound(measured)) < len(measured):
            self.remind(grid, now_s)
        return sound

    def remind(self, grid: int, now_s: float) -> None:
        """Tell a grid process that has just started, or has gone back, what it has shown."""
        self._notice_standstill(now_s)
        site = self._sites[grid]
        site.may_give_up, self._witnessed = True, {}
        if now_s - site.reminded_s >= _REPEATING_GAP_S:
            site.reminded_s, site.reminders, site.told = now_s, site.reminders + 1, b""
            kept = self.shown.recalled(), _newest(self._records()), self._counters.recalled()
            rows = np.concatenate([*kept, np.zeros(1, RECALLED)])
            rows["device"][-1] = NOBODY
            if self._is_upgraded and not len(self.shown.rows):
                rows["source"][-1] = Source.UPGRADED
            # A full socket drops the end, so that must be another each time.
            self._send(grid, Kind.RECALLED, 0, np.roll(rows, round(site.reminders * _TURN * len(rows))))

    def tend(self, now_s: float) -> None:
        """Several times a second."""
        self._notice_standstill(now_s)
        self._ask_for_witnesses(now_s)
        for grid, site in self._sites.items():
            if len(tallies := site.tallies.answer()):
                self._send(grid, Kind.TALLIES, 0, tallies)
            gap_s = _TELLING_GAP_S if site.alike else _REPEATING_GAP_S
            if (held := site.held()) != site.told or now_s - site.told_s >= gap_s:
                site.told, site.told_s, site.alike = held, now_s, False
                self._send(grid, Kind.LEDGER_HELD, 0, np.frombuffer(held, HELD))

    @property
    def given_up(self) -> int:
        """How many hosts a grid process goes on without, at the operator's word."""
        return max((site.given_up for site in self._sites.values()), default=0)

    @property
    def awaits_joins(self) -> bool:
        """More are on their way."""
        return any(site.theirs is not None and site.taken < site.theirs["count"] for site in self._sites.values())

    @property
    def is_catching_up(self) -> bool:
        """`new_joins` has some from before this start. Those devices may be enrolled, and have no controller."""
        return any(site.taken < min(len(site.ledger), site.missed) for site in self._sites.values())

    def new_joins(self) -> list[Join]:
        """The next installations and amendments, each of them once."""
        joins: list[Join] = []
        for site in self._sites.values():
            while not joins and (lines := site.ledger.lines[site.taken : site.taken + _JOINS_AT_ONCE]):
                site.taken += len(lines)
                joins += (join for join in map(join_in, lines) if join and join.id > self.last_table_id)
        return joins

    def close(self) -> None:
        self.shown.close()
        self._counters.close()
        for site in self._sites.values():
            site.ledger.close()
            site.epochs_saver.close()
            site.tallies.close()

    def _ask_for_witnesses(self, now_s: float) -> None:
        if self._unwitnessed and now_s - self._asked_s >= _ASKING_GAP_S:
            for grid in self._own_grids:
                self._send(grid, Kind.WITNESSED, 0, np.array(list(self._unwitnessed.items()), WITNESSED))
            self._unwitnessed, self._asked_s = {}, now_s

    def _notice_standstill(self, now_s: float) -> None:
        if now_s - self._awake_s > _STANDSTILL_S:
            self.shown.lapse()
        self._awake_s = now_s

    def _compare(self, grid: int, site: _Site, theirs: np.void) -> None:
        ledger, count, site.theirs = site.ledger, int(theirs["count"]), theirs
        site.words += 1
        if theirs["settled"]:
            site.missed = min(site.missed, count)
        if theirs["epochs"] > site.epochs:
            site.epochs = int(theirs["epochs"])
            site.epochs_saver.offer(site.epochs)
        if ledger.begins_with(count, theirs["check"]):
            site.alike = count == len(ledger)
            if not site.alike:
                self._send(grid, Kind.LEDGER_PIECES, 0, ledger.pieces(count, len(ledger)))
        elif theirs["settled"] and ledger.differs_from(theirs):
            ledger.give_way()


def _newest(entries: list[Entry]) -> Array:
    newest = {entry.device: entry for entry in sorted(entries, key=lambda entry: entry.version)}
    decoded = (DeviceRecord.decode(device, version, body or b"") for _, device, version, body in newest.values())
    records = [record for record in decoded if record]
    rows = np.zeros(len(records), RECALLED)
    for name in ("device", "version", "scale", "enrolled"):
        rows[name] = [getattr(record, name) for record in records]
    rows["source"] = Source.COPY
    return rows
