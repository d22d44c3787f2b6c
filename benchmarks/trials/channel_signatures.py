"""What a signature on every frame would cost on fsk150, against the 20 bytes of header and tag that agents send.

python -m benchmarks.trials.channel_signatures 8801 noon big-zone
"""

from dataclasses import replace

from arguments import arguments

import fairvolt
from fairvolt.scenario.channels import CHANNELS
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario

WRAPPING_BYTES = {"tag": 20, "signature": 76}
FSK150 = CHANNELS["fsk150"]


def row(name, seed, proof):
    CHANNELS["fsk150"] = replace(FSK150, added_bytes=FSK150.added_bytes + WRAPPING_BYTES[proof])
    scenario = with_channel(load_scenario(name), "fsk150")
    meters = replace(scenario.inverters, poll_s=1.0, lag_s=2.0, dead_s=0.5, step_pu=0.0004)
    summary = fairvolt.simulate(replace(scenario, inverters=meters, seed=seed), record="light", jobs=1).summary
    loads = [f"{summary[key]:.0%}" for key in ("air_load_median", "air_load_worst", "air_load_worst_second")]
    broken = ", ".join(name for name, promise in summary["promises"].items() if not promise["kept"]) or "none"
    return [name, seed, proof, *loads, summary["recovery_s"], summary["time_to_fair_s"], broken]


if __name__ == "__main__":
    asked = arguments(__doc__, seed=8801, scenarios=["noon", "big-zone"])
    print("scenario | seed | proof | median load | worst | worst second | longest spell, s | fair after, s | broken")
    for each in asked.scenarios:
        for proof in WRAPPING_BYTES:
            print(*row(each, asked.seed, proof), sep=" | ", flush=True)
