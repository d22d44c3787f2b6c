"""Chooses among the copies of records that hosts hold. Each host names its newest of each device."""

import numpy as np

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH
from fairvolt.units import Array
from fairvolt.wire.recall import RECALLED


def later_copies(copies: dict[int, Array], nameplates: Array) -> dict[int, Array]:
    """By host, the copies that these inverters may have committed since. None is of an epoch that is over."""
    (ids, order), later = np.unique(nameplates["device"], return_index=True), {}
    plates = nameplates[order]
    for host, rows in copies.items():
        now, epoch = plates.take(ids.searchsorted(rows["device"]), mode="clip"), rows["version"] // VERSIONS_PER_EPOCH
        chosen = (rows["device"] == now["device"]) & (rows["version"] > now["version"]) & (epoch >= now["epoch"])
        if chosen.any():
            later[host] = rows[chosen]
            later[host]["epoch"] = epoch[chosen]
    return later


def only_of(copies: dict[int, Array], host: int) -> dict[int, Array]:
    """Keeps the copies that this host has too. Any other may be from a forgotten run, and would undo later changes."""
    own = copies.get(host, np.zeros(0, RECALLED))
    return {holder: rows[np.isin(_keys(rows), _keys(own))] for holder, rows in copies.items()}


def choose(own: Array, others: list[Array], needed: int, silent: int) -> tuple[Array, Array]:
    """The later copies to commit, and the devices that must wait for a `silent` holder.

    A disk from a moment ago looks just like a crash. So a change that has the `needed` copies is committed now, and so
    is a change that the device's `own` host has lost. Any other was given up, unless the silent holder has it too.
    """

    def copied(times: int) -> Array:
        return newest_on(times, others) if times > 0 else own

    lost = _after(copied(1), own)
    taken = np.concatenate([lost, _after(copied(needed), lost)])
    unsure = _after(copied(needed - silent), taken)["device"] if silent else np.zeros(0, int)
    return taken[~np.isin(taken["device"], unsure)], unsure


def newest_on(count: int, hosts: list[Array]) -> Array:
    """For each device, the newest copy that so many of these hosts have reached."""
    rows = np.sort(np.concatenate([np.zeros(0, RECALLED), *hosts]), order=["device", "version"])[::-1]
    _, first, holders = np.unique(rows["device"], return_index=True, return_counts=True)
    return rows[first[holders >= count] + count - 1]


def _after(copies: Array, others: Array) -> Array:
    """The copies that are newer than the same device's copy among `others`."""
    _, ours, theirs = np.intersect1d(copies["device"], others["device"], return_indices=True)
    return np.delete(copies, ours[copies["version"][ours] <= others["version"][theirs]])


def _keys(copies: Array) -> Array:
    return copies["device"].astype(np.uint64) << np.uint64(32) | copies["version"]
