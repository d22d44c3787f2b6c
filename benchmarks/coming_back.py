"""How long a cell needs from the start of its processes to its first tick, after all of them were killed.

It starts only the fleet's last cell, since a cell needs nothing of the others. The last line is the median, in seconds.

python benchmarks/coming_back.py noon:750000 --hosts 100 --grids 20
"""

import argparse
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fairvolt.cluster.launcher.processes import read_log
from fairvolt.wire.folder import ClusterFolder

FAIRVOLT, RUN_S, PATIENCE_S = [sys.executable, "-m", "fairvolt"], 12, 400
STAGES = {
    "hosts ready": ("host", lambda line: line["event"] == "ready"),
    "grid processes ready": ("grid", lambda line: line["event"] == "ready" and "recorder" not in line),
    "recorders ready": ("grid", lambda line: line["event"] == "ready" and "recorder" in line),
    "first tick": ("grid", lambda line: line["event"] == "progress"),
    "all hosts answer": ("grid", lambda line: line["event"] == "progress" and not line["silent_hosts"]),
}


@contextmanager
def running(cluster, top, *options):
    """Yields the processes with their logs, by role, and kills them afterwards."""
    cell, started = list(ClusterFolder(cluster).cells())[-1], {"grid": [], "host": []}
    with ExitStack() as held:
        for role, indexes in (("grid", cell.grids), ("host", cell.hosts)):
            for index in indexes:
                words = [*FAIRVOLT, role, cluster, "--index", str(index), "--data", top / f"{role}-{index}"]
                words += ["--out", top / "record", *options] * (role == "grid")
                file = held.enter_context((log := top / f"{role}-{index}.log").open("w"))
                started[role].append((process := subprocess.Popen(words, stdout=file, stderr=file), log))
                held.callback(process.wait)
                held.callback(process.kill)
        yield started


def time_a_start(title, cluster, top, *options):
    """Returns the seconds until the first tick."""
    began_s, reached_s = time.monotonic(), {}
    with running(cluster, top, *options) as started:
        while len(reached_s) < len(STAGES):
            time.sleep(0.05)
            for process, log in (*started["grid"], *started["host"]):
                assert process.poll() is None and time.monotonic() < began_s + PATIENCE_S, log.read_text()
            for stage, (role, shows_it) in STAGES.items():
                if stage not in reached_s and all(any(map(shows_it, read_log(log))) for _, log in started[role]):
                    reached_s[stage] = time.monotonic() - began_s
        print(f"{title}:", "; ".join(f"{stage} {at_s:.1f} s" for stage, at_s in reached_s.items()))
        for role, own in started.items():
            ready = [next(line for line in read_log(log) if "cpu_s" in line) for _, log in own]
            cpu_s, peak_mb = (max(line[name] for line in ready) for name in ("cpu_s", "peak_mb"))
            print(f"    until ready, each of {len(own)} {role} processes took up to {cpu_s:.1f} s and {peak_mb:.0f} MB")
        time.sleep(RUN_S)
    time.sleep(2)  # a recorder finishes by itself
    return reached_s["first tick"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fleet", help="a scenario, or a prepared folder, which stays as it is")
    parser.add_argument("--hosts")
    parser.add_argument("--grids")
    parser.add_argument("--restarts", type=int, default=3)
    args = parser.parse_args()
    top, cluster = Path(tempfile.mkdtemp(prefix="coming-back-")), Path(args.fleet)
    try:
        if not (cluster / "cluster.json").exists():
            cluster = top / "cluster"
            counts = [
                word for name in ("hosts", "grids") if (count := vars(args)[name]) for word in (f"--{name}", count)
            ]
            subprocess.run(
                [*FAIRVOLT, "prepare", args.fleet, *counts, "--out", cluster], check=True, capture_output=True
            )
        time_a_start("first start, with 5 s of waiting for other cells", cluster, top, "--wait-s", "5")
        restarts_s = [time_a_start("restart", cluster, top) for _ in range(args.restarts)]
    finally:
        shutil.rmtree(top, ignore_errors=True)
    print(f"{statistics.median(restarts_s):.2f}")


if __name__ == "__main__":
    main()
