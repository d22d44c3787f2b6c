"""Hosts check their records' copies in lists, and a controller calls for itself only where too few are left."""

import numpy as np
import pytest
from rigs.drills.hosts import Drill, story, village

from fairvolt.control.registry.placement import backup_holder
from fairvolt.control.registry.records import DeviceRecord, Entry
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.stocktaking import Stock, Stocktaking, checked_off
from fairvolt.control.registry.transport import HostMail, MessageType
from fairvolt.control.rules import find_rule

LONGEST_GAP_S = 90


def all_changed():
    world = story(village(24), (1, "capacity", range(24), {"scale": 0.5}))
    drill = Drill(world, placed=np.arange(24) % 6, rule=find_rule("none"))
    drill.run(70)
    return drill


def holders_of(drill, device):
    entries = (entry for host, disk in drill.disks.items() for entry in disk.load(drill.holders_on(host)))
    return {entry.holder for entry in entries if entry.device == device and entry.version}


def lose_unseen(drill, host, holder, device):
    """Nobody announces it."""
    node = drill.serving[host].node
    replicas = node.core._registry.replicas
    node.disk.write(drill.tick, [Entry(holder, device, each, None) for each in replicas.versions(holder, device)])
    replicas.versions(holder, device).clear()
    drill.run(0.2)
    assert holder not in holders_of(drill, device)


def test_copies_that_are_all_there_are_checked_with_no_radio_and_no_write():
    drill, kinds = all_changed(), set()
    before = drill.mail_sent, [disk.writes for disk in drill.disks.values()]
    for _ in range(10 * LONGEST_GAP_S):
        drill.step()
        kinds.update(drill.host_mail_kinds)
    assert (drill.mail_sent, [disk.writes for disk in drill.disks.values()]) == before
    assert kinds - {MessageType.PING, MessageType.PONG} == {MessageType.STOCK_LIST, MessageType.IN_STOCK}


@pytest.mark.parametrize("is_backup", [False, True])
def test_each_copy_that_is_lost_unseen_is_back_after_the_next_check(is_backup):
    drill, lost = all_changed(), {}
    for device in range(24):
        host = int(drill.host_of[device])
        neighbor = next(each for each in drill.fleet.neighbors[device].tolist() if drill.host_of[each] != host)
        its_host = drill.placement.backup_hosts(host)[device % 4] if is_backup else int(drill.host_of[neighbor])
        lost[device] = backup_holder(its_host) if is_backup else neighbor
        lose_unseen(drill, its_host, lost[device], device)
    drill.run(LONGEST_GAP_S)
    assert all(holder in holders_of(drill, device) for device, holder in lost.items())


def test_a_copy_counts_only_with_the_right_content_and_in_answer_to_this_round():
    meant, other = DeviceRecord(7, 1005, 0.5, True, 0.5), DeviceRecord(7, 1005, 2.0, True, 0.5)
    replicas, taking = ReplicaStore(print), Stocktaking()
    replicas.load([Entry(8, 7, 1005, meant.encode()), Entry(9, 7, 1005, other.encode())])
    stock = Stock(0, 7, 1005, meant.encode(), [], {8: 1, 9: 2})
    answers = [checked_off(to, listing, replicas) for to, listing in taking.begin(5, [stock])]
    for answer in answers:
        taking.hear(0, answer)
    assert [*taking.findings(2)] == [(stock, False, [9])] and [*taking.findings(1)] == [(stock, True, [9])]
    assert len([*taking.begin(10, [stock])]) == 2
    for answer in answers:
        taking.hear(0, answer)
    assert [*taking.findings(1)] == [(stock, False, [])]


def test_a_long_list_is_split_into_letters_that_fit():
    stocks = [Stock(0, device, 1001, DeviceRecord(device, 1001, 1, True, 0).encode(), [1], {}) for device in range(100)]
    replicas, taking = ReplicaStore(print), Stocktaking()
    replicas.load(Entry(backup_holder(1), *stock[1:4]) for stock in stocks[1:])
    for letter in [*taking.begin(5, stocks)]:
        taking.hear(0, checked_off(1, HostMail.decode(1, letter.encode()).message, replicas))
    assert [has_enough for _, has_enough, _ in taking.findings(0)] == [False] + [True] * 99
