"""Facts that a machine hands to a few controllers in each tick, so that no number of them holds up a command.

A controller waits only once, and then takes all that has come for it meanwhile. So facts cannot pile up.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from enum import IntEnum

from fairvolt.control.facts.fact import NEVER_PASSED_ON, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.holding import Offer
from fairvolt.control.orders.order import Urgency, member_named, urgency

COPIES_PER_TICK = 450  # for each host. To hand a controller its facts takes about 50 µs, with its review of its orders
SETTINGS_COPIES = 2  # as much as so many if that changes its settings
_LOOK = 0.05  # of a copy, to find that a controller has them
_FACT = 0.2  # of a copy, to work out what one fact changes for all controllers that hold the same


class _Lane(IntEnum):
    """The first is served first."""

    PAUSES = 0  # and sweeps, which may have to clear the way for one
    ZONES = 1  # all else that concerns a whole zone
    OPT_OUTS = 2  # of other devices


class _Due(Offer):
    def __init__(self, facts: Iterable[Fact], binds: bool) -> None:
        super().__init__(facts)
        self.binds = binds

    def joined(self, other: "_Due") -> "_Due":
        return _Due(self.facts | other.facts, self.binds or other.binds)


class Backlog:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._lanes: list[dict[int, _Due]] = [{} for _ in _Lane]  # by device, from the one that has waited longest
        self.binds = False  # a controller may have yet to get something that restrains it

    def add(self, devices: Collection[int], facts: Iterable[Fact]) -> None:
        by_lane = defaultdict[_Lane, list[Fact]](list)
        for fact in map(self._facts.widened, facts) if devices else ():
            if (member := member_named(fact)) is not None and member in devices:
                self._facts.hand(member, Offer([fact]))
            if fact.kind not in NEVER_PASSED_ON:
                by_lane[_lane_of(fact)].append(fact)
        for lane, own in by_lane.items():
            new = _Due(own, max(map(urgency, own)) >= Urgency.BINDS_ALL)
            waiting, in_turn = self._lanes[lane], sorted(devices)
            joined = {due: due.joined(new) if due else new for due in {*map(waiting.get, in_turn)}}
            waiting.update({device: joined[waiting.get(device)] for device in in_turn})
            self.binds |= new.binds
            self._facts.supplied.update(devices)

    @property
    def is_empty(self) -> bool:
        return not any(self._lanes)

    def forget(self, devices: Collection[int]) -> None:
        for waiting in self._lanes:
            for device in waiting.keys() & devices:
                del waiting[device]

    def step(self, room: float) -> None:
        """`room` is in copies."""
        for waiting in self._lanes:
            for device in [*waiting]:
                if room <= 0:
                    break
                room -= self._hand(device, waiting.pop(device))
        self.binds = any(due.binds for waiting in self._lanes for due in {*waiting.values()})
        if self.is_empty:
            self._facts.supplied.clear()

    def _hand(self, device: int, due: _Due) -> float:
        """Returns what that has cost, in copies."""
        is_new = not due.is_worked_out_for(self._facts.holding(device))
        change = self._facts.hand(device, due)
        copies = _LOOK if not change else SETTINGS_COPIES if change.changes_settings else 1
        return copies + is_new * _FACT * (len(due.facts) - 1)


def _lane_of(fact: Fact) -> _Lane:
    if (own := urgency(fact)) == Urgency.PAUSES or fact.kind == FactKind.ORDER_SWEEP:
        return _Lane.PAUSES
    return _Lane.ZONES if own >= Urgency.FREES_ALL else _Lane.OPT_OUTS
