"""Agents' broadcasts, on loopback: what is taken, and from whom."""

import random
from collections import Counter
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest
from known_faults import assert_mended, still_broken
from rigs.processes.credentials import AUTHORITY, keyring_of

from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.errors import InputError
from fairvolt.keys import waking
from fairvolt.keys.authority import Authority
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.switch_signer import MachineSignatory
from fairvolt.wire import broadcast, cast_keys
from fairvolt.wire.addresses import LOOPBACK, loopback_addresses
from fairvolt.wire.broadcast import Broadcaster, Cargo
from fairvolt.wire.generations import Generations
from fairvolt.wire.group import Group, parse_group


class Network(ExitStack):
    def __init__(self, monkeypatch, ip="239.255.74.1"):
        super().__init__()
        self.address, self.now_s, self.error_s = (ip, loopback_addresses(1, 0).hosts[0][1]), 100.0, 0
        clock = SimpleNamespace(monotonic=lambda: self.now_s, time=lambda: 1.8e9 + self.now_s + self.error_s)
        for module in (broadcast, cast_keys, waking):
            monkeypatch.setattr(module, "time", clock)
        self.tap = self.group()

    def group(self):
        return self.enter_context(closing(Group(self.address, LOOPBACK)))

    def box(self, number, neighbors=(), generation=0, authority=AUTHORITY, gap_s=0):
        keys = keyring_of(number, "agent", authority=authority)
        box = Broadcaster(number, self.group(), keys, Generations(number, generation), Counter(), neighbors, gap_s)
        for other in neighbors:  # introductions are tested in keys/test_links.py
            box._keys.hear(other, cast_keys.CastKeys(keyring_of(other, "agent"), ()).introduction(), 0)
        box._keys.introduction()
        return box

    def told(self, sender, hearer, error_s=0):
        """Whether a frame is proven and recent. The sender's clock is off by `error_s`."""
        self.now_s, self.error_s = self.now_s + 1, error_s
        sender.receive()
        sender.send(Cargo.FRAME, b"news")
        self.error_s = 0
        return hearer.receive()[-1][3:]


@pytest.fixture
def network(monkeypatch):
    with Network(monkeypatch) as network:
        yield network


@pytest.mark.parametrize("ip", ["239.255.74.1", "127.255.255.255"])
def test_neighbors_prove_themselves_in_two_greetings_and_then_keep_quiet(ip, monkeypatch):
    with Network(monkeypatch, ip) as network:
        a, b = network.box(0, [1]), network.box(1, [0])
        assert [network.told(a, b) for _ in range(9)] == [(False, False)] + [(True, True)] * 8
        assert network.told(b, a) == (True, True)
        assert [broadcast.peek(data).kind for data in network.tap.receive(99)].count(Cargo.GREETING) == 2


def greetings_in(network, boxes, seconds):
    count = 0
    for _ in range(2 * seconds):
        network.now_s += 0.5
        for box in boxes:
            box.receive()
            box.ask_if_quiet()
        count += len(network.tap.receive(99))
    return count


def test_a_box_is_deaf_only_if_no_neighbor_answers_and_then_asks_ever_more_rarely(network):
    a, b = network.box(0, [1]), network.box(1, [0])
    for _ in range(3):
        network.told(a, b)
    network.tap.receive(99)
    assert greetings_in(network, [a, b], 160) <= 20 and not (a.is_deaf or b.is_deaf)
    greetings_in(network, [a], 31)
    assert a.is_deaf and greetings_in(network, [a], 600) > 3 * greetings_in(network, [a], 300) > 0
    greetings_in(network, [a, b], 2)
    assert not (a.is_deaf or b.is_deaf)


def test_a_quiet_neighbor_answers_when_it_is_asked(network):
    a, b = network.box(0, [1]), network.box(1, [0])
    for _ in range(3):
        network.told(a, b)
    network.tap.receive(99)
    asked_s = network.now_s
    assert greetings_in(network, [a, b], 2) == 0
    a.ask([1])
    assert greetings_in(network, [a, b], 4) == 2 and a.heard_s[1] > asked_s + 2


def test_a_box_with_no_neighbors_is_not_deaf(network):
    assert greetings_in(network, [alone := network.box(0)], 60) == 0 and not alone.is_deaf


def test_a_stranger_is_greeted_only_if_its_clock_is_off(network):
    hearer, on_time, off = (network.box(number) for number in range(3))
    network.now_s += 30
    assert network.told(on_time, hearer) == (False, True) and not hearer._counts["sent"]
    assert [network.told(off, hearer, error_s=-1e9) for _ in range(2)] == [(False, False), (True, True)]


def test_a_recording_is_taken_neither_twice_nor_after_a_restart(network):
    a, b = network.box(0, [1]), network.box(1, [0])
    for _ in range(3):
        network.told(a, b)
    recording, restarted = network.tap.receive(99), network.box(1, [0])
    network.now_s += 31
    for data in recording:
        network.tap.send(data)
    assert b.receive() == []
    assert [cast[3:] for cast in restarted.receive()] == [(False, False)] * 3


