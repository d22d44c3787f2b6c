"""Writes the samples in this folder. Run it with `src` of commit 00ae572 of fairvolt on the path."""

import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario

HERE, FAIRVOLT = Path(__file__).parent, [sys.executable, "-m", "fairvolt"]
CLUSTER, RECORD = HERE / "cluster", HERE / "record"
RATINGS = "--kva", "3", "--kw", "2.5", "--ramp-kw-s", "2"
CHARGE = "--kwh", "4", "--soc", "0.5", "--soc-min", "0.2", "--soc-max", "0.9"


def fairvolt(*words):
    subprocess.run([*FAIRVOLT, *words], check=True)


def write(work):
    """A cluster stopped in mid-run, and its record. It has one retirement and three installations, one of them cut."""
    world = replace(load_scenario("noon:12"), duration_s=3000, source_pu=1.07)
    write_scenario(world, work / "noon")
    fairvolt("prepare", work / "noon", "--out", CLUSTER)
    processes = [subprocess.Popen([*FAIRVOLT, "host", CLUSTER, "--index", str(index)]) for index in range(3)]
    processes.append(subprocess.Popen([*FAIRVOLT, "grid", CLUSTER, "--out", RECORD]))
    first, last = world.buses.name[world.devices.bus[[0, -1]]]
    fairvolt("retire", world.devices.name[0], "--cluster", CLUSTER)
    fairvolt("enroll", "barn", "shed", "--bus", first, "--kind", "solar", *RATINGS, "--cluster", CLUSTER)
    fairvolt("enroll", "cellar", "--bus", last, "--kind", "battery", *RATINGS, *CHARGE, "--cluster", CLUSTER)
    fairvolt("set-capacity", "barn", "--scale", "0.5", "--id", "halve", "--cluster", CLUSTER)
    time.sleep(1)
    for process in reversed(processes):
        process.terminate()
        process.wait()
    for secret in ("key", "token"):
        (CLUSTER / secret).unlink()


if __name__ == "__main__":
    for sample in (CLUSTER, RECORD):
        shutil.rmtree(sample, ignore_errors=True)
    with tempfile.TemporaryDirectory() as folder:
        write(Path(folder))
