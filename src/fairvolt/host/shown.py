"""A host's own copy of what its inverters have shown it: epoch, version, charge counters and tick.

The grid process keeps these, but its disk may be lost or old. So a host acts on no measurement that has gone back on
them, and gives the grid process this copy to catch up from.
"""

from bisect import bisect_left
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import numpy as np

from fairvolt.compiled import Flags, Indices, array_of, kernel
from fairvolt.control.batch.rows import copied
from fairvolt.control.registry.records import DeviceRecord
from fairvolt.grid import nameplates
from fairvolt.grid.nameplates import SHOWN
from fairvolt.saving import Saver, log_failure
from fairvolt.signals import MEASUREMENT, Action
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.recall import RECALLED, Source

SAVING_GAP_TICKS = 5 * TICKS_PER_S  # while no epoch or version changes

_Ids = Annotated[Array, array_of(np.uint32, order="A", read_only=True)]
_Measurements = Annotated[Array, array_of(MEASUREMENT, order="A", read_only=True)]
_Rows = Annotated[Array, array_of(SHOWN)]
_Sources = Annotated[Array, array_of(np.uint8)]
_SEEN = int(Source.SEEN)


class Shown:
    def __init__(self, path: Path, saved: Callable[[], None]) -> None:
        found = nameplates.recover(path)
        self.rows = found.nameplates if found else np.zeros(0, SHOWN)  # ascending by device
        self._path, self._sources = path, np.full(len(self.rows), Source.STORED, np.uint8)
        self._devices = self.rows["device"].copy()  # far quicker to search
        self._saver = Saver(self._save, self.rows.copy(), log_failure, saved)
        self._changed, self._ticks_unsaved = False, 0
        self._unnoted: dict[int, int] = {}  # by device: a version that was measured before its record was found

    def sound(self, measured: Array) -> Array:
        """Those of the measurements that have not gone back."""
        at, is_sound = self._places(measured["device"]), np.empty(len(measured), bool)
        self._changed |= _take_sound(measured, at, self.rows, self._sources, is_sound)
        return measured if is_sound.all() else measured.compress(is_sound)

    def note(self, measured: Array, commands: Array) -> None:
        """After each step. A measurement names the version in force, and the answer to it says what that holds."""
        at = self._places(measured["device"])
        newer = measured["version"] > self.rows["version"][at]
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

    def epoch_of(self, device: int) -> int:
        """0 if it has never been measured."""
        at = bisect_left(devices := self._devices.data, device)
        return self.rows["epoch"].item(at) if at < len(devices) and devices[at] == device else 0

    def has_synced(self, record: DeviceRecord) -> bool:
        saved = self._saver.saved
        has_same_rows = len(saved) == len(self.rows)  # none is ever removed
        at = bisect_left(self._devices.data if has_same_rows else saved["device"], record.device)
        return bool(at < len(saved) and saved["device"][at] == record.device and saved["version"][at] >= record.version)

    def close(self) -> None:
        if self._ticks_unsaved:
            self._saver.offer(self._to_save())
        self._saver.close()

    def _to_save(self) -> Array:
        """An epoch says that no earlier epoch has committed a later version.

        So it is saved only once the version is noted.
        """
        rows = copied(self.rows)
        rows["epoch"][self._recovering()] = 0
        return rows

    def _recovering(self) -> list[int]:
        places = []
        for device, version in list(self._unnoted.items()):
            if self.rows["version"].item(at := bisect_left(self._devices.data, device)) < version:
                places.append(at)
            else:
                del self._unnoted[device]
        return places

    def _places(self, devices: Array) -> Array:
        """These devices' rows. It adds a row for any device that has none."""
        at = np.empty(len(devices), np.intp)
        while not _find(devices, self.rows, at):
            unknown = np.setdiff1d(devices, self.rows["device"])
            new = np.zeros(len(unknown), SHOWN)
            new["device"] = unknown
            gaps = self.rows["device"].searchsorted(unknown)
            self.rows, self._sources = np.insert(self.rows, gaps, new), np.insert(self._sources, gaps, Source.SEEN)
            self._devices = self.rows["device"].copy()
        return at

    def _save(self, rows: Array) -> None:
        nameplates.save(self._path, nameplates.Saved(rows, int(rows["tick"].max(initial=0)), {}))


@kernel
def _find(devices: _Ids, rows: _Rows, at: Indices) -> bool:
    """False if one has no row. It is quick while they ascend."""
    place = 0
    for i in range(len(devices)):
        if i and devices[i] < devices[i - 1]:
            place = 0
        while place < len(rows) and rows[place]["device"] < devices[i]:
            place += 1
        if place == len(rows) or rows[place]["device"] != devices[i]:
            return False
        at[i] = place
    return True


@kernel
def _take_sound(measured: _Measurements, at: Indices, rows: _Rows, sources: _Sources, is_sound: Flags) -> bool:
    """Returns whether an epoch has risen."""
    has_risen = False
    for i in range(len(measured)):
        new, row = measured[i], rows[at[i]]
        is_sound[i] = not (
            new["epoch"] < row["epoch"]
            or new["version"] < row["version"]
            or new["in_kwh"] < row["in_kwh"]
            or new["out_kwh"] < row["out_kwh"]
        )
        if is_sound[i]:
            has_risen |= new["epoch"] > row["epoch"]
            row["epoch"], row["start"], row["tick"] = new["epoch"], new["start"], new["tick"]
            row["in_kwh"], row["out_kwh"], sources[at[i]] = new["in_kwh"], new["out_kwh"], _SEEN
    return has_risen
