"""An agent's frames and letters on a network without broadcast: a datagram for each neighbor."""

from collections.abc import Iterable, Mapping

import numpy as np

from fairvolt.control.node import Output
from fairvolt.control.rule import Rule
from fairvolt.host.frame_bytes import pack, unpack
from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.peer_link import PeerLink
from fairvolt.wire.addresses import Address
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import Endpoint


class NeighborLink(PeerLink):
    def __init__(
        self, number: int, endpoint: Endpoint, node: HostedNode, addresses: Mapping[int, Address], rule: type[Rule]
    ) -> None:
        super().__init__(number, endpoint, node, addresses)
        self._rule = rule

    def deliver(self, arrived: Iterable[Datagram]) -> list[Datagram]:
        for datagram in super().deliver(arrived):
            try:
                self._node.arrive(datagram.tick, unpack(self._rule, [datagram.rows]))
            except ValueError:
                self._endpoint.counts["malformed"] += 1
        return []

    def _send_frames(self, tick: int, output: Output) -> None:
        for peer, frames in self._routes.frames(output.sender_rows, output.frames):
            for packed in pack(self._rule, frames.view(output.frames.dtype)):
                self._endpoint.send(peer, Kind.PACKED_FRAME, tick, np.frombuffer(packed, np.uint8))

    def _accepted(self) -> dict[Kind, np.dtype]:
        return super()._accepted() | {Kind.PACKED_FRAME: np.dtype(np.uint8)}
