"""Each device's group through a run, kept as changes, so that a long run need drop none."""

from collections.abc import Sequence

import numpy as np

from fairvolt.units import Array

GroupHistory = tuple[Array, ...]  # ticks, devices' rows, and the first row of each one's new group, or -1 for none

_UNKNOWN = -2


class GroupChanges:
    """The first note lists every device, so that histories can be joined end to end."""

    def __init__(self) -> None:
        self._rows, self._last = bytearray(), np.array(_UNKNOWN)

    def note(self, tick: int, label: Array) -> None:
        _, first, group = np.unique(label, return_index=True, return_inverse=True)
        now = np.where(label < 0, -1, first[group])
        rows, self._last = np.flatnonzero(now != self._last), now
        self._rows += np.column_stack([np.full(len(rows), tick), rows, now[rows]]).astype(np.int64).tobytes()

    def history(self) -> GroupHistory:
        return tuple(np.frombuffer(self._rows.copy(), np.int64).reshape(-1, 3).T)


def groups_at(history: GroupHistory, tick: int, devices: int) -> Array:
    """Numbered in the order of their first devices. The first note also stands for the ticks before it."""
    ticks, rows, groups = history
    past = np.flatnonzero(ticks <= max([tick, *ticks[:1]]))[::-1]
    latest = past[np.unique(rows[past], return_index=True)[1]]
    latest, first = latest[rows[latest] < devices], np.full(devices, -1)  # a restore may have undone installations
    first[rows[latest]] = groups[latest]
    return np.unique(np.r_[-1, first], return_inverse=True)[1][1:] - 1


def upgraded(stored: Sequence[Array]) -> GroupHistory:
    """Up to 0.2.0 it was ticks, and every device's group at each."""
    if len(stored) != 2:
        return tuple(stored)
    changes = GroupChanges()
    for tick, label in zip(*stored, strict=True):
        changes.note(tick, label)
    return changes.history()
