"""The cores, memory and latency of one `fairvolt run`, by kind of process. Linux only; it also runs on 3a68a72.

Cores are the mean from the run's third second to its last but two. Memory is the most in that time, with each shared
page counted once (PSS). Latency is the 99th percentile, from measurement to command, of the worst grid process.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from fairvolt.scenario.events import parse_event
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario

_ROLES = {"recording": "recorders", "fairvolt host": "hosts", "fairvolt grid": "grids", "fairvolt run": "launcher"}
_EDGE_S, _LOOK_S, _STEP_S = 2.0, 4.0, 30.7


def family(pid: int) -> Iterator[int]:
    yield pid
    with suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                yield from family(int(child))


def look(launcher: int) -> tuple[dict[tuple[str, int], float], Counter[str]]:
    """Processor seconds by role and process, and gigabytes by role."""
    cpu_s, memory_gb = {}, Counter[str]()
    for pid in family(launcher):
        with suppress(OSError, IndexError):
            words = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
            role = next((role for mark, role in _ROLES.items() if mark in words), "launcher")
            threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
            cpu_s[role, pid] = sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9
            memory_gb[role] += int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0]) * 1024e-9
    return cpu_s, memory_gb


def logged(record: Path, *events: str) -> list[dict]:
    logs = (record / "cluster" / "logs").glob("grid-*.jsonl")
    lines = (line for log in logs for line in log.read_text().split("\n")[:-1] if line.startswith("{"))
    return [entry for entry in map(json.loads, lines) if entry["event"] in events and "grid" in entry]


def shown(amounts: Counter[str]) -> str:
    return f"{amounts.total():.2f} ({', '.join(f'{role} {amount:.2f}' for role, amount in sorted(amounts.items()))})"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `fairvolt run`.")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--scenario", default="noon:150000")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--kill", type=int, default=0, metavar="N", help=f"the first N hosts, at {_STEP_S} s, for 10 s")
    args, options = parser.parse_known_args()
    scenario, record = replace(load_scenario(args.scenario), duration_s=args.seconds), args.out / "record"
    events = [event for event in scenario.events if event.at_s < args.seconds]
    if args.kill:
        table = {"at_s": _STEP_S, "kind": "kill", "hosts": list(range(args.kill)), "down_s": 10}
        events.append(parse_event(table, scenario, len(events)))
    write_scenario(replace(scenario, events=tuple(events)), args.out / "scenario")
    del scenario
    began_s = time.monotonic()
    run = subprocess.Popen([sys.executable, "-m", "fairvolt", "run", args.out / "scenario", "--out", record, *options])
    while not (started := logged(record, "started")):
        if run.poll() is not None:
            return run.returncode
        time.sleep(0.5)
    origin_s = started[0]["origin_monotonic_s"]
    time.sleep(max(origin_s + _EDGE_S - time.monotonic(), 0))
    from_s, (first, most) = time.monotonic(), look(run.pid)
    last, to_s = dict(first), from_s
    while (left_s := origin_s + args.seconds - _EDGE_S - time.monotonic()) > 0:
        time.sleep(min(left_s, _LOOK_S))
        to_s, (cpu_s, memory_gb) = time.monotonic(), look(run.pid)
        last, most = last | cpu_s, max(most, memory_gb, key=Counter.total)
    code, cores = run.wait(), Counter[str]()
    for process, used_s in last.items():
        cores[process[0]] += (used_s - first.get(process, 0)) / (to_s - from_s)
    grids = logged(record, "finished", "stopped")
    ticks, late, commands, late_commands = (
        sum(grid[name] for grid in grids) for name in ("ticks", "late_ticks", "commands", "late_commands")
    )
    print(f"exit {code}; {sum(role == 'hosts' for role, _ in first)} hosts, {len(grids)} grid processes")
    print(f"start-up {origin_s - began_s:.0f} s; after the end {time.monotonic() - origin_s - args.seconds:.0f} s")
    print(f"late: {late / ticks:.3%} of ticks, {late_commands / commands:.3%} of commands")
    print(f"cores {shown(cores)}\nGB {shown(most)}")
    print(*(f"{name} {max(grid['latency_ms'][name] for grid in grids)} ms" for name in ("p50", "p99")))
    return 0


if __name__ == "__main__":
    sys.exit(main())
