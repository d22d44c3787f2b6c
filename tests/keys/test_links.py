"""What one machine's keys let it say to its peers, on loopback."""

import socket
import time
from collections import Counter
from contextlib import ExitStack, closing
from itertools import permutations
from types import SimpleNamespace

import numpy as np
import pytest
from rigs.processes.credentials import AUTHORITY, credential_of, keyring_of
from rigs.processes.real_cluster import until

from fairvolt.control.frames import Mail
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.registry.transport import Message, MessageType, Transport, speaks_for_another
from fairvolt.host.api_gate import judge
from fairvolt.host.api_messages import ORDERS_PATH, REQUESTS_PATH
from fairvolt.keys import links, waking
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import Right
from fairvolt.keys.revocations import MOST_EXCEPTIONS, Revocations
from fairvolt.keys.scope import Scope
from fairvolt.keys.signer import Signer
from fairvolt.wire import broadcast, cast_keys
from fairvolt.wire.addresses import LOOPBACK, grid_number, loopback_addresses
from fairvolt.wire.broadcast import TO_ALL, Broadcaster, Cargo
from fairvolt.wire.datagram import MOST_BYTES, Datagram, Kind, Refused, from_bare
from fairvolt.wire.endpoint import Endpoint
from fairvolt.wire.generations import Generations
from fairvolt.wire.group import Group
from fairvolt.wire.seals import Seals

ROW = np.ones(1, np.uint32)
WITHOUT_2 = Revocations(5, exceptions={2: 5})


def introduced(*numbers):
    seals = {number: Seals(number, keyring_of(number)) for number in numbers}
    for number, own in seals.items():
        for other in seals.keys() - {number}:
            own.meet(from_bare(seals[other].introduction(number, 0)), 0)
    return seals


def test_a_peer_cannot_speak_in_anothers_name_even_behind_its_own():
    seals = introduced(0, 1, 2)
    own, others = (seals[2].of(0).close(Datagram(Kind.MAIL, sender, 0, 1, 0, 1, 1, b"x"))[0] for sender in (2, 1))
    for data, kinds in ((others, [Refused]), (own + others, [Datagram, Refused])):
        assert [type(each) for each in seals[0].open(data, len(own))] == kinds


@pytest.mark.parametrize("keyring", [keyring_of(2), keyring_of(1, authority=Authority(bytes(32)))])
def test_a_badge_of_another_machine_or_cluster_gives_no_link(keyring):
    with pytest.raises(ValueError):
        Seals(0, keyring_of(0)).meet(from_bare(Seals(1, keyring).introduction(0, 0)), 0)


def test_a_datagram_under_way_outlasts_new_credentials_at_both_ends_until_the_old_are_void():
    keyrings = keyring_of(0), keyring_of(1)
    hearer, sender = seals = [Seals(number, keyring) for number, keyring in enumerate(keyrings)]

    def sent():
        hearer.meet(from_bare(sender.introduction(0, 0)), 0)
        return sender.of(0).close(Datagram(Kind.MAIL, 1, 0, 1, 0, 1, 1, b"x"))[0]

    sender.meet(from_bare(hearer.introduction(1, 0)), 0)
    tape = [sent()]
    for number in (0, 1):
        keyrings[number].take(credential_of(number, serial=3))
        seals[number].owed_news([])
        tape.append(sent())
    assert {type(each) for data in tape for each in hearer.open(data, len(data))} == {Datagram}
    keyrings[0].take_revocations(AUTHORITY.signed(Revocations(4, least_of_machines=3)))
    hearer.owed_news([])
    assert {type(each) for data in tape for each in hearer.open(data, len(data))} == {Refused}


def test_the_longest_revocations_fit_an_introduction():
    longest = Revocations(9, exceptions=dict.fromkeys(range(1, MOST_EXCEPTIONS + 1), 9))
    assert len(Seals(0, keyring_of(0, revocations=longest)).introduction(1, 0)) <= MOST_BYTES


