"""A node's frames and letters to and from the processes that run its neighbors, be they hosts or agents."""

import contextlib
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from fairvolt.control.facts.host_letters import is_for_the_store
from fairvolt.control.facts.letters import is_about_facts
from fairvolt.control.node import Output
from fairvolt.control.registry.transport import HostMail
from fairvolt.errors import InputError
from fairvolt.host.frame_deltas import WORD, from_deltas, to_deltas
from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.routes import HOST_LETTER, LETTER, Routes, host_letters, host_mail_of, mail_of
from fairvolt.wire.addresses import Address
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import DISPLACED_S, Endpoint, rows_of

# Any host may call. Past the first few, each is greeted more rarely, or a cell's greetings would grow with its square.
_CLOSE_CALLERS, _SLACK_S = 32, 0.1
_BY_RADIO = Kind.FRAMES, Kind.FRAME_DELTAS, Kind.MAIL


class PeerLink:
    def __init__(self, number: int, endpoint: Endpoint, node: HostedNode, addresses: Mapping[int, Address]) -> None:
        self._number, self._endpoint, self._node, self._addresses = number, endpoint, node, addresses
        node.unreached, self._callers = endpoint.missing, 0
        if Kind.FRAME_DELTAS in self._accepted():
            endpoint.generations.delta_frame_bytes = node.frame_type.itemsize
        self.relink()

    @property
    def peers(self) -> list[int]:
        """Those within radio range."""
        return self._routes.peers

    def relink(self) -> None:
        """Also after a device has joined."""
        placement, in_reach = self._node.placement, self._node.radio.hosts_in_reach()
        self._routes = Routes(self._number, self._node.fleet, placement.neighbor_hosts, in_reach)
        self._in_range = {*self.peers}
        for peer in (*self.peers, *placement.backup_hosts(self._number), *placement.backed_up_hosts(self._number)):
            self._add(peer)
            self._endpoint.allow_quiet(peer, 0)

    def send(self, tick: int, output: Output) -> None:
        self._send_frames(tick, output)
        for peer, letters in self._routes.letters(output.mail):
            self._endpoint.send(peer, Kind.MAIL, tick, letters)
        self._send_host_mail(tick, output.host_mail)

    def tend_store(self, tick: int) -> None:
        """While the node is not stepped."""
        self._send_host_mail(tick, self._node.tend_store())

    def deliver(self, arrived: Iterable[Datagram]) -> list[Datagram]:
        """Hands the node what its peers sent, and returns the rest."""
        node, frames, rest = self._node, dict[tuple[int, int], list[Datagram]](), []
        while self._endpoint.strangers:
            self._meet(self._endpoint.strangers.pop())
        for datagram in arrived:
            if datagram.kind in _BY_RADIO and not self._is_in_range(datagram.sender):
                continue
            if datagram.kind in (Kind.FRAMES, Kind.FRAME_DELTAS):
                frames.setdefault((datagram.tick, datagram.kind), []).append(datagram)
            elif datagram.kind == Kind.MAIL:
                letters = mail_of(rows_of([datagram], LETTER))
                if not self._endpoint.vouches_for(datagram.sender):  # a pause must still get through
                    letters = [letter for letter in letters if is_about_facts(letter.body)]
                node.arrive(datagram.tick, rows_of([], node.frame_type), letters)
            elif datagram.kind == Kind.HOST_MAIL:
                self._deliver_host_mail(datagram)
            else:
                rest.append(datagram)
        for (tick, kind), datagrams in frames.items():
            if kind == Kind.FRAMES:
                node.arrive(tick, rows_of(datagrams, node.frame_type))
            else:
                self._deliver_deltas(tick, datagrams)
        return rest

    def displaced_at(self, peers: Iterable[int]) -> int:
        """How many of these keep saying that they talk to a later start of this process."""
        return sum(self._endpoint.displaced_for_s(peer) >= DISPLACED_S for peer in peers)

    def missing(self) -> list[int]:
        return self._endpoint.missing()

    def numbers(self) -> dict[str, float]:
        return traffic(len(self.missing()), self._endpoint.counts)

    def _is_in_range(self, peer: int) -> bool:
        """Any host may call, but one whose devices lie elsewhere has no word in these controllers' zones."""
        return peer in self._in_range

    def _send_host_mail(self, tick: int, mail: Sequence[HostMail]) -> None:
        for peer, letters in host_letters(mail):
            if self._meet(peer):
                self._endpoint.send(peer, Kind.HOST_MAIL, tick, letters)

    def _deliver_host_mail(self, datagram: Datagram) -> None:
        named = host_mail_of(self._number, rows_of([datagram], HOST_LETTER))
        mail = [each for each in named if each.message.host == datagram.sender]  # or one host could be a whole quorum
        self._endpoint.counts["forged"] += len(named) - len(mail)
        is_trusted = self._endpoint.vouches_for(datagram.sender)  # if not, a pause must still get through
        self._node.arrive_from_hosts(mail if is_trusted else [*filter(is_for_the_store, mail)])

    def _deliver_deltas(self, tick: int, datagrams: list[Datagram]) -> None:
        try:
            frames = from_deltas(rows_of(datagrams, WORD), self._node.frame_type)
        except ValueError:
            self._endpoint.counts["malformed"] += sum(datagram.length for datagram in datagrams)
        else:
            self._node.arrive(tick, frames)

    def _send_frames(self, tick: int, output: Output) -> None:
        endpoint = self._endpoint
        for peer, frames in self._routes.frames(output.sender_rows, output.frames):
            if endpoint.delta_frame_bytes_of(peer) == frames.itemsize:
                endpoint.send(peer, Kind.FRAME_DELTAS, tick, to_deltas(frames, endpoint.room_bytes))
            else:
                endpoint.send(peer, Kind.FRAMES, tick, frames)

    def _accepted(self) -> dict[Kind, np.dtype]:
        frames = {Kind.FRAMES: self._node.frame_type, Kind.FRAME_DELTAS: WORD}
        return frames | {Kind.MAIL: LETTER, Kind.HOST_MAIL: HOST_LETTER}

    def _meet(self, peer: int) -> bool:
        """Any two hosts may have to pass on the records of a third that is gone. They link when one first calls."""
        if peer in self._addresses and peer != self._number and not self._endpoint.knows(peer):
            with contextlib.suppress(InputError):
                self._add(peer)
                self._endpoint.allow_quiet(peer, max(self._callers - _CLOSE_CALLERS, 0) * _SLACK_S)
                self._callers += 1
        return self._endpoint.knows(peer)

    def _add(self, peer: int) -> None:
        if not self._endpoint.knows(peer):
            self._endpoint.add_peer(peer, self._addresses[peer], self._accepted())


def traffic(missing_peers: int, counts: Mapping[str, int]) -> dict[str, float]:
    return {
        "missing_peers": missing_peers,
        "datagrams_sent_total": counts["sent"],
        "datagrams_received_total": counts["received"],
        "sent_bytes_total": counts["sent_bytes"],
    }
