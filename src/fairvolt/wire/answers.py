"""A controller's report and its command travel as one row, so a small host answers a tick with one datagram."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import array_of, kernel
from fairvolt.signals import COMMAND, REPORT
from fairvolt.units import Array

ANSWER = np.dtype([("command", COMMAND), ("report", REPORT)])

_Commands = Annotated[Array, array_of(COMMAND, order="A", read_only=True)]
_Reports = Annotated[Array, array_of(REPORT, order="A", read_only=True)]
_Ids = Annotated[Array, array_of(np.uint32, order="A", read_only=True)]


def answers(commands: Array, reports: Array, measured: Array | None = None) -> Array:
    """Both ascend by device, and each command has a report. A row without a command has one that asks for nothing.

    With `measured`, only for its devices.
    """
    devices = (reports if measured is None else measured)["device"]
    rows = np.zeros(len(devices), ANSWER)
    return rows[: _fill(commands, reports, devices, rows["command"], rows["report"])]


@kernel
def _fill(
    commands: _Commands,
    reports: _Reports,
    devices: _Ids,
    into_commands: Annotated[Array, array_of(COMMAND, order="A")],
    into_reports: Annotated[Array, array_of(REPORT, order="A")],
) -> int:
    """Returns how many of the devices have a report. It is quick while they ascend."""
    count = report = command = 0
    for at in range(len(devices)):
        device = devices[at]
        if at and device < devices[at - 1]:
            report = command = 0
        while report < len(reports) and reports[report]["device"] < device:
            report += 1
        while command < len(commands) and commands[command]["device"] < device:
            command += 1
        if report < len(reports) and reports[report]["device"] == device:
            into_reports[count] = reports[report]
            if command < len(commands) and commands[command]["device"] == device:
                into_commands[count] = commands[command]
            else:
                into_commands[count]["device"] = device
            count += 1
    return count