def test_links_outlast_a_new_credential_and_end_with_a_revocation():
    addresses, keyrings = loopback_addresses(3, 0).hosts, [keyring_of(number) for number in range(3)]
    with ExitStack() as held:
        ends = [held.enter_context(closing(Endpoint(n, addresses[n], keyrings[n]))) for n in range(3)]
        for number, other in ((0, 1), (1, 0), (0, 2), (2, 0)):
            ends[number].add_peer(other, addresses[other], {Kind.FRAMES: ROW.dtype})

        def heard_by_first(awaited):
            for end in ends * 3:
                end.receive(0)
            senders, deadline_s = Counter(), time.monotonic() + 60
            while min(senders[each] for each in awaited) < 5:
                assert time.monotonic() < deadline_s
                for end in ends[1:]:
                    end.greet_silent()
                    end.receive(0)
                    end.send(0, Kind.FRAMES, 0, ROW)
                senders.update(datagram.sender for datagram in ends[0].receive(0.01))
            return set(senders)

        assert heard_by_first({1, 2}) == {1, 2}
        keyrings[0].take(credential_of(0, serial=3))
        keyrings[1].take(credential_of(1, serial=3))
        assert heard_by_first({1, 2}) == {1, 2}
        keyrings[0].take_revocations(AUTHORITY.signed(WITHOUT_2))
        assert heard_by_first({1}) == {1}
        with socket.socket(type=socket.SOCK_DGRAM) as tap:
            tap.sendto(Seals(2, keyrings[2]).introduction(0, 1), addresses[0])
        assert heard_by_first({1}) == {1} and ends[0].counts["revoked"]


def test_a_machine_that_has_stood_still_takes_no_change_until_it_has_asked_for_revocations(monkeypatch):
    addresses, keyrings = loopback_addresses(3, 0).hosts, [keyring_of(number) for number in range(3)]
    clock, ann = SimpleNamespace(now_s=0, monotonic=time.monotonic), AUTHORITY.token("ann", Right.CHANGE, 1).badge
    clock.time = lambda: clock.now_s
    monkeypatch.setattr(waking, "time", clock)
    request = SimpleNamespace(is_secure=True, body=b"{}", path=REQUESTS_PATH)
    with ExitStack() as held:
        ends = [held.enter_context(closing(Endpoint(n, addresses[n], keyrings[n]))) for n in range(3)]
        for number, other in permutations(range(3), 2):
            ends[number].add_peer(other, addresses[other], {})

        def code_after_a_turn(*running):
            for end in running:
                end.greet_silent()
                end.receive(0.01)
            return judge(request, keyrings[0], bearer=ann).code

        until(lambda: code_after_a_turn(*ends) == 200)
        for number in (1, 2):  # these wait for it, and are then out of date
            ends[number]._introduce(ends[number]._peers[0], addresses[0])
        monkeypatch.setattr(Endpoint, "greet_silent", lambda end: None)
        for keyring in keyrings[1:]:
            keyring.take_revocations(AUTHORITY.signed(Revocations().without([ann.holder])))
        clock.now_s = 8
        assert [code_after_a_turn(), code_after_a_turn(ends[0]), code_after_a_turn(ends[0])] == [503] * 3
        codes = []
        until(lambda: codes.append(code_after_a_turn(*ends)) or (401 in codes and keyrings[0].waking.is_sure))
        assert 200 not in codes


@pytest.mark.parametrize("told", ["host", "grid"])
def test_a_revocation_is_repeated_to_a_peer_that_is_heard_until_that_shows_it(told, monkeypatch):
    found, numbers = loopback_addresses(1, 1), (0, grid_number(0))
    addresses, keyrings = [*found.hosts, *found.grids], [*map(keyring_of, numbers)]
    with ExitStack() as held:
        ends = [held.enter_context(closing(Endpoint(*each))) for each in zip(numbers, addresses, keyrings, strict=True)]
        for own, other in ((0, 1), (1, 0)):
            ends[own].add_peer(numbers[other], addresses[other], {Kind.FRAMES: ROW.dtype})

        def talk_until(is_done):
            heard, deadline_s = Counter(), time.monotonic() + 30
            while min(heard[0], heard[1]) < 5 or not is_done():
                assert time.monotonic() < deadline_s
                for own, other in ((0, 1), (1, 0)):
                    ends[own].greet_silent()
                    ends[own].send(numbers[other], Kind.FRAMES, 0, ROW)
                    heard[other] += len(ends[other].receive(0.01))

        talk_until(lambda: True)
        with monkeypatch.context() as lost:
            lost.setattr(Seals, "introductions", lambda *_: [])
            keyrings[told == "grid"].take_revocations(AUTHORITY.signed(WITHOUT_2))
            talk_until(lambda: True)
        talk_until(lambda: {keyring.revocations.version for keyring in keyrings} == {WITHOUT_2.version})
        talk_until(lambda: not any(ends[n]._seals.may_lack_revocations(numbers[1 - n]) for n in (0, 1)))


