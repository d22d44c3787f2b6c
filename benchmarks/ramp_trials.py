"""Seeded runs in virtual time, held to the ramp by a judge that shares no code with the audit.

python benchmarks/ramp_trials.py KIND [--first SEED] [--count N] [--jobs N]

streets    limits, pauses, outages, own curves, `most_spill` and faults on a weak street; odd seeds add late commands
schedules  the fault schedules of hosts, in which most devices are thrown between their limits
a family   a campaign's scenarios, with limits and a pause added
"""

import argparse
import random
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from rigs.drills.ramp_judge import RampJudge
from rigs.drills.ramp_trials import drawn_street, judged, order
from rigs.drills.schedules import ClientSchedule, Schedule

from fairvolt.launch.campaign import FAMILIES
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.events import with_events

Outcome = tuple[list[str], Counter[str]]


def schedule(seed: int) -> Outcome:
    drawn = (ClientSchedule if seed % 2 else Schedule)(seed)
    judge, grid, own_judge = RampJudge(drawn.scenario), drawn.drill.grid, drawn.drill.judge
    grid._sink = lambda block: (judge.see_block(block), own_judge.see_block(block))
    drawn.run()
    return judge.breaches(), judge.seen + Counter({f"refused: {why}": count for why, count in grid.refused.items()})


def campaign_case(family: str, seed: int) -> Outcome:
    left_out = ("hours",) if family == "as-built" else ()
    world, pick = draw_case(seed, family, wishes=Wishes(left_out=left_out)).scenario, random.Random(seed)
    orders = [
        order(pick.uniform(1, world.duration_s - 20), kind, zone=zone, for_s=pick.choice((10, 30)), **terms)
        for zone in world.zones[:4]
        for kind, terms in (("limit", {"share": 0.7}), ("limit", {"share": pick.random()}), ("pause", {}))
    ]
    events = sorted((*world.events, *with_events(world, orders).events), key=lambda each: each.at_s)
    return judged(replace(world, events=tuple(replace(each, number=n) for n, each in enumerate(events))))


def outcome(kind: str, seed: int) -> Outcome:
    try:
        if kind == "streets":
            return judged(drawn_street(seed), late_share=0.1 * (seed % 2))
        return schedule(seed) if kind == "schedules" else campaign_case(kind, seed)
    except Exception as error:
        return [repr(error)], Counter()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=("streets", "schedules", *FAMILIES))
    parser.add_argument("--first", type=int, default=0, help="seed")
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--jobs", type=int)
    args = parser.parse_args()
    began_s, failures, totals, seeds = time.monotonic(), 0, Counter[str](), range(args.first, args.first + args.count)
    with ProcessPoolExecutor(args.jobs) as pool:
        for seed, (found, seen) in zip(seeds, pool.map(partial(outcome, args.kind), seeds), strict=True):
            failures, totals = failures + bool(found), totals + seen
            for line in found:
                print(f"seed {seed}: {line}", flush=True)
    for name, count in sorted(totals.items()):
        print(f"{count:>14,}  {name}")
    print(f"{failures} of {args.count:,} failed, in {time.monotonic() - began_s:.0f} s")
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
