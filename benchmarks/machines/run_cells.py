"""Runs a prepared cluster on several machines, each with whole cells, and traces every tick. Linux only.

`prepare` once, and copy its folder to each machine. Then `run` on all of them at once, `digest.py` on each, and
`table.py` on the digests. `join` only writes WORK/cluster, as the operator's machine needs for `operate.py`.
With --spread, a tick's traffic crosses the network. Then `spread.py` takes the place of those two.

python benchmarks/machines/run_cells.py prepare noon:750000 CLUSTER --hosts 100 --grids 20 --kill-a-tenth
python benchmarks/machines/run_cells.py run CLUSTER WORK --machines a b c --index 0
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from fairvolt.cluster.launcher.processes import read_log
from fairvolt.launch.bench.run_cost import _family
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder

STEP_S, DOWN_S = 30.7, 10
ROLES = {"recording": "recorders", " host ": "hosts", " grid ": "grids"}


def prepare(asked):
    scenario = load_scenario(asked.scenario)
    if asked.kill_a_tenth:
        kill = {"at_s": STEP_S, "kind": "kill", "hosts": [*range(asked.hosts // 10)], "down_s": DOWN_S}
        scenario = replace(scenario, events=(*scenario.events, parse_event(kill, scenario, len(scenario.events))))
    with tempfile.TemporaryDirectory() as scratch:
        write_scenario(scenario, folder := Path(scratch) / "scenario")
        words = "prepare", folder, f"--out={asked.cluster}", f"--hosts={asked.hosts}", f"--grids={asked.grids}"
        began_s = time.monotonic()
        subprocess.run([sys.executable, "-m", "fairvolt", *words], check=True)
        print(f"`fairvolt prepare` took {time.monotonic() - began_s:.1f} s")


def join(asked):
    """Cells are dealt out in turn. Returns the role and index of each process of this machine."""
    cells, count = ClusterFolder(asked.cluster).cells(), len(asked.machines)
    places = {("host", host): cell % count for host, cell in enumerate(cells.of_hosts)}
    places |= {("grid", grid): (cell + asked.apart) % count for grid, cell in enumerate(cells.of_grids)}
    if asked.spread:
        grids = len(cells.of_grids)
        places = {(role, n): n if role == "grid" else grids + n % (count - grids) for role, n in places}
    if not (own := asked.work / "cluster").exists():
        subprocess.run(["mkdir", "-p", asked.work / "logs"], check=True)
        subprocess.run(["cp", "-a", asked.cluster, own], check=True)
        lines = (f"{role} {asked.machines[at]}:{asked.port + n}\n" for n, ((role, _), at) in enumerate(places.items()))
        (own / "addresses.txt").write_text("".join(lines))
    return [process for process, at in places.items() if at == asked.index]


def sample(pids):
    """Totals so far, of the machine and of each process."""
    jiffies = dict(zip(("user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen"), _cpu(), strict=False))
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disks = [each for each in disks if Path("/sys/block", each[2], "device").exists()]
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    cpu_s = Counter()
    for pid in (each for top in pids for each in _family(top)):
        with suppress(OSError, IndexError):
            words = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
            role = next((role for mark, role in ROLES.items() if mark in words), "others")
            cpu_s[f"{role} {pid}"] = sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100
    return jiffies | {
        "unix_s": time.time(),
        "disk_busy_s": max((int(each[12]) for each in disks), default=0) / 1000,
        "written_mb": sum(int(each[9]) for each in disks) * 512e-6,
        "dropped": int(counts[names.index("RcvbufErrors")]),
        "used_gb": (int(memory["MemTotal:"]) - int(memory["MemAvailable:"])) * 1024e-9,
        "cpu_s": cpu_s,
    }


def _cpu():
    return map(int, Path("/proc/stat").read_text().split()[1:9])


class Machine:
    def __init__(self, asked):
        self.asked, self.work, self.processes = asked, asked.work, {}

    def start(self, role, index):
        work, name, asked = self.work, f"{role}-{index}", self.asked
        words = [sys.executable, Path(__file__).with_name("traced.py"), asked.traces / f"{name}-{time.time():.3f}"]
        words[1:] = ["-m", "fairvolt"] if asked.untraced else words[1:]
        words += [role, work / "cluster", f"--index={index}", f"--data={(asked.data or work / 'data') / name}"]
        words += [f"--out={asked.record or work / 'record'}", *asked.grid_option] * (role == "grid")
        with (work / "logs" / f"{name}.jsonl").open("a") as log:
            self.processes[role, index] = subprocess.Popen([*words, "--listen=0.0.0.0"], stdout=log, stderr=log)

    def origin_s(self):
        lines = (line for log in self.work.glob("logs/grid-*") for line in read_log(log))
        return next((line["origin_time"] for line in lines if line["event"] == "started"), None)

    def keep_down(self, hosts):
        for (role, index), process in self.processes.items():
            if role == "host" and index in hosts:
                process.kill()
            elif process.poll() == -9 and role == "host":
                self.start(role, index)

    def is_running(self):
        grids = [process for (role, _), process in self.processes.items() if role == "grid"]
        return any(process.poll() is None for process in grids or self.processes.values())


def run(asked):
    """Until its grid processes, or else its hosts, have ended. It does the scenario's kills, and can run again."""
    own, machine, origin_s, sampled_s = join(asked), Machine(asked), None, 0.0
    events = tomllib.loads((asked.cluster / "scenario/scenario.toml").read_text()).get("event", ())
    kills = [event for event in events if event["kind"] == "kill"]
    asked.traces.mkdir(parents=True, exist_ok=True)
    with (asked.work / "samples.jsonl").open("a", buffering=1) as samples:
        try:
            for process in own:
                machine.start(*process)
            while machine.is_running():
                if origin_s := origin_s or machine.origin_s():
                    down = (kill for kill in kills if 0 <= time.time() - origin_s - kill["at_s"] < kill["down_s"])
                    machine.keep_down({host for kill in down for host in kill["hosts"]})
                if time.time() - sampled_s >= 1:
                    sampled_s = time.time()
                    print(json.dumps(sample(each.pid for each in machine.processes.values())), file=samples)
                time.sleep(0.05)
        finally:
            for end in (subprocess.Popen.terminate, subprocess.Popen.wait):
                for process in machine.processes.values():
                    end(process)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("prepare")
    command.add_argument("scenario")
    command.add_argument("cluster", type=Path)
    command.add_argument("--hosts", type=int, required=True)
    command.add_argument("--grids", type=int, required=True)
    command.add_argument("--kill-a-tenth", action="store_true", help="of the hosts, at noon's step, for 10 s")
    command.set_defaults(main=prepare)
    for main in (join, run):
        command = commands.add_parser(main.__name__)
        command.add_argument("cluster", type=Path)
        command.add_argument("work", type=Path, help="a new folder on this machine")
        command.add_argument("--machines", nargs="+", required=True, metavar="NAME")
        command.add_argument("--index", type=int, help="of this machine among those")
        command.add_argument("--port", type=int, default=7400, help="the first of one for each process")
        command.add_argument("--apart", action="store_true", help="a cell's grid processes go on the next machine")
        command.add_argument("--spread", action="store_true", help="a machine for each grid process, then the hosts'")
        command.set_defaults(main=main)
    command.add_argument("--traces", type=Path, default=Path("/dev/shm/traces"), help="a new folder, best in memory")
    command.add_argument("--untraced", action="store_true", help="for hosts so small that the trace would slow them")
    command.add_argument("--data", type=Path, help="default: WORK/data")
    command.add_argument("--record", type=Path, help="default: WORK/record")
    command.add_argument("--grid-option", action="append", default=[], help="such as --grid-option=--record=light")
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # as `fairvolt` does, but the trace loads NumPy before it
    arguments = parser.parse_args()
    arguments.main(arguments)
