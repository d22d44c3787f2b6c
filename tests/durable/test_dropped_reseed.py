"""A grid process that catches up takes the newest copy of a record, so that must never be a dropped reseeding."""

from fairvolt.control.registry.owner import RecordOwner
from fairvolt.control.registry.rating import Rating
from fairvolt.control.registry.records import DeviceRecord, Request
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.replication import OwnerContext
from fairvolt.control.registry.transport import Message, MessageType, Transport
from fairvolt.units import BATTERY

TABLE = DeviceRecord(7, 0, 1.0, True, 0.5)
RETIRED = TABLE.after(Request("retire", 7, "retire"), 5, 1001)


def test_a_record_that_turns_up_is_stored_above_the_reseeding_that_was_given_up():
    transport, replicas = Transport(), ReplicaStore(lambda *_: None)
    owner = RecordOwner(OwnerContext(7, 0, 2, 1, [], transport, replicas), Rating(BATTERY, 5, 4, 0, 20), TABLE, 2, [])
    owner.see_version(RETIRED.version)

    def newest_after(ticks):
        for tick in ticks:
            transport.begin_tick(None)
            owner.step(tick, None, False, lambda _: True)
        _, device, version, body = max(replicas.collect(), key=lambda entry: entry.version, default=(0, 7, 0, b""))
        return DeviceRecord.decode(device, version, body)

    assert newest_after(range(100)) is None
    owner.submit(100, Request("reseed", 7, "capacity", 0.5, reseed=True))
    reseeding = newest_after(range(100, 150))
    assert reseeding.enrolled
    owner.hear(Message(MessageType.FOUND, 7, RETIRED.version, body=RETIRED.encode()))
    assert newest_after(range(150, 160)) == RETIRED._replace(version=reseeding.version + 1)
