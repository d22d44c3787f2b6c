"""What each row's record allows, as arrays."""

from collections.abc import Sequence
from typing import Annotated

import numpy as np

from fairvolt.compiled import Doubles, Floats, array_of, kernel, where
from fairvolt.control.batch.rows import RowState, copied
from fairvolt.control.inverter.device import Standing
from fairvolt.control.registry.records import DeviceRecord
from fairvolt.control.sensing.measured import Measurements
from fairvolt.signals import COMMAND
from fairvolt.units import BATTERY, Array

_Commands = Annotated[Array, array_of(COMMAND)]


class Columns(RowState):
    def __init__(self, settings: Array) -> None:
        count, at = len(settings), np.flatnonzero(settings["kind"] == BATTERY)
        self.ready = np.zeros(count, bool)  # it holds its epoch and its record
        self.member = np.zeros(count, bool)
        self.scale = np.ones(count, np.float32)
        self.anchor_soc = settings["soc"].copy()
        self.version = np.zeros(count, np.uint32)
        self.blank = np.zeros(count, bool)  # it started on an empty disk
        self.commands = np.zeros(count, COMMAND)
        self.commands["device"] = settings["id"]
        kwh, efficiency = settings["kwh"][at], settings["efficiency"][at]
        self._soc_per_kwh = np.zeros((count, 2))  # in and out; 0 but for a battery
        self._soc_per_kwh[at] = np.c_[efficiency / kwh, 1 / (efficiency * kwh)]

    def behind(self, measured: Array, fresh: Array, held: Array) -> list[int]:
        """The rows that hold an epoch, and whose inverters have just shown a later version."""
        return np.flatnonzero((measured["version"] > self.version) & fresh & held).tolist()

    def put_in_force(self, rows: list[int], records: Sequence[DeviceRecord]) -> None:
        _, version, scale, enrolled, anchor_soc = map(np.array, zip(*(record[:5] for record in records), strict=True))
        self.version[rows] = self.commands["version"][rows] = version
        self.member[rows] = self.commands["enrolled"][rows] = enrolled
        self.scale[rows], self.commands["scale"][rows] = scale * enrolled, scale
        self.ready[rows], self.anchor_soc[rows] = True, anchor_soc

    def standing(self, measured: Array, running: Array) -> Standing:
        soc, inverter_scale = self.anchor_soc.copy(), np.empty(len(running), np.float32)
        _read_inverters(measured, self.commands, self._soc_per_kwh, soc, inverter_scale)
        return Standing(self.member & running, self.scale, soc, inverter_scale, self.ready & running)

    def issue(self, kw: Array, kvar: Array) -> Array:
        """New commands, which answer the measurements that `standing` was given."""
        _set_power(commands := copied(self.commands), kw, kvar)
        return commands


@kernel
def _read_inverters(
    measured: Measurements,
    commands: _Commands,
    soc_per_kwh: Annotated[Array, array_of(np.float64, 2)],
    soc: Doubles,
    inverter_scale: Floats,
) -> None:
    for row in range(len(soc)):
        seen, command = measured[row], commands[row]
        command.tick = seen.tick
        gained = seen.in_kwh * soc_per_kwh[row, 0] - seen.out_kwh * soc_per_kwh[row, 1]
        soc[row] += where(soc_per_kwh[row, 0] != 0, gained, 0.0)
        inverter_scale[row] = where(
            command.version == seen.version, command.scale * np.float32(command.enrolled), np.nan
        )


@kernel
def _set_power(commands: _Commands, kw: Floats, kvar: Floats) -> None:
    for row in range(len(commands)):
        commands[row].kw, commands[row].kvar = kw[row], kvar[row]
