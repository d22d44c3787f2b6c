"""Facts that a machine hands its controllers a few in each tick, so that no number of them holds up a command."""

from collections.abc import Collection, Iterable

from fairvolt.control.facts.fact import Fact
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.order import Urgency, member_named, urgency

_COPIES_PER_TICK = 1000.0
_LOOK = 0.05  # of a copy, to find that a controller has it


class Backlog:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._due: dict[Fact, set[int]] = {}  # to these devices
        self.binds = False  # a controller may have yet to get something that restrains it

    def add(self, devices: Collection[int], facts: Iterable[Fact]) -> None:
        for fact in facts:
            if (member := member_named(fact)) is not None and member in devices:
                self._facts.catch_up(member, fact)
            self._due.setdefault(fact, set()).update(devices)
            self.binds = True
        if self._due:
            self._facts.supplied.update(devices)

    def forget(self, devices: Collection[int]) -> None:
        for due in self._due.values():
            due.difference_update(devices)

    def step(self) -> None:
        room, self.binds = _COPIES_PER_TICK, False
        for fact in sorted(self._due, key=urgency, reverse=True):
            key, due = fact.key, self._due[fact]
            while due and room > 0:
                is_held = self._facts.held_by(device := due.pop()).get(key) == fact
                room -= _LOOK if is_held else 1
                if not is_held:
                    self._facts.catch_up(device, fact)
            if due:
                self.binds = urgency(fact) >= Urgency.BINDS_ALL
                return
            del self._due[fact]
        self._facts.supplied.clear()
