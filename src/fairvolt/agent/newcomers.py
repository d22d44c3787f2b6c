"""A running agent takes up the neighbors that its file has gained, so that a new home restarts nobody.

It hears them, and is their witness. They are not its own until its next start, so no majority changes under it.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from fairvolt.agent.settings import AgentSettings, read_settings
from fairvolt.errors import InputError
from fairvolt.host.hosted_node import HostedNode
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log
from fairvolt.wire.addresses import Address


@dataclass(frozen=True)
class _Neighbor:
    """A `NewDevice` that is its own host."""

    id: int
    host: int
    neighbors: list[int]
    neighbor_hosts: list[int]
    settings: dict[str, Any] = field(default_factory=dict)
    shares_section: bool = True


class Newcomers:
    def __init__(
        self,
        path: Path | None,
        settings: AgentSettings,
        node: HostedNode,
        meet: Callable[[int, Address], None],
        keyring: Keyring,
    ) -> None:
        """`settings` has all the neighbors that were planned at its start."""
        self._path, self._settings, self._node, self._meet = path, settings, node, meet
        self._keyring = keyring
        self._known, self._read_ns = {neighbor.id for neighbor in settings.neighbors}, 0

    def tend(self) -> None:
        try:
            if not self._path or (written_ns := self._path.stat().st_ctime_ns) == self._read_ns:
                return
            self._read_ns, later = written_ns, read_settings(self._path)
        except (OSError, InputError):  # it may be half copied
            return
        own = self._settings.id
        if (later.cluster, later.id) != (self._settings.cluster, own):
            return
        self._keyring.roster = later.roster
        for neighbor in later.neighbors:
            if neighbor.id not in self._known:
                self._known.add(neighbor.id)
                self.take_up(*neighbor)

    def take_up(self, number: int, address: Address) -> None:
        self._node.join(_Neighbor(number, number, [number, self._settings.id], [number, self._settings.id]))
        self._meet(number, address)
        log("neighbor_added", neighbor=number)
