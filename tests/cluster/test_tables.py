"""Only changes cross the wire, and whatever row arrives is exactly the one that was sent for its tick."""

import random
import time
from contextlib import closing, suppress

import numpy as np
import pytest
from rigs.processes.credentials import keyring_of

from fairvolt.signals import MEASUREMENT
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.datagram import ROOM_BYTES, Kind, Refused
from fairvolt.wire.endpoint import Endpoint, rows_of
from fairvolt.wire.tables import FORM_OF_ROWS, Copy, Original

FORM = FORM_OF_ROWS[Kind.MEASUREMENTS]
ROOM = ROOM_BYTES - ROOM_BYTES % 4


def table(count, tick=0):
    rows = np.zeros(count, MEASUREMENT)
    rows["device"], rows["tick"] = np.arange(count), tick
    return rows


def stirred(rows, tick, rng, share, words=None):
    """Few values, so that a word often changes back."""
    cells = rows.view("u4").reshape(len(rows), -1).copy()
    chosen = rng.random(cells.shape) < share
    chosen[:, words:] &= words is None
    cells[chosen] = rng.choice([0, 1, 2**32 - 1], chosen.sum())
    rows = cells.ravel().view(MEASUREMENT)
    rows["device"], rows["tick"] = np.arange(len(rows)), np.where(rng.random(len(rows)) < share / 4, 0, tick)
    return rows


def datagrams(original, rows, tick):
    data = original.changes(rows, tick, ROOM_BYTES).tobytes()
    return [data[start : start + ROOM] for start in range(0, len(data), ROOM)]


def taken(copy, data, tick, count):
    return np.frombuffer(b"".join(copy.take(data, tick, count)), MEASUREMENT)


def exchange(original, copy, rows, tick):
    """With no loss. Returns the rows that arrive, and the bytes that they took."""
    arrived = taken(copy, data := b"".join(datagrams(original, rows, tick)), tick, len(rows))
    if (receipt := copy.receipt()) is not None:
        original.hear(receipt[0])
    return arrived, len(data)


@pytest.mark.parametrize("seed", range(40))
def test_rows_are_exact_through_loss_repeats_delays_restarts_and_twins(seed):
    rng, chance = np.random.default_rng(seed), random.Random(seed)
    loss, most_delay = chance.choice([0, 0.05, 0.5]), chance.choice([0, 1, 3, 8])
    rows, copies, sent, flying = (
        table(chance.choice([chance.randint(19, 99), chance.randint(100, 900)])),
        [Copy(FORM), Copy(FORM)],
        {},
        [],
    )
    original, listening, arrivals = Original(FORM, len(rows)), 0, 0

    def fly(tick, *message):
        for _ in range((chance.random() >= loss) + (chance.random() < 0.1)):
            flying.append((tick + chance.randint(0, most_delay), *message))

    for tick in range(120):
        if (fault := chance.random()) < 0.02:
            copies[listening] = Copy(FORM)
        elif fault < 0.05:
            listening = 1 - listening
        elif fault < 0.07:
            rows = table(len(rows) + chance.choice([0, 1]))
            original = Original(FORM, len(rows))
        sent[tick] = rows = stirred(rows, tick, rng, chance.choice([0, 0.001, 0.1, 1]))
        for data in datagrams(original, rows, tick):
            fly(tick, data, tick)
        while due := [each for each in flying if each[0] <= tick]:
            flying[:] = [each for each in flying if each[0] > tick]
            for _, data, of_tick in due:
                if of_tick is None:
                    original.hear(data)
                    continue
                arrived = taken(copies[listening], data, of_tick, len(sent[of_tick]))
                assert arrived.tobytes() == sent[of_tick].view("V72")[arrived["device"]].tobytes()
                arrivals += len(arrived)
                if (receipt := copies[listening].receipt()) is not None:
                    fly(tick, receipt[0], None)
    assert arrivals > 10 * len(rows)
    for tick in 120, 121:  # the first may name the other twin's copy
        arrived, _ = exchange(original, copies[listening], rows := stirred(rows, tick, rng, 0.1), tick)
    assert arrived.tobytes() == rows.tobytes()


def settled(count):
    original, copy = Original(FORM, count), Copy(FORM)
    exchange(original, copy, table(count), 0)
    return original, copy


def test_a_table_that_stands_still_takes_one_short_datagram():
    arrived, size = exchange(*settled(5000), rows := table(5000, 1), 1)
    assert arrived.tobytes() == rows.tobytes()
    assert size < 120


def test_a_lost_datagram_costs_only_its_own_rows_and_only_in_its_own_tick():
    (original, copy), rng = settled(2000), np.random.default_rng(0)
    first, lost, *rest = datagrams(original, rows := stirred(table(2000), 1, rng, 0.2), 1)
    missing = np.setdiff1d(rows["device"], taken(copy, b"".join([first, *rest]), 1, 2000)["device"])
    assert missing.tolist() == list(range(*np.frombuffer(lost, "u4")[3:5]))
    original.hear(copy.receipt()[0])
    rows = stirred(rows, 2, rng, 0.2)
    assert exchange(original, copy, rows, 2)[0].tobytes() == rows.tobytes()


