"""A host's own copy of what its inverters have shown it: epoch, version, charge counters and tick.

The grid process keeps these, but its disk may be lost or old. A host acts on no measurement that has gone back on
them, and gives the grid process the copy to catch up from.
"""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from fairvolt.control.registry.records import Record
from fairvolt.grid import nameplates
from fairvolt.grid.nameplates import SHOWN
from fairvolt.saving import Saver, log_failure
from fairvolt.signals import Action
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.recall import RECALLED, Source

_RISING = ("epoch", "version", "in_kwh", "out_kwh")
SAVING_GAP_TICKS = 5 * TICKS_PER_S  # while no epoch or version changes


class Shown:
    def __init__(self, path: Path, saved: Callable[[], None]) -> None:
        found = nameplates.recover(path)
        self.rows = found.nameplates if found else np.zeros(0, SHOWN)  # ascending by device
        self._path, self._sources = path, np.full(len(self.rows), Source.STORED, np.uint8)
        self._saver = Saver(self._save, self.rows.copy(), log_failure, saved)
        self._changed, self._ticks_unsaved = False, 0
        self._unnoted: dict[int, int] = {}  # by device: a version that was measured before its record was found

    def sound(self, measured: Array) -> Array:
        """Those of the measurements that have not gone back."""
        at = self._places(measured["device"])
        behind = np.logical_or.reduce([measured[name] < self.rows[name][at] for name in _RISING])
        if behind.any():
            measured = measured.compress(~behind)
            at = self._places(measured["device"])
        self._changed |= bool((measured["epoch"] > self.rows["epoch"][at]).any())
        for name in ("epoch", "start", "in_kwh", "out_kwh", "tick"):
            self.rows[name][at] = measured[name]
        self._sources[at] = Source.SEEN
        return measured

    def note(self, measured: Array, commands: Array) -> None:
        """After each step. A measurement names the version in force, and the answer to it says what that holds."""
        newer = measured["version"] > self.rows["version"][self._places(measured["device"])]
        if newer.any():
            new = measured.compress(newer)
            _, ours, theirs = np.intersect1d(new["device"], commands["device"], return_indices=True)
            answers = commands[theirs]
            answers = answers[(answers["action"] == Action.SET) & (answers["version"] == new["version"][ours])]
            at = self._places(answers["device"])
            for name in ("version", "scale", "enrolled"):
                self.rows[name][at] = answers[name]
            self._changed |= len(answers) > 0
            self._unnoted.update(zip(new["device"].tolist(), new["version"].tolist(), strict=True))
        self._ticks_unsaved += 1
        if self._changed or self._ticks_unsaved >= SAVING_GAP_TICKS:
            self._saver.offer(self._to_save())
            self._changed, self._ticks_unsaved = False, 0

    def recalled(self) -> Array:
        rows = np.zeros(len(self.rows), RECALLED)
        rows[list(SHOWN.names or ())], rows["source"] = self.rows, self._sources
        rows["source"][self._recovering()] = Source.RECOVERING
        return rows

    def lapse(self) -> None:
        """The host has stood still for so long that another may have taken its place."""
        self._sources[:] = Source.STORED

    def has_synced(self, record: Record) -> bool:
        saved = self._saver.saved
        return bool((saved["version"][saved["device"] == record.device] >= record.version).any())

    def close(self) -> None:
        if self._ticks_unsaved:
            self._saver.offer(self._to_save())
        self._saver.close()

    def _to_save(self) -> Array:
        """An epoch says that no earlier one has committed a later version. So it waits for the version to be noted."""
        rows = self.rows.copy()
        rows["epoch"][self._recovering()] = 0
        return rows

    def _recovering(self) -> list[int]:
        places = []
        for device, version in list(self._unnoted.items()):
            if self.rows["version"][at := int(self.rows["device"].searchsorted(np.uint32(device)))] < version:
                places.append(at)
            else:
                del self._unnoted[device]
        return places

    def _places(self, devices: Array) -> Array | slice:
        """Their rows, which are made for those that have none."""
        if np.array_equal(devices, self.rows["device"]):
            return slice(None)
        if len(unknown := np.setdiff1d(devices, self.rows["device"])):
            new = np.zeros(len(unknown), SHOWN)
            new["device"] = unknown
            at = self.rows["device"].searchsorted(unknown)
            self.rows, self._sources = np.insert(self.rows, at, new), np.insert(self._sources, at, Source.SEEN)
        return self.rows["device"].searchsorted(devices)

    def _save(self, rows: Array) -> None:
        nameplates.save(self._path, nameplates.Saved(rows, int(rows["tick"].max(initial=0)), {}))
