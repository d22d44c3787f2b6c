"""The steps of real hosts under an operator's work, and what that work leaves behind.

After a quiet spell come changes with limits to every zone, a pause, a resume, and installations on one bus.
Each line has the share of late commands, the busiest host's mean step and its steps over 50 ms, and the largest host.

python benchmarks/host_load.py noon:22500 3
"""

import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
from arguments import arguments
from operator_load import FAIRVOLT, changes, order, with_lateness

from fairvolt.launch.bench.bursts import grid_counts
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder

NAMES = "step_seconds_sum", "step_seconds_count", 'step_seconds_bucket{le="0.05"}', "peak_memory_bytes"


def metrics(out):
    folder, found = ClusterFolder(out / "cluster"), []
    token = {"Authorization": f"Bearer {(folder.path / 'read-token').read_text().strip()}"}
    for name, port in folder.addresses().hosts:
        with urllib.request.urlopen(urllib.request.Request(f"http://{name}:{port}/metrics", headers=token)) as page:
            values = dict(line.rsplit(" ", 1) for line in page.read().decode().splitlines())
        found.append([float(values[f"fairvolt_{each}"]) for each in NAMES])
    return np.array(found).T


def report(out, name, work):
    before, found, after = metrics(out), with_lateness(out, work), metrics(out)
    total_s, steps, quick, _ = after - before
    hosts = f"step {max(total_s / steps) * 1000:.1f} ms, {max(steps - quick):.0f} of {max(steps):.0f} over 50 ms"
    print(f"{name}: {hosts}, {max(after[3]) / 1e6:.0f} MB", found, flush=True)


def quiet(seconds=10):
    time.sleep(seconds)
    return {}


def changes_and_limits(out):
    with ThreadPoolExecutor(1) as pool:
        stream = pool.submit(changes, out, 100, 1)
        limits = [(quiet(3), order(out, "limit", share, "--for", "10m"))[1] for share in ("60%", "80%")]
        return stream.result() | {"limits": limits}


def installations(out, scenario, count):
    bus, table = scenario.buses.name[scenario.devices.bus[0]], out.parent / "new.csv"
    table.write_text(
        "device,bus,kind,kva,kw,ramp_kw_s\n" + "".join(f"new{at},{bus},solar,0.01,0.01,0.01\n" for at in range(count))
    )
    words = "enroll", "--csv", table, "--cluster", out, "--timeout", "200"
    return {"exit": subprocess.run([*FAIRVOLT, *words], capture_output=True).returncode}


def main(folder):
    asked, out = arguments(__doc__, scenario="noon:22500", hosts=3, installed=3000, after_s=120), folder / "out"
    sunny = with_events(replace(load_scenario(asked.scenario), events=()), [{"at_s": 2, "kind": "solar", "to": 1.0}])
    write_scenario(replace(sunny, duration_s=3000), folder / "scenario")
    words = "run", folder / "scenario", "--hosts", str(asked.hosts), "--out", out, "--quiet"
    with subprocess.Popen([*FAIRVOLT, *words, "--no-dashboard"]) as run:
        try:
            while grid_counts(out)["tick"] < 120 and run.poll() is None:
                time.sleep(0.5)
            report(out, "quiet", quiet)
            report(out, "changes and limits", lambda: changes_and_limits(out))
            report(out, "pause", lambda: order(out, "pause", "--id", "p"))
            report(out, "resume", lambda: order(out, "resume", "p"))
            report(out, "band", lambda: order(out, "band", "0.96", "1.04", "--for", "20s"))
            report(out, "installations", lambda: installations(out, sunny, asked.installed))
            for _ in range(asked.after_s // 30):
                report(out, "quiet", lambda: quiet(27))
        finally:
            run.terminate()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
