"""The project's speed and size targets, measured. Every run that is timed is also audited."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

from fairvolt.errors import InputError
from fairvolt.launch.bench.figures import figures
from fairvolt.wire.service import usage
from fairvolt.workers import job_count

_FULL_SIZES = (1_140, 11_400, 114_000)
_HOST_GOAL = 25_000


class Row(NamedTuple):
    what: str
    measured: str
    target: str = ""
    met: bool | None = None


@dataclass(frozen=True)
class Bench:
    folder: Path
    control: str
    shrink: float = 1.0  # divides fleets and real time, to try the benchmark itself

    def simulate(self) -> Iterator[Row]:
        devices = self._devices(11_400)
        for cores in sorted({1, job_count(None)}):
            summary, wall_s, _, _ = self._simulated(devices, cores, "full")
            speed = summary["duration_s"] / wall_s
            target = ("10 times real time", speed >= 10) if cores == 1 else ()
            yield Row(
                f"simulate {devices:,} on {cores} core(s)", f"{speed:.1f} times real time, {wall_s:.1f} s", *target
            )
            yield _audit_row(summary)

    def growth(self) -> Iterator[Row]:
        costs = []
        for devices in map(self._devices, _FULL_SIZES):
            summary, _, cpu_s, peak_mb = self._simulated(devices, 1, "light")
            costs.append((cpu_s / devices, peak_mb / devices))
            yield Row(f"simulate {devices:,}, light record", f"{cpu_s:.1f} processor s, {peak_mb:.0f} MB")
            yield _audit_row(summary)
        time_ratio, memory_ratio = (large / middle for middle, large in zip(*costs[-2:], strict=True))
        measured = f"time {time_ratio:.2f}, memory {memory_ratio:.2f}"
        yield Row(
            "cost of a device, largest over middle", measured, "linear: to 1.2", max(time_ratio, memory_ratio) <= 1.2
        )

    def latency(self) -> Iterator[Row]:
        devices = self._devices(11_400)
        summary, found = self._ran(devices, hosts=4, cores=None, kill=True)
        taken_ms = found["latency_ms"]
        what = f"measurement to command, {devices:,} on 4 hosts, one dies"
        yield Row(what, f"p50 {taken_ms['p50']:g} ms, p99 {taken_ms['p99']:g} ms", "p99 20 ms", taken_ms["p99"] <= 20)
        yield from (_traffic_row(found), _audit_row(summary))

    def two_cores(self) -> Iterator[Row]:
        devices = self._devices(11_400)
        summary, found = self._ran(devices, hosts=None, cores=2)
        yield from (*_real_time_rows(f"run {devices:,} on 2 cores", found), _audit_row(summary))

    def big_host(self) -> Iterator[Row]:
        summary, found = self._ran(3 * self._devices(_HOST_GOAL), hosts=3, cores=None)
        held, busiest = found["host_controllers"]["max"], found["host_busiest_second_cores"]["max"]
        measured = f"{busiest:.0%} of a core, so {held / busiest:,.0f} a core"
        yield Row(
            f"a host of {held:,}, busiest second", measured, f"{_HOST_GOAL:,} a core", held / busiest >= _HOST_GOAL
        )
        yield Row("  late commands", f"{found['late_command_share']:.3%}")
        yield _audit_row(summary)

    def small_host(self) -> Iterator[Row]:
        hosts = max(round(12 / self.shrink), 3)
        summary, found = self._ran(12 * hosts, hosts=hosts, cores=None, kill=True)
        cores, peak_mb = found["host_cores"]["median"], found["host_peak_mb"]["max"]
        ready_s = found["host_restart_ready_s"]["max"]
        yield Row("a host of 12: processor", f"{cores:.1%} of a core", "3%", cores < 0.03)
        yield Row("a host of 12: memory", f"{peak_mb:.0f} MB", "60 MB", peak_mb < 60)
        yield Row("a host of 12: ready after", f"{ready_s:.2f} s", "1 s", ready_s <= 1)
        yield _audit_row(summary)

    def big_fleet(self) -> Iterator[Row]:
        devices, cores = self._devices(114_000), min(16, job_count(None))
        summary, found = self._ran(devices, hosts=None, cores=cores)
        yield from _real_time_rows(f"run {devices:,} on {cores} cores", found)
        memory_gb = (found["memory_mb"] + usage()["peak_mb"]) / 1000
        yield Row("  memory, every process's peak added up", f"{memory_gb:.1f} GB", "8 GB", memory_gb < 8)
        yield from (_traffic_row(found), _audit_row(summary))

    def installations(self) -> Iterator[Row]:
        found = self._burst("install", 11_400, 4_000)
        yield Row("enroll --csv of new devices", f"{found['per_s']:.0f} a second", "100", found["per_s"] >= 100)
        yield from _burst_rows(found)

    def rerating(self) -> Iterator[Row]:
        found = self._burst("capacity", 150_000, 25_000)
        measured = f"{found['per_s']:.0f} a second, p99 {found['p99_s']:.2f} s"
        yield Row("set-capacity --csv", measured, "500, 2 s", found["per_s"] >= 500 and found["p99_s"] <= 2)
        yield from _burst_rows(found)

    def _burst(self, kind: str, devices: int, count: int) -> dict[str, Any]:
        from fairvolt.launch.bench.bursts import measure

        seconds = max(round(50 / self.shrink), 10)
        return measure(self.folder, kind, f"noon:{self._devices(devices)}", self._devices(count), seconds, self.control)

    def _devices(self, full: int) -> int:
        return max(round(full / self.shrink), 12)

    def _simulated(self, devices: int, cores: int, record: str) -> tuple[dict[str, Any], float, float, float]:
        """The whole command in a process of its own: its summary, seconds, processor seconds and peak megabytes."""
        command = [sys.executable, "-P", "-m", "fairvolt", "simulate", f"cloud:{devices}", "--out", str(self.folder)]
        command += ["--control", self.control, "--jobs", str(cores), "--record", record]
        with _on_cores(cores):
            began_s, child = time.monotonic(), subprocess.Popen(command, stdout=subprocess.DEVNULL)
        _, status, used = os.wait4(child.pid, 0)
        wall_s, child.returncode = time.monotonic() - began_s, os.waitstatus_to_exitcode(status)
        if child.returncode not in (0, 1):
            raise InputError(f"the simulation of {devices:,} devices failed with status {child.returncode}")
        peak_mb = used.ru_maxrss * (1024 if sys.platform == "linux" else 1) / 1e6
        return json.loads((self.folder / "summary.json").read_bytes()), wall_s, used.ru_utime + used.ru_stime, peak_mb

    def _ran(
        self, devices: int, hosts: int | None, cores: int | None, kill: bool = False
    ) -> tuple[Any, dict[str, Any]]:
        # Imported late: a child's peak memory counts from this process's, and `_simulated` reads that peak.
        from fairvolt.cluster.launcher.run import Options, run
        from fairvolt.record.layout import CLUSTER
        from fairvolt.scenario.events import parse_event
        from fairvolt.scenario.load import load_scenario

        scenario = load_scenario(f"cloud:{devices}")
        scenario = replace(scenario, duration_s=max(round(scenario.duration_s / self.shrink), 8))
        if kill:
            table = {"at_s": scenario.duration_s / 2, "kind": "kill", "hosts": [1], "down_s": scenario.duration_s / 40}
            events = sorted(
                [*scenario.events, parse_event(table, scenario, len(scenario.events))], key=lambda e: e.at_s
            )
            scenario = replace(scenario, events=tuple(events))
        with _on_cores(cores):
            summary = run(scenario, self.folder, Options(self.control, hosts, quiet=True))
        return summary, figures(self.folder / CLUSTER / "logs")


CASES: dict[str, Callable[[Bench], Iterator[Row]]] = {
    "simulate": Bench.simulate,
    "growth": Bench.growth,
    "latency": Bench.latency,
    "two-cores": Bench.two_cores,
    "small-host": Bench.small_host,
    "big-host": Bench.big_host,
    "big-fleet": Bench.big_fleet,
    "installations": Bench.installations,
    "rerating": Bench.rerating,
}
ABOUT_S = dict.fromkeys(CASES, 220) | {"simulate": 30, "growth": 290, "big-fleet": 300}  # the others keep real time
ABOUT_S |= {"installations": 100}
AUDIT = "  audit"


def _audit_row(summary: dict[str, Any]) -> Row:
    failed = [f"{name} {promise['state']}" for name, promise in summary["promises"].items() if not promise["kept"]]
    return Row(AUDIT, ", ".join(failed) or "no promise broken", "all kept", not failed)


def _real_time_rows(what: str, found: dict[str, Any]) -> Iterator[Row]:
    ticks, commands = found["late_tick_share"], found["late_command_share"]
    yield Row(what, f"late: {ticks:.3%} of ticks, {commands:.3%} of commands", "0.1%", max(ticks, commands) < 0.001)
    yield Row(f"  {found['hosts']} hosts and {found['grids']} grid process(es) use", f"{found['cores']:.2f} cores")


def _burst_rows(found: dict[str, Any]) -> Iterator[Row]:
    yield Row("  late commands meanwhile", f"{found['late_share']:.3%}", "0.1%", found["late_share"] < 0.001)
    yield Row(AUDIT, f"{len(found['wrong'])} answers that the devices contradict", "none", not found["wrong"])
    yield _audit_row(found["summary"])


def _traffic_row(found: dict[str, Any]) -> Row:
    sent, peers = found["host_sent_bytes_per_controller_s"]["median"], found["host_peers"]["max"]
    return Row("  a host sends", f"{sent:.0f} B/s a controller, to {peers} hosts at most")


@contextmanager
def _on_cores(cores: int | None) -> Iterator[None]:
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
