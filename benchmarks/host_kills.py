"""Real SIGKILLs and SIGSTOPs of hosts at the cloud's peak, each with changes in flight.

python benchmarks/host_kills.py OUT [--faults 210] [--gap 2] [--devices 11400] [--hosts 6]
"""

import argparse
import random
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt.audit.results.summary import print_table
from fairvolt.cluster.launcher.run import Options, run
from fairvolt.commissioning.placement import place
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario

PEAK_S, CALM_S = 150, 40


def stormy(cloud: Scenario, host_of: np.ndarray, faults: int, gap_s: float) -> Scenario:
    """Of ten faults, six are kills, three are freezes, and one is a kill that also erases the host's disk."""
    pick, tables, victim = random.Random(cloud.seed), [], -1
    names = cloud.devices.name
    for number in range(faults):
        at_s = PEAK_S + gap_s * number
        victim = pick.choice([host for host in range(host_of.max() + 1) if host != victim])
        kind = "wipe" if number % 10 == 9 else "freeze" if number % 3 == 1 else "kill"
        tables.append({"at_s": at_s, "kind": kind, "hosts": [victim], "down_s": pick.choice((0.2, 0.5, 1.0, 2.5))})
        owned = pick.sample(np.flatnonzero(host_of == victim).tolist(), 4)
        neighbors = [int(pick.choice(cloud.links[:, ::-1][cloud.links == row])) for row in owned[:2]]
        for row in owned + neighbors:
            change = pick.choice(
                [{"kind": "capacity", "scale": scale} for scale in (0.5, 0.8, 1.2)] + [{"kind": "retire"}]
            )
            tables.append({"at_s": round(at_s - pick.uniform(0, 1.2), 1), "devices": [names[row]], **change})
    storm = replace(cloud, duration_s=PEAK_S + gap_s * faults + CALM_S)
    events = sorted((*cloud.events, *with_events(storm, tables).events), key=lambda event: event.at_s)
    return replace(storm, events=tuple(replace(event, number=number) for number, event in enumerate(events)))


def report_returns(record: Record, host_of: np.ndarray) -> None:
    """How soon a restarted host's controllers all command, and whether they then agree with their zones."""
    faults = [event for event in record.scenario.events if "hosts" in event.fields]
    ticks, hosts = record.scenario.ticks, host_of.max() + 1
    absent, astray, acting = np.zeros((3, ticks, hosts), int)
    for region in record.regions():
        on_host = np.eye(hosts, dtype=np.float32)[host_of[region.devices.id]]
        for block in record.blocks(region):
            span, live = slice(block.first_tick, block.first_tick + len(block)), block.command_age_ticks <= 5
            off = np.zeros_like(live)
            for zone in np.unique(region.devices.zone):
                inside = region.devices.zone == zone
                ratio = block.ratio[:, inside]
                off[:, inside] = abs(ratio - np.median(ratio, axis=1, keepdims=True)) > 0.02
            for total, flags in ((absent, ~live), (astray, off & live), (acting, live)):
                total[span] += ((flags & block.enrolled) @ on_host).astype(int)
    waits_s, own, others = [], [], []
    for fault in [fault for fault in faults if fault.kind != "freeze"]:
        (host,), back = fault.fields["hosts"], fault.tick + round(fault.fields["down_s"] * 10)
        again = min((f.tick for f in faults if f.tick > fault.tick and host in f.fields["hosts"]), default=ticks)
        if again - back > 30:
            first = max(back, fault.tick + 7)  # by then its last commands no longer count as live
            waits_s.append((first - back + np.argmax(np.r_[absent[first:, host] == 0, True])) / 10)
            later, rest = back + 30, np.arange(hosts) != host
            own.append(astray[later, host] / acting[later, host])
            others.append(astray[later, rest].sum() / acting[later, rest].sum())
    median, most = np.percentile(waits_s, [50, 100])
    print(f"{len(waits_s)} restarts: all of the host's controllers command after {median:.1f} s, at most {most:.1f} s")
    print(
        f"after 3 s, over 0.02 from their zone's ratio: {np.mean(own):.1%} of them, {np.mean(others):.1%} of the rest"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--faults", type=int, default=210)
    parser.add_argument("--gap", type=float, default=2.0, help="seconds between faults")
    parser.add_argument("--devices", type=int, default=11_400)
    parser.add_argument("--hosts", type=int, default=6)
    parser.add_argument("--control", default=DEFAULT_RULE)
    args = parser.parse_args()
    cloud = load_scenario(f"cloud:{args.devices}")
    host_of = place(cloud, args.hosts)
    scenario = stormy(cloud, host_of, args.faults, args.gap)
    summary = run(scenario, args.out, Options(args.control, args.hosts, quiet=True))
    print_table(summary)
    record = Record(args.out)
    print("faults:", dict(Counter(event.kind for event in record.scenario.events if "hosts" in event.fields)))
    answers = Counter(line["status"] for line in record.requests())
    print("requests:", dict(answers))
    report_returns(record, host_of)
    kept = all(summary["promises"][name]["kept"] for name in ("safety", "durability"))
    return int(not kept or answers["acknowledged"] < answers["sent"])


if __name__ == "__main__":
    sys.exit(main())
