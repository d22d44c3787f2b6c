import hmac
import socket
import time
from contextlib import closing, suppress

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from rigs.processes.credentials import keyring_of
from rigs.processes.real_cluster import metrics_page
from rigs.steady_clock import steady_clock

from fairvolt.errors import InputError
from fairvolt.host.api_server import JsonServer
from fairvolt.wire import datagram as datagram_module
from fairvolt.wire import endpoint, port
from fairvolt.wire.addresses import LOOPBACK, loopback_addresses, read_addresses
from fairvolt.wire.channel import Inbound, Outbound, Verdict
from fairvolt.wire.datagram import MOST_BYTES, Datagram, Kind, Refused, Seal
from fairvolt.wire.endpoint import Endpoint, rows_of
from fairvolt.wire.seals import LoopbackSeal, Seals

KEY = bytes(range(32))
ROW = np.dtype([("a", "<u4"), ("b", "<f8")])
SAMPLE = Datagram(Kind.FRAMES, 1, 2, 3, 4, 5, 1, bytes(12))


def opened(data, each_bytes=None, seal=Seal):
    found = seal(KEY).open(data, len(data) if each_bytes is None else each_bytes)
    return [str(train) if isinstance(train, Refused) else train for train in found]


@settings(max_examples=500)
@given(st.binary(max_size=3000), st.integers(1, 1500))
def test_random_bytes_are_refused(data, each_bytes):
    assert {*opened(data), *opened(data, each_bytes)} <= {"malformed", "forged"}


