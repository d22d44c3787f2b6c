"""Whether what surrounds a run grows faster than its fleet: processor time for each device, at several sizes."""

import argparse
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path
from urllib.request import urlopen

from fairvolt.audit.auditor import Auditor
from fairvolt.cluster.launcher.processes import Processes
from fairvolt.record.read import Record
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.web.live import Dashboard
from fairvolt.wire.folder import ClusterFolder


@contextmanager
def timed(what: str, devices: int) -> Iterator[None]:
    before = os.times()
    yield
    *used_s, wall_s = (now - then for now, then in zip(os.times(), before, strict=True))
    print(f"{devices:>9,} {what:<18} {wall_s:6.1f} s {sum(used_s) / devices * 1e6:7.1f} µs a device", flush=True)


def command(devices: int, what: str, *words: object, codes: tuple[int, ...] = (0,)) -> None:
    with timed(what, devices):
        done = subprocess.run([sys.executable, "-m", "fairvolt", *what.split(), *map(str, words)], capture_output=True)
    assert done.returncode in codes, done.stderr


def status(devices: int, cluster: Path) -> None:
    """Of hosts that wait for their grid, so that a small machine can hold them."""
    with closing(Processes(ClusterFolder(cluster), cluster)) as processes:
        with timed("hosts' start", devices):
            for host in range(len(processes.hosts)):
                while (
                    not (dead := processes.tend_hosts(0))
                    and "ready" not in processes.log_path("host", host).read_text()
                ):
                    time.sleep(0.1)
                assert not dead
        command(devices, "status --summary", "--cluster", cluster, "--timeout", 30, codes=(3,))


def dashboard(devices: int, record: Record) -> None:
    regions = record.regions()
    with closing(Dashboard(record.scenario, regions, record.info, print)) as page:
        url = page.url.partition("#")[0]
        with timed("live audit", devices):
            for number, region in enumerate(regions):
                auditor, blocks = Auditor(region), list(record.blocks(region))
                for block in blocks:
                    auditor.feed(block)
                page.show(number, blocks, auditor.findings)
        page.begin_audit()
        for route in ("world", "state"):
            with timed(f"dashboard's {route}", devices):
                urlopen(url + route).read()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("devices", type=int, nargs="*", default=[30_000, 150_000, 750_000])
    parser.add_argument("--jobs", type=int, default=3)
    args = parser.parse_args()
    for devices in args.devices:
        scenario, cluster, record = (args.out / f"{name}-{devices}" for name in ("scenario", "cluster", "record"))
        write_scenario(replace(load_scenario(f"noon:{devices}"), duration_s=10.0, events=()), scenario)
        command(devices, "prepare", scenario, "--out", cluster)
        status(devices, cluster)
        command(devices, "simulate", scenario, "--out", record, "--record", "full", "--jobs", args.jobs)
        command(devices, "check", record, "--jobs", args.jobs)
        command(devices, "report", record, "--jobs", args.jobs)
        dashboard(devices, Record(record))


if __name__ == "__main__":
    main()
