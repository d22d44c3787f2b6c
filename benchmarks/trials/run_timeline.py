"""When a `fairvolt run` is late, and how many cores each kind of process takes meanwhile. There is no final audit.

The sun breaks through at 12.7 s, and the first KILLS hosts then die for 10 s. Other options go to `fairvolt run`.

python benchmarks/trials/run_timeline.py noon:750000 KILLS
"""

import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from fairvolt.launch.bench.bursts import grid_counts
from fairvolt.launch.bench.run_cost import _ROLES, _family, _logged, _look
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario

STEP_S, ROW_S, ROWS = 12.7, 3, 10
COLUMNS = "hosts", "grids", "recorders", "auditors", "launcher", "kernel", "idle", "stolen"


def processor_s(launcher):
    stat = Path("/proc/stat").read_text().split()
    used = Counter({(name, 0): int(stat[at]) / 100 for name, at in (("kernel", 3), ("idle", 4), ("stolen", 8))})
    for pid in _family(launcher):
        with suppress(OSError, IndexError):
            words = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
            role = next((role for mark, role in _ROLES.items() if mark in words), "launcher")
            threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
            used[role, pid] = sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9
    return used


def follow(run, out):
    print("tick late%", *COLUMNS)
    last = time.monotonic(), processor_s(run.pid), Counter()
    for _ in range(ROWS):
        time.sleep(ROW_S)
        now = time.monotonic(), processor_s(run.pid), grid_counts(out)
        (passed_s, used, counts), last, cores = (new - old for new, old in zip(now, last, strict=True)), now, Counter()
        for (role, _), used_s in used.items():
            cores[role] += used_s / passed_s
        late = 100 * counts["late_commands"] / max(counts["commands"], 1)
        print(now[2]["tick"], f"{late:.2f}", *(f"{cores[name]:.1f}" for name in COLUMNS), flush=True)
    print("GB", {role: round(gigabytes, 1) for role, gigabytes in _look(run.pid)[1].items()})


def main(folder, name, kills, *options):
    events = [{"at_s": STEP_S, "kind": "solar", "to": 1.0}]
    events += [{"at_s": STEP_S, "kind": "kill", "hosts": [*range(int(kills))], "down_s": 10}] * bool(int(kills))
    write_scenario(with_events(replace(load_scenario(name), events=()), events), folder / "scenario")
    words, out = [sys.executable, "-m", "fairvolt", "run", folder / "scenario", "--quiet", *options], folder / "out"
    began_s = time.monotonic()
    with subprocess.Popen([*words, "--out", out], stderr=subprocess.DEVNULL) as run:
        try:
            while not _logged(out, "started") and run.poll() is None:
                time.sleep(0.2)
            print(f"{name} began after {time.monotonic() - began_s:.0f} s")
            follow(run, out)
        finally:
            run.terminate()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), *sys.argv[1:])
