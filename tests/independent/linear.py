"""Can one order of a device's changes, true to real time, explain everything that was seen of it?"""

from math import inf, isclose
from typing import NamedTuple


class Change(NamedTuple):
    start_s: float
    end_s: float  # infinite if it was never acknowledged: then it may never happen
    kind: str  # enroll, retire, multiply or set
    number: float = 0

    def applied(self, scale, enrolled):
        if self.kind in ("enroll", "retire"):
            return scale, self.kind == "enroll"
        return self.number * (scale if self.kind == "multiply" else 1), enrolled


class Sighting(NamedTuple):
    start_s: float
    end_s: float
    scale: float
    enrolled: bool
    source: str

    def shows(self, scale, enrolled):
        return enrolled == self.enrolled and isclose(scale, self.scale, rel_tol=2e-5, abs_tol=1e-9)


def unexplained(opening, changes, sightings):
    """None if there is such an order. Otherwise the sighting at which the best attempt stuck."""
    stack, tried, best = (
        [(opening, frozenset(range(len(changes))), sorted(sightings, key=lambda s: s.end_s))],
        set(),
        None,
    )
    while stack:
        state, pending, unseen = stack.pop()
        due_s = min((changes[index].end_s for index in pending), default=inf)
        while unseen:
            deadline_s = min(due_s, unseen[0].end_s)
            left = [seen for seen in unseen if not (seen.start_s <= deadline_s and seen.shows(*state))]
            if len(left) == len(unseen):
                break
            unseen = left
        if not unseen:
            return None
        key = (round(state[0], 6), state[1], pending, tuple(unseen))
        if key in tried:
            continue
        tried.add(key)
        if best is None or len(unseen) < len(best):
            best = unseen
        deadline_s = min(due_s, unseen[0].end_s)
        for index in pending:
            if changes[index].start_s <= deadline_s:
                stack.append((changes[index].applied(*state), pending - {index}, unseen))
    return best[0]
