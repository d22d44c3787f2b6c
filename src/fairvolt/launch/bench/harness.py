"""What the cases share: a row of the table, and a command that is timed in a process of its own."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from fairvolt.errors import InputError

AUDIT = "  audit"


class Row(NamedTuple):
    what: str
    measured: str
    target: str = ""
    met: bool | None = None


class Cost(NamedTuple):
    wall_s: float
    cpu_s: float
    peak_mb: float


def timed(command: str, scenario: Path | str, out: Path, cores: int, *options: str) -> Cost:
    words = [command, str(scenario), "--out", str(out), "--jobs", str(cores), *options]
    with on_cores(cores):
        began_s = time.monotonic()
        child = subprocess.Popen([sys.executable, "-P", "-m", "fairvolt", *words], stdout=subprocess.DEVNULL)
    _, status, used = os.wait4(child.pid, 0)
    wall_s, child.returncode = time.monotonic() - began_s, os.waitstatus_to_exitcode(status)
    if child.returncode not in (0, 1):
        raise InputError(f"`fairvolt {command} {scenario}` failed with status {child.returncode}")
    return Cost(wall_s, used.ru_utime + used.ru_stime, used.ru_maxrss * (1024 if sys.platform == "linux" else 1) / 1e6)


def summary_of(record: Path) -> dict[str, Any]:
    return json.loads((record / "summary.json").read_bytes())


def audit_row(summary: dict[str, Any]) -> Row:
    failed = [f"{name} {promise['state']}" for name, promise in summary["promises"].items() if not promise["kept"]]
    return Row(AUDIT, ", ".join(failed) or "no promise broken", "all kept", not failed)


@contextmanager
def on_cores(cores: int | None) -> Iterator[None]:
    """Only Linux can hold processes to some cores."""
    if cores is None or sys.platform != "linux":
        yield
        return
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed)[-cores:])
    try:
        yield
    finally:
        os.sched_setaffinity(0, allowed)
