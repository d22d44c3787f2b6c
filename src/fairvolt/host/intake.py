"""Takes installed devices into a running host, a stage after each tick's commands, since it rebuilds every row."""

from collections.abc import Callable, Iterator, Sequence

from fairvolt.host.grid_copy import GridCopy
from fairvolt.host.hosted_node import HostedNode
from fairvolt.scenario.join import Join

_MOST_WAITING_TICKS = 15  # for the rest of those that were installed together


class Intake:
    def __init__(self, copy: GridCopy, node: HostedNode, taken: Callable[[Sequence[Join]], None]) -> None:
        """`taken` hears of those after which the node has more rows or links."""
        self._copy, self._node, self._taken = copy, node, taken
        self._stages = self._run()

    def take_all(self) -> None:
        """Before the first tick."""
        joins = [join for some in iter(self._copy.new_joins, []) for join in some]
        if self._node.join(*joins):
            self._taken(joins)

    def tend(self) -> None:
        next(self._stages)

    def _run(self) -> Iterator[None]:
        while True:
            for _ in range(_MOST_WAITING_TICKS):
                if self._copy.awaits_joins:
                    yield
            if joins := self._copy.new_joins():
                yield
                fleet = self._node.core.following.commissioned
                yield from self._node.joining(*joins)
                if self._node.core.following.commissioned is not fleet:
                    self._taken(joins)
            yield
