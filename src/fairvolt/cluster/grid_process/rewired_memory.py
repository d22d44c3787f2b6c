"""Inverters' memory is saved by region and row. New wires may put a device in another region or row."""

import numpy as np

from fairvolt.grid.lasting import Memory
from fairvolt.grid.nameplates import Saved
from fairvolt.units import Array

_CURVES = "terminals.curve"
_OF_DEVICES = ("terminals.", "trips.")


def rearranged(found: Saved, fresh: Saved) -> Saved:
    """`found`, in the rows of `fresh`. Regulators keep their memory if there are as many as before."""
    before, now = _regions(found.memory), _regions(fresh.memory)
    ids, fresh_ids = found.nameplates["device"], fresh.nameplates["device"]
    if not before or (before == now and np.array_equal(ids, fresh_ids)):
        return found._replace(memory=_fitting(found.memory, fresh.memory))
    _, theirs, ours = np.intersect1d(ids, fresh_ids, return_indices=True)
    memory, first = _fitting(found.memory, fresh.memory), next(iter(now))
    for name in (key.removeprefix(first) for key in fresh.memory if key.removeprefix(first).startswith(_OF_DEVICES)):
        if all(prefix + name in found.memory for prefix in before):
            values = _joined(fresh.memory, now, name)
            values[..., ours] = _joined(found.memory, before, name)[..., theirs]
            parts = np.split(values, np.cumsum([*now.values()])[:-1], axis=-1)
            memory |= {prefix + name: part for prefix, part in zip(now, parts, strict=True)}
    return found._replace(memory=memory)


def _regions(memory: Memory) -> dict[str, int]:
    """The prefix of each, in order, and its number of devices."""
    return {key.removesuffix(_CURVES): values.shape[-1] for key, values in memory.items() if key.endswith(_CURVES)}


def _joined(memory: Memory, regions: dict[str, int], name: str) -> Array:
    return np.concatenate([memory[prefix + name] for prefix in regions], axis=-1)


def _fitting(memory: Memory, fresh: Memory) -> Memory:
    def fits(key: str) -> bool:
        return key.partition(".")[2].startswith(_OF_DEVICES) or fresh[key].shape == memory[key].shape

    return {key: memory[key] for key in fresh if key in memory and fits(key)}
