"""Steps a part of the grid so that no restart takes back a tick, an epoch or a version that a host has seen."""

import math
import secrets
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path

import numpy as np

from fairvolt.cluster.grid_process.backing import Backing, Send
from fairvolt.cluster.grid_process.holders import Holders, next_holders
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection.own_data import OwnData
from fairvolt.cluster.grid_process.recollection.recollection import Recollection
from fairvolt.cluster.grid_process.rewired_memory import rearranged
from fairvolt.cluster.grid_process.upgrade import LAST_OUT
from fairvolt.control.orders.leaps import LEAP, MOST_LEAPS
from fairvolt.errors import InputError
from fairvolt.grid import nameplates
from fairvolt.grid.lasting import Memory
from fairvolt.host.last_save import LastSave
from fairvolt.host.shown import SAVING_GAP_TICKS
from fairvolt.logs import log
from fairvolt.saving import Saver, log_failure
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.datagram import Kind
from fairvolt.wire.recall import COUNTED

# In the saved memory.
_HAS_LEDGER, _CAUGHT_UP_TICK, _DOUBTED, _STRAYS = "has_ledger", "caught_up_tick", "doubted", "strays"
_IS_BLANK, _PROVISIONAL, _IS_LAST = "is_blank", "provisional", "is_last"
_IS_APART, _LEAPS = "is_apart", "leaps"
_SAVE_ID = "save_id"  # 0 if it may lack a change


def _whole_second_from(tick: int) -> int:
    return math.ceil(tick / TICKS_PER_S) * TICKS_PER_S


def _changed_while_provisional(memory: Memory) -> frozenset[int]:
    """An earlier release let provisional hosts take changes, so their tallies may hide a loss."""
    return frozenset(map(int, [*memory.get("exposed", ()), *(host for host, _ in memory.get("bases", ()))]))


