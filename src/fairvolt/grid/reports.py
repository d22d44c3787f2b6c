"""The controllers' latest reports, which the grid simulator only passes on to the record."""

import numpy as np

from fairvolt.grid.terminals import addressed
from fairvolt.signals import REPORT
from fairvolt.units import Array

_RUNNING_TICKS = 5
_LATEST = ("ratio", "soc_estimate", "total_kvar", "silent_ticks", "why")
_COUNTED = ("messages", "sent_bytes", "transmissions")


class Reports:
    """Every array has a device on its last axis. Each device starts as if it had just reported nothing."""

    def __init__(self, ids: Array, first_tick: int) -> None:
        self._ids = ids
        self._shown_tick = np.full(len(ids), first_tick, np.int64)
        self._cited_tick = np.zeros(len(ids), np.uint32)  # the newest among this tick's reports
        self._columns = {name: np.zeros(len(ids), REPORT[name]) for name in _LATEST + _COUNTED}
        self._columns["soc_estimate"][:] = self._columns["total_kvar"][:] = np.nan
        self._counting = False

    def accept(self, reports: Array, now_tick: int, cited_ticks: Array | None = None) -> None:
        """`cited_ticks` has that of the command beside each report, where a network may have reordered them."""
        for rows, turn in addressed(self._ids, reports if cited_ticks is None else self._newest(reports, cited_ticks)):
            for name in _LATEST:
                self._columns[name][rows] = turn[name]
        for rows, turn in addressed(self._ids, reports):
            self._shown_tick[rows] = now_tick + 1
            for name in _COUNTED:
                count = turn[name]
                if self._counting:
                    count = np.minimum(count + self._columns[name][rows].astype(np.int64), np.iinfo(count.dtype).max)
                self._columns[name][rows] = count
            self._counting = True

    def take(self, tick: int) -> dict[str, Array]:
        """This tick's columns of a Block, valid until the next report. The counts start again."""
        columns = self._columns | {"running": self._shown_tick > tick - _RUNNING_TICKS}
        self._columns |= {name: np.zeros(len(self._ids), REPORT[name]) for name in _COUNTED}
        self._counting = False
        self._cited_tick[:] = 0
        return columns

    def _newest(self, reports: Array, cited_ticks: Array) -> Array:
        """Those that no other report of this tick has overtaken, so that the record pairs a command with its own."""
        if not len(self._ids):
            return reports
        rows = np.minimum(self._ids.searchsorted(reports["device"]), len(self._ids) - 1)
        np.maximum.at(self._cited_tick, rows, cited_ticks * (self._ids[rows] == reports["device"]))
        newest = cited_ticks >= self._cited_tick[rows]
        return reports if newest.all() else reports[newest]
