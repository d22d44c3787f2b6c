"""Orders under random faults, in virtual time: the audit's breaches, and how soon each controller is under a pause."""

import argparse
from collections import Counter
from dataclasses import replace

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.commissioning.placement import place
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.signals import Why
from fairvolt.simulation.options import varied
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.workers import in_parallel

HOSTS, PAUSE_S, BACK_S, LOSS_S, RESUME_S = 5, 12, 25, 36, 55


def trial(task):
    """One host is down while one controller is given a pause. Then another loses its disk, or gets an old one."""
    name, seed, regulators, channel = task
    scenario, rng = varied(load_scenario(name), seed, regulators, channel), np.random.default_rng(seed)
    hosts, names, (down, hurt) = place(scenario, HOSTS), scenario.devices.name, rng.permutation(HOSTS)[:2]
    own = scenario.devices.zone == 0
    order = {"kind": "order", "zone": scenario.zones[0], "via": rng.choice(names[own & (hosts != down)])}
    disk = ("old", "lost")[seed % 2]
    events = [
        {"at_s": 1, "kind": "solar", "to": 1.0},
        {"at_s": 10, "kind": "kill", "hosts": [int(down)], "down_s": BACK_S - 10},
        {"at_s": PAUSE_S, "order": "pause", "id": "a", **order},
        {"at_s": LOSS_S, "kind": "crash", "devices": names[hosts == hurt].tolist(), "down_s": 1, "disk": disk},
        {"at_s": RESUME_S, "order": "resume", "ends": ["a"], **order},
    ]
    scenario, blocks = with_events(replace(scenario, duration_s=100), events), []
    RegionRun(scenario, VirtualCluster(scenario, "corridor", hosts, HOSTS), blocks.append).run()
    auditor = Auditor(scenario, hosts)
    for block in blocks:
        auditor.feed(block)
    why, kvar, v_pu = (np.concatenate([getattr(b, column) for b in blocks]) for column in ("why", "cmd_kvar", "v_pu"))
    paused_s, found = (why == Why.PAUSED).argmax(axis=0) / 10, auditor.findings()
    figures = {
        "crossing, s": found.shares.crossing_s[0],
        "until all that run are paused, s": paused_s[own & (hosts != down)].max() - PAUSE_S,
        "until all that came back are, s": paused_s[own & (hosts == down)].max() - BACK_S,
        "commanded after losing a disk": kvar[10 * LOSS_S : 10 * RESUME_S, own & (hosts == hurt)].any(axis=0).sum(),
        "in band after the resume, s": np.flatnonzero(v_pu[10 * RESUME_S :].max(axis=1) > 1.05).max(initial=0) / 10,
    }
    for tally in found.promises.values():
        for breach in tally.breaches[:1]:
            print(f"seed {seed}, {breach.t_s} s, {breach.devices[:1]}: {breach.detail}")
    return figures, {(name, rule) for name, tally in found.promises.items() for rule in tally.counts}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="noon:300")
    parser.add_argument("--seeds", type=int, nargs=2, default=(1, 20), metavar=("FIRST", "LAST"))
    parser.add_argument("--regulators")
    parser.add_argument("--channel")
    parser.add_argument("--jobs", type=int, default=2)
    args = parser.parse_args()
    seeds = range(args.seeds[0], args.seeds[1] + 1)
    tasks = [(args.scenario, seed, args.regulators, args.channel) for seed in seeds]
    figures, breaches = zip(*in_parallel(trial, tasks, args.jobs), strict=True)
    for name in figures[0]:
        print(f"{name}: median {np.median([f[name] for f in figures]):.1f}, most {max(f[name] for f in figures):.1f}")
    print("runs with a breach:", dict(Counter(rule for own in breaches for rule in own)))
    print("their seeds:", [seed for seed, own in zip(seeds, breaches, strict=True) if own])


if __name__ == "__main__":
    main()
