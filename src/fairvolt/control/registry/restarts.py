"""A host cannot tell that its disk is old, so at each restart it says that its copies may be gone."""

from collections.abc import Iterator

from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.transport import HostMail, Message, MessageType

_REPEATING_GAP_TICKS = 10


class Restarts:
    def __init__(self) -> None:
        self.unannounced: set[int] = set()  # hosts that have read their disks, and have no running controller yet
        self._due_tick: dict[tuple[int, int], int] = {}  # by the host that has restarted, and one that has not heard

    def announce(self, tick: int, host: int, placement: Placement) -> None:
        """To the hosts that it backs up, and to those of its radio neighbors."""
        if placement.backups:
            neighbors = set(placement.neighbor_hosts[placement.hosts == host].ravel().tolist()) - {-1, host}
            self._due_tick |= {
                (host, other): tick for other in sorted(neighbors.union(placement.backed_up_hosts(host)))
            }

    def hear(self, host: int, other: int) -> None:
        self._due_tick.pop((host, other), None)

    def step(self, tick: int) -> Iterator[HostMail]:
        """Until each has answered, since a partition may outlast any number of repeats."""
        for (host, other), due_tick in self._due_tick.items():
            if tick >= due_tick:
                self._due_tick[host, other] = tick + _REPEATING_GAP_TICKS
                yield HostMail(other, Message(MessageType.COPIES_LOST, 0, host=host))
