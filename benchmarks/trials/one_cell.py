"""What the last cell of a cluster costs while all others are dark. It should not depend on the size of the fleet.

python benchmarks/trials/one_cell.py FOLDER noon:750000
"""

import subprocess
import sys
import time
from pathlib import Path

from fairvolt.cluster.launcher.processes import read_log
from fairvolt.wire.folder import ClusterFolder

FAIRVOLT, SECONDS = [sys.executable, "-m", "fairvolt"], 15


def processor_s(process):
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat")) / 1e9


def megabytes(process, name):
    return int(Path(f"/proc/{process.pid}/status").read_text().split(f"{name}:")[1].split()[0]) // 1000


def start(top, role, indexes, running, *options):
    began_s, logs = time.monotonic(), [top / f"{role}{index}.log" for index in indexes]
    for index, log in zip(indexes, logs, strict=True):
        words = [*FAIRVOLT, role, top / "cluster", "--index", str(index), *options]
        with log.open("w") as file:
            running[role].append(subprocess.Popen(words, stdout=file, stderr=file))
    while not all(any(entry["event"] == "ready" for entry in read_log(log)) for log in logs):
        assert all(process.poll() is None for process in running[role]), f"see the logs in {top}"
        time.sleep(0.1)
    print(f"{len(logs)} {role} processes are ready after {time.monotonic() - began_s:.0f} s", flush=True)
    return logs


def main(top, name):
    if not (top / "cluster").exists():
        subprocess.run([*FAIRVOLT, "prepare", name, "--out", top / "cluster"], check=True, capture_output=True)
    folder, running = ClusterFolder(top / "cluster"), {"host": [], "grid": []}
    cell = folder.cells().of_grid(folder.plan()["grids"] - 1)
    devices = sum(host in cell.hosts for host in folder.placement().values())
    try:
        start(top, "host", cell.hosts, running)
        logs = start(top, "grid", cell.grids, running, "--out", top / "record", "--wait-s", "5")
        time.sleep(10)
        before = {role: sum(map(processor_s, own)) for role, own in running.items()}
        time.sleep(SECONDS)
        for role, own in running.items():
            us = (sum(map(processor_s, own)) - before[role]) / SECONDS * 1e5 / devices
            held, peak = (max(megabytes(process, name) for process in own) for name in ("VmRSS", "VmHWM"))
            print(f"{role}: {us:.2f} us for each of {devices:,} devices and a tick; {held} MB, and {peak} at most")
        counts = [[entry for entry in read_log(log) if entry["event"] == "progress"][-1] for log in logs]
        print("late:", sum(each["late_commands"] for each in counts) / sum(each["commands"] for each in counts))
    finally:
        for process in (*running["grid"], *running["host"]):
            process.terminate()
            process.wait()


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
