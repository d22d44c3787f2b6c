"""The controllers' latest reports, which the grid simulator only passes on to the record."""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.array_types import GivenUint32s, Uint8s, Uint16s, Uint32s
from fairvolt.compiled import Floats, Indices, array_of, kernel
from fairvolt.grid.addressing import UNKNOWN, row_of, unsigned
from fairvolt.signals import REPORT
from fairvolt.units import Array

_RUNNING_TICKS = 5
_UNCITED = np.empty(0, np.uint32)

_Reports = Annotated[Array, array_of(REPORT, order="A", read_only=True)]


class _Latest(NamedTuple):
    ratio: Floats
    soc_estimate: Floats
    total_kvar: Floats
    silent_ticks: Uint16s
    why: Uint8s


class _Counts(NamedTuple):
    messages: Uint16s
    sent_bytes: Uint16s
    transmissions: Uint8s


class Reports:
    """Every array has a device on its last axis. Each device starts as if it had just reported nothing."""

    def __init__(self, ids: Array, first_tick: int) -> None:
        self._ids = ids.astype(np.uint32)
        self._shown_tick = np.full(len(ids), first_tick)
        self._cited_tick = np.zeros(len(ids), np.uint32)  # the newest among this tick's reports
        self._latest, self._counts = self._zeros(_Latest), self._zeros(_Counts)
        self._latest.soc_estimate[:] = self._latest.total_kvar[:] = np.nan

    def accept(self, reports: Array, now_tick: int, cited_ticks: Array | None = None) -> None:
        """`cited_ticks` has that of the command beside each report, where a network may have reordered them."""
        cited_ticks = _UNCITED if cited_ticks is None else np.ascontiguousarray(cited_ticks, np.uint32)
        own = self._ids, self._latest, self._counts, self._shown_tick, self._cited_tick
        _accept(*own, np.asarray(reports, REPORT), cited_ticks, now_tick)

    def take(self, tick: int) -> dict[str, Array]:
        """This tick's columns of a Block, valid until the next report. The counts start again."""
        counts, self._counts = self._counts, _Counts._make([np.zeros(len(each), each.dtype) for each in self._counts])
        self._cited_tick.fill(0)
        return {**self._latest._asdict(), **counts._asdict(), "running": self._shown_tick > tick - _RUNNING_TICKS}

    def _zeros(self, columns: Any) -> Any:
        return columns(*[np.zeros(len(self._ids), REPORT[name]) for name in columns._fields])


@kernel
def _accept(
    ids: Uint32s,
    latest: _Latest,
    counts: _Counts,
    shown_tick: Indices,
    newest_tick: Uint32s,
    reports: _Reports,
    cited_ticks: GivenUint32s,
    now_tick: int,
) -> None:
    found = UNKNOWN
    for at in range(len(reports)):
        report = reports[at]
        found = row_of(ids, report["device"], found)
        if found == UNKNOWN:
            continue
        row = unsigned(found)
        shown_tick[row] = now_tick + 1
        counts.messages[row] = min(np.int64(counts.messages[row] + report["messages"]), 0xFFFF)
        counts.sent_bytes[row] = min(np.int64(counts.sent_bytes[row] + report["sent_bytes"]), 0xFFFF)
        counts.transmissions[row] = min(np.int64(counts.transmissions[row] + report["transmissions"]), 0xFF)
        if len(cited_ticks):
            if cited_ticks[at] < newest_tick[row]:
                continue  # overtaken in this tick; the record must pair a command with its own report
            newest_tick[row] = cited_ticks[at]
        latest.ratio[row], latest.why[row] = report["ratio"], report["why"]
        latest.soc_estimate[row], latest.total_kvar[row] = report["soc_estimate"], report["total_kvar"]
        latest.silent_ticks[row] = report["silent_ticks"]
