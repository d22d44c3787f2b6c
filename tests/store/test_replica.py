"""A cell's store, with no controllers around it."""

from collections import Counter

import pytest
from rigs.drills.store_cell import FORGED, PLAIN, SERIES, Cell, Schedule

from fairvolt.store.acknowledgment import Acknowledgment
from fairvolt.store.items import Item, Key
from fairvolt.store.letters import ALL_BUCKETS, Answer, Question, Summary, decoded_letter
from fairvolt.store.quorums import most_silent, quorum
from fairvolt.store.writes import Writes

ITEM = Item(Key(0, PLAIN, 1), 1, b"pause")


def started(count):
    cell = Cell(count)
    cell.run(3)
    return cell, [member.replica for member in cell.members]


def test_seeded_fault_schedules_lose_nothing():
    counts = sum((Schedule(seed).run() for seed in range(40)), Counter())
    assert min(counts[name] for name in ("acknowledged", "gets", "bad disks", "unsynced writes in a power cut")) > 100


@pytest.mark.parametrize(
    ("target", "broken"),
    [
        ("fairvolt.store.replica.most_silent", lambda members: members // 2 + 1),
        ("fairvolt.store.acknowledgment.quorum", lambda members: 1),
        ("fairvolt.store.writes.Writes.awaits", lambda self, key: False),
        ("fairvolt.store.history.History.__contains__", lambda self, digest: True),
    ],
    ids=["a small get", "a small quorum", "no sync", "any history"],
)
def test_they_find_a_weakened_store(monkeypatch, target, broken):
    monkeypatch.setattr(target, broken)
    with pytest.raises(AssertionError):
        for seed in range(200):
            Schedule(seed).run()


def test_the_silent_and_one_bad_disk_are_never_a_quorum():
    assert all(most_silent(members) + 1 < quorum(members) <= members for members in range(2, 100))


def test_a_quorum_must_say_yes_in_two_rounds_running_under_the_same_boots():
    acknowledgment = Acknowledgment(range(5))
    for members, boot in (({0, 1, 2}, 7), ({1, 2, 3}, 7), ({1, 2, 9}, 7), ({0, 1, 2}, 7), ({0, 1, 2}, 8)):
        acknowledgment.take_round(dict.fromkeys(members, boot))
        assert not acknowledgment.is_due
    acknowledgment.take_round(dict.fromkeys({0, 1, 2, 4}, 8))
    assert acknowledgment.is_due


def test_an_item_that_one_member_is_given_is_on_all_disks_in_half_a_second():
    cell, replicas = started(16)
    replicas[0].put(ITEM)
    cell.run(5)
    assert all(replica.has_synced(ITEM) for replica in replicas)


def test_an_idle_cell_writes_nothing_and_sends_five_bytes_a_second_for_each_member():
    cell, replicas = started(10)
    replicas[0].put(ITEM)
    cell.run(50)
    sent_bytes = cell.sent_bytes
    for _ in range(100):
        cell.run(1)
        assert not any(member.unsynced for member in cell.members)
    assert cell.sent_bytes - sent_bytes == 10 * 10 * 5


def test_one_peer_vouches_for_a_lost_table_though_its_items_have_been_replaced_since():
    cell, replicas = started(7)
    replicas[0].put(ITEM)
    digest = replicas[0].name_table()
    cell.run(10)
    for member in (cell.members[0], *cell.members[2:]):
        member.cut_power()
    replicas[1].put(later := ITEM._replace(stamp=2))
    cell.members[0].disk = {}
    cell.members[0].start()
    assert not (replica := cell.members[0].replica).has_all_of(digest)
    cell.run(3)
    assert replica.has_all_of(digest) and replica.is_getting and [*replica.table] == [later]


def test_a_disk_that_is_ahead_of_a_digest_has_all_of_it():
    cell, (replica,) = started(1)
    replica.put(ITEM)
    digest = replica.name_table()
    replica.put(ITEM._replace(stamp=2))
    cell.run(3)
    cell.members[0].start()
    assert cell.members[0].replica.has_all_of(digest)


def test_an_endless_series_leaves_one_item_and_an_old_disk_brings_none_back():
    cell, replicas = started(3)
    for stamp in range(600):
        replicas[stamp % 3].put(last := Item(Key(0, SERIES, stamp), stamp, b"limit"))
        cell.run(2)
        if stamp == 20:
            backup = dict(cell.members[0].disk)
    cell.run(10)
    cell.members[0].disk = backup
    cell.members[0].start()
    cell.run(30)
    for member in cell.members:
        assert [*member.replica.table] == [last]
        assert sum(len(item.encode()) for item in member.disk.values()) < 1100


def test_a_forged_item_stays_where_it_is_and_vouches_for_nothing():
    cell, replicas = started(3)
    replicas[0].put(ITEM._replace(value=FORGED))
    cell.run(30)
    assert not [*replicas[1].table] and not replicas[1].has_all_of(replicas[0].table.digest)
    get = replicas[1].begin_get()
    cell.run(30)
    assert replicas[1].silent_in(get) == {0}


def test_members_that_were_just_added_are_no_quorum_for_each_other():
    cell = Cell(3)
    for member in cell.members[:2]:
        member.replica.counts = False
    cell.run(20)
    assert (replica := cell.members[0].replica).is_getting
    cell.members[1].replica.counts = True
    cell.run(10)
    assert not replica.is_getting


def test_an_empty_disk_takes_in_a_few_items_at_each_step():
    cell, replicas = started(4)
    for subject in range(3000):
        replicas[0].put(Item(Key(subject % 50, PLAIN, subject), 1, bytes(90)))
    taken = []
    for _ in range(70):
        cell.run(1)
        taken.append(len(replicas[1].take_news()))
    assert sum(taken) == 3000 and max(taken) <= 60


def test_an_erasure_waits_for_the_item_that_justifies_it():
    writes = Writes(())
    writes.save(ITEM)
    writes.erase(void := Key(0, PLAIN, 2))
    (write,) = writes.take(None)
    assert not writes.take(None)
    writes.note(write, True)
    assert writes.take(None) == [(void, None)]


@pytest.mark.parametrize(
    "letter", [Summary(7), Question(2**60, 5, (*range(64),)), Answer(3, 4, True, ALL_BUCKETS, (1, 2), (ITEM, ITEM))]
)
def test_a_letter_is_read_whole_or_not_at_all(letter):
    assert decoded_letter(data := letter.encode()) == letter
    assert decoded_letter(data[:-1]) is decoded_letter(b"?" + data) is decoded_letter(b"") is None


def test_they_lose_nothing_if_every_bucket_counts_as_large(monkeypatch):
    monkeypatch.setattr("fairvolt.store.replica._LARGE_BUCKET", 0)
    monkeypatch.setattr("fairvolt.store.replica._ITEMS_PER_STEP", 2)
    assert sum((Schedule(seed).run() for seed in range(100, 130)), Counter())["gets"] > 100


def with_history(count, items):
    cell, replicas = started(count)
    for replica in replicas:
        for number in range(items):
            replica.put(Item(Key(number % 200, PLAIN, number), 1, bytes(100)))
    cell.run(5)
    cell.sent_bytes = 0
    return cell, replicas


def test_what_a_peer_has_missed_costs_no_more_after_a_long_history():
    cell, replicas = with_history(3, 10_000)
    for zone in range(200):
        replicas[0].put(Item(Key(zone, PLAIN, 2**31), 1, bytes(100)))
    cell.run(20)
    assert len({replica.table.digest for replica in replicas}) == 1 and cell.sent_bytes < 12 * 200 * 130


def test_no_history_is_sent_while_all_are_given_the_same_at_different_speeds():
    cell, replicas = with_history(5, 10_000)
    for step in range(10):
        for replica in replicas:
            for zone in range(min(step * (23 + 7 * replica.member), 200)):
                replica.put(Item(Key(zone, PLAIN, 2**31), 1, bytes(100)))
        cell.run(1)
    cell.run(20)
    assert len({replica.table.digest for replica in replicas}) == 1
    assert cell.sent_bytes < 3000 * 130


def test_large_buckets_that_differ_are_sent_a_few_in_a_step():
    cell, replicas = with_history(5, 10_000)
    for zone in range(200):
        for replica in replicas:
            replica.put(Item(Key(zone, PLAIN, 2**31 + replica.member), 1, bytes(100)))
    most_bytes = 0
    while len({replica.table.digest for replica in replicas}) > 1 and cell.now < 500:
        cell.sent_bytes = 0
        cell.run(1)
        most_bytes = max(most_bytes, cell.sent_bytes)
    assert cell.now < 500 and most_bytes < 5 * 800 * 130
