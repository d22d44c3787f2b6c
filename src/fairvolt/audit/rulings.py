"""The voltage verdicts of a run, each for as long as it stood."""

from collections import Counter
from dataclasses import dataclass, replace

from fairvolt.audit.overdue import CONFLICT
from fairvolt.units import Array

_MAX_OF_A_KIND = 200  # right ones, and wrong ones
_JOINED_WITHIN_S = 2.0


@dataclass(frozen=True)
class Ruling:
    verdict: str
    right: bool
    zone: str
    group: str  # its first device
    from_s: float
    to_s: float
    buses: Array  # the names of all of them at its worst tick, worst first
    bus_count: int
    worst_pu: float
    worst_s: float
    held_by: str  # the source or regulator, if the verdict is "held upstream"
    cut_off: bool  # these two as in `Enough`
    enough_with: tuple[str, ...]
    high: bool  # its buses are above the band


class Rulings:
    def __init__(self) -> None:
        self.listed: list[Ruling] = []
        self._latest: dict[tuple, int] = {}
        self._kinds: Counter[bool] = Counter()

    def add(self, new: Ruling) -> None:
        key = new.verdict, new.right, new.zone, new.group, new.high, new.cut_off, new.enough_with
        place = self._latest.get(key)
        if place is not None and new.from_s - self.listed[place].to_s < _JOINED_WITHIN_S:
            old = self.listed[place]
            worse = max(old, new, key=lambda ruling: ruling.worst_pu if ruling.high else -ruling.worst_pu)
            count = max(old.bus_count, new.bus_count)
            self.listed[place] = replace(worse, from_s=old.from_s, to_s=new.to_s, bus_count=count)
        elif self._kinds[new.right] < _MAX_OF_A_KIND:
            self._kinds[new.right] += 1
            self._latest[key] = len(self.listed)
            self.listed.append(new)

    def overturn_conflicts(self, zone: str, from_s: float) -> None:
        """These stood only on the condition that their buses came back."""
        for place, ruling in enumerate(self.listed):
            if (ruling.verdict, ruling.zone) == (CONFLICT, zone) and ruling.to_s > from_s:
                self.listed[place] = replace(ruling, right=False)
