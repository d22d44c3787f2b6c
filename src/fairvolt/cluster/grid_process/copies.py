"""Chooses among the copies of records that hosts hold. Each host names its newest of each device."""

import numpy as np

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH
from fairvolt.units import Array
from fairvolt.wire.recall import RECALLED


def later_copies(copies: dict[int, Array], nameplates: Array) -> dict[int, Array]:
    """By host, those that these inverters may have committed since. One of an epoch that is over, they never did."""
    (ids, order), later = np.unique(nameplates["device"], return_index=True), {}
    plates = nameplates[order]
    for host, rows in copies.items():
        now, epoch = plates.take(ids.searchsorted(rows["device"]), mode="clip"), rows["version"] // VERSIONS_PER_EPOCH
        chosen = (rows["device"] == now["device"]) & (rows["version"] > now["version"]) & (epoch >= now["epoch"])
        if chosen.any():
            later[host] = rows[chosen]
            later[host]["epoch"] = epoch[chosen]
    return later


def newest_on(count: int, hosts: list[Array]) -> Array:
    """For each device, the newest copy that so many of these hosts have reached."""
    rows = np.sort(np.concatenate([np.zeros(0, RECALLED), *hosts]), order=["device", "version"])[::-1]
    _, first, holders = np.unique(rows["device"], return_index=True, return_counts=True)
    return rows[first[holders >= count] + count - 1]


def without(copies: Array, others: Array) -> Array:
    keys = [rows["device"].astype(np.uint64) << np.uint64(32) | rows["version"] for rows in (copies, others)]
    return copies[~np.isin(keys[0], keys[1])]
