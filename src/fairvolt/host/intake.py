"""Takes installed devices into a running host. That rebuilds every row, so it goes in stages between ticks."""

import itertools
from collections.abc import Callable, Iterator, Sequence

from fairvolt.host.grid_copy import GridCopy
from fairvolt.host.hosted_node import HostedNode
from fairvolt.scenario.join import Join

_MOST_WAITING_TICKS = 15  # for the rest of those that were installed together
_MOST_PUT_OFF_TICKS = 10  # for leeway
_TURNS = 4
_AMPLE = 0.5  # with such leeway, all hosts of a machine may rebuild at once


class Intake:
    def __init__(self, copy: GridCopy, node: HostedNode, taken: Callable[[Sequence[Join]], None]) -> None:
        """`taken` is told of the joins after which the node has more rows or links."""
        self._copy, self._node, self._taken = copy, node, taken
        self.coming: dict[str, int] = {}  # the host of each device that has been heard of, but not taken in
        self._waiting: list[Join] = []
        self._is_urgent = False
        self._turn, self._leeway = 0, 1.0
        self._stages = self._run()

    def take_all(self) -> None:
        """Before the first tick."""
        joins = [join for some in iter(self._copy.new_joins, []) for join in some]
        if self._node.join(*joins):
            self._taken(joins)

    def tend(self, turn: int, leeway: float) -> None:
        """All hosts hear of a round in the same tick, so they take turns. `turn` is the tick plus the host's number."""
        self._turn, self._leeway, is_behind = turn, leeway, self._copy.is_catching_up
        if joins := self._copy.new_joins():
            self._waiting += joins
            self.coming.update((join.name, join.host) for join in joins)
            self._is_urgent |= is_behind
        next(self._stages)

    def _run(self) -> Iterator[None]:
        while True:
            if self._waiting:
                for _ in range(_MOST_WAITING_TICKS):
                    if self._copy.awaits_joins:
                        yield
                yield from self._await_time(_TURNS)  # the grid process grows first
                joins, self._waiting = self._waiting, []
                fleet = self._node.core.following.commissioned
                for _ in self._node.joining(*joins):
                    yield from self._await_time()
                if self._node.core.following.commissioned is not fleet:
                    self._taken(joins)
                self.coming = {join.name: join.host for join in self._waiting}
                self._is_urgent &= bool(self._waiting)
            yield

    def _await_time(self, least_ticks: int = 0) -> Iterator[None]:
        """Until a later tick."""
        for put_off_ticks in itertools.count():
            yield
            has_time = (self._leeway > 0 and put_off_ticks >= least_ticks) or put_off_ticks >= _MOST_PUT_OFF_TICKS
            if self._is_urgent or self._leeway > _AMPLE or (has_time and self._turn % _TURNS == 0):
                return
