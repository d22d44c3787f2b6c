"""Gives orders by hand to a `run` on real hosts, while they are killed, frozen and wiped. Ends with the audit."""

import argparse
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from fairvolt.commissioning.placement import place
from fairvolt.errors import InputError
from fairvolt.operator.client import Client
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder

FAIRVOLT = [sys.executable, "-m", "fairvolt"]
EVENTS = [
    {"at_s": 1, "kind": "solar", "to": 1.0},
    {"at_s": 8, "kind": "kill", "hosts": [1], "down_s": 14},
    {"at_s": 30, "kind": "wipe", "hosts": [2], "down_s": 2},
    {"at_s": 40, "kind": "kill", "hosts": [0, 1, 2, 4], "down_s": 2},
    {"at_s": 40, "kind": "wipe", "hosts": [3], "down_s": 1},
    {"at_s": 53, "kind": "freeze", "hosts": [4], "down_s": 8},
]


def wait_until(at_s, out, device, run):
    while run.poll() is None:
        with suppress(InputError):
            if Client(ClusterFolder(out / "cluster")).status(device).get("tick", 0) >= 10 * at_s:
                return
        time.sleep(0.2)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--scenario", default="noon:600")
    parser.add_argument("--record", default="full")
    args = parser.parse_args()
    scenario, out = with_events(replace(load_scenario(args.scenario), duration_s=135), EVENTS), args.out / "record"
    write_scenario(scenario, args.out / "scenario")
    device = scenario.devices.name[(place(scenario, 5) == 0) & (scenario.devices.zone == 0)][0]
    orders = {10: "pause --id crew", 55: "resume crew", 68: "band 0.97 1.03 --for 50s", 72: "reserve 90%"}
    options = "--out", out, "--hosts", "5", "--record", args.record
    with subprocess.Popen([*FAIRVOLT, "run", args.out / "scenario", *options]) as run:
        for at_s, words in (orders | {76: f"opt-out {device} --for 20s"}).items():
            wait_until(at_s, out, device, run)
            began_s = time.monotonic()
            subprocess.run([*FAIRVOLT, *words.split(), "--zone", scenario.zones[0], "--cluster", out])
            print(f"  That took {time.monotonic() - began_s:.1f} s.", flush=True)
        subprocess.run([*FAIRVOLT, "status", device, "--cluster", out])
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
