"""Which hosts a host does not hear. It tells a grid process, which keeps each change in the record for the audit.

Any datagram counts, and a quiet peer is greeted until it answers, so what a control rule sends makes no difference.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from fairvolt.units import TICKS_PER_S, Array

UNHEARD = np.dtype([("host", "<u4"), ("since_tick", "<u4")])
NO_HOST = 2**32 - 1  # a datagram needs a row
FORMAT = 1

CUT_S = 3.0  # by then several greetings have gone unanswered


class HearingReports:
    """A host's side. It reports each change at once, and repeats itself every second.

    A peer that it has not heard since it started counts as unheard at once, so a restart behind a cut is no heal.
    """

    def __init__(self) -> None:
        self._first_tick: int | None = None
        self._told: list[int] | None = None

    def due(self, tick: int, now_s: float, heard_s: Mapping[int, float]) -> Array | None:
        self._first_tick = first_tick = tick if self._first_tick is None else self._first_tick
        quiet_s = {host: now_s - at_s for host, at_s in heard_s.items() if now_s - at_s >= CUT_S}
        if [*quiet_s] == self._told and tick % TICKS_PER_S:
            return None
        self._told = [*quiet_s]
        rows = [(host, tick - round(min(quiet * TICKS_PER_S, tick - first_tick))) for host, quiet in quiet_s.items()]
        return np.array(rows or [(NO_HOST, 0)], UNHEARD)


class HearingLog:
    """A grid process's side. One that has `resumed` cannot know what the record last said of any host."""

    def __init__(self, resumed: bool) -> None:
        self._latest: dict[int, tuple[int, set[int] | None]] = {}
        self._at_first = -1, None if resumed else set[int]()

    def line(self, host: int, tick: int, rows: Array) -> dict[str, Any] | None:
        """A line for hearing.jsonl, if this report is news."""
        since = {peer: since_tick for peer, since_tick in rows.tolist() if peer != NO_HOST}
        latest_tick, unheard = self._latest.get(host, self._at_first)
        if tick <= latest_tick:
            return None
        self._latest[host] = tick, set(since)
        if set(since) == unheard:
            return None
        since_s = {str(peer): since_tick / TICKS_PER_S for peer, since_tick in since.items()}
        return {"format": FORMAT, "host": host, "t_s": tick / TICKS_PER_S, "unheard_since_s": since_s}