def test_damaged_datagrams_and_another_clusters_are_counted(network):
    a, b, pick = network.box(0), network.box(1), random.Random(1)
    a.send(Cargo.FRAME, b"news")
    (good,), _ = network.tap.receive(9), b.receive()
    network.box(2, authority=Authority(bytes(32))).send(Cargo.FRAME, b"news")
    for at in range(len(good)):
        network.tap.send(good[:at])
        network.tap.send(good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :])
        a.send(Cargo.GREETING, pick.randbytes(1 + at))
        assert b.receive() == []
    assert b._counts["forged"] + b._counts["malformed"] > 2 * len(good)


def test_a_replaced_box_is_no_longer_heeded_and_is_told(network):
    old, neighbor = network.box(0, [1]), network.box(1, [0])
    assert [network.told(old, neighbor)[0] for _ in range(2)] == [False, True]
    new = network.box(0, [1], generation=1)
    assert [network.told(new, neighbor)[0] for _ in range(2)] == [False, True]
    assert [network.told(old, neighbor)[0] for _ in range(2)] == [False, False]
    assert old.has_twin and "generation 1 has replaced it" in old._generations.why_outranked
    assert not new._generations.why_outranked


def test_greetings_that_are_never_answered_keep_to_their_budget(network):
    deaf, hearer = network.box(0, [1]), network.box(1, [0], gap_s=5)
    for _ in range(1000):
        network.now_s += 0.1
        deaf.send(Cargo.FRAME, b"news")
        hearer.receive()
    assert 10 < hearer._counts["sent"] < 35


@pytest.mark.parametrize("text", ["", "boxes.example", "192.168.1.20", "[ff02::1]", "[fd00::3]", "239.1.1.1:0"])
def test_an_address_that_reaches_no_group_is_refused(text):
    with pytest.raises(InputError, match="--broadcast: "):
        parse_group(text, "--broadcast")


@pytest.mark.parametrize(
    ("ahead_s", "after_s"),
    [
        (0, 0),
        (10, 0),
        (29, 0),
        (29, 31),
        pytest.param(90, 90, marks=still_broken("only clocks date an unproven frame")),
    ],
)
def test_a_frame_from_just_before_a_start_is_not_taken(network, ahead_s, after_s):
    a, b = network.box(0), network.box(1)
    network.told(a, b, ahead_s)
    network.now_s += 2
    recording, restarted = network.tap.receive(99), network.box(1)
    network.now_s += after_s
    for data in recording:
        network.tap.send(data)
    (cast,) = restarted.receive()
    assert not cast.is_proven
    assert_mended(not cast.is_recent, cast)


@pytest.mark.parametrize("neighbors", [[], [0]])
def test_news_of_a_revoked_box_is_refused_while_its_frame_key_still_counts(network, neighbors):
    thief, hearer = network.box(0), network.box(1, neighbors)

    def is_heard():
        thief.send(Cargo.NEWS, b"\xff\xffa switch's state")
        return bool(hearer.receive())

    assert is_heard()
    hearer._keys._keyring.take_revocations(AUTHORITY.signed(revoked := Revocations().without([0])))
    assert not is_heard() and hearer._counts["revoked"] == 1
    hearer._keys._keyring.take_revocations(AUTHORITY.signed(revoked.with_reissued([0])))
    assert is_heard()


def test_no_unsigned_state_of_a_switch_counts_while_a_revoked_box_has_a_frame_key_that_does(network):
    keyring = (hearer := network.box(1))._keys._keyring

    def counts_after(seconds):
        network.now_s += seconds
        hearer.receive()
        signatory = MachineSignatory(keyring)
        return signatory.author(signatory.signed(Fact(FactKind.SWITCH, 1, 1, (0,), b"1"), signatory.rumor())) == 1

    assert counts_after(1)
    keyring.take_revocations(AUTHORITY.signed(revoked := Revocations().without([0])))
    assert not counts_after(60)
    keyring.take_frame_key(AUTHORITY.frame_key(revoked))
    assert [counts_after(0), counts_after(29), counts_after(2)] == [False, False, True]


def test_a_box_that_has_stood_still_is_unsure_until_it_has_the_revocations_of_its_neighbor(network):
    a, b = boxes = network.box(0, [1]), network.box(1, [0])
    own, theirs = (box._keys._keyring for box in boxes)

    def is_sure_after(seconds):
        for _ in range(2 * seconds):
            own.waking.note_running()
            a.receive(), b.receive()
            network.now_s += 0.5
        return own.waking.is_sure

    assert is_sure_after(2)
    theirs.take_revocations(revoked := AUTHORITY.signed(later := Revocations().without([9])))
    theirs.take_frame_key(AUTHORITY.frame_key(later))
    network.now_s += 8
    assert not own.waking.is_sure and not is_sure_after(3)
    own.take_revocations(revoked)  # as a fact
    assert is_sure_after(10)
