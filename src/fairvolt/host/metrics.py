"""A host's numbers in Prometheus's text format."""

import bisect
import itertools
import time
from collections import deque
from collections.abc import Mapping

from fairvolt.units import TICKS_PER_S

_STEP_EDGES_S = (0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.5)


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


def exposition(numbers: Mapping[str, float], dropped: Mapping[str, int], steps: StepTimes) -> str:
    """A name that ends in `_total` is a counter, any other a gauge."""
    lines = []
    for name, value in numbers.items():
        lines.append(f"# TYPE fairvolt_{name} {'counter' if name.endswith('_total') else 'gauge'}")
        lines.append(f"fairvolt_{name} {value}")
    lines.append("# TYPE fairvolt_datagrams_dropped_total counter")
    lines += [f'fairvolt_datagrams_dropped_total{{reason="{reason}"}} {count}' for reason, count in dropped.items()]
    lines.append("# TYPE fairvolt_step_seconds histogram")
    counts = list(itertools.accumulate(steps.counts))
    for edge, count in zip((*_STEP_EDGES_S, "+Inf"), counts, strict=True):
        lines.append(f'fairvolt_step_seconds_bucket{{le="{edge}"}} {count}')
    lines += [f"fairvolt_step_seconds_sum {steps.total_s:.6f}", f"fairvolt_step_seconds_count {counts[-1]}"]
    return "\n".join(lines) + "\n"
