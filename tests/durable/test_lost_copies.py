"""Records and request ids under the loss of many disks, and what a `reseed` may and may not do."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.drills.hosts import Drill, settle, story, village, with_small_zone

from fairvolt.control.registry.placement import backup_holder
from fairvolt.control.registry.records import DeviceRecord, Entry, Request, is_page
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.rules import find_rule
from fairvolt.scenario.generate import harrowmere

WORLD = village(12)
IDLE = find_rule("none")
TWO_TEAMS = harrowmere(36, seed=1, feeders=2)
TEAM_HOSTS = np.arange(36) % 3 + 3 * TWO_TEAMS.devices.zone


@pytest.mark.parametrize("heal_s", [17.0, 17.2, 17.4, 17.6, 17.8])
def test_a_reseed_at_a_heal_leaves_a_retirement_that_others_hold(heal_s):
    own = [0, 3, 6, 9]
    events = (0.5, "retire", own, {}), (4, "silence", None, {}), (heal_s, "heal", None, {})
    drill = Drill(story(WORLD, *events), placed=np.arange(12) % 3, rule=IDLE)
    drill.run(5)
    drill.kill(0, "lost", down_ticks=1)
    drill.run(heal_s - 5.2)
    for device in own:
        drill.send(Request("again", device, "capacity", kva=2.0, reseed=True))
    drill.run(5)
    assert [drill.status(device)["state"] for device in own] == ["retired"] * 4
    assert all(settle(drill, "again", device=device, kva=2.0, reseed=True).record for device in own)
    assert not drill.judge.block.enrolled[0, own].any()


def test_a_reseed_waits_for_a_host_that_may_have_the_record():
    drill = Drill(WORLD, placed=np.arange(12) % 4, rule=IDLE)
    drill.run(1)
    settle(drill, "retire", "retire", device=0)
    drill.run(10)
    drill.kill(3)
    for host in range(3):
        drill.kill(host, "lost", down_ticks=1)
    drill.run(20)
    answer = drill.ask(0, "capacity", kva=2.0, reseed=True)
    assert (answer.status, "has not answered" in answer.reason) == ("retry", True)
    drill.start(3)
    assert not settle(drill, "test", device=0, kva=2.0, reseed=True).record.enrolled


def test_records_outlast_every_disk_of_their_neighborhood():
    team = np.flatnonzero(TEAM_HOSTS < 3).tolist()
    drill = Drill(story(TWO_TEAMS, (1, "capacity", team, {"scale": 0.5})), placed=TEAM_HOSTS, rule=IDLE)
    drill.run_until(lambda: sum(line["status"] == "acknowledged" for line in drill.operator.log) == len(team), 6)
    for host in range(3):
        drill.kill(host, "lost", down_ticks=1)
    drill.run(5)
    assert [drill.status(device).get("scale") for device in team] == [0.5] * len(team)


def test_backup_hosts_that_have_restarted_hand_on_the_records_of_a_host_that_is_gone():
    drill = Drill(with_small_zone(1), placed=np.arange(12) % 4, rule=IDLE)
    drill.run(1)
    settle(drill, "retire", "retire", device=0)
    drill.kill(0, "lost")
    for host, disk in ((1, "kept"), (2, "lost"), (3, "lost")):
        drill.kill(host, disk, down_ticks=1)
    drill.run_until(lambda: drill.copies(0) == {1, 2, 3}, 100)


def test_disks_can_be_replaced_in_turn_as_soon_as_their_devices_are_back():
    drill = Drill(story(WORLD, (1, "capacity", range(12), {"scale": 0.5})), rule=IDLE)
    drill.run(130)
    for host in (0, 1, 2, 0, 1, 2):
        drill.kill(host, "lost", down_ticks=1)
        drill.step()
        drill.run_until(lambda: all(drill.status(device).get("scale") == 0.5 for device in range(12)), 10)
        drill.run(0.3)


def with_many_pages():
    drill = Drill(replace(WORLD, radio=replace(WORLD.radio, loss=0, delay_ms=(20, 20))), rule=IDLE)
    drill.run(1)
    settle(drill, "halve", scale=0.5)
    for number in range(405):
        settle(drill, f"later {number}", scale=1.0)
    return drill


def pages_on(drill, host):
    return {entry.version for entry in drill.disks[host].load(drill.holders_on(host)) if is_page(entry.body)}


def test_all_pages_of_ids_are_copied_again_within_seconds():
    drill = with_many_pages()
    pages = set().union(*(pages_on(drill, host) for host in range(3)))
    for host in (0, 1, 2, 1, 0, 2):
        drill.kill(host, "lost", down_ticks=1)
        drill.run(12)
        assert pages_on(drill, host) == pages
    assert settle(drill, "halve", scale=0.5).record.scale == 0.5
    assert settle(drill, "new", scale=0.5).record.scale == 0.25


def test_an_id_is_not_called_forgotten_while_a_host_that_has_its_page_is_down():
    drill = Drill(WORLD, placed=np.arange(12) % 3, rule=IDLE)
    drill.run(1)
    for number in range(70):
        settle(drill, str(number), "enroll")
    drill.run(10)
    for host in (0, 1):
        entries = drill.disks[host].load([*drill.rows_on(host).tolist(), backup_holder(host)])
        drill.disks[host].write(drill.tick, [entry._replace(body=None) for entry in entries if is_page(entry.body)])
    drill.step()
    for host in range(3):
        drill.kill(host, down_ticks=1 if host < 2 else 300)
    drill.run(1)
    assert {drill.ask(3, "enroll", id="0").status for _ in range(8)} == {"retry"}
    assert settle(drill, "0", "enroll").status == "acknowledged"
    assert drill.judge.commits[3] == 70


def test_a_holder_does_not_vouch_for_a_version_of_which_it_has_other_content():
    answers, hashes = [], tuple(bytes([n]) * 8 for n in range(9))
    held, meant = DeviceRecord(7, 1005, 2.0, True, 0.5, hashes), DeviceRecord(7, 1005, 0.5, True, 0.5, hashes[::-1])
    store = ReplicaStore(lambda holder, answer, host: answers.append(answer.kind))
    store.load([Entry(1, 7, 1005, held.encode())])
    for record in (held, meant):
        store.serve(1, 1, Message(MessageType.STORE, 7, 1005, body=record.summary()))
    assert answers == [MessageType.STORED, MessageType.NEEDS_WHOLE]
