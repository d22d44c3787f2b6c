"""Plans installations in a process of its own and at a low priority, so that no tick waits for the commissioning."""

import pickle
import signal
import subprocess
import sys
from contextlib import suppress
from typing import Any

from fairvolt.cluster.grid_process.feed import messages
from fairvolt.cluster.grid_process.newcomers import Planned, plan

_MAIN = "import os; os.nice(10); from fairvolt.cluster.grid_process.planner import main; main()"


class Planner:
    """For one thread at a time. The process is started when first needed, and ends when its input does."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None

    def plan(self, *task: Any) -> Planned | None:
        """As `newcomers.plan`. None if the process has died."""
        pipe = subprocess.PIPE
        try:
            process = self._process or subprocess.Popen([sys.executable, "-P", "-c", _MAIN], stdin=pipe, stdout=pipe)
            self._process = process
            assert process.stdin and process.stdout
            pickle.dump(task, process.stdin, protocol=5)
            process.stdin.flush()
            planned: Planned = pickle.load(process.stdout)
        except (OSError, EOFError, ValueError, pickle.UnpicklingError):
            self.close()
            return None
        return planned

    def close(self) -> None:
        process, self._process = self._process, None
        if process:
            with suppress(OSError), process:
                process.kill()


def main() -> None:
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    for task in messages(sys.stdin.buffer):
        pickle.dump(plan(*task), sys.stdout.buffer)
        sys.stdout.buffer.flush()