@pytest.mark.parametrize("seal", [Seal, LoopbackSeal])
def test_every_flipped_bit_cut_and_extension_is_refused(seal):
    (data,) = seal(KEY).close(sample := SAMPLE._replace(rows=bytes(36)))
    assert opened(data, seal=seal) == [sample]
    flips = [(int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]
    for changed in [*flips, *(data[:size] for size in range(len(data))), data + b"\0", *seal(bytes(32)).close(sample)]:
        assert opened(changed, seal=seal) in (["malformed"], ["forged"])


def test_a_links_mac_is_the_standard_one():
    (data,) = Seal(KEY).close(SAMPLE)
    assert data[-16:] == hmac.digest(KEY, data[:-16], "sha256")[:16]


def test_no_nonce_comes_twice_even_from_twins_that_send_the_same():
    assert len({LoopbackSeal(KEY).close(SAMPLE)[0][-28:-16] for _ in range(100)}) == 100


@pytest.mark.parametrize("is_launched", [True, False])
def test_only_a_launchers_processes_take_long_datagrams(is_launched):
    addresses, rows, arrived = loopback_addresses(2, 0).hosts, np.zeros(6000, ROW), []
    with (
        closing(Endpoint(0, addresses[0], keyring_of(0), is_launched=True)) as sender,
        closing(Endpoint(1, addresses[1], keyring_of(1), is_launched=is_launched)) as receiver,
    ):
        receiver._seals = Seals(1, keyring_of(1), is_launched=True)  # so that only the length differs
        sender.add_peer(1, addresses[1], {})
        receiver.add_peer(0, addresses[0], {Kind.FRAMES: ROW})
        while not sender.reaches(1):
            receiver.receive(0.01), sender.receive(0.01), sender.greet_silent()
        sender.send(1, Kind.FRAMES, 0, rows)
        while receiver.counts["received"] + receiver.counts["malformed"] < 2:
            arrived += receiver.receive(0.01)
    assert [len(each.rows) for train in arrived for each in train.apart()] == [59_952, 12_048] * is_launched


def test_a_forgery_in_a_train_costs_only_its_own_rows():
    a, b, c, d = Seal(KEY).close(SAMPLE._replace(rows=b"aabbccd"), 2)
    assert opened(a + b + c + d, len(a)) == [SAMPLE._replace(rows=b"aabbccd", length=4, room_bytes=2)]
    first = SAMPLE._replace(rows=b"aa")
    rest = SAMPLE._replace(rows=b"ccd", serial=SAMPLE.serial + 2, length=2, room_bytes=2)
    assert opened(a + b.replace(b"bb", b"xx") + c + d, len(a)) == ["forged", first, rest]


def test_another_version_is_named(monkeypatch):
    with monkeypatch.context() as later:
        later.setattr(datagram_module, "WIRE_VERSION", 2)
        (data,) = Seal(KEY).close(SAMPLE)
    assert opened(data) == ["other_version"]


@given(st.lists(st.tuples(st.integers(0, 10_000) | st.integers(0, 60), st.integers(1, 46)), max_size=200))
def test_no_serial_number_is_taken_twice_and_reordered_ones_are_taken(trains):
    inbound, taken = Inbound(), set()
    ticket = inbound.offer
    for serial, length in trains:
        serials = range(serial, serial + length)
        accepted = inbound.judge(ticket, serial, length) in (Verdict.FRESH, Verdict.OPENED)
        assert accepted == (taken.isdisjoint(serials) and serial > max(taken, default=0) - 4096)
        if accepted:
            taken.update(serials)


def test_an_offer_is_taken_once_and_only_by_the_process_it_answers():
    outbound = Outbound()
    serial = outbound.next_serials(1)
    assert not Outbound().take(7, serial)
    assert outbound.take(7, serial)
    assert outbound.take(9, outbound.next_serials(1))
    assert not outbound.take(7, serial)
    assert outbound.ticket == 9


class Tapped:
    """Two endpoints on loopback, and a recording of all that they have sent."""

    def __init__(self, monkeypatch):
        self.addresses = loopback_addresses(2, 0).hosts
        self.tape = []
        self.ends = [None, None]
        close = Seal.close

        def recorded(*arguments):
            self.tape += (closed := close(*arguments))
            return closed

        monkeypatch.setattr(Seal, "close", recorded)
        self.restart(0, settle=False)
        self.restart(1)

    def restart(self, number, settle=True):
        if self.ends[number]:
            self.ends[number].close()
        self.ends[number] = Endpoint(number, self.addresses[number], keyring_of(number))
        self.ends[number].add_peer(1 - number, self.addresses[1 - number], {Kind.FRAMES: ROW})
        if settle:
            self.talk()

    def talk(self):
        """Sends both ways until a row of each has arrived. Returns the other rows that came meanwhile."""
        mark, others, waiting = np.array([(len(self.tape), -1)], ROW), [], {0, 1}
        deadline = time.monotonic() + 60
        while waiting:
            assert time.monotonic() < deadline
            for number, end in enumerate(self.ends):
                end.send(1 - number, Kind.FRAMES, 0, mark)
                rows = rows_of(end.receive(0.01), ROW)
                others += rows[rows["b"] != -1].tolist()
                waiting -= {number} if mark[0] in rows else set()
        return others

    def replay(self, tape):
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for data in tape:
                for address in self.addresses:
                    stranger.sendto(data, address)


@pytest.fixture(params=["trains", "single datagrams"])
def pair(monkeypatch, request):
    if request.param != "trains":
        monkeypatch.setattr(port, "_kernel_splits_trains", lambda: False)
    tapped = Tapped(monkeypatch)
    yield tapped
    for end in tapped.ends:
        end.close()


def numbered(count):
    return np.array([(at, at / 2) for at in range(count)], ROW)


def test_many_rows_travel_in_small_datagrams(pair):
    pair.ends[0].send(1, Kind.FRAMES, 7, numbered(1000))
    assert pair.talk() == numbered(1000).tolist()
    assert 1300 < max(len(data) for data in pair.tape) <= MOST_BYTES


@pytest.mark.parametrize("restarted", [(), (0,), (1,), (0, 1)])
def test_a_recording_is_never_taken_again(pair, restarted):
    pair.ends[0].send(1, Kind.FRAMES, 7, numbered(3))
    assert len(pair.talk()) == 3
    tape = pair.tape[-30:]
    for number in restarted:
        pair.restart(number, settle=False)
        pair.replay(tape)
    assert pair.talk() == []
    pair.replay(tape)
    assert pair.talk() + pair.talk() == []
    assert pair.ends[1].counts["replayed"] > 0
    assert pair.ends[0].counts["unknown_key"] > 0  # it has no link to itself


def test_a_repeated_datagram_does_not_cost_the_rest_of_its_train(pair, monkeypatch):
    send, (sender, receiver) = port.Port.send, pair.ends
    with monkeypatch.context() as network:
        network.setattr(port.Port, "send", lambda self, sock, datagrams: send(self, sock, datagrams[:2]))
        sender.send(1, Kind.FRAMES, 7, numbered(1000))
    train = pair.tape[-9:]
    rows = rows_of(receiver.receive(5), ROW)
    sender._port.send(sender._peers[1].sock, train[1:])
    assert rows[rows["b"] != -1].tolist() + pair.talk() == numbered(1000).tolist()


def test_a_train_that_the_kernel_has_not_joined_is_judged_once(monkeypatch):
    monkeypatch.setattr(port, "_kernel_splits_trains", lambda: False)
    sender, receiver = Tapped(monkeypatch).ends
    with closing(sender), closing(receiver):
        sender.send(1, Kind.FRAMES, 7, numbered(1000))
        assert [train.length for train in receiver.receive(5) if train.tick == 7] == [9]


def test_two_greetings_in_a_row_are_not_read_as_one(pair):
    sender, receiver = pair.ends
    sender.generations.greeting = lambda _: (1).to_bytes(4, "little")  # 0.4.0 leaves out trailing zeros
    for _ in range(2):
        sender._say_hello(sender._peers[1])
    pair.talk()
    assert (receiver.generations.of(0), receiver.generations.latest_placement) == (1, 0)
    assert not receiver.counts["other_version"]


@pytest.mark.parametrize("kind", [Kind.RELAYED, Kind.PACKED_FRAME])
def test_nor_are_two_packets_of_one_length_between_boxes(pair, kind):
    (sender, receiver), packets, arrived = pair.ends, [b"first", b"other"], []
    receiver._peers[0].accepts = {kind: 1}
    for packet in packets:
        sender.send(1, kind, 0, np.frombuffer(packet, np.uint8))
    while sum(each.length for each in arrived) < len(packets):
        arrived += (each for each in receiver.receive(5) if each.kind == kind)
    assert [each.rows for each in arrived] == packets


def test_rows_of_the_wrong_size_or_kind_are_dropped(pair):
    pair.ends[0].send(1, Kind.FRAMES, 1, np.zeros(5, np.uint8))
    pair.ends[0].send(1, Kind.ANSWERS, 1, numbered(1))
    assert pair.talk() == []
    assert pair.ends[1].counts["malformed"] == 2


def test_a_flood_loses_no_row_and_is_read_only_in_small_portions(pair):
    junk = bytes(4) + np.random.default_rng(1).bytes(MOST_BYTES - 4)  # in the peer's name
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for _ in range(20_000):  # several times what a socket's buffer holds
            stranger.sendto(junk, pair.addresses[1])
    pair.ends[0].send(1, Kind.FRAMES, 7, numbered(1000))
    rows = rows_of(pair.ends[1].receive(5), ROW)
    assert 0 < pair.ends[1].counts["forged"] <= 100
    assert rows[rows["b"] != -1].tolist() + pair.talk() == numbered(1000).tolist()


def test_a_peer_that_comes_back_at_another_address_is_followed(pair):
    pair.addresses[1] = loopback_addresses(1, 0).hosts[0]
    pair.restart(1)
    pair.ends[0].send(1, Kind.FRAMES, 7, numbered(2))
    assert len(pair.talk()) == 2


def turns(ends, seconds, until=lambda: False):
    """Each end greets, and all but the first keep sending. Returns the rows that the first took."""
    taken, deadline_s = [], time.monotonic() + seconds
    while time.monotonic() < deadline_s and not until():
        for mark, end in enumerate(ends):
            end.greet_silent()
            if mark:
                end.send(0, Kind.FRAMES, 0, np.array([(end.address[1], 0)], ROW))
            rows = rows_of(end.receive(0.002), ROW)
            taken += [] if mark else rows["a"][rows["b"] == 0].tolist()
    return taken


def test_a_twin_that_wakes_is_told_so_and_gets_the_place_only_once_it_is_free(clock, pair, monkeypatch):
    grid, twin = pair.ends
    pair.addresses[1], pair.ends[1] = loopback_addresses(1, 0).hosts[0], None
    pair.restart(1)
    monkeypatch.setattr(endpoint, "_SILENCE_S", 60)
    taken = turns([grid, pair.ends[1], twin], 60, lambda: twin.displaced_for_s(0) > 0.2)
    assert set(taken) == {pair.addresses[1][1]}
    assert twin.displaced_for_s(0) > 0.2 > pair.ends[1].displaced_for_s(0)
    monkeypatch.setattr(endpoint, "_SILENCE_S", 0.05)
    turns([grid, twin], 60, lambda: not twin.displaced_for_s(0))
    assert twin.address[1] in turns([grid, twin], 0.2)
    twin.close()


def test_a_twin_behind_its_successors_address_takes_neither_direction(monkeypatch):
    """A gateway hands what the grid sends to both."""
    monkeypatch.setattr(endpoint, "_SILENCE_S", 60)
    free = loopback_addresses(3, 0).hosts
    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind((LOOPBACK, 0))
        gateway.setblocking(False)
        ends = []

        def start(number):
            ends.append(Endpoint(number, free[len(ends)], keyring_of(number)))
            ends[-1].add_peer(1 - number, gateway.getsockname(), {Kind.FRAMES: ROW})
            return ends[-1]

        def heard_by(awake, until):
            heard, deadline_s = set(), time.monotonic() + 60
            while not until(heard):
                assert time.monotonic() < deadline_s
                for end in awake:
                    end.send(int(end is grid), Kind.FRAMES, 0, np.array([(ends.index(end), 0)], ROW))
                    with suppress(BlockingIOError):
                        while True:
                            data, source = gateway.recvfrom(2000)
                            for address in free[1:] if source == free[0] else free[:1]:
                                gateway.sendto(data, address)
                    heard |= {(ends.index(end), sender) for sender in rows_of(end.receive(0.002), ROW)["a"].tolist()}
            return heard

        grid, twin = start(0), start(1)
        heard_by([grid, twin], lambda heard: heard == {(0, 1), (1, 0)})
        successor = start(1)
        heard_by([grid, successor], lambda heard: {(0, 2), (2, 0)} <= heard)
        heard_by(ends, lambda _: twin.displaced_for_s(0) > 0.1)
        assert heard_by(ends, lambda _: twin.displaced_for_s(0) > 0.6) == {(0, 2), (2, 0)}
        assert not successor.displaced_for_s(0)
        for end in ends:
            end.close()


def test_a_peer_that_has_moved_calls_on_one_that_restarts_with_its_old_address(pair):
    listed = pair.addresses[1]
    pair.addresses[1] = loopback_addresses(1, 0).hosts[0]
    pair.restart(1)
    pair.addresses[1] = listed
    pair.restart(0, settle=False)
    deadline_s = time.monotonic() + 60
    while not pair.ends[0].reaches(1):
        assert time.monotonic() < deadline_s
        for end in pair.ends:
            end.greet_silent()
            end.receive(0.01)


def test_two_peers_that_have_both_moved_meet_through_a_third(monkeypatch):
    monkeypatch.setattr(endpoint, "_MISSING_S", 0.2)
    free = loopback_addresses(5, 0).hosts
    listed, ends = free[:3], [Endpoint(number, free[(3, 4, 2)[number]], keyring_of(number)) for number in range(3)]
    for number, end in enumerate(ends):
        for other in {0, 1, 2} - {number}:
            end.add_peer(other, listed[other], {Kind.FRAMES: ROW})
    taken, deadline_s = [], time.monotonic() + 60
    while ends[1].address[1] not in taken:
        assert time.monotonic() < deadline_s
        taken += turns(ends, 0.1)
    for end in ends:
        end.close()


def test_peers_that_are_only_quiet_are_not_introduced_again(pair, monkeypatch):
    introduced, introductions = [], Seals.introductions
    pair.talk()
    monkeypatch.setattr(Seals, "introductions", lambda *given: introduced.append(given) or introductions(*given))
    monkeypatch.setattr(endpoint, "_SILENCE_S", 0)
    monkeypatch.setattr(endpoint, "_REMINDER_GAP_S", 0)
    monkeypatch.setattr(endpoint, "_GREETING_GAP_S", 0)
    greeter, other = pair.ends
    for _ in range(5):
        heard_s = greeter.heard_s(1)
        greeter.greet_silent()
        while greeter.heard_s(1) == heard_s:
            other.receive(0.01), greeter.receive(0.01)
    assert not introduced
    greeter.greet_silent(), greeter.greet_silent()
    assert len(introduced) == 1


def test_many_missing_peers_are_greeted_by_turns(monkeypatch):
    monkeypatch.setattr(endpoint, "_GREETING_GAP_S", 0)
    own, *dead = loopback_addresses(101, 0).hosts
    with closing(Endpoint(0, own, keyring_of(0))) as end:
        for number, address in enumerate(dead, 1):
            end.add_peer(number, address, {})
        greeted = []
        monkeypatch.setattr(Seals, "introductions", lambda _, peer, wish: greeted.append(peer) or [])
        end.greet_silent(), end.greet_silent()
    assert len(greeted) == 128 and len(set(greeted)) == 100


def test_ipv6_carries_rows_and_http():
    try:
        ends = [Endpoint(number, ("::1", 0), keyring_of(number)) for number in (0, 1)]
    except InputError:
        pytest.skip("this machine has no IPv6 loopback")
    with steady_clock():
        for number, end in enumerate(ends):
            end.add_peer(1 - number, ends[1 - number].address, {Kind.FRAMES: ROW})
        assert set(turns(ends, 0.5)) == {ends[1].address[1]}
    server = JsonServer(ends[0].address, keyring_of(0), None, {"/metrics": lambda: "up 1"})
    assert metrics_page(ends[0].address) == "up 1"
    with pytest.raises(InputError, match="IPv6 address of '127"):
        ends[0].add_peer(2, (LOOPBACK, 9), {})
    for opened_ in (server, *ends):
        opened_.close()


def test_a_port_in_use_is_refused(pair):
    with pytest.raises(InputError, match="cannot listen"):
        Endpoint(0, pair.addresses[0], keyring_of(0))


def test_an_address_file(tmp_path):
    path = tmp_path / "addresses.txt"
    path.write_text(f"# ours\ngrid a\n\nhost b:9  # first\nhost {LOOPBACK}\n")
    addresses = read_addresses(path)
    assert (addresses.grids, addresses.hosts) == ([("a", 7399)], [("b", 9), (LOOPBACK, 7400)])
    path.write_text("Grid [::1]\nHOST [fd00::2]:9\n")
    assert read_addresses(path).text() == "grid [::1]:7399\nhost [fd00::2]:9\n"
    for text, cause in [
        ("host ::1", "IPv6"),
        ("host a:0", "line 1"),
        ("\nhots a", "line 2"),
        ("host a\nhost a", "two processes"),
    ]:
        path.write_text(text)
        with pytest.raises(InputError, match=cause):
            read_addresses(path)
