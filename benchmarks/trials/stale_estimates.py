"""Campaign cases with exact settings, and with each box's estimates as far off as an edition may leave them.

python benchmarks/trials/stale_estimates.py FAMILY FIRST_SEED SEEDS
"""

import sys
from unittest.mock import patch

import numpy as np

import fairvolt
from fairvolt.cluster.box_editions import ESTIMATES
from fairvolt.commissioning.commission import commission
from fairvolt.launch.campaign.draw import draw_case


def stale(scenario):
    fleet, dice = commission(scenario), np.random.default_rng(scenario.seed)
    for name in ESTIMATES:
        values = fleet.settings[name]
        shares = dice.uniform(0.97, 1.03, len(values)).reshape(-1, *[1] * (values.ndim - 1))
        fleet.settings[name] = values * shares if values.dtype.kind == "f" else np.rint(values * shares)
    return fleet


def figures(scenario):
    summary = fairvolt.simulate(scenario, jobs=1, record="light").summary
    broken = sum(not each["kept"] for each in summary["promises"].values())
    return broken, summary["recovery_s"] or 0, summary["out_of_band_bus_s"], summary["curtailed_kwh"]


if __name__ == "__main__":
    family, first, count = sys.argv[1], *map(int, sys.argv[2:])
    for seed in range(first, first + count):
        if len((scenario := draw_case(seed, family).scenario).devices) <= 400:
            exact = figures(scenario)
            with patch("fairvolt.simulation.simulate.commission", stale):
                print(family, seed, *exact, *figures(scenario), flush=True)
