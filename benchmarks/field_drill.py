"""Drills for separate machines: their scenarios, when their faults really struck, and two ways to run one here.

python benchmarks/field_drill.py scenario cloud-and-step DIR
python benchmarks/field_drill.py faults RECORD --killed 3 8 9 --wiped 4
python benchmarks/field_drill.py simulate --draws 40
python benchmarks/field_drill.py run DIR
"""

import argparse
import random
import subprocess
import tempfile
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import numpy as np
from one_machine import FAIRVOLT, one_machine

from fairvolt.audit.groups.hearing import host_links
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
CUT_S, SECOND_CUT_S, KILL_S, BACK_S = 70, 150, 204, 244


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


def draw_hosts(hosts, seed):
    """The half that is cut off first, the tenth that is cut off next, and the tenth that loses power."""
    chance = random.Random(seed)
    half, struck = chance.sample(range(hosts), hosts // 2), chance.sample(range(hosts), 2 * round(hosts / 10))
    return half, struck[::2], struck[1::2]


def scripted(base, hosts, seed):
    """`cloud-and-step` with its faults as events. The seed also draws the hosts that each strikes."""
    scenario, (half, tenth, killed) = load_scenario(base), draw_hosts(hosts, seed)
    names, host_of = scenario.devices.name, place(scenario, hosts)
    events = [
        CLOUD,
        {"at_s": CUT_S, "kind": "partition", "devices": names[np.isin(host_of, half)].tolist()},
        {"at_s": SECOND_CUT_S, "kind": "heal"},
        {"at_s": SECOND_CUT_S + 0.1, "kind": "partition", "devices": names[np.isin(host_of, tenth)].tolist()},
        {"at_s": KILL_S, "kind": "kill", "hosts": killed, "down_s": BACK_S - KILL_S},
        *STEP,
        {"at_s": BACK_S, "kind": "heal"},
    ]
    return replace(with_events(scenario, events), duration_s=310, seed=seed)


def simulated(case):
    with tempfile.TemporaryDirectory() as out:
        return simulate(scripted(*case), out, hosts=case[1], jobs=1, record="light")


def write_scripted(args):
    write_scenario(scripted(args.base, args.hosts, args.seed), args.folder)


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


def strike(machine, killed):
    """Subnet 127.1.N holds the hosts of the first cut if N is odd, and those of the second if N is 2 or more."""
    origin_s, subnets = machine.origin_s(), [f"127.1.{number}.0/24" for number in range(4)]

    def wait_until(at_s):
        time.sleep(max(origin_s + at_s - time.monotonic(), 0))

    wait_until(CUT_S)
    machine.route("add", subnets[::2], subnets[1::2])
    wait_until(SECOND_CUT_S)
    machine.route("del", subnets[::2], subnets[1::2])
    machine.route("add", subnets[:2], subnets[2:])
    wait_until(KILL_S)
    for host in killed:
        machine.processes["host", host].kill()
    wait_until(BACK_S)
    machine.route("del", subnets[:2], subnets[2:])
    for host in killed:
        machine.processes["host", host].wait()
        machine.start("host", host)


def run(args):
    """`cloud-and-step` with real processes on this machine. A seed strikes the same hosts as in virtual time."""
    folder, record, (half, tenth, killed) = args.folder, args.folder / "record", draw_hosts(args.hosts, args.seed)
    folder.mkdir(parents=True)
    write(argparse.Namespace(drill="cloud-and-step", base=args.base, folder=folder / "drill"))
    places = [f"--grid=127.0.0.1:{7000 + grid}" for grid in range(args.grids)]
    places += [f"--host=127.1.{(host in half) + 2 * (host in tenth)}.1:{8000 + host}" for host in range(args.hosts)]
    options = f"--seed={args.seed}", f"--out={folder / 'cluster'}", *places
    subprocess.run([FAIRVOLT, "prepare", folder / "drill", *options], check=True)
    with one_machine(folder) as machine:
        for host in range(args.hosts):
            machine.start("host", host)
        for grid in range(args.grids):
            machine.start("grid", grid, "--out", record)
        strike(machine, killed)
        for grid in range(args.grids):
            machine.processes["grid", grid].wait()
    faults(argparse.Namespace(record=record, killed=killed, wiped=[]))
    subprocess.run([FAIRVOLT, "bench", "--logs", folder / "logs"], check=True)
    raise SystemExit(subprocess.run([FAIRVOLT, "check", record]).returncode)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("scenario")
    command.add_argument("drill", choices=("durability", "cloud-and-step"))
    command.add_argument("folder", type=Path)
    command.add_argument("--base", default="cloud", help="the scenario that gives the tables")
    command.set_defaults(main=write)
    command = commands.add_parser("scripted", help="with its faults in the scenario, for `fairvolt run --hosts N`")
    command.add_argument("folder", type=Path)
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--hosts", type=int, default=1000)
    command.add_argument("--base", default="cloud", help="the scenario that gives the tables")
    command.set_defaults(main=write_scripted)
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
    command = commands.add_parser("run")
    command.add_argument("folder", type=Path, help="a new one, for the record and the logs")
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--hosts", type=int, default=96)
    command.add_argument("--grids", type=int, default=4)
    command.add_argument("--base", default="cloud", help="the scenario that gives the tables")
    command.set_defaults(main=run)
    arguments = parser.parse_args()
    arguments.main(arguments)
