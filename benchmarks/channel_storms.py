"""A rule on a shared channel: the load of the air, what `validate` predicted, and what became of the promises.

python benchmarks/channel_storms.py fsk150 noon big-zone
"""

import time

from arguments import arguments

import fairvolt
from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario

HEADINGS = "scenario, channel, median load, worst, predicted, longest spell, fair, broken, wall time"


def row(name, channel):
    scenario, began_s = with_channel(load_scenario(name), channel), time.monotonic()
    summary = fairvolt.simulate(scenario, record="light").summary
    predicted = airtime(scenario).share
    loads = [f"{share:,.0%}" for share in (summary["air_load_median"], summary["air_load_worst"], predicted)]
    broken = ", ".join(name for name, promise in summary["promises"].items() if not promise["kept"]) or "none"
    outcome = f"{summary['recovery_s']} s", f"{summary['fair_share']:.0%}", broken
    return [name, channel, *loads, *outcome, f"{time.monotonic() - began_s:.0f} s"]


if __name__ == "__main__":
    asked = arguments(__doc__, channel=..., scenarios=["noon", "big-zone"])
    print(*HEADINGS.split(", "), sep=" | ")
    for each in asked.scenarios:
        print(*row(each, asked.channel), sep=" | ", flush=True)
