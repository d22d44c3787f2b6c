"""Keeps a grid process's part of a record rolling, away from the thread that writes it.

Each period is judged by a process of its own, so a crash or a leak of the audit ends with it, and it is tried again.
"""

import os
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.cluster.grid_process.feed import Feed, messages
from fairvolt.cluster.grid_process.shelving import seal_shelved
from fairvolt.errors import InputError
from fairvolt.files import append_lines
from fairvolt.logs import json_log, log
from fairvolt.record import layout, rolling
from fairvolt.record.budget import Budget
from fairvolt.record.limits import forget_old_limits
from fairvolt.record.part import Tables
from fairvolt.record.read import Record
from fairvolt.record.write import PIECE_TICKS, finish_record
from fairvolt.scenario.model import Scenario
from fairvolt.wire.service import usage

_SEALER = "from fairvolt.cluster.grid_process.roller import main; main()"
_DUE_AFTER_TICKS = rolling.GRACE_TICKS + PIECE_TICKS
_NICENESS = 5
_TRIM_EVERY_S = 60.0  # while the audit is at work
_ABANDONED_S = 3600.0


def main() -> None:
    from fairvolt.audit.rolling.sealing import seal

    os.nice(_NICENESS)
    index, *numbers = map(int, sys.argv[2:])
    with json_log(auditor=index):
        (tables,) = next(messages(sys.stdin.buffer))
        seal(out := Path(sys.argv[1]), numbers, tables=tables)
        seal_shelved(out)
        log("rolled", **usage())


def note_reached(out: Path, index: int, tick: int) -> None:
    """How far a grid process had come when it stopped, though its last ticks may not be in the record."""
    with rolling.locked(out):
        reached = Record(out).info.get("reached_ticks", {}) | {str(index): tick}
        finish_record(out, complete=False, reached_ticks=reached)


class Roller:
    def __init__(
        self, out: Path, index: int, regions: dict[int, Scenario], budget: Budget, tables: Tables | None = None
    ) -> None:
        self._tables = tables
        self._out, self._index, self._numbers, self._budget = out, index, list(regions), budget
        self._prefixes = [layout.region_prefix(region) for region in regions.values()]
        self._hearing = layout.hearing_path(out, index)
        self._logs = [self._hearing, *[out / layout.REQUESTS] * (index == 0)]
        self._last_heard: dict[int, dict[str, Any]] = {}
        self._period: int | None = None
        self._clock_offset_s = time.time() - time.monotonic()
        self._due, self._closing = threading.Event(), False
        self._thread = threading.Thread(target=self._work, name="roller", daemon=True)
        self._thread.start()

    def hear(self, line: dict[str, Any]) -> None:
        self._last_heard[line["host"]] = line

    def reach(self, tick: int) -> None:
        """The record has come this far."""
        period, self._period = self._period, (tick - _DUE_AFTER_TICKS) // rolling.PERIOD_TICKS
        if self._period != period and self._period > 0:
            self._due.set()
            if period is not None:
                with suppress(OSError, InputError):  # the recorder reports a disk that fails
                    self._roll_logs(tick)

    def close(self) -> None:
        self._closing = True
        self._due.set()
        self._thread.join()

    def _roll_logs(self, tick: int) -> None:
        for path in self._logs:
            rolling.roll_log(self._out, path, tick)
        forget_old_limits(self._out, tick)
        if standing_cuts := [line for line in self._last_heard.values() if line["unheard_since_s"]]:
            append_lines(self._hearing, standing_cuts)

    def _work(self) -> None:
        while self._due.wait() and not self._closing:
            self._due.clear()
            try:
                self._trim(is_behind=False)  # first, in case the disk is full
                self._trim(is_behind=self._seal_fails())
            except Exception as error:  # if this thread ended, the record would outgrow its budget
                log("audit_failed", level="error", problem=str(error) or repr(error))
            if self._closing:
                return

    def _seal_fails(self) -> bool:
        words = map(str, (self._out, self._index, *self._numbers))
        its_input, input_fd = os.pipe()
        (feed := Feed(os.fdopen(input_fd, "wb"), 2)).put(self._tables)
        feed.close(0)
        with os.fdopen(its_input, "rb") as piped:
            sealer = subprocess.Popen([sys.executable, "-P", "-c", _SEALER, *words], stdin=piped)
        with sealer:
            trimmed_s = time.monotonic()
            while sealer.poll() is None and not self._closing:
                time.sleep(0.1)
                if time.monotonic() - trimmed_s > _TRIM_EVERY_S:
                    self._trim(is_behind=True)
                    trimmed_s = time.monotonic()
            if has_failed := bool(sealer.returncode):
                log("audit_failed", level="error", problem=f"it ended with {sealer.returncode}, and is tried again")
            sealer.kill()
        return has_failed

    def _trim(self, is_behind: bool) -> None:
        # A step of the clock makes a live draft look old too.
        stepped_s = max(time.time() - time.monotonic() - self._clock_offset_s, 0)
        files.remove_drafts(self._out, older_than_s=_ABANDONED_S + stepped_s)
        if self._budget.trim(self._prefixes, self._logs, is_behind):
            log("audit_behind", level="error", problem="the record's budget is spent, so ticks were dropped unjudged")
