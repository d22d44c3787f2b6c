"""Scenarios for drills on separate machines, and a way to tell the audit what was done to those machines.

python benchmarks/field_drill.py scenario durability DIR
python benchmarks/field_drill.py note CLUSTER RECORD GRID_LOG kill --time 1799085469 --hosts 3 8-11 --down-s 5
"""

import argparse
import random
from dataclasses import replace
from pathlib import Path

from fairvolt.cluster.launcher.processes import read_log
from fairvolt.record.write import append_event
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder

CLOUD = {"at_s": 30, "kind": "solar", "to": 0.3, "over_s": 120}
# The cloud leaves at once, as the load drops: every feeder goes from sagging to rising.
STEP = [
    {"at_s": 200.7, "kind": "solar", "to": 1.0},
    {"at_s": 200.7, "kind": "load", "to": 0.25},
    {"at_s": 200.7, "kind": "source", "to": 1.03},
]


def changes(names, every_s, until_s):
    """An operator who is always busy: some devices are changed once, and a few again and again."""
    chance = random.Random(1)
    favorites, *once = [names[start : start + 40] for start in range(0, len(names), 40)]
    for at_s, devices in zip(range(10, until_s, every_s), once, strict=False):
        yield {"at_s": at_s, "kind": "capacity", "devices": devices[:3], "scale": 0.5}
        yield {"at_s": at_s, "kind": "retire", "devices": devices[3:4]}
        yield {"at_s": at_s, "kind": "enroll", "devices": devices[4:5]}
        yield {"at_s": at_s, "kind": "capacity", "devices": chance.sample(favorites, 2), "scale": 0.9}


def write(args):
    scenario = load_scenario(args.base)
    names = random.Random(1).sample(scenario.devices.name.tolist(), len(scenario.devices))
    if args.drill == "durability":
        duration_s, events = 300, [CLOUD, *changes(names, 1, 270)]
    else:
        duration_s, events = 260, [CLOUD, *STEP]
    write_scenario(replace(with_events(scenario, events), name=args.drill, duration_s=duration_s), args.folder)


def note(args):
    started = next(entry for entry in read_log(args.grid_log) if entry["event"] == "started")
    table = {"at_s": round(args.time - started["origin_time"], 1), "kind": args.kind}
    hosts = {host for span in args.hosts for host in range(int(span.split("-")[0]), int(span.split("-")[-1]) + 1)}
    if args.kind != "heal":
        table["devices"] = [name for name, host in ClusterFolder(args.cluster).placement().items() if host in hosts]
    if args.kind in ("kill", "wipe", "freeze"):
        table |= {"hosts": sorted(hosts), "down_s": args.down_s}
    append_event(args.record, table)
    print(f"{args.kind} at {table['at_s']} s: {len(hosts)} hosts, {len(table.get('devices', []))} devices")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("scenario")
    command.add_argument("drill", choices=("durability", "cloud-and-step"))
    command.add_argument("folder", type=Path)
    command.add_argument("--base", default="cloud", help="the scenario that gives the tables")
    command.set_defaults(main=write)
    command = commands.add_parser("note")
    for name in ("cluster", "record", "grid_log"):
        command.add_argument(name, type=Path)
    command.add_argument("kind", choices=("kill", "wipe", "freeze", "partition", "heal"))
    command.add_argument("--time", type=float, required=True, help="in Unix seconds")
    command.add_argument("--hosts", nargs="+", default=[], help="numbers or spans; one side of a partition")
    command.add_argument("--down-s", type=float, default=1.0)
    command.set_defaults(main=note)
    arguments = parser.parse_args()
    arguments.main(arguments)