@pytest.mark.parametrize(
    ("message", "is_false"),
    [
        (Message(MessageType.STORE, 1, host=1), False),
        (Message(MessageType.GRANTED, 0, host=1), False),
        (Message(MessageType.STORE, 0, host=1), True),
        (Message(MessageType.CLAIM, 2, host=2), True),
        (Message(MessageType.GRANTED, 0, host=2), True),
        (Message(MessageType.STORE, 1, host=1, hops=2), True),
    ],
)
def test_a_box_calls_only_about_its_own_record_and_answers_only_for_itself(message, is_false):
    (transport := Transport()).send(1, message)
    (letter,) = transport.collect()
    assert speaks_for_another(letter) == is_false and not speaks_for_another(Mail(1, 0, b"\xe0"))


class Street(ExitStack):
    """Three boxes that broadcast, and are each other's neighbors."""

    def __init__(self, monkeypatch):
        super().__init__()
        self._address, self.now_s = ("239.255.74.1", loopback_addresses(1, 0).hosts[0][1]), 100.0
        clock = SimpleNamespace(monotonic=lambda: self.now_s, time=lambda: 1.8e9 + self.now_s)
        for module in (broadcast, cast_keys, links):
            monkeypatch.setattr(module, "time", clock)
        self.keyrings, self.boxes = [keyring_of(number, "agent") for number in range(3)], {}
        for number in range(3):
            self.start(number)
        self.run(5)

    def group(self):
        return self.enter_context(closing(Group(self._address, LOOPBACK)))

    def start(self, number):
        others, generations = {0, 1, 2} - {number}, Generations(number, 0)
        self.boxes[number] = Broadcaster(number, self.group(), self.keyrings[number], generations, Counter(), others, 0)

    def run(self, seconds):
        """Returns what was taken in the last second: by whom, of which kind, and from whom."""
        for _ in range(seconds):
            taken = set()
            for box in self.boxes.values():
                box.send(Cargo.FRAME, b"frame")
                box.send(Cargo.LETTER, TO_ALL.to_bytes(2) + b"letter")
            for _ in range(5):
                self.now_s += 0.2
                for number, box in self.boxes.items():
                    taken |= {(number, cast.kind, cast.sender) for cast in box.receive() if cast.is_proven}
        return taken

    def revoke_2(self, number):
        self.keyrings[number].take_revocations(AUTHORITY.signed(WITHOUT_2))
        self.keyrings[number].take_frame_key(AUTHORITY.frame_key(WITHOUT_2))


def among(*boxes):
    return {(a, kind, b) for a in boxes for b in boxes for kind in (Cargo.FRAME, Cargo.LETTER) if a != b}


@pytest.fixture
def street(monkeypatch):
    with Street(monkeypatch) as street:
        yield street


def test_frames_and_answers_take_no_more_air_than_under_one_key(street):
    tap, box = street.group(), street.boxes[0]
    assert street.run(3) == among(0, 1, 2)
    assert {broadcast.peek(data).kind for data in tap.receive(99)} == {Cargo.FRAME, Cargo.LETTER}
    for kind, body in ((Cargo.FRAME, b"ab"), (Cargo.LETTER, b"\0\1"), (Cargo.LETTER, TO_ALL.to_bytes(2))):
        box.send(kind, body)
    assert [len(data) - 2 for data in tap.receive(9)] == [20, 20, 20 + 2 * 8]


def test_a_box_can_neither_write_letters_as_another_nor_silence_them(street):
    third, second = street.boxes[2], street.boxes.pop(1)
    third._number, third._start, third._stamp = 1, second._start, 2**40 - 99
    assert (0, Cargo.LETTER, 1) not in street.run(2)
    street.boxes[1] = second
    del street.boxes[2]
    assert (0, Cargo.LETTER, 1) in street.run(1)


