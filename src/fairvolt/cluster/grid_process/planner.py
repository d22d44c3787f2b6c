"""Plans installations in a process of its own and at a low priority, so that no tick waits for the commissioning."""

import signal
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

from fairvolt.cluster.grid_process.feed import messages, send
from fairvolt.cluster.grid_process.newcomers import Planned, plan
from fairvolt.scenario.join import Join
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array
from fairvolt.wire.service import STOP_SIGNALS

_MAIN = "import os; os.nice(10); from fairvolt.cluster.grid_process.planner import main; main()"


class Planner:
    """For one thread at a time. The process is started when first needed, and ends when its input does."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None
        self._told = 0  # how many of the earlier installations it knows

    def plan(self, table: Scenario, hosts: Array, earlier: Sequence[Join], *task: Any) -> Planned | None:
        """As `newcomers.plan`, always for the same table. None if the process has died."""
        try:
            if not (process := self._process):
                command = [sys.executable, "-P", "-c", _MAIN]
                self._process = process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                self._told = 0
                self._send(table, hosts)
            self._send([replace(join, settings={}) for join in earlier[self._told :]], *task)
            self._told = len(earlier)
            assert process.stdout
            planned: Planned = next(messages(process.stdout))
        except (OSError, StopIteration, ValueError):
            self.close()
            return None
        return planned

    def close(self) -> None:
        process, self._process = self._process, None
        if process:
            with suppress(OSError), process:
                process.kill()

    def _send(self, *message: Any) -> None:
        assert self._process and self._process.stdin
        send(self._process.stdin, *message)


def main() -> None:
    for number in STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    inbox, earlier = messages(sys.stdin.buffer), list[Join]()
    for table, hosts in inbox:
        for joins, *task in inbox:
            earlier += joins
            send(sys.stdout.buffer, *plan(table, hosts, earlier, *task))
