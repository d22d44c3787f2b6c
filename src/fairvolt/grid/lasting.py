"""What equipment remembers by itself, such as a tap's position or a relay's timer. No restart may reset it.

A class lists such attributes in `lasting`. Each is an array, or an object with such a list of its own.
"""

from collections.abc import Iterator, Mapping

import numpy as np

from fairvolt.units import Array

Memory = dict[str, Array]

_STORED_NAMES = {"steppers": "switches", "restraints": "mark"}


def remembered(part: object, prefix: str = "") -> Memory:
    return {key: getattr(owner, name).copy() for key, owner, name in _arrays(part, prefix)}


def recall(part: object, memory: Mapping[str, Array], prefix: str = "") -> None:
    """Devices that have joined since, and whatever an earlier version did not save, stay as they are."""
    for key, owner, name in _arrays(part, prefix):
        if key in memory:
            values = getattr(owner, name).copy()
            both = slice(min(values.shape[-1], memory[key].shape[-1]))
            values[..., both] = memory[key][..., both]
            setattr(owner, name, values)


def _arrays(part: object, prefix: str) -> Iterator[tuple[str, object, str]]:
    for name in getattr(part, "lasting", ()):
        key, value = prefix + _STORED_NAMES.get(name, name.lstrip("_")), getattr(part, name)
        if isinstance(value, np.ndarray):
            yield key, part, name
        else:
            yield from _arrays(value, f"{key}.")
