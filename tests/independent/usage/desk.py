"""A folder in which commands are typed, and ways to see what they did to it."""

import hashlib
import os
import signal
import subprocess
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from ..cluster import FAIRVOLT, fairvolt
from ..drills import NOON, SUN
from ..scenarios import write_scenario
from ..verdicts import Verdicts

PATIENCE_S = 600


class Desk:
    def __init__(self, work):
        self.work, self.verdicts = work, Verdicts()
        self.expect = partial(self.verdicts.expect, "operation")
        self.options = {"cwd": work, "env": os.environ | {"XDG_CACHE_HOME": str(work / "cache")}}

    def scenario(self, name, events=(), like="", **settings):
        write_scenario(self.work / name, like, NOON | {"duration_s": 30} | settings, [SUN, *events])
        return self.work / name

    def gives(self, wanted, rule, *words, **options):
        """What it printed."""
        done = fairvolt(*words, check=False, timeout_s=PATIENCE_S, **self.options | options)
        said = done.stdout + done.stderr
        right = done.returncode == wanted and "Traceback" not in said
        self.expect(rule, right, f"`{' '.join(map(str, words))}` gave {done.returncode}: {said[-400:]}")
        return said

    @contextmanager
    def running(self, *words):
        """Its output goes to `running.log`."""
        with (self.work / "running.log").open("w") as log:
            command = [FAIRVOLT, *map(str, words)]
            hear_ctrl_c = partial(signal.signal, signal.SIGINT, signal.SIG_DFL)  # a shell's background job ignores it
            options = self.options | {"start_new_session": True, "preexec_fn": hear_ctrl_c}
            process = subprocess.Popen(command, stdout=log, stderr=log, **options)
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def contents(self, folder, pattern="**/*"):
        files = (path for path in (self.work / folder).glob(pattern) if path.is_file())
        return {path.relative_to(self.work / folder): hashlib.sha1(path.read_bytes()).digest() for path in files}


def children_of(pid):
    """Their command lines, by their ids."""
    found = {}
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            for child in map(int, children.read_text().split()):
                found |= {child: Path(f"/proc/{child}/cmdline").read_text().split("\0")} | children_of(child)
    return found


def is_alive(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    return False


def try_at_the_desk(steps, work):
    work.mkdir(parents=True)
    desk = Desk(work.resolve())
    for step in steps:
        step(desk)
    return desk.verdicts
