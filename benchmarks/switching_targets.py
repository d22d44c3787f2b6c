"""The campaign's switchings on balanced grids, with real meters: promises, news, fairness, spells and effort.

A transfer's effort is held against a run that had the new wires from the start, from 30 s after the switching.
Seeds have weather and faults too, so a miss is `shared` if that run, or one that stays on the old wires, also has it.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.commissioning.placement import place
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import SWITCHINGS, Wishes
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import SWITCHGEAR_KINDS
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import SOLAR, TICKS_PER_S

REAL_METERS = {"lag_s": 2.2, "poll_s": 1.0, "dead_s": 0.5, "step_pu": 0.00042}


def run(scenario, since_tick):
    """Its summary; its kvar, spill and sun from that tick; and when all who kept running knew of two moves."""
    hosts, blocks, known_tick = place(scenario, 3), [], np.inf
    cluster, auditor = VirtualCluster(scenario, DEFAULT_RULE, hosts, 3), Auditor(scenario, hosts=hosts)
    region, node, steady = RegionRun(scenario, cluster, blocks.append), cluster.node.core, scenario.enrolled_at_start
    steady &= [node.following.map_of(each) is not None for each in node.ids.tolist()]
    for tick in range(scenario.ticks):
        region.step()
        steady &= node.running
        if tick < known_tick and all(len(node.following.moved(each)) == 2 for each in node.ids[steady].tolist()):
            known_tick = tick
    region.grid.close()
    for block in blocks:
        auditor.feed(block)
    info = {"name": scenario.name, "control": DEFAULT_RULE, "ticks": scenario.ticks, "mode": "simulate"}
    kvar, kw, sun_kw = (
        np.concatenate([getattr(each, name) for each in blocks])[since_tick:] for name in ("q_kvar", "cmd_kw", "sun_kw")
    )
    spent = abs(kvar).sum(), -kw[:, scenario.devices.kind == SOLAR].sum(), sun_kw.sum()
    return summarize([auditor.findings()], cluster.requests(), info), spent, known_tick if steady.any() else None


def breaches(summary):
    return [f"{name}: {rule}" for name, promise in summary["promises"].items() for rule in promise["counts"]]


def met_by(summary):
    met = {
        "no promise is broken": not breaches(summary),
        "fair in 30 s": summary["time_to_fair_s"] is not None and summary["time_to_fair_s"] <= 30,
    }
    if not any(verdict["right"] for verdict in summary["verdicts"]):
        met["spells are under 5 s, where no verdict excuses one"] = summary["recovery_s"] < 5
    return met


def drawn(seed):
    return draw_case(seed, "brief", wishes=Wishes((SWITCHINGS[seed % len(SWITCHINGS)],), ("big-zone",))).scenario


def targets(channel, case):
    """For each that applies: "met", "shared" or "missed"."""
    scenario = load_scenario(case) if isinstance(case, Path) else drawn(case)
    scenario = with_channel(replace(scenario, inverters=replace(scenario.inverters, **REAL_METERS)), channel)
    live = LiveNetwork(scenario)
    live.follow(tick := live.switchgear.coming[0].tick)
    is_transfer, is_lasting = not live.wires.dead.any(), not live.switchgear.coming
    live.follow(tick if is_transfer else scenario.ticks)
    events = tuple(event for event in scenario.events if event.kind not in SWITCHGEAR_KINDS)
    on_new_wires, on_old_wires = (replace(each, events=events) for each in (live.wires.scenario, scenario))

    summary, (kvar, spill, sun), known_tick = run(scenario, since_tick := tick + 30 * TICKS_PER_S)
    met = met_by(summary)
    pairs = [] if all(met.values()) else [met_by(run(each, since_tick)[0]) for each in (on_new_wires, on_old_wires)]
    if is_transfer and known_tick is not None:
        met["all who kept running know in 10 s"] = known_tick <= tick + 10 * TICKS_PER_S
    if is_transfer and is_lasting:
        _, (due_kvar, due_spill, _), _ = run(on_new_wires, since_tick)
        met["at most 10% more kvarh"] = kvar <= 1.1 * due_kvar
        met["at most 10% more spill, or 0.5% of the sun"] = spill <= max(1.1 * due_spill, due_spill + 0.005 * sun)
    misses = {
        name: "missed" if all(pair.get(name, True) for pair in pairs) else "shared" for name in met if not met[name]
    }
    known_s = (known_tick - tick) / TICKS_PER_S if is_transfer and known_tick is not None else None
    print(
        scenario.name, known_s, summary["recovery_s"], summary["time_to_fair_s"], breaches(summary), misses, flush=True
    )
    return dict.fromkeys(met, "met") | misses


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, help="folders, in place of seeds")
    parser.add_argument("--first", type=int, default=43001)
    parser.add_argument("--count", type=int, default=50)
    parser.add_argument("--channel", default="none")
    parser.add_argument("--jobs", type=int, default=3)
    args = parser.parse_args()
    print("scenario, all know in, longest spell, time to fair, breaches, targets missed")
    with ProcessPoolExecutor(args.jobs) as pool:
        cases = args.scenarios or range(args.first, args.first + args.count)
        results = list(pool.map(partial(targets, args.channel), cases))
    for target in dict.fromkeys(name for met in results for name in met):
        judged = [met[target] for met in results if target in met]
        print(f"{target}: {judged.count('met')} of {len(judged)}, and {judged.count('shared')} of the rest are shared")
