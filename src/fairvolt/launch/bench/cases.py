"""The project's speed and size targets, measured. Every run that is timed is also audited."""

import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fairvolt.errors import InputError
from fairvolt.launch.bench.figures import figures
from fairvolt.launch.bench.harness import AUDIT, Row, audit_row, on_cores, summary_of, timed
from fairvolt.wire.service import usage
from fairvolt.workers import job_count

if TYPE_CHECKING:
    from fairvolt.launch.bench.run_cost import RunCost

_FULL_SIZES = (1_140, 11_400, 114_000)
_HOST_GOAL, _USUAL_HOST = 25_000, 7_500


@dataclass(frozen=True)
class Bench:
    folder: Path
    control: str
    shrink: float = 1.0  # divides fleets and real time, to try the benchmark itself
    devices: int | None = None  # in place of the fleet of a case that runs `noon`

    def simulate(self) -> Iterator[Row]:
        devices = self._devices(11_400)
        for cores in sorted({1, job_count(None)}):
            summary, wall_s, _, _ = self._simulated(devices, cores, "full")
            speed = summary["duration_s"] / wall_s
            target = ("10 times real time", speed >= 10) if cores == 1 else ()
            yield Row(
                f"simulate {devices:,} on {cores} core(s)", f"{speed:.1f} times real time, {wall_s:.1f} s", *target
            )
            yield audit_row(summary)

    def noon(self) -> Iterator[Row]:
        devices = self._noon_devices(11_400)
        for channel, most_s in (("none", 8.3), ("fsk150", 12.5)):
            options = "--control", self.control, "--record", "light", "--channel", channel
            wall_s = timed("simulate", f"noon:{devices}", self.folder, 1, *options).wall_s
            yield Row(
                f"simulate noon:{devices} on 1 core, channel {channel}",
                f"{wall_s:.1f} s",
                f"{most_s} s",
                wall_s <= most_s,
            )
            yield audit_row(summary_of(self.folder))

    def run_cost(self) -> Iterator[Row]:
        cost, (*rows, audit) = self._noon_costs(150_000)
        cores, memory_gb = sum(cost.cores.values()), sum(cost.memory_gb.values())
        yield from (rows[0], rows[1]._replace(target="4", met=cores <= 4))
        yield Row("  memory, each shared page once", f"{memory_gb:.2f} GB", "3.9 GB", memory_gb <= 3.9)
        yield Row("  measurement to command, p99", f"{cost.p99_ms:g} ms", "24 ms", cost.p99_ms <= 24)
        yield audit

    def utility(self) -> Iterator[Row]:
        cost, rows = self._noon_costs(750_000, hosts=max(self._noon_devices(750_000) // _USUAL_HOST, 3))
        yield from (*rows, Row("  memory, each shared page once", f"{sum(cost.memory_gb.values()):.1f} GB"))

    def growth(self) -> Iterator[Row]:
        costs = []
        for devices in map(self._devices, _FULL_SIZES):
            summary, _, cpu_s, peak_mb = self._simulated(devices, 1, "light")
            costs.append((cpu_s / devices, peak_mb / devices))
            yield Row(f"simulate {devices:,}, light record", f"{cpu_s:.1f} processor s, {peak_mb:.0f} MB")
            yield audit_row(summary)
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
        yield from (_traffic_row(found), audit_row(summary))

    def two_cores(self) -> Iterator[Row]:
        devices = self._devices(11_400)
        summary, found = self._ran(devices, hosts=None, cores=2)
        yield from (*_real_time_rows(f"run {devices:,} on 2 cores", found), audit_row(summary))

    def big_host(self) -> Iterator[Row]:
        summary, found = self._ran(3 * self._devices(_HOST_GOAL), hosts=3, cores=None)
        held, busiest = found["host_controllers"]["max"], found["host_busiest_second_cores"]["max"]
        measured = f"{busiest:.0%} of a core, so {held / busiest:,.0f} a core"
        yield Row(
            f"a host of {held:,}, busiest second", measured, f"{_HOST_GOAL:,} a core", held / busiest >= _HOST_GOAL
        )
        yield Row("  late commands", f"{found['late_command_share']:.3%}")
        yield audit_row(summary)

    def small_host(self) -> Iterator[Row]:
        hosts = max(round(12 / self.shrink), 3)
        summary, found = self._ran(12 * hosts, hosts=hosts, cores=None, kill=True)
        cores, peak_mb = found["host_cores"]["median"], found["host_peak_mb"]["max"]
        ready_s = found["host_restart_ready_s"]["max"]
        yield Row("a host of 12: processor", f"{cores:.1%} of a core", "3%", cores < 0.03)
        yield Row("a host of 12: memory", f"{peak_mb:.0f} MB", "60 MB", peak_mb < 60)
        yield Row("a host of 12: ready after", f"{ready_s:.2f} s", "1 s", ready_s <= 1)
        yield audit_row(summary)

    def big_fleet(self) -> Iterator[Row]:
        devices, cores = self._devices(114_000), min(16, job_count(None))
        summary, found = self._ran(devices, hosts=None, cores=cores)
        yield from _real_time_rows(f"run {devices:,} on {cores} cores", found)
        memory_gb = (found["memory_mb"] + usage()["peak_mb"]) / 1000
        yield Row("  memory, every process's peak added up", f"{memory_gb:.1f} GB", "8 GB", memory_gb < 8)
        yield from (_traffic_row(found), audit_row(summary))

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
        fleet = self._noon_devices(devices)
        return measure(self.folder, kind, f"noon:{fleet}", max(count * fleet // devices, 12), seconds, self.control)

    def _devices(self, full: int) -> int:
        return max(round(full / self.shrink), 12)

    def _simulated(self, devices: int, cores: int, record: str) -> tuple[dict[str, Any], float, float, float]:
        """The whole command in a process of its own: its summary, seconds, processor seconds and peak megabytes."""
        cost = timed("simulate", f"cloud:{devices}", self.folder, cores, "--control", self.control, "--record", record)
        return summary_of(self.folder), *cost

    def _noon_costs(self, full: int, hosts: int | None = None) -> tuple["RunCost", list[Row]]:
        """With a number of hosts, a tenth of them die at the step."""
        from fairvolt.launch.bench.run_cost import measure

        if sys.platform != "linux":
            raise InputError("this case reads its figures from Linux's /proc")
        devices, seconds = self._noon_devices(full), max(round(60 / self.shrink), 8)
        options, kills = ["--control", self.control, "--quiet"], -(-(hosts or 0) // 10)
        options += ["--hosts", str(hosts)] if hosts else []
        cost = measure(self.folder, f"noon:{devices}", seconds, kills, options, subprocess.DEVNULL)
        found = cost._asdict() | {"cores": sum(cost.cores.values())}
        what = f"run noon:{devices}" + f", {kills} of the hosts die" * bool(kills)
        return cost, [*_real_time_rows(what, found), audit_row(summary_of(self.folder / "record"))]

    def _noon_devices(self, full: int) -> int:
        return self.devices or self._devices(full)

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
        with on_cores(cores):
            summary = run(scenario, self.folder, Options(self.control, hosts, quiet=True))
        return summary, figures(self.folder / CLUSTER / "logs")


CASES: dict[str, Callable[[Bench], Iterator[Row]]] = {
    "simulate": Bench.simulate,
    "noon": Bench.noon,
    "growth": Bench.growth,
    "latency": Bench.latency,
    "two-cores": Bench.two_cores,
    "small-host": Bench.small_host,
    "big-host": Bench.big_host,
    "big-fleet": Bench.big_fleet,
    "run-cost": Bench.run_cost,
    "utility": Bench.utility,
    "installations": Bench.installations,
    "rerating": Bench.rerating,
}
ABOUT_S = dict.fromkeys(CASES, 220) | {"simulate": 30, "growth": 290, "big-fleet": 300}  # the others keep real time
ABOUT_S |= {"noon": 25, "run-cost": 130, "utility": 500, "installations": 100}


def _real_time_rows(what: str, found: dict[str, Any]) -> Iterator[Row]:
    ticks, commands = found["late_tick_share"], found["late_command_share"]
    yield Row(what, f"late: {ticks:.3%} of ticks, {commands:.3%} of commands", "0.1%", max(ticks, commands) < 0.001)
    yield Row(f"  {found['hosts']} hosts and {found['grids']} grid process(es) use", f"{found['cores']:.2f} cores")


def _burst_rows(found: dict[str, Any]) -> Iterator[Row]:
    yield Row("  late commands meanwhile", f"{found['late_share']:.3%}", "0.1%", found["late_share"] < 0.001)
    yield Row(AUDIT, f"{len(found['wrong'])} answers that the devices contradict", "none", not found["wrong"])
    yield audit_row(found["summary"])


def _traffic_row(found: dict[str, Any]) -> Row:
    sent, peers = found["host_sent_bytes_per_controller_s"]["median"], found["host_peers"]["max"]
    return Row("  a host sends", f"{sent:.0f} B/s a controller, to {peers} hosts at most")
