"""How long `fairvolt limit --all` takes to be in force, on real hosts with real meters.

The time runs from the start of the command until the last roof gives within 2% of its kw of the limit, by the record.
Other options, such as --hosts, --grids and --channel, go to `fairvolt run`.
"""

import argparse
import json
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
from order_drill import FAIRVOLT, wait_until

from fairvolt.operator.client import Client
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.units import SOLAR, TICKS_PER_S
from fairvolt.wire.folder import ClusterFolder

SHARES, FIRST_S, GAP_S, TOLERANCE = (0.4, 0.7, 0.1), 20, 30, 0.02
REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}


def give(share, out, device):
    """Returns the tick at which the command began."""
    tick, began_s = Client(ClusterFolder(out / "cluster")).status(device)["tick"], time.monotonic()
    words = ["limit", str(share), "--all", "--for", "5m", "--json", "--cluster", out]
    answers = [*map(json.loads, subprocess.run([*FAIRVOLT, *words], stdout=subprocess.PIPE).stdout.splitlines())]
    acknowledged = sum(answer["status"] == "acknowledged" for answer in answers)
    print(f"{share:.0%}: {acknowledged} of {len(answers)} zones acknowledged in {time.monotonic() - began_s:.1f} s")
    return tick


def delays_s(record, share, ticks):
    """For each roof: until its limit began to move, and until its output was there for good."""
    moved, arrived = [], []
    for region in record.regions():
        roofs, blocks = region.devices.kind == SOLAR, list(record.blocks(region, only_ticks=ticks))
        at = np.concatenate([block.first_tick + np.arange(len(block)) for block in blocks]) - ticks[0]
        depth, kw = (
            np.concatenate([getattr(each, name)[:, roofs] for each in blocks]) for name in ("limit_depth", "p_kw")
        )
        is_still, is_off = abs(depth - depth[0]) < 1e-3, kw > (share + TOLERANCE) * region.devices.kw[roofs]
        for found, is_waiting in ((moved, is_still), (arrived, is_off | (abs(1 - depth - share) > TOLERANCE))):
            found.append(np.where(is_waiting[-1], np.inf, (is_waiting * (at[:, None] + 1)).max(axis=0)) / TICKS_PER_S)
    return np.concatenate(moved), np.concatenate(arrived)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--scenario", default="noon:150000")
    args, options = parser.parse_known_args()
    scenario, out = load_scenario(args.scenario), args.out / "record"
    inverters, duration_s = replace(scenario.inverters, **REAL_METERS), FIRST_S + GAP_S * len(SHARES)
    write_scenario(
        with_events(replace(scenario, inverters=inverters, solar=1.0, duration_s=duration_s), []), args.out / "scenario"
    )
    device, ticks = scenario.devices.name[0], []
    with subprocess.Popen(
        [*FAIRVOLT, "run", args.out / "scenario", "--out", out, "--quiet", "--no-dashboard", *options]
    ) as run:
        for turn, share in enumerate(SHARES):
            wait_until(FIRST_S + turn * GAP_S, out, device, run)
            ticks.append(give(share, out, device))
    record = Record(out)
    for share, first, end in zip(SHARES, ticks, [*ticks[1:], scenario.ticks], strict=True):
        moved_s, arrived_s = delays_s(record, share, np.arange(first, min(end, duration_s * TICKS_PER_S)))
        print(
            f"{share:.0%}: the last of {len(moved_s):,} roofs began to move after {moved_s.max():.1f} s. In force"
            f" after {np.median(arrived_s):.1f} s at the median, and {arrived_s.max():.1f} s at most"
        )
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
