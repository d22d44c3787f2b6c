"""A host's numbers in Prometheus's text format."""

import bisect
import itertools
import time
from collections import deque
from collections.abc import Mapping

from fairvolt.units import TICKS_PER_S

_STEP_EDGES_S = (0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.5)

COUNTERS = {
    "ticks_total": "Ticks that the host has answered.",
    "skipped_ticks_total": "Ticks skipped after falling behind.",
    "stale_measurements_total": "Measurements dropped because newer ones had come.",
    "datagrams_sent_total": "Datagrams sent.",
    "datagrams_received_total": "Authentic, fresh datagrams received.",
    "sent_bytes_total": "Bytes sent in datagrams.",
    "malformed_mail": "Registry messages that could not be read.",
    "disk_writes": "Records written and synced.",
    "disk_failed_writes": "Records that the disk failed to write.",
    "cpu_seconds_total": "Processor time of the process.",
}
GAUGES = {
    "tick": "The last tick answered.",
    "grid_heard": "1 while measurements are arriving.",
    "missing_peers": "Hosts and grid processes that should be heard, and have been silent for 2 s.",
    "busiest_second_cpu_seconds": "The most processor time used in ten ticks.",
    "controllers": "Controllers on this host.",
    "members": "Controllers that are enrolled and take part in their group.",
    "waiting": "Controllers without an epoch or a record.",
    "fenced": "Controllers that a later start has taken over.",
    "peak_memory_bytes": "The most memory that the process has held.",
}


class StepTimes:
    def __init__(self) -> None:
        self.counts = [0] * (len(_STEP_EDGES_S) + 1)
        self.total_s = 0.0
        self.busiest_second_s = 0.0  # the whole process's processor time over ten ticks
        self._cpu_s: deque[float] = deque(maxlen=TICKS_PER_S + 1)

    def add(self, taken_s: float) -> None:
        self.counts[bisect.bisect_left(_STEP_EDGES_S, taken_s)] += 1
        self.total_s += taken_s
        self._cpu_s.append(time.process_time())
        self.busiest_second_s = max(self.busiest_second_s, self._cpu_s[-1] - self._cpu_s[0])


def heading(name: str, kind: str, meaning: str) -> list[str]:
    return [f"# HELP fairvolt_{name} {meaning}", f"# TYPE fairvolt_{name} {kind}"]


def exposition(numbers: Mapping[str, float], dropped: Mapping[str, int], steps: StepTimes) -> str:
    lines = []
    for name, value in numbers.items():
        kind, meaning = ("counter", COUNTERS[name]) if name in COUNTERS else ("gauge", GAUGES[name])
        lines += [*heading(name, kind, meaning), f"fairvolt_{name} {value}"]
    lines += heading("datagrams_dropped_total", "counter", "Datagrams refused or not sent, by reason.")
    lines += [f'fairvolt_datagrams_dropped_total{{reason="{reason}"}} {count}' for reason, count in dropped.items()]
    lines += heading("step_seconds", "histogram", "The time taken to answer a tick.")
    counts = list(itertools.accumulate(steps.counts))
    for edge, count in zip((*_STEP_EDGES_S, "+Inf"), counts, strict=True):
        lines.append(f'fairvolt_step_seconds_bucket{{le="{edge}"}} {count}')
    lines += [f"fairvolt_step_seconds_sum {steps.total_s:.6f}", f"fairvolt_step_seconds_count {counts[-1]}"]
    return "\n".join(lines) + "\n"