def test_a_receipt_vouches_for_no_row_that_is_missing():
    for count in range(19, 400):
        (original, copy), rows = settled(count), table(count, 1)
        rows.view("u4")[:] += 1
        *early, last = datagrams(original, rows, 1)
        taken(copy, b"".join(early), 1, count)
        taken(copy, datagrams(original, table(count, 2), 2)[0], 2, count)
        first_missing = np.frombuffer(last, "u4")[3]
        assert copy.receipt()["editions"][0, first_missing // -(-count // 32) :].max() == 1


def test_a_link_that_is_too_narrow_for_whole_rows_catches_up():
    original, copy, rows = Original(FORM, 2000), Copy(FORM), stirred(table(2000), 0, np.random.default_rng(0), 1)
    for tick in range(20):
        rows["tick"] = tick
        arrived = taken(copy, b"".join(datagrams(original, rows, tick)[:20]), tick, 2000)
        if (receipt := copy.receipt()) is not None:
            original.hear(receipt[0])
    assert len(arrived) == 2000


def test_a_silent_receiver_is_sent_only_the_words_that_change_at_all():
    (original, _), rows, rng = settled(2000), table(2000), np.random.default_rng(0)
    for tick in range(1, 30):
        rows = stirred(rows, tick, rng, 0.5, words=2)
        rows["tick"] = tick
        assert len(original.changes(rows, tick, ROOM_BYTES)) < 2000 * 3.1


def test_damaged_changes_are_refused_or_stay_inside_the_table():
    rng, refusals = np.random.default_rng(0), 0
    for _ in range(2000):
        words = Original(FORM, 20).changes(table(20), 0, ROOM_BYTES)
        words[rng.choice([2, 3, 4, 5, 6, rng.integers(len(words))])] = rng.choice([0, 19, 21, 2**24, 2**32 - 1])
        with suppress(Refused):
            refusals += 1
            assert len(taken(Copy(FORM), words[: rng.choice([3, 50, len(words)])].tobytes(), 0, 20)) <= 20
            refusals -= 1
    assert 1000 < refusals < 2000
    with pytest.raises(Refused):
        taken(Copy(FORM), Original(FORM, 20).changes(table(20), 0, ROOM_BYTES).tobytes(), 0, 2**32 - 1)


def talk(ends, is_done):
    arrived, deadline_s = [], time.monotonic() + 60
    while not is_done(arrived):
        assert time.monotonic() < deadline_s
        for end in ends:
            arrived += end.receive(0.002)
            end.greet_silent()
    return arrived


def test_endpoints_send_changes_and_a_restarted_receiver_loses_no_tick():
    addresses = loopback_addresses(2, 0).hosts
    with closing(Endpoint(0, addresses[0], keyring_of(0))) as sender:
        sender.add_peer(1, addresses[1], {})
        for _ in range(2):
            with closing(Endpoint(1, addresses[1], keyring_of(1))) as receiver:
                receiver.add_peer(0, addresses[0], {Kind.MEASUREMENTS: MEASUREMENT})
                talk(ends := (receiver, sender), lambda _: receiver.starts_of(0))
                for tick in range(5):
                    before = sender.counts["sent_bytes"]
                    sender.send(1, Kind.MEASUREMENTS, tick, rows := table(500, tick))
                    size = sender.counts["sent_bytes"] - before
                    arrived = talk(ends, lambda arrived: len(rows_of(arrived, MEASUREMENT)) == 500)
                    assert rows_of(arrived, MEASUREMENT).tobytes() == rows.tobytes()
                    assert {(each.kind, each.tick, each.total_rows) for each in arrived} == {
                        (Kind.MEASUREMENTS, tick, 500)
                    }
                assert size < 100


def test_a_process_of_0_4_0_is_sent_whole_rows():
    addresses = loopback_addresses(2, 0).hosts
    with (
        closing(Endpoint(0, addresses[0], keyring_of(0))) as sender,
        closing(Endpoint(1, addresses[1], keyring_of(1))) as receiver,
    ):
        receiver.generations.greeting = lambda _: b""
        receiver.add_peer(0, addresses[0], {Kind.MEASUREMENTS: MEASUREMENT})
        del receiver._peers[0].accepts[Kind.MEASUREMENT_CHANGES]
        sender.add_peer(1, addresses[1], {})
        talk(ends := (receiver, sender), lambda _: receiver.starts_of(0))
        sender.send(1, Kind.MEASUREMENTS, 1, rows := table(100, 1))
        arrived = talk(ends, lambda arrived: receiver.counts["malformed"] or len(rows_of(arrived, MEASUREMENT)) == 100)
        assert rows_of(arrived, MEASUREMENT).tobytes() == rows.tobytes()