class InverterState:
    def __init__(self, data: Path, note: Path | None = None) -> None:
        """`note` is where its machine keeps the `LastSave`."""
        self._path, self._last_save = data / nameplates.FILE_NAME, LastSave(note, data)
        self.shelved_ticks: Callable[[], int] = lambda: 0  # of the last record, if this start begins a new one
        self.found = found = nameplates.recover(self._path)
        self.first_tick = self.tick = _whole_second_from(found.tick + 1) if found else 0  # `tick` is the next one
        self._has_stepped = self._is_old = False
        self._follows_a_stop = found is not None and bool(found.memory.get(_IS_LAST))  # then no tick was left unsaved
        # Its ticks may be behind those of another cell, by time that it has lost in a start.
        self.is_apart = self._is_saved_apart = found is not None and bool(found.memory.get(_IS_APART))
        self.leaps = found.memory.get(_LEAPS, np.zeros(0, LEAP)) if found else np.zeros(0, LEAP)
        # The inverters of an earlier release's data, until the hosts have confirmed the installation of each.
        self._strays = np.zeros(0, nameplates.SHOWN)
        if found and self.predates_ledger:
            plates = np.zeros(len(found.nameplates), nameplates.SHOWN)
            plates[list(nameplates.NAMEPLATE.names or ())] = found.nameplates
            self._strays = found.memory.get(_STRAYS, plates)

    @property
    def predates_ledger(self) -> bool:
        return self.found is not None and _HAS_LEDGER not in self.found.memory

    def begin(
        self,
        part: Part,
        backing: Backing,
        send: Send,
        holders: Holders,
        given_up: Collection[int],
        recorded_ticks: int = 0,
        former: Collection[int] = (),
    ) -> None:
        """The part begins at `first_tick`, and has its installed devices."""
        self._part, self._backing, self._send, self._next_holders = part, backing, send, next_holders(holders)
        own = OwnData(0, sys.maxsize, recorded_ticks)
        is_last = self._last_save.start_on(int(self.found.memory.get(_SAVE_ID, 0)) if self.found else 0)
        if found := self.found:
            part.restore(rearranged(found, part.state(0)))
            part.go_on_from(found)
            # Data from before the witnesses doubts every host. Hosts that it names may have been drained since.
            doubted = frozenset(map(int, found.memory.get(_DOUBTED, holders))).intersection(holders)
            is_blank = bool(found.memory.get(_IS_BLANK)) or len(found.nameplates) > len(part)
            caught_up_tick = int(found.memory.get(_CAUGHT_UP_TICK, 0))
            changed = _changed_while_provisional(found.memory)
            provisional = changed.union(map(int, found.memory.get(_PROVISIONAL, ()))).intersection(holders)
            own = OwnData(found.tick, caught_up_tick, recorded_ticks, doubted | changed, is_blank, provisional, is_last)
        part.wait_for_disk()
        self._go_on_after(_whole_second_from(recorded_ticks if found else recorded_ticks or self.shelved_ticks()))
        if found and found.tick + 1 < recorded_ticks == self.tick and not self._is_old:
            self.skip_to(self.tick + TICKS_PER_S)  # the record's last commands are not those that it goes on from
        self.recollection = Recollection(part, backing, send, holders, own, given_up, former)
        self._offered = part.urgent_state
        self._taken = part.state(self.tick - 1)
        self.recollection.witnesses.take_saved(self._taken.nameplates)
        self._saver = Saver(self._write, self._taken, log_failure)

    def catch_up(self, added: Mapping[int, bool]) -> None:
        """Call it before the first tick, and between any two. It may skip ticks. See `Recollection.catch_up`."""
        if len(self._strays) and (added or self._backing.settled):
            self._take_in_strays()
        self.recollection.catch_up(added)
        inverters = self.recollection.inverters
        reached_tick = inverters.reached_tick
        if (second_tick := reached_tick - reached_tick % TICKS_PER_S) > self.tick:
            # Each host has saved a different tick. A skip for each would leave holes in the new record.
            second_tick = max(second_tick, _whole_second_from(self.shelved_ticks()))
        self._go_on_after(second_tick)
        # An answer in the unsaved second may have named an earlier version, so that second must not run again.
        if inverters.has_taken_copies and not self._follows_a_stop:
            self.skip_to(self.first_tick + TICKS_PER_S)
        if inverters.was_behind and not self._has_stepped:  # likewise, the ticks that the hosts saw and had yet to save
            unsaved_ticks = SAVING_GAP_TICKS * inverters.has_taken_copies
            self._go_on_after(_whole_second_from(reached_tick + 1 + unsaved_ticks))
        self.recollection.ask()

    def step(self, lag_s: float = 0.0, read_answers: Callable[[], object] = tuple) -> Iterator[tuple[int, Array]]:
        """The measurements that each host may see. It calls `read_answers` before a save that nobody waits for."""
        part = self._part
        if (saved := self._saver.saved) is not self._taken:
            part.take_saved(saved.nameplates)
            self.recollection.witnesses.take_saved(saved.nameplates)
            self._taken = saved
        measured = part.step(lag_s)
        outdates_a_stop = self._follows_a_stop and not self._has_stepped
        self.tick, self._has_stepped = self.tick + 1, True
        yield from part.for_hosts(measured, self.recollection.may_show(measured, self.tick - 1, saved.tick))
        self._send_counters(measured)
        if part.urgent_state != self._offered or outdates_a_stop or self.is_apart > self._is_saved_apart:
            self._save()
        elif self.tick % TICKS_PER_S == 0:
            read_answers()
            self._save()

    def close(self) -> None:
        if self._has_stepped:
            self._save(is_last=True)
        self._saver.close()

    def _send_counters(self, measured: Array) -> None:
        """Sends each host's charge counters to its next holders once a second. The hosts take turns."""
        for host, rows in self._part.host_rows.items():
            if (host + self.tick) % TICKS_PER_S == 0:
                counted = measured.take(rows)[list(COUNTED.names or ())].astype(COUNTED)
                counted = counted[counted["in_kwh"] + counted["out_kwh"] > 0]
                for holder in self._next_holders[host] if len(counted) else ():
                    self._send(holder, Kind.COUNTED, self.tick, counted)

    def _take_in_strays(self) -> None:
        self._part.catch_up(self._strays)
        if self._backing.settled:
            if lacking := len(np.setdiff1d(self._strays["device"], self._part.ids)):
                raise InputError(
                    f"{self._path}: has {lacking} installed device(s) that neither the hosts nor the record know. "
                    f"{LAST_OUT}. If that is lost, start it on empty --data"
                )
            self._strays = self._strays[:0]

    def skip_to(self, tick: int) -> None:
        if tick > self.tick:
            log("skipped", level="warning", from_tick=self.tick, to_tick=tick)
            self.tick = tick
            self._part.skip_to(tick)

    def note_leap(self, from_tick: int, ticks: int) -> None:
        self.leaps = np.append(self.leaps, np.array([(from_tick, ticks)], LEAP))[-MOST_LEAPS:]

    def _go_on_after(self, reached_tick: int) -> None:
        """An earlier start may have reached this tick. If that is past the unsaved second, the disk must be old."""
        if not (self._has_stepped or self._is_old) and reached_tick > self.first_tick + TICKS_PER_S:
            self._is_old = True
            self._part.disinherit()
        self.skip_to(reached_tick)

    def _save(self, is_last: bool = False) -> None:
        state, self._offered = self._part.state(self.tick - 1), self._part.urgent_state
        if len(self._strays):
            state.memory[_STRAYS] = self._strays
        else:
            state.memory[_HAS_LEDGER] = np.array(True)
        state.memory[_CAUGHT_UP_TICK] = np.array(self.recollection.inverters.reached_tick)
        state.memory[_DOUBTED] = np.array(self.recollection.doubted, np.int64)
        state.memory[_IS_BLANK] = np.array(self.recollection.trust.stays_blank)
        state.memory[_PROVISIONAL] = np.array(sorted(self.recollection.trust.provisional), np.int64)
        state.memory[_IS_LAST] = np.array(is_last)
        state.memory[_IS_APART], self._is_saved_apart = np.array(self.is_apart), self.is_apart
        if len(self.leaps):
            state.memory[_LEAPS] = self.leaps
        state.memory[_SAVE_ID] = np.array((secrets.randbits(62) + 1) * self.recollection.knows_every_successor)
        state.memory.update(self._part.motion())
        self._saver.offer(state)

    def _write(self, state: nameplates.Saved) -> None:
        with self._last_save.noting(int(state.memory.get(_SAVE_ID, 0))):
            nameplates.save(self._path, state)
