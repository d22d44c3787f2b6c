"""A process's numbers, for Prometheus."""

import bisect
import itertools
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    InfoMetricFamily,
    Metric,
    UnknownMetricFamily,
)
from prometheus_client.registry import Collector

from fairvolt.host.zone_watch import ZoneWatch
from fairvolt.saving import Saver
from fairvolt.units import TICKS_PER_S
from fairvolt.version import VERSION
from fairvolt.wire.service import usage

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
    "disk_failed_writes": "Writes of records or other state that the disk has failed.",
    "cpu_seconds_total": "Processor time of the process.",
    "register_writes_total": "Modbus writes.",
    "failed_polls_total": "Polls of the inverter that failed.",
}
GAUGES = {
    "tick": "The last tick answered.",
    "grid_heard": "1 while measurements are arriving.",
    "missing_peers": "Hosts and grid processes that should be heard, and do not answer greetings.",
    "busiest_second_cpu_seconds": "The most processor time used in ten ticks.",
    "controllers": "Controllers on this host.",
    "members": "Controllers that are enrolled and take part in their group.",
    "waiting": "Controllers without an epoch or a record.",
    "fenced": "Controllers that a later start has taken over.",
    "peak_memory_bytes": "The most memory that the process has held.",
    "engaged": "1 once an operator has engaged it.",
    "driving": "1 while it writes to its inverter.",
}
OF_ZONES = {
    "devices": "Devices of the zone on this process, but for retired ones.",
    "measured": "Those with a current reading of a live bus, and a record.",
    "dark": "Those whose bus was dead at their last reading.",
    "alone": "Those that act by their own voltage, since they hear nobody.",
    "deaf": "Those whose box hears none of its neighbors, or has lost its radio.",
    "paused": "Those that are paused, or have opted out.",
    "opted_out": "Those of them that have opted out.",
    "switched": "All of its devices, while a switch on its map is out of its normal state.",
    "voltage_min_pu": "The lowest reading.",
    "voltage_max_pu": "The highest reading.",
    "out_of_band": "Devices that read further out of band than their meters may err.",
    "out_of_band_seconds_total": "The time that those have done so, added up.",
    "out_of_band_untimed": "Devices out of band whose excursion began unseen, so that it may be of any length.",
    "spell_seconds": "The longest excursion out of band that has not ended.",
    "recent_spell_seconds": "A long excursion that has just ended. At an entry box, the longest since it last asked.",
    "failing_disks": "At an entry box, the boxes whose disk has failed a write in the last 10 minutes.",
    "ratios": "The ratios of the measured devices, added up.",
    "stored_kwh": "The energy in its batteries.",
    "capacity_kwh": "What those batteries can hold.",
    "kw": "What the measured devices feed in.",
    "kvar": "The vars that they inject.",
    "inject_headroom_kvar": "How many more vars control could have them inject.",
    "absorb_headroom_kvar": "How many more it could have them absorb.",
    "roofs": "The PV systems among the measured devices.",
    "limit_depths": "The shares of their ratings that export limits take off those, added up.",
    "sun_kw": "What its PV systems could give, within their export limits.",
    "curtailed_kw": "What control takes of that.",
    "curtailed_kwh_total": "The energy that control has curtailed.",
    "withheld_kw": "On agents, the PV power that deratings and limits withhold. It may be an upper bound.",
    "withheld_kwh_total": "The energy of that.",
    "radio_bytes_total": "Bytes that its radios have sent.",
    "airtime_seconds_total": "On a shared channel, the time that those took at each radio in range, added up.",
    "airtime": "The rate of that, over the last 10 s or so.",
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


class ProcessMetrics(Collector):
    """A grid process has only these."""

    def __init__(self, numbers: Callable[[], Mapping[str, float]] = dict) -> None:
        self._numbers = numbers

    def page(self) -> str:
        (registry := CollectorRegistry()).register(self)
        return generate_latest(registry).decode()

    def collect(self) -> Iterator[Metric]:
        used, numbers = usage(), self._numbers()
        process = {"cpu_seconds_total": used["cpu_s"], "peak_memory_bytes": round(used["peak_mb"] * 1e6)}
        process["disk_failed_writes"] = numbers.get("disk_failed_writes", 0) + Saver.failures
        for name, value in {**numbers, **process}.items():
            if name in GAUGES:
                yield GaugeMetricFamily(f"fairvolt_{name}", GAUGES[name], value)
                continue
            yield CounterMetricFamily(f"fairvolt_{name}", COUNTERS[name], value)
            if not name.endswith("_total"):
                yield UnknownMetricFamily(f"fairvolt_{name}", f"The earlier name of fairvolt_{name}_total.", value)


class Metrics(ProcessMetrics):
    """Of a host or an agent."""

    def __init__(
        self,
        cluster: str,
        numbers: Callable[[], Mapping[str, float]],
        dropped: Callable[[], Mapping[str, int]],
        steps: StepTimes,
        watch: ZoneWatch,
    ) -> None:
        super().__init__(numbers)
        self._cluster, self._dropped, self._steps, self._watch = cluster, dropped, steps, watch

    def collect(self) -> Iterator[Metric]:
        yield InfoMetricFamily(
            "fairvolt_build", "Its cluster and release.", {"cluster": self._cluster, "version": VERSION}
        )
        yield from super().collect()
        yield labelled(
            "datagrams_dropped_total", "Datagrams refused or not sent, by reason.", "reason", self._dropped()
        )
        buckets = list(zip(map(str, (*_STEP_EDGES_S, "+Inf")), itertools.accumulate(self._steps.counts), strict=True))
        yield HistogramMetricFamily(
            "fairvolt_step_seconds", "The time taken to answer a tick.", buckets, self._steps.total_s
        )
        zones = self._watch.figures()
        for name, meaning in OF_ZONES.items():
            if values := {zone: own[name] for zone, own in zones.items() if name in own}:
                yield labelled(f"zone_{name}", meaning, "zone", values)


def labelled(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(f"fairvolt_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family
