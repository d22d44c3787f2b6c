"""Frames between hosts leave out what they repeat, and come back the same."""

import time
from contextlib import ExitStack, closing

import numpy as np
import pytest
from rigs.drills.hosts import village
from rigs.processes.credentials import keyring_of

from fairvolt.commissioning.commission import commission
from fairvolt.control.frames import FRAME_LIMIT_BYTES
from fairvolt.control.node import Node, Output
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.control.settings import NOBODY
from fairvolt.host.frame_deltas import WORD, from_deltas, to_deltas
from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.peer_link import PeerLink
from fairvolt.host.store import VirtualDisk
from fairvolt.radio.direct import DirectRadio
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.datagram import ROOM_BYTES, ROOM_BYTES_ON_LOOPBACK, Kind
from fairvolt.wire.endpoint import Endpoint

ROOM_WORDS = ROOM_BYTES // WORD.itemsize


def frames_of(size_bytes, count, changed_share, seed=0):
    dice = np.random.default_rng(seed)
    changes = dice.integers(256, size=(count, size_bytes)) * (dice.random((count, size_bytes)) < changed_share)
    return (changes.cumsum(axis=0) + 128).astype(np.uint8).view((np.void, size_bytes))[:, 0]


@pytest.mark.parametrize("room_bytes", [ROOM_BYTES, ROOM_BYTES_ON_LOOPBACK])
@pytest.mark.parametrize("changed_share", [0, 0.03, 1])
def test_frames_of_any_size_come_back_the_same(changed_share, room_bytes):
    for size_bytes in range(11, FRAME_LIMIT_BYTES + 1):
        for count in (0, 1, 13, 14, 1200):
            frames = frames_of(size_bytes, count, changed_share, seed=size_bytes)
            assert from_deltas(to_deltas(frames, room_bytes), frames.dtype).tobytes() == frames.tobytes()


def test_a_lost_datagram_takes_only_its_own_frames():
    frames = frames_of(97, 500, 0.03)
    words = to_deltas(frames, ROOM_BYTES)
    datagrams = np.split(words, range(ROOM_WORDS, len(words), ROOM_WORDS))
    own = [from_deltas(each, frames.dtype).tobytes() for each in datagrams]
    assert len(own) > 3 and b"".join(own) == frames.tobytes() and words.nbytes < frames.nbytes / 3
    assert from_deltas(np.concatenate(datagrams[::-2]), frames.dtype).tobytes() == b"".join(own[::-2])


def test_words_that_do_not_add_up_are_refused():
    frames = frames_of(97, 2, 0.1)
    words = to_deltas(frames, ROOM_BYTES)
    for wrong in (words[:-1], words[26:], np.r_[words, np.array([1 << 25, 0], WORD)]):
        with pytest.raises(ValueError, match="no deltas"):
            from_deltas(wrong, frames.dtype)


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_a_host_gets_deltas_only_if_it_asks_for_them(is_earlier_release):
    fleet, addresses = commission(village(12)), dict(enumerate(loopback_addresses(2, 0).hosts))
    with ExitStack() as held:
        ends, links, arrived = [], [], []
        for host, address in addresses.items():
            placement = Placement(np.full(12, host), np.where(fleet.neighbors == NOBODY, -1, 1 - host), 2)
            core = Node(fleet, find_rule(DEFAULT_RULE), placement)
            node = HostedNode(core, DirectRadio(core.ids, fleet.neighbors, core.frame_type), VirtualDisk())
            node.arrive = lambda tick, frames, mail=(): arrived.append((tick, frames.tobytes()))
            ends.append(held.enter_context(closing(Endpoint(host, address, keyring_of(host)))))
            links.append(PeerLink(host, ends[-1], node, addresses))
        if is_earlier_release:
            ends[1].generations.delta_frame_bytes = 0
        frames = frames_of(core.frame_type.itemsize, 12, 0.03).view(core.frame_type)
        frames["to"], kinds, until_s = NOBODY, set(), time.monotonic() + 60
        while not arrived:
            assert time.monotonic() < until_s
            links[0].send(7, Output([], [], frames, np.arange(12), [], [], [], [], []))
            ends[0].receive(0.01)
            links[1].deliver(datagrams := ends[1].receive(0.01))
            kinds |= {datagram.kind for datagram in datagrams}
    assert kinds == {Kind.FRAMES if is_earlier_release else Kind.FRAME_DELTAS}
    ((tick, content),) = arrived
    assert (tick, content) == (7, frames.tobytes() * max(len(content) // frames.nbytes, 1))
