"""How much of three allowances of the audit real runs use: an ordered band, a new group, a bus thrown across the band.

python benchmarks/trials/audit_allowances.py 9910000 60
"""

import sys
import tempfile
from dataclasses import replace

import numpy as np

from fairvolt.audit.durability import orders
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.faults import HOSTS
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.events import with_events
from fairvolt.simulation.simulate import simulate
from fairvolt.units import TICKS_PER_S

_MOST_DEVICES = 1500


def noting_slack(check, longest):
    def checked(self, stretch, order):
        check(self, stretch, order)
        longest[0] = max(longest[0], (stretch.ticks[-1] - order.slack_since.min()) / TICKS_PER_S)

    return checked


def run(scenario):
    with tempfile.TemporaryDirectory() as folder:
        return simulate(scenario, folder, hosts=HOSTS, jobs=1, record="light")


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    orders.Orders._check_band = noting_slack(orders.Orders._check_band, longest_s := [0.0])
    for seed in range(first, first + count):
        scenario = draw_case(seed, "brief", None, Wishes(("real-meters",) * (seed % 2))).scenario
        if len(scenario.devices) > _MOST_DEVICES:
            continue
        summary, longest_s[0] = run(scenario), 0.0
        verdicts, state = summary["verdict_group_ticks"], summary["promises"]["voltage"]["state"]
        zone = scenario.zones[np.bincount(scenario.devices.zone).argmax()]
        order = {"at_s": 10, "kind": "order", "order": "band", "zone": zone, "band_pu": [0.96, 1.04]}
        events = sorted([*scenario.events, *with_events(scenario, [order]).events], key=lambda event: event.at_s)
        run(replace(scenario, events=tuple(replace(event, number=at) for at, event in enumerate(events))))
        thrown = state == "excused" and not verdicts
        print(seed, f"band {longest_s[0]:.0f} s, new group {verdicts.get('new group', 0)} ticks, {thrown=}", flush=True)
