"""A whole zone is re-rated on hosts that share a channel, 2 s before the sun breaks through.

At 100 s all of it restarts, and from 160 to 220 s every message is lost.

python -m benchmarks.trials.channel_rerating noon:1425 fsk150
"""

import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
from arguments import arguments

from fairvolt.record.read import Record
from fairvolt.scenario.earshot import Earshot, with_channel
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.signals import Why
from fairvolt.simulation.simulate import simulate

SPELL_S = 10


def loads(record):
    """At the worst place, for each spell."""
    worst = 0
    for region in record.regions():
        sent = np.zeros((round(region.duration_s / SPELL_S), 2, len(region.devices)))
        for block in record.blocks(region):
            sent[block.first_tick // (10 * SPELL_S)] += block.sent_bytes.sum(axis=0), block.transmissions.sum(axis=0)
        earshot = Earshot(region, region.radio.shared)
        worst = np.maximum(worst, [earshot.asked_s(*each).max() / SPELL_S for each in sent])
    return worst


def restart_s(record):
    waited_ticks = [
        ticks[(why == Why.WAITING).any(axis=1)]
        for region in record.regions()
        for ticks, why in record.signal(region, "why")
    ]
    return (np.concatenate(waited_ticks).max() + 1) / 10 - 101


if __name__ == "__main__":
    asked = arguments(__doc__, scenario="noon:1425", channel="fsk150", seed=1)
    world = replace(with_channel(load_scenario(asked.scenario), asked.channel), events=(), duration_s=260.0)
    zone = {"feeders": [world.zones[0]]}
    events = [
        {"at_s": 30, "kind": "capacity", "scale": 0.9, **zone},
        {"at_s": 32, "kind": "solar", "to": 1.0},
        {"at_s": 100, "kind": "crash", "down_s": 1, "disk": "kept", **zone},
        {"at_s": 160, "kind": "radio", "loss": 1.0},
        {"at_s": 220, "kind": "radio", "loss": world.radio.loss},
    ]
    with tempfile.TemporaryDirectory() as folder:
        summary = simulate(with_events(world, events), Path(folder), seed=asked.seed, jobs=1, record="full")
        record = Record(folder)
        waits_s = [line["t_s"] - 30 for line in record.requests() if line["status"] == "acknowledged"]
        print(f"{len(waits_s)} acknowledged: half in {np.median(waits_s):.1f} s, all in {max(waits_s):.1f} s")
        print(f"all command again {restart_s(record):.1f} s after their start")
        print(f"load in each {SPELL_S} s:", *(f"{load:.0%}" for load in loads(record)))
    broken = [name for name, promise in summary["promises"].items() if not promise["kept"]]
    print(f"longest spell {summary['recovery_s']} s, fair in {summary['time_to_fair_s']} s, broken: {broken}")
