"""The hosts' processor seconds in each second of a cluster's start.

The sun stays as it is. The first figure is the wait for the grid processes.

python benchmarks/trials/start_cost.py noon:105000
"""

import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

from one_cell import FAIRVOLT, processor_s, start

from fairvolt.cluster.launcher.processes import read_log
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder

SECONDS = 40


def main(top, name):
    write_scenario(replace(load_scenario(name), events=()), top / "scenario")
    subprocess.run([*FAIRVOLT, "prepare", top / "scenario", "--out", top / "cluster"], check=True, capture_output=True)
    plan, running = ClusterFolder(top / "cluster").plan(), {"host": [], "grid": []}
    try:
        start(top, "host", range(plan["hosts"]), running)
        used_s = [sum(map(processor_s, running["host"]))]
        logs = start(top, "grid", range(plan["grids"]), running, "--out", top / "record")
        while not all(any(entry["event"] == "started" for entry in read_log(log)) for log in logs):
            time.sleep(0.05)
        began_s = time.monotonic()
        for second in range(SECONDS + 1):
            time.sleep(max(began_s + second - time.monotonic(), 0))
            used_s.append(sum(map(processor_s, running["host"])))
        print(*(f"{after - before:.2f}" for before, after in pairwise(used_s)))
    finally:
        for process in (*running["grid"], *running["host"]):
            process.kill()
            process.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        main(Path(scratch), sys.argv[1])
