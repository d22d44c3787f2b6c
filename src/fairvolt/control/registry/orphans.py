"""A controller keeps its own copies. When its host is gone, those who hold them hand them on to its backup hosts."""

from collections import defaultdict
from collections.abc import Iterator

from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.units import TICKS_PER_S

_ASKING_GAP_S = 5
_GONE_S = 30
_HANDING_GAP_S = 30  # again and again, since a backup host may lose its disk too


class Orphans:
    def __init__(self) -> None:
        # By the holders' host and the owners' host.
        self._held: dict[tuple[int, int], set[tuple[int, int]]] = {}  # holder and device
        self._silent_s: dict[tuple[int, int], int] = {}
        self._due = defaultdict[tuple[int, int], set[tuple[int, int]]](set)  # of those, while their pages are read

    def note(self, host: int, holder: int, device: int, owners_host: int) -> None:
        if host != owners_host:
            self._held.setdefault((host, owners_host), set()).add((holder, device))

    def hear(self, host: int, owners_host: int) -> None:
        self._silent_s[host, owners_host] = 0

    def step(self, tick: int, placement: Placement, replicas: ReplicaStore) -> Iterator[HostMail]:
        second, rest = divmod(tick, TICKS_PER_S)
        if rest or not placement.backups:
            return
        for (host, owners_host), held in self._held.items():
            silent_s = self._silent_s[host, owners_host] = self._silent_s.get((host, owners_host), 0) + 1
            heirs = [other for other in placement.backup_hosts(owners_host) if other != host]
            if second % _ASKING_GAP_S == 0:
                # A first call to a host only opens the link, so the heirs are called before they are needed.
                called = [owners_host, *heirs] if _GONE_S / 2 <= silent_s < _GONE_S else [owners_host]
                yield from (HostMail(other, Message(MessageType.PING, 0, host=host)) for other in called)
            if silent_s < _GONE_S:
                continue
            self._due[host, owners_host] |= {each for each in held if (each[1] + second) % _HANDING_GAP_S == 0}
            due = {each for each in self._due[host, owners_host] if replicas.has_pages(*each)}
            self._due[host, owners_host] -= due
            copies = {(device, *copy) for holder, device in due for copy in replicas.versions(holder, device).items()}
            for device, version, body in sorted(copies):
                message = Message(MessageType.HAND_ON, device, version, host=host, served_host=owners_host, body=body)
                yield from (HostMail(other, message) for other in heirs)
