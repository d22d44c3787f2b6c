"""Agents' registry on a shared channel, in virtual time: all start at once, are re-rated, and lose every message.

The boxes stand as densely as on one of Harrowmere's feeders. `turns` 0 takes their shared budget away.
"""

import sys
from pathlib import Path

import numpy as np
from arguments import arguments

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from rigs.drills.channel import ChannelStreet, feeder

NOTE_BYTES = 400


def measure(street, limit_s):
    def until(name, reached):
        times_s = street.times_s(reached, limit_s)
        spread = " / ".join(f"{each:.1f}" for each in np.quantile(times_s, [0.5, 0.9, 1], method="higher"))
        load = street.load(min(times_s.max(), limit_s))
        print(f"{name}: {spread} s; {np.isinf(times_s).sum()} never; load {load:.0%}", flush=True)

    def during(name, seconds):
        street.run(seconds)
        print(f"{name}: load {street.load(seconds):.1%}", flush=True)

    def start(name, devices):
        for device in devices:
            street.restart(device)
        until(f"{name}, may act", street.may_act)
        until("  then answers", street.has_answered)

    def order(name, devices, kind, **fields):
        for device in devices:
            street.order(device, kind, **fields)
        until(name, street.has_answered)

    print("times are the median / 90% / last; loads are at the worst place")
    start("first start", [])
    during("  next minute", 60)
    order("all asked to engage", street.devices, "engage")
    order("all store their probes", street.devices, "note", note=bytes(NOTE_BYTES), engaged=True)
    order("all re-rated", street.devices, "capacity", scale=0.9)
    start("all restart", street.devices)
    for _ in range(3):
        during("  next minute", 60)
    order("one re-rated", [len(street.devices) // 2], "capacity", scale=0.9)
    start("one restarts", [len(street.devices) // 3])
    during("  next minute", 60)
    for loss, seconds in ((0.2, 60), (0.6, 60), (1, 60), (0.2, 10), (0.2, 20)):
        street.lose(loss)
        during(f"{seconds} s at loss {loss}", seconds)
    order("all released", street.devices, "release")


if __name__ == "__main__":
    asked = arguments(__doc__, boxes=60, channel="fsk150", seed=1, turns=1, limit_s=300)
    world = feeder(asked.boxes, asked.channel, asked.seed)
    measure(ChannelStreet(world, bool(asked.turns)), asked.limit_s)
