"""A controller's report and its command travel as one row, so a small host answers a tick with one datagram."""

import numpy as np

from fairvolt.signals import COMMAND, REPORT
from fairvolt.units import Array

ANSWER = np.dtype([("command", COMMAND), ("report", REPORT)])
_RAW = np.dtype([(name, np.void, ANSWER[name].itemsize) for name in ("command", "report")])  # copied whole, so faster


def answers(commands: Array, reports: Array) -> Array:
    """Both ascend by device, and each command has a report. A row without a command has one that asks for nothing."""
    raw = np.zeros(len(reports), _RAW)
    raw["report"] = reports.view(_RAW["report"])
    rows = raw.view(ANSWER)
    rows["command"]["device"] = reports["device"]
    where = slice(None) if len(commands) == len(reports) else reports["device"].searchsorted(commands["device"])
    raw["command"][where] = commands.view(_RAW["command"])
    return rows
