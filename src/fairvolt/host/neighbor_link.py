"""An agent's frames and letters on a network without broadcast: a datagram for each neighbor."""

import time
from collections.abc import Collection, Iterable, Mapping

import numpy as np

from fairvolt.control.node import Output
from fairvolt.control.registry.transport import speaks_for_another
from fairvolt.control.rule import Rule
from fairvolt.host.frame_bytes import own_frame, pack
from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.peer_link import PeerLink
from fairvolt.host.peer_watch import HEARS_NOBODY
from fairvolt.host.routes import LETTER, mail_of
from fairvolt.wire.addresses import Address
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import Endpoint, rows_of
from fairvolt.wire.relay.packets import TO_ALL

_DEAF_S = 10.0  # by then some twenty greetings have gone unanswered


class NeighborLink(PeerLink):
    def __init__(
        self, number: int, endpoint: Endpoint, node: HostedNode, addresses: Mapping[int, Address], rule: type[Rule]
    ) -> None:
        super().__init__(number, endpoint, node, addresses)
        self._rule, self._started_s = rule, time.monotonic()
        self._relayed: list[tuple[int, bytes]] = []
        self._expected: set[int] = set()

    @property
    def radios_heard(self) -> int:
        """It counts only radios on a shared channel, and this link has none."""
        return 0

    def relay(self, to: int, packet: bytes) -> None:
        for peer in (peer for peer in self.peers if to in (peer, TO_ALL)):
            self._endpoint.send(peer, Kind.RELAYED, 0, np.frombuffer(packet, np.uint8))

    def take_relayed(self) -> list[tuple[int, bytes]]:
        relayed, self._relayed = self._relayed, []
        return relayed

    def add_neighbor(self, number: int, address: Address) -> None:
        """The node must have joined that neighbor already."""
        self._addresses = {**self._addresses, number: address}
        self._expected.discard(number)
        self.relink()

    def expect(self, number: int, address: Address) -> None:
        """That neighbor may not have been installed yet, so its silence is no fault."""
        self._endpoint.add_peer(number, address, self._accepted(), vouches=False)
        self._expected.add(number)

    def call_expected(self) -> None:
        """The endpoint greets them anyway."""

    def call(self, numbers: Collection[int]) -> None:
        """The endpoint greets any peer that falls silent."""

    def heard_s(self, number: int) -> float:
        return self._endpoint.heard_s(number)

    def missing(self) -> list[int]:
        return [peer for peer in super().missing() if peer not in self._expected]

    def deliver(self, arrived: Iterable[Datagram]) -> list[Datagram]:
        for datagram in super().deliver(filter(self._is_its_own, arrived)):
            if datagram.kind == Kind.RELAYED:
                self._relayed.append((datagram.sender, datagram.rows))
                continue
            try:
                self._node.arrive(datagram.tick, own_frame(self._rule, datagram.sender, datagram.rows))
            except ValueError:
                self._endpoint.counts["malformed"] += 1
        return []

    def why_deaf(self) -> str | None:
        heard_s = max([self._started_s, *map(self._endpoint.heard_s, self.peers)])
        return HEARS_NOBODY if self.peers and time.monotonic() - heard_s > _DEAF_S else None

    def _is_in_range(self, peer: int) -> bool:
        """Only neighbors have links, also those that it merely expects."""
        return True

    def _is_its_own(self, datagram: Datagram) -> bool:
        letters = mail_of(rows_of([datagram], LETTER)) if datagram.kind == Kind.MAIL else []
        is_own = all(letter.sender == datagram.sender and not speaks_for_another(letter) for letter in letters)
        self._endpoint.counts["forged"] += not is_own
        return is_own

    def _send_frames(self, tick: int, output: Output) -> None:
        for peer, frames in self._routes.frames(output.sender_rows, output.frames):
            for packed in pack(self._rule, frames.view(output.frames.dtype)):
                self._endpoint.send(peer, Kind.PACKED_FRAME, tick, np.frombuffer(packed, np.uint8))

    def _accepted(self) -> dict[Kind, np.dtype]:
        return {Kind.MAIL: LETTER, Kind.PACKED_FRAME: np.dtype(np.uint8), Kind.RELAYED: np.dtype(np.uint8)}
