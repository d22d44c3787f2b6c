"""How many records a watermark gets right with real meters, and what it does to the promises.

    python benchmarks/watermark.py 100-139 [--channel fsk150] [--jobs 3]
    python benchmarks/watermark.py 1-3 --folder FEEDER

Each seed is one of the campaign's feeders, or that folder, with 30% of its devices on another phase than on record.
It is run with and without the order.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.summary import summarize
from fairvolt.commissioning.mistakes import with_wrong_phases
from fairvolt.commissioning.placement import place
from fairvolt.grid.network import NoPowerFlow
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import AS_DRAWN
from fairvolt.operator.wrong_records import findings
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import STEPPER
from fairvolt.wire.zones import zones_of

HOSTS = 3
REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}


def drawn(seed: int, args: argparse.Namespace) -> Scenario:
    if args.folder:
        world = replace(load_scenario(args.folder), seed=seed)
    else:
        world = draw_case(seed, args.family, wishes=AS_DRAWN.within("brief")).scenario
    if world.circuit is None:
        world = with_shuffled_records(world, args.wrong)
    elif (world.devices.recorded_bus < 0).all():
        world = with_wrong_phases(world, args.wrong)
    world = replace(world, duration_s=320.0, inverters=replace(world.inverters, **REAL_METERS))
    return with_channel(world, args.channel)


def with_shuffled_records(world: Scenario, share: float) -> Scenario:
    """Generated feeders lie apart, so `with_wrong_phases` would pile that share onto the few homes nearest another."""
    rng, bus = np.random.default_rng(world.seed), world.devices.bus.copy()
    chosen = rng.random(len(bus)) < share
    bus[chosen] = rng.permutation(bus[chosen])
    return replace(world, devices=replace(world.devices, bus=bus, recorded_bus=world.devices.bus))


def with_watermark(world: Scenario) -> Scenario:
    orders = [{"at_s": 10, "kind": "order", "order": "watermark", "zone": zone, "for_s": 300} for zone in world.zones]
    added = [replace(each, number=len(world.events) + each.number) for each in with_events(world, orders).events]
    return replace(world, events=tuple(sorted([*world.events, *added], key=lambda event: event.at_s)))


def run(world: Scenario) -> tuple[VirtualCluster, list[str]]:
    """Also returns the promises that it broke."""
    placed = place(world, HOSTS)
    cluster, auditor = VirtualCluster(world, "corridor", placed, HOSTS), Auditor(world, placed)
    RegionRun(world, cluster, auditor.feed).run()
    promises = summarize([auditor.findings()], cluster.requests(), {"mode": "simulate"})["promises"]
    return cluster, [name for name, promise in promises.items() if not promise["kept"]]


def heard_by(world: Scenario, cluster: VirtualCluster) -> dict[str, dict]:
    states = zip(world.devices.name.tolist(), map(cluster.node.core.status, world.devices.id.tolist()), strict=True)
    return {name: state["watermark"] for name, state in states if "watermark" in state}


def scored(world: Scenario, heard: dict[str, dict]) -> Counter[str]:
    devices, found = world.devices, findings(heard, zones_of(world, dict.fromkeys(range(len(world.devices)), 0)))
    true = dict(
        zip(
            devices.name.tolist(),
            map({name: number for number, name in enumerate(world.zones)}.get, world.buses.feeder[devices.bus]),
            strict=True,
        )
    )
    counts = Counter(runs=1, devices=int((devices.kind != STEPPER).sum()), listened=len(heard))
    counts.update("right" if heard[name]["zone"] == true[name] else "missed" for name in found.as_recorded)
    counts.update("right" if zone == true[name] else "wrongly listed" for name, zone in found.elsewhere.items())
    counts.update(none=len(found.in_none), undecided=len(found.undecided), unconfirmed=len(found.unconfirmed))
    return Counter({f"told to repeat: {key}": count for key, count in counts.items()}) if found.quiet_zones else counts


def trial(args: argparse.Namespace, seed: int) -> Counter[str]:
    world = drawn(seed, args)
    try:
        _, broken_anyway = run(world)
    except NoPowerFlow:
        print(seed, "has no power flow, even without the order", flush=True)
        return Counter(["no power flow"])
    cluster, broken = run(with_watermark(world))
    counts = scored(world, heard_by(world, cluster))
    counts.update(f"{name} broken only with it" for name in broken if name not in broken_anyway)
    counts.update(f"{name} broken {'either way' if name in broken else 'only without'}" for name in broken_anyway)
    print(seed, dict(counts), flush=True)
    return counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seeds", metavar="FIRST-LAST")
    parser.add_argument("--folder")
    parser.add_argument("--family", default="feeders")
    parser.add_argument("--channel")
    parser.add_argument("--wrong", type=float, default=0.3)
    parser.add_argument("--jobs", type=int, default=3)
    args = parser.parse_args()
    first, last = map(int, args.seeds.split("-"))
    with ProcessPoolExecutor(args.jobs) as pool:
        print("all", dict(sum(pool.map(partial(trial, args), range(first, last + 1)), Counter[str]())))