def test_a_revoked_box_loses_its_letters_at_once_and_its_frames_in_half_a_minute(street):
    street.revoke_2(0)
    street.keyrings[1].take_revocations(AUTHORITY.signed(WITHOUT_2))  # as a fact, without the frame key
    for second in range(40):
        taken = street.run(1)
        assert taken >= among(0, 1) and (0, Cargo.LETTER, 2) not in taken
        assert ((0, Cargo.FRAME, 2) in taken) == (second < 30) or second == 30
    assert taken == among(0, 1)
    assert [keyring.credential.frame_key.version for keyring in street.keyrings] == [5, 5, 0]
    sent = street.boxes[0]._counts["sent"]
    street.run(200)
    assert street.boxes[0]._counts["sent"] - sent < 2 * 200 + 6


def test_a_box_that_was_down_gets_the_frame_key_and_does_not_pass_it_to_the_revoked(street):
    del street.boxes[1]
    street.revoke_2(0)
    street.keyrings[0].take(credential_of(0, "agent", 7))
    street.run(40)
    street.start(1)
    assert street.run(5) >= among(0, 1)
    street.run(40)
    assert [keyring.credential.frame_key.version for keyring in street.keyrings] == [5, 5, 0]


def test_an_echo_proves_no_frame_that_was_sent_before_it(street):
    tap = street.group()
    street.boxes[1].send(Cargo.FRAME, b"frame")
    (recorded,) = tap.receive(9)
    street.run(60)
    street.start(0)
    for _ in range(50):
        street.now_s += 0.2
        street.boxes[1].send(Cargo.LETTER, b"\0\0")
        for box in street.boxes.values():
            box.receive()
    assert street.boxes[0].heard_s[1] == street.now_s
    tap.send(recorded)
    assert [cast[3:] for cast in street.boxes[0].receive()] == [(False, False)]


def test_a_box_takes_no_letter_while_its_neighbors_have_later_revocations(street):
    del street.boxes[1], street.boxes[2]
    street.revoke_2(0)
    street.keyrings[1] = keyring_of(1, "agent")
    street.start(1)
    assert among(0, 1) - street.run(5) == {(1, Cargo.LETTER, 0)} and not street.keyrings[1].has_caught_up
    street.keyrings[1].take_revocations(AUTHORITY.signed(WITHOUT_2))
    assert street.run(1) == among(0, 1) and street.keyrings[1].has_caught_up


def pause_of(key):
    message = {"zone": 0, "signed": [Signer.of(key).signed(Order(0, 1, OrderKind.PAUSE, 0, 1).fact()).encode().hex()]}
    return SimpleNamespace(is_secure=True, body=b"{}", path=ORDERS_PATH, token=key.text(), json_object=lambda: message)


@pytest.mark.parametrize(("answer_after_s", "code"), [(0.3, 401), (None, 200)])
@pytest.mark.parametrize("has_just_started", [False, True])
def test_a_persons_pause_waits_a_moment_for_the_peers_and_no_more(monkeypatch, has_just_started, answer_after_s, code):
    keyring, ann = keyring_of(0), AUTHORITY.token("ann", Right.CHANGE, 1, Scope.of(["pause"]))
    request = pause_of(ann)
    clock = SimpleNamespace(now_s=0.0)

    def sleep(seconds):
        clock.now_s += seconds
        if answer_after_s and clock.now_s > 8 + answer_after_s:
            keyring.take_revocations(AUTHORITY.signed(Revocations().without([ann.badge.holder])))

    clock.time, clock.monotonic, clock.sleep = lambda: clock.now_s, lambda: clock.now_s, sleep
    monkeypatch.setattr(waking, "time", clock)
    (keyring.linked if has_just_started else keyring.waking.peers).update({1, 2})
    keyring.waking.note_running()
    clock.now_s = 8
    assert judge(request, keyring, bearer=ann.badge).code == 503  # over a mesh, which cannot wait
    assert [judge(request, keyring).code for _ in range(5)] == [code] * 5 and clock.now_s < 9.1
