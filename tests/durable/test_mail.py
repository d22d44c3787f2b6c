"""The registry's records and messages as bytes."""

import random

from hypothesis import given
from hypothesis import strategies as st
from rigs.drills.hosts import Drill, village

from fairvolt.control.frames import MAIL_BODY_LIMIT_BYTES, Mail
from fairvolt.control.registry.records import (
    NOTE_LIMIT_BYTES,
    REMEMBERED_REQUESTS,
    DeviceRecord,
    Engagement,
    Request,
    WitnessList,
    completed,
)
from fairvolt.control.registry.transport import HOPS_LIMIT, Message, MessageType, Transport
from fairvolt.control.settings import NOBODY

host_records = st.builds(
    DeviceRecord,
    device=st.just(7),
    version=st.integers(1, 2**32 - 1),
    scale=st.floats(0, 1000, width=32),
    enrolled=st.booleans(),
    anchor_soc=st.floats(0, 1),
    request_hashes=st.lists(st.binary(min_size=8, max_size=8), max_size=REMEMBERED_REQUESTS).map(tuple),
    page_fill=st.integers(1, REMEMBERED_REQUESTS),
    previous_page=st.integers(0, 2**32 - 1),
    format=st.just(2),
    engagement=st.none(),
)
lists = st.builds(WitnessList, st.frozensets(st.integers(0, 49_999), max_size=32), st.booleans())
engagements = st.builds(
    Engagement,
    st.sampled_from([b"", b"8 bytes."]),
    st.booleans(),
    st.binary(max_size=NOTE_LIMIT_BYTES),
    st.none() | lists,
)
records = host_records | st.builds(DeviceRecord.with_engagement, host_records, engagements)


@given(records, st.randoms(use_true_random=False))
def test_a_record_crosses_the_longest_path_in_any_order(record, shuffler):
    transport = Transport()
    transport.send(7, Message(MessageType.STORE, 7, record.version, hops=HOPS_LIMIT, body=record.encode()))
    for relay in range(100, 100 + HOPS_LIMIT):
        mail = transport.collect() * 2
        shuffler.shuffle(mail)
        assert max(len(item.body) for item in mail) <= MAIL_BODY_LIMIT_BYTES
        (message,) = filter(None, [transport.receive(0, relay, item) for item in mail])
    assert transport.collect() == []
    assert message.path == (100, 101, 102)
    assert DeviceRecord.decode(7, record.version, message.body) == record


@given(records, st.integers(0, 2**20))
def test_a_damaged_or_misfiled_record_is_never_read(record, bit):
    body = bytearray(record.encode())
    assert DeviceRecord.decode(8, record.version, bytes(body)) is None
    assert DeviceRecord.decode(7, record.version ^ 1, bytes(body)) is None
    body[bit // 8 % len(body)] ^= 1 << bit % 8
    assert DeviceRecord.decode(7, record.version, bytes(body)) is None


@given(records, st.integers(1, 6))
def test_a_summary_fits_one_part_and_completes_a_record_up_to_four_changes_old(old, changes):
    new = old
    for number in range(changes):
        new = new.after(Request(str(number), 7, "retire"), 5.0, 99)
    transport = Transport()
    transport.send(7, Message(MessageType.STORE, 7, 99, body=new.summary()))
    assert len(transport.collect()) == 1
    assert completed(7, 99, new.summary(), [old.encode()]) == (new.encode() if changes <= 4 else None)


def test_garbled_mail_changes_no_command_and_no_record():
    clean, garbled = Drill(village()), Drill(village())
    transport, pick = Transport(), random.Random(1)
    for kind in MessageType:
        transport.send(
            3, Message(kind, 3, 1001, hops=2, body=DeviceRecord(3, 1001, 0.1, False, 0.5).encode()[:-1] + b"?")
        )
    samples = [item.body for item in transport.collect()]
    for _ in range(100):
        for _ in range(20):
            body = bytearray(pick.choice(samples))
            body[pick.randrange(len(body))] = pick.randrange(256)
            body = pick.choice((bytes(body), bytes(body[: pick.randrange(60)]), pick.randbytes(pick.randrange(90))))
            for process in garbled.processes:
                process.node.arrive(max(garbled.tick, 0), (), [Mail(pick.randrange(24), int(NOBODY), body)])
        clean.step()
        garbled.step()
        assert (clean.judge.block.cmd_kvar == garbled.judge.block.cmd_kvar).all()
    assert not garbled.judge.block.version.any()
    assert sum(process.node.counts()["malformed_mail"] for process in garbled.processes) > 1000
