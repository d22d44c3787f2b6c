"""The voltage verdicts of a run, each for as long as it stood."""

from collections import Counter
from dataclasses import dataclass, replace
from typing import Annotated

import numpy as np

from fairvolt.audit.voltage.overdue import CONFLICT
from fairvolt.compiled import Flags, Floats, Indices, array_of, kernel
from fairvolt.units import Array

_MAX_OF_A_KIND = 200  # right ones, and wrong ones
_JOINED_WITHIN_S = 2.0


# A bus at its furthest out of band. One that is not yet overdue may be so later, and then this counts too.
_WORST = np.dtype([("bus", int), ("v_pu", float), ("t_s", float), ("overdue", bool)])
_Worsts = Annotated[Array, array_of(_WORST)]
_GivenWorsts = Annotated[Array, array_of(_WORST, read_only=True)]


def out_of_band(buses: Array, v_pu: Array, t_s: float, overdue: Array) -> Array:
    """For `Ruling.out`, at one tick. `buses` ascend and include the `overdue`; `v_pu` is of every bus."""
    out = np.empty(len(buses), _WORST)
    _note(buses, v_pu, t_s, overdue, np.zeros(len(v_pu), bool), out)
    return out


@dataclass
class Ruling:
    verdict: str
    right: bool
    zone: str
    group: str  # its first device
    from_s: float
    to_s: float
    out: Array  # of _WORST: the group's buses that were out of band meanwhile, in ascending order
    bus_names: Array  # of the whole region
    held_by: str  # the source or regulator, if the verdict is "held upstream"
    cut_off: bool  # these two as in `Enough`
    enough_with: tuple[str, ...]
    high: bool  # its buses are above the band
    added_up: bool  # it is for short spells alone

    @property
    def worst_first(self) -> Array:
        """The buses that it has been passed on."""
        own = self.out[self.out["overdue"]]
        return own[np.argsort(-own["v_pu"] if self.high else own["v_pu"], kind="stable")]


class Rulings:
    def __init__(self) -> None:
        self.listed: list[Ruling] = []
        self.left_out = False  # whether any ruling is not listed
        self._latest: dict[tuple, int] = {}
        self._kinds: Counter[bool] = Counter()

    def add(self, new: Ruling) -> None:
        """It takes in the one that it continues. Once listed, none is changed."""
        key = new.verdict, new.right, new.zone, new.group, new.high, new.cut_off, new.enough_with
        place = self._latest.get(key)
        if place is not None and new.from_s - self.listed[place].to_s < _JOINED_WITHIN_S:
            old = self.listed[place]
            new.from_s, new.out = old.from_s, _worst_of_both(old.out, new.out, 1 if new.high else -1)
            new.held_by, new.added_up = old.held_by or new.held_by, old.added_up and new.added_up
            self.listed[place] = new
        elif self._kinds[new.right] < _MAX_OF_A_KIND:
            self._kinds[new.right] += 1
            self._latest[key] = len(self.listed)
            self.listed.append(new)
        else:
            self.left_out = True

    def overturn_conflicts(self, zone: str, from_s: float) -> None:
        """These stood only on the condition that their buses came back."""
        for place, ruling in enumerate(self.listed):
            if (ruling.verdict, ruling.zone) == (CONFLICT, zone) and ruling.to_s > from_s:
                self.listed[place] = replace(ruling, right=False)


def _worst_of_both(old: Array, new: Array, way: int) -> Array:
    both = np.empty(len(old) + len(new), _WORST)
    return both[: _merge(old, new, way, both)]


@kernel
def _note(buses: Indices, v_pu: Floats, t_s: float, overdue: Indices, is_overdue: Flags, out: _Worsts) -> None:
    for bus in overdue:
        is_overdue[bus] = True
    for at, bus in enumerate(buses):
        out[at]["bus"], out[at]["v_pu"], out[at]["t_s"], out[at]["overdue"] = bus, v_pu[bus], t_s, is_overdue[bus]


@kernel
def _merge(old: _GivenWorsts, new: _GivenWorsts, way: int, both: _Worsts) -> int:
    kept = count = 0
    for each in new:
        while kept < len(old) and old[kept]["bus"] < each["bus"]:
            both[count], kept, count = old[kept], kept + 1, count + 1
        both[count] = each
        if kept < len(old) and old[kept]["bus"] == each["bus"]:
            if not way * each["v_pu"] > way * old[kept]["v_pu"]:
                both[count] = old[kept]
            both[count]["overdue"], kept = old[kept]["overdue"] | each["overdue"], kept + 1
        count += 1
    for each in old[kept:]:
        both[count], count = each, count + 1
    return count
