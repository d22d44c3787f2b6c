"""Scenarios for drills on separate machines, and the times at which the faults really struck.

python benchmarks/field_drill.py scenario cloud-and-step DIR
python benchmarks/field_drill.py faults RECORD --killed 3 8 9 --wiped 4
python benchmarks/field_drill.py simulate --draws 40
"""

import argparse
import random
import tempfile
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt.audit.hearing import host_links
from fairvolt.commissioning.placement import place
from fairvolt.record.read import Record
from fairvolt.record.write import append_event
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.units import TICKS_PER_S
from fairvolt.workers import in_parallel

CLOUD = {"at_s": 30, "kind": "solar", "to": 0.3, "over_s": 120}
# The cloud leaves at once, as the load drops: every feeder goes from sagging to rising.
STEP = [
    {"at_s": 210.7, "kind": "solar", "to": 1.0},
    {"at_s": 210.7, "kind": "load", "to": 0.25},
    {"at_s": 210.7, "kind": "source", "to": 1.03},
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
        duration_s, events = 310, [CLOUD, *STEP]
    write_scenario(replace(with_events(scenario, events), name=args.drill, duration_s=duration_s), args.folder)


def simulated(case):
    """`cloud-and-step` in virtual time. The seed also draws the hosts that each fault strikes."""
    base, hosts, seed = case
    scenario, chance = load_scenario(base), random.Random(seed)
    names, host_of = scenario.devices.name, place(scenario, hosts)
    half, struck = chance.sample(range(hosts), hosts // 2), chance.sample(range(hosts), 2 * round(hosts / 10))
    events = [
        CLOUD,
        {"at_s": 70, "kind": "partition", "devices": names[np.isin(host_of, half)].tolist()},
        {"at_s": 150, "kind": "heal"},
        {"at_s": 150.1, "kind": "partition", "devices": names[np.isin(host_of, struck[::2])].tolist()},
        {"at_s": 204, "kind": "kill", "hosts": struck[1::2], "down_s": 40},
        *STEP,
        {"at_s": 244, "kind": "heal"},
    ]
    scenario = replace(with_events(scenario, events), duration_s=310, seed=seed)
    with tempfile.TemporaryDirectory() as out:
        return simulate(scenario, out, hosts=hosts, jobs=1, record="light")


def draws(args):
    seeds = range(args.first_seed, args.first_seed + args.draws)
    summaries = in_parallel(simulated, [(args.base, args.hosts, seed) for seed in seeds], args.jobs)
    print("| seed | promises broken | longest spell, s | kWh curtailed |\n|---|---|---|---|")
    for seed, summary in zip(seeds, summaries, strict=True):
        broken = ", ".join(name for name, promise in summary["promises"].items() if not promise["kept"])
        print(f"| {seed} | {broken or 'none'} | {summary['recovery_s']} | {summary['curtailed_kwh']:.1f} |", flush=True)


def outages(record):
    """For each host, the spans of ticks in which none of its controllers reported."""
    hosts, ids = record.hosts(), record.scenario.devices.id
    running = np.zeros((record.scenario.ticks, hosts.max() + 1), bool)
    for region in record.regions():
        own = hosts[ids.searchsorted(region.devices.id)]
        for block in record.blocks(region):
            at, rows = np.nonzero(block.running)
            running[block.first_tick + at, own[rows]] = True
    edges = np.diff(running, axis=0, prepend=True, append=True)
    return {host: np.flatnonzero(edges[:, host]).reshape(-1, 2).tolist() for host in np.flatnonzero(edges.any(axis=0))}


def print_waves(what, ticks):
    """Changes less than 10 s apart are one wave."""
    times_s = np.sort(ticks) / TICKS_PER_S
    for wave in np.split(times_s, np.flatnonzero(np.diff(times_s) >= 10) + 1) if len(times_s) else ():
        print(f"{len(wave):>6} {what} from {wave[0]} to {wave[-1]} s, half of them by {np.median(wave):.1f} s")


def faults(args):
    """The audit learns partitions by itself. Told of a kill or a wipe, it also demands new epochs and the records."""
    record, changes = Record(args.record), defaultdict(list)
    hosts, names = record.hosts(), record.scenario.devices.name
    for host, spans in outages(record).items():
        kind = "wipe" if host in args.wiped else "kill" if host in args.killed else None
        for start, end in spans:
            changes[f"hosts stopped ({kind or 'unplanned'})"].append(start)
            changes[f"hosts came back ({kind or 'unplanned'})"] += [end] * (end < record.scenario.ticks)
            if kind:
                times = {"at_s": start / TICKS_PER_S, "down_s": (end - start) / TICKS_PER_S}
                devices = names[hosts == host].tolist()
                append_event(args.record, {"kind": kind, "hosts": [int(host)], "devices": devices, **times})
    for link in host_links(record.hearing()):
        changes[f"links between hosts {'healed' if link.up else 'fell silent'}"].append(link.tick)
    for what, ticks in changes.items():
        print_waves(what, ticks)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("scenario")
    command.add_argument("drill", choices=("durability", "cloud-and-step"))
    command.add_argument("folder", type=Path)
    command.add_argument("--base", default="cloud", help="the scenario that gives the tables")
    command.set_defaults(main=write)
    command = commands.add_parser("faults")
    command.add_argument("record", type=Path)
    for name in ("--killed", "--wiped"):
        command.add_argument(
            name, type=int, nargs="+", default=[], metavar="HOST", help="added to the record; give once"
        )
    command.set_defaults(main=faults)
    command = commands.add_parser("simulate")
    command.add_argument("--draws", type=int, default=10, help="how many choices of the hosts that are struck")
    command.add_argument("--first-seed", type=int, default=1)
    command.add_argument("--hosts", type=int, default=96)
    command.add_argument("--base", default="cloud", help="the scenario that gives the tables")
    command.add_argument("--jobs", type=int, help="processes (default: one for each core)")
    command.set_defaults(main=draws)
    arguments = parser.parse_args()
    arguments.main(arguments)
