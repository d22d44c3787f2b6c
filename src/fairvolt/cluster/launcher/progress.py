"""What a run tells the person who started it, on standard error."""

import math
import sys
import time
from contextlib import suppress
from typing import Any

from fairvolt.progress import duration
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S

_LINE_EVERY_S = 10  # where the output is not a terminal
_STALLED_S = 5.0


class Progress:
    def __init__(self, scenario: Scenario, quiet: bool) -> None:
        self._duration_s, self._quiet = scenario.duration_s, quiet
        self._redraws = sys.stderr.isatty()
        self._grids: dict[int, dict[str, Any]] = {}
        self._shown_s, self._moved_at_s = 0, time.monotonic()
        self._line_open = self._stalled = False

    def say(self, text: str) -> None:
        if not self._quiet:
            self.warn(text)

    def warn(self, text: str) -> None:
        self.end_line()
        _write(text + "\n")

    def end_line(self) -> None:
        if self._line_open:
            self._line_open = False
            _write("\n")

    def hear(self, entry: dict[str, Any]) -> None:
        if entry["event"] in ("started", "progress"):
            self._moved_at_s, self._stalled = time.monotonic(), False
        if entry["event"] == "progress":
            self._grids[entry["grid"]] = entry
        elif entry["event"] == "promise_broken":
            self.warn("The {promise} promise was broken between {from_s:.0f} and {to_s:.0f} s.".format(**entry))
        elif entry["level"] != "info":
            self.warn(f"Grid simulator: {entry['event'].replace('_', ' ')}. {entry.get('problem', '')}")

    def show(self, hosts_up: int, hosts: int) -> None:
        grids = self._grids.values()
        done_s = min((grid["tick"] for grid in grids), default=0) // TICKS_PER_S
        if not self._stalled and time.monotonic() - self._moved_at_s > _STALLED_S and done_s + 1 < self._duration_s:
            self._stalled = True
            self.warn("The grid simulator has stalled. The hosts are waiting for it safely.")
        if self._quiet or done_s < self._shown_s + (1 if self._redraws else _LINE_EVERY_S):
            return
        self._shown_s = done_s
        ticks, late, commands, late_commands = (
            sum(grid[name] for grid in grids) for name in ("ticks", "late_ticks", "commands", "late_commands")
        )
        # A frozen host's process is still there, so only a grid process can tell.
        hosts_up = min(hosts_up, hosts - len({host for grid in grids for host in grid.get("silent", ())}))
        left = "" if math.isinf(end_s := self._duration_s) else f"of {end_s:g} s, {duration(end_s - done_s)} left"
        line = (
            f"  {done_s:>4} {left or 's'}   "
            f"hosts up {hosts_up}/{hosts}   late: {late / max(ticks, 1):.1%} of ticks, "
            f"{late_commands / max(commands, 1):.1%} of commands"
        )
        self._line_open = self._redraws
        _write(f"\r{line}\x1b[K" if self._redraws else line + "\n")


def _write(text: str) -> None:
    with suppress(OSError):  # a reader that has gone must not end the run
        print(text, end="", file=sys.stderr, flush=True)
