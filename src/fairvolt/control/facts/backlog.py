"""Facts that a machine hands its controllers a few in each tick, so that no number of them holds up a command."""

from collections.abc import Collection, Iterable

from fairvolt.control.facts.fact import Fact
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.order import Urgency, changes_settings, is_limit, member_named, urgency

COPIES_PER_TICK = 450  # for each host. A copy takes about 50 µs, with the controller's review of its orders
SETTINGS_COPIES = 2  # as much as so many if that changes its settings
_LOOK = 0.05  # of a copy, to find that a controller has it


class Backlog:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._due: dict[Fact, set[int]] = {}  # to these devices
        self.pace = 1.0  # a host that keeps real time sets this share of `COPIES_PER_TICK` by what its ticks can bear
        self.binds = False  # a controller may have yet to get something that restrains it

    def add(self, devices: Collection[int], facts: Iterable[Fact]) -> None:
        for fact in map(self._facts.widened, facts) if devices else ():
            if (member := member_named(fact)) is not None and member in devices:
                self._facts.hand(member, fact)
            self._due.setdefault(fact, set()).update(devices)
            self.binds |= urgency(fact) >= Urgency.BINDS_ALL
        if self._due:
            self._facts.supplied.update(devices)

    @property
    def is_empty(self) -> bool:
        return not self._due

    def forget(self, devices: Collection[int]) -> None:
        for due in self._due.values():
            due.difference_update(devices)

    def step(self, hosts: int) -> None:
        pace = max(self.pace, 1) if any(map(is_limit, self._due)) else self.pace  # a limit is due in 15 s
        room, self.binds = COPIES_PER_TICK * hosts * pace, False
        for fact in sorted(self._due, key=urgency, reverse=True):
            key, due, cost = fact.key, self._due[fact], SETTINGS_COPIES if changes_settings(fact) else 1
            while due and room > 0:
                is_held = self._facts.held_by(device := due.pop()).get(key) == fact
                room -= _LOOK if is_held else cost
                if not is_held:
                    self._facts.hand(device, fact)
            if due:
                self.binds = urgency(fact) >= Urgency.BINDS_ALL
                return
            del self._due[fact]
        self._facts.supplied.clear()
