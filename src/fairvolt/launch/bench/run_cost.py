"""The cores, memory and latency of one `fairvolt run`, by kind of process. Linux only.

Cores are the mean from the run's third second to its last but two. Memory is the most in that time, with each shared
page counted once (PSS). Latency is the 99th percentile, from measurement to command, of the worst grid process.
"""

import json
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

from fairvolt.errors import InputError
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario

_ROLES = {"recording": "recorders", "auditor_process": "auditors", "fairvolt host": "hosts", "fairvolt grid": "grids"}
_EDGE_S, _LOOK_S, _STEP_S = 2.0, 4.0, 30.7


class RunCost(NamedTuple):
    exit_code: int
    hosts: int
    grids: int
    start_up_s: float
    after_end_s: float
    late_tick_share: float
    late_command_share: float
    cores: dict[str, float]
    memory_gb: dict[str, float]
    p50_ms: float
    p99_ms: float


def measure(
    out: Path, name: str, seconds: float, kills: int, options: Sequence[str], stdout: int | None = None
) -> RunCost:
    """The first `kills` hosts die for 10 s as the sun breaks through. The record goes to `out`/record."""
    scenario, record = replace(load_scenario(name), duration_s=seconds), out / "record"
    events = [event for event in scenario.events if event.at_s < seconds]
    if kills:
        table = {"at_s": min(_STEP_S, seconds / 1.5), "kind": "kill", "hosts": list(range(kills)), "down_s": 10}
        events.append(parse_event(table, scenario, len(events)))
    write_scenario(replace(scenario, events=tuple(events)), out / "scenario")
    del scenario
    began_s = time.monotonic()
    run = subprocess.Popen(
        [sys.executable, "-P", "-m", "fairvolt", "run", out / "scenario", "--out", record, *options], stdout=stdout
    )
    while not (started := _logged(record, "started")):
        if run.poll() is not None:
            raise InputError(f"`fairvolt run {name}` failed with status {run.returncode}")
        time.sleep(0.5)
    origin_s = started[0]["origin_monotonic_s"]
    time.sleep(max(origin_s + _EDGE_S - time.monotonic(), 0))
    from_s, (first, most) = time.monotonic(), _look(run.pid)
    last, to_s = dict(first), from_s
    while (left_s := origin_s + seconds - _EDGE_S - time.monotonic()) > 0:
        time.sleep(min(left_s, _LOOK_S))
        to_s, (cpu_s, memory_gb) = time.monotonic(), _look(run.pid)
        last, most = last | cpu_s, max(most, memory_gb, key=lambda each: sum(each.values()))
    code, cores = run.wait(), defaultdict[str, float](float)
    if to_s == from_s:
        raise InputError(
            f"a run of {seconds:g} s was over before its processes had been measured twice; make it longer"
        )
    for process, used_s in last.items():
        cores[process[0]] += (used_s - first.get(process, 0)) / (to_s - from_s)
    grids = _logged(record, "finished", "stopped")
    ticks, late, commands, late_commands = (
        sum(grid[name] for grid in grids) for name in ("ticks", "late_ticks", "commands", "late_commands")
    )
    return RunCost(
        exit_code=code,
        hosts=sum(role == "hosts" for role, _ in first),
        grids=len(grids),
        start_up_s=origin_s - began_s,
        after_end_s=time.monotonic() - origin_s - seconds,
        late_tick_share=late / ticks,
        late_command_share=late_commands / max(commands, 1),
        cores=dict(cores),
        memory_gb=dict(most),
        p50_ms=max(grid["latency_ms"]["p50"] for grid in grids),
        p99_ms=max(grid["latency_ms"]["p99"] for grid in grids),
    )


def _family(pid: int) -> Iterator[int]:
    yield pid
    with suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                yield from _family(int(child))


def _look(launcher: int) -> tuple[dict[tuple[str, int], float], dict[str, float]]:
    """Processor seconds by role and process, and gigabytes by role."""
    cpu_s, memory_gb = {}, defaultdict[str, float](float)
    for pid in _family(launcher):
        with suppress(OSError, IndexError):
            words = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
            role = next((role for mark, role in _ROLES.items() if mark in words), "launcher")
            threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
            cpu_s[role, pid] = sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9
            memory_gb[role] += int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0]) * 1024e-9
    return cpu_s, memory_gb


def _logged(record: Path, *events: str) -> list[dict[str, Any]]:
    logs = (record / "cluster" / "logs").glob("grid-*.jsonl")
    lines = (line for log in logs for line in log.read_text().split("\n")[:-1] if line.startswith("{"))
    return [entry for entry in map(json.loads, lines) if entry["event"] in events and "grid" in entry]
