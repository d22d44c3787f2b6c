"""Which links churn has down. No record stores that: it is a SplitMix64 hash of the seed, the link and the time."""

import zlib

import numpy as np

from .world import ticks

PERIOD_TICKS = 300
GOLDEN = 0x9E3779B97F4A7C15


def scrambled(x):
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        x = (x ^ x >> np.uint64(shift)) * np.uint64(factor)
    return x


class Churn:
    """Of the links between these devices. Each tosses for an outage every 30 s, at its own phase."""

    def __init__(self, world, a, b):
        self._shares = [(0, np.full(len(a), float(world.settings["radio"]["churn_per_min"])))]
        for event in (event for event in world.of_kind("radio") if "churn_per_min" in event):
            hit = world.selected(event)[1]
            share = np.where(hit[a] | hit[b], event["churn_per_min"], self._shares[-1][1])
            self._shares.append((ticks(event["at_s"]), share))
        self.happens = any(share.any() for _, share in self._shares)
        ids = world.devices.fleet_row.to_numpy(np.uint64)
        if self.happens and len(set(ids)) < len(ids):
            raise NotImplementedError("under churn the independent check knows no installed devices")
        link = np.minimum(ids[a], ids[b]) << np.uint64(32) | np.maximum(ids[a], ids[b])
        salt = ((world.settings["seed"] << 32) + zlib.crc32(b"churn")) * GOLDEN % 2**64
        self._key = scrambled(scrambled(link + np.uint64(1)) ^ np.uint64(salt))

    def down(self, tick):
        period = (np.uint64(tick + PERIOD_TICKS) - self._key % np.uint64(PERIOD_TICKS)) // np.uint64(PERIOD_TICKS)
        toss = (scrambled(self._key + period * np.uint64(GOLDEN)) >> np.uint64(11)) / 2**53
        return toss < next(share for since, share in reversed(self._shares) if since <= tick) / 2
