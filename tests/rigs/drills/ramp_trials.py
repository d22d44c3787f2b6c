"""Seeded streets on which limits, pauses, outages, own curves and faults meet, and what a judge finds in them."""

import random
from collections import Counter
from dataclasses import replace

import numpy as np
from rigs.drills.ramp_judge import RampJudge
from rigs.grids.switched_grids import outage, with_switches
from rigs.grids.tiny_grids import fitted, tiny

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.commissioning.placement import place
from fairvolt.scenario.events import with_events
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

HOSTS, DURATION_S = 3, 90
REAL_METERS = {"poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}


def street(devices, events=(), source_pu=1.04, r_ohm=0.4, duration_s=DURATION_S, columns=(), **inverters):
    """At noon, with a device at each pole and a switch S halfway."""
    count = len(devices)
    links = [(a, b) for a in range(count) for b in range(a + 1, min(a + 4, count))]
    on_poles = [device | {"bus": row + 1} for row, device in enumerate(devices)]
    world = tiny(range(-1, count), on_poles, links=links, duration_s=duration_s, r_ohm=r_ohm, x_ohm=0.1, load_kw=1)
    world = with_switches(fitted(world, columns, **inverters), S=(count // 2, count // 2 + 1, True))
    return with_events(replace(world, source_pu=source_pu), sorted(events, key=lambda each: each["at_s"]))


def roof(kw=7.0, ramp_kw_s=0.7):
    return {"kind": "solar", "kw": kw, "kva": 1.12 * kw, "ramp_kw_s": ramp_kw_s}


def order(at_s, kind, **terms):
    return {"at_s": at_s, "kind": "order", "order": kind, "zone": "z0", **terms}


def drawn_street(seed):
    pick = random.Random(seed)
    devices = [roof(kw := pick.uniform(4, 9), kw * pick.choice((0.05, 0.1, 0.3, 0.5))) for _ in range(8)]
    for row in pick.sample(range(8), pick.randint(0, 3)):
        devices[row] |= {"kind": "battery", "kwh": pick.choice((0.1, 10))}
    quick = {"lag_s": pick.choice((0.0, 0.2, 1.0))}
    inverters = pick.choice((REAL_METERS, REAL_METERS, quick, quick, quick | {"poll_s": 0.5})) | {
        "own_curve": pick.choice(("none", "ieee1547", "ieee1547")),
        "most_spill": pick.choice((1, 1, 0.1, 0.4)),
        "takes_curve": pick.random() < 0.7,
        "vars_fade": pick.random() < 0.3,
        "trip_pu": pick.choice((0, 0, 1.1)),
        "boot_s": 3,
        "reenter_s": pick.choice((2, 15)),
        "reenter_ramp_s": pick.choice((0, 10)),
    }
    events = [event for _ in range(pick.randint(3, 9)) for event in _drawn_events(pick)]
    events += outage(at_s := pick.uniform(5, 50), at_s + pick.uniform(1, 10), "S") if pick.random() < 0.4 else ()
    if pick.random() < 0.3:
        events.append({"at_s": 0, "kind": "crash", "down_s": pick.uniform(1, 10)})
    events += [{"at_s": 0, "kind": "solar", "to": pick.choice((1, 1, 1, 1.2, 0.6, 0))}]
    wires = {"source_pu": pick.choice((0.96, 1.02, 1.04, 1.05)), "r_ohm": pick.choice((0.1, 0.3, 0.6))}
    return replace(street(devices, events, **wires, **inverters), seed=seed)


def _drawn_events(pick):
    at_s, some = round(pick.uniform(1, DURATION_S - 15), 1), [f"d{row}" for row in pick.sample(range(8), 3)]
    lasts = {"for_s": pick.choice((5, 15, 30))}
    match pick.choice(("limit", "limit", "limit", "pause", "fault", "fault", "rating", "retire", "sun", "source")):
        case "limit":
            yield order(at_s, "limit", share=pick.choice((0, 0.1, 0.4, 0.7, 0.9)), **pick.choice(({}, lasts)))
        case "pause":
            yield pick.choice((order(at_s, "pause", **lasts), order(at_s, "opt_out", member=some[0], **lasts)))
        case "fault":
            fault = {"at_s": at_s, "kind": pick.choice(("crash", "crash", "pause"))}
            yield fault | {"devices": some, "down_s": pick.choice((0.1, 1, 2.5, 5, 15))}
        case "rating":
            yield {"at_s": at_s, "kind": "capacity", "devices": some, "scale": pick.choice((0.3, 0.6, 2))}
        case "retire":
            yield {"at_s": at_s, "kind": "retire", "devices": some[:1]}
            yield {"at_s": at_s + 5, "kind": pick.choice(("enroll", "retire")), "devices": some[:2]}
        case "sun":
            yield {"at_s": at_s, "kind": "solar", "to": pick.choice((0, 0.3, 1, 1.3)), "over_s": pick.choice((0, 30))}
        case "source":
            yield {"at_s": at_s, "kind": "source", "to": pick.choice((0.96, 1.0, 1.05, 1.07))}


def judged(scenario, late_share=0.0):
    """The judge's breaches and the audit's of safety, and what there was to judge. Some commands come late."""
    hosts, pick = place(scenario, HOSTS), random.Random(scenario.seed)
    judge, auditor = RampJudge(scenario), Auditor(scenario, hosts, for_figures_only=True)
    cluster = VirtualCluster(scenario, "corridor", hosts, len(np.unique(hosts)))
    grid, later = RegionRun(scenario, cluster, lambda block: (judge.see_block(block), auditor.feed(block))).grid, {}
    while grid.tick + 1 < scenario.ticks:
        measured = grid.step()
        commands, reports = cluster.step(grid.tick, measured)
        due_tick = grid.tick + pick.randint(1, 19) * (pick.random() < late_share)
        later.setdefault(due_tick, []).append(commands.copy())
        grid.accept(np.concatenate(later.pop(grid.tick, [commands[:0]])), reports)
    grid.close()
    safety = summarize([auditor.findings()], cluster.requests(), {"mode": "simulate"})["promises"]["safety"]
    by_audit = [
        f"audit, {each['rule']}: {each['t_s']} s, {each['devices']}, {each['detail']}" for each in safety["breaches"]
    ]
    found = judge.breaches() + by_audit
    return found, judge.seen + Counter({f"refused: {why}": count for why, count in grid.refused.items()})
