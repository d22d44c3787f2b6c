"""The voltage verdicts of a run, each for as long as it stood."""

from collections import Counter
from dataclasses import dataclass, replace

import numpy as np

from fairvolt.audit.overdue import CONFLICT
from fairvolt.units import Array

_MAX_OF_A_KIND = 200  # right ones, and wrong ones
_JOINED_WITHIN_S = 2.0


# A bus at its furthest out of band. One that is not yet overdue may be so later, and then this counts too.
_WORST = np.dtype([("bus", int), ("name", object), ("v_pu", float), ("t_s", float), ("overdue", bool)])


def out_of_band(buses: Array, names: Array, v_pu: Array, t_s: float, overdue: Array) -> Array:
    """For `Ruling.out`, at one tick. `names` and `v_pu` are those of every bus."""
    out = np.empty(len(buses), _WORST)
    out["bus"], out["name"], out["v_pu"], out["t_s"] = buses, names[buses], v_pu[buses], t_s
    out["overdue"] = np.isin(buses, overdue)
    return out


@dataclass(frozen=True)
class Ruling:
    verdict: str
    right: bool
    zone: str
    group: str  # its first device
    from_s: float
    to_s: float
    out: Array  # of _WORST: the group's buses that were out of band meanwhile
    held_by: str  # the source or regulator, if the verdict is "held upstream"
    cut_off: bool  # these two as in `Enough`
    enough_with: tuple[str, ...]
    high: bool  # its buses are above the band

    @property
    def worst_first(self) -> Array:
        """The buses that it has been passed on."""
        own = self.out[self.out["overdue"]]
        return own[_from_worst(own, self.high)]


class Rulings:
    def __init__(self) -> None:
        self.listed: list[Ruling] = []
        self.left_out = False  # whether any ruling is not listed
        self._latest: dict[tuple, int] = {}
        self._kinds: Counter[bool] = Counter()

    def add(self, new: Ruling) -> None:
        key = new.verdict, new.right, new.zone, new.group, new.high, new.cut_off, new.enough_with
        place = self._latest.get(key)
        if place is not None and new.from_s - self.listed[place].to_s < _JOINED_WITHIN_S:
            old = self.listed[place]
            both = np.concatenate([old.out, new.out])
            order = _from_worst(both, new.high)
            out = both[order[np.unique(both["bus"][order], return_index=True)[1]]]
            out["overdue"] = np.isin(out["bus"], both["bus"][both["overdue"]])
            self.listed[place] = replace(new, from_s=old.from_s, out=out, held_by=old.held_by or new.held_by)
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


def _from_worst(out: Array, high: bool) -> Array:
    return np.argsort(-out["v_pu"] if high else out["v_pu"], kind="stable")
