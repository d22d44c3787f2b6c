"""Speed and size of a real-time run, from the logs of its processes."""

from collections import Counter
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.cluster.launcher.processes import read_log
from fairvolt.errors import InputError
from fairvolt.units import TICK_S

Entry = dict[str, Any]

_LEAST_LIFE_S = 1.0


def figures(folder: Path) -> dict[str, Any]:
    """Of every *.jsonl under `folder`. A process counts only if it was stopped, not killed: it logs its totals then."""
    logs = [read_log(path) for path in sorted(folder.rglob("*.jsonl"))]
    entries = [entry for log in logs for entry in log if "event" in entry]
    grids = [e for e in entries if "grid" in e and e["event"] in ("finished", "stopped") and e["ticks"]]
    recorders = [e for e in entries if "recorder" in e and e["event"] == "stopped"]
    hosts = [life for log in logs for life in _host_lives(log)]
    if not grids or not hosts:
        raise InputError(f"{folder}: has no logs of a grid process and a host that ran and were stopped")
    wall_s = max(grid["wall_s"] for grid in grids)
    return {
        "hosts": len(hosts),
        "grids": len(grids),
        "late_tick_share": _total(grids, "late_ticks") / _total(grids, "ticks"),
        "late_command_share": _total(grids, "late_commands") / max(_total(grids, "commands"), 1),
        "worst_lag_ms": max(grid["worst_lag_ms"] for grid in grids),
        "latency_ms": {name: max(grid["latency_ms"][name] for grid in grids) for name in ("p50", "p99", "max")},
        "cores": round(_total(hosts, "cores") + _total(grids + recorders, "cpu_s") / wall_s, 2),
        "memory_mb": round(_total(hosts + grids + recorders, "peak_mb")),
        **{f"host_{name}": _spread(host[name] for host in hosts) for name in hosts[0]},
        "host_ready_s": _spread(taken_s for log in logs for taken_s in _starts(log)),
        "host_restart_ready_s": _spread(taken_s for log in logs for taken_s in _starts(log)[1:]),
        "grid_cores": _spread(grid["cpu_s"] / grid["wall_s"] for grid in grids),
        "grid_peak_mb": _spread(grid["peak_mb"] for grid in grids),
        "recorder_cores": _spread(recorder["cpu_s"] / wall_s for recorder in recorders),
        "recorder_peak_mb": _spread(recorder["peak_mb"] for recorder in recorders),
        "dropped_datagrams": dict(sum((Counter(e["dropped"]) for e in entries if "dropped" in e), Counter())),
    }


def _host_lives(log: list[Entry]) -> list[Entry]:
    lives, first = [], None
    for entry in log:
        if entry.get("event") == "ready":
            first = None
        elif entry.get("event") == "stepping":
            first = first or entry
        elif entry.get("event") == "stopped" and first and "host" in entry:
            life_s = (entry["tick"] - first["tick"] + 1) * TICK_S
            if life_s >= _LEAST_LIFE_S:
                lives.append(
                    {
                        **{name: entry[name] for name in ("controllers", "peers", "peak_mb")},
                        "cores": (entry["cpu_s"] - first["cpu_s"]) / life_s,
                        "busiest_second_cores": entry["busiest_second_cpu_seconds"],
                        "sent_bytes_per_controller_s": entry["sent_bytes_total"] / entry["controllers"] / life_s,
                    }
                )
    return lives


def _starts(log: list[Entry]) -> list[float]:
    events = [entry for entry in log if entry.get("event") in ("launched", "ready")]
    pairs = pairwise(events)
    return [b["time"] - a["time"] for a, b in pairs if (a["event"], b["event"]) == ("launched", "ready")]


def _total(entries: list[Entry], name: str) -> float:
    return sum(entry[name] for entry in entries)


def _spread(values: Iterable[float]) -> dict[str, float] | None:
    found = list(values)
    return {"median": round(float(np.median(found)), 4), "max": round(max(found), 4)} if found else None
