"""Agents in virtual time, with old and empty disks and twins. The street judges every write and every answer."""

import json
import shutil
from contextlib import closing
from pathlib import Path

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import KVA, Street, copy_of
from rigs.drills.agent_schedules import AgentSchedule
from rigs.drills.witness_schedules import WitnessSchedule

from fairvolt.agent.data_folder import claim_folder
from fairvolt.agent.ratings import Rating
from fairvolt.agent.state import State
from fairvolt.control.registry import agent_registry, polls, recovery
from fairvolt.control.registry.agent_registry import AgentRegistry
from fairvolt.control.registry.witnesses import WitnessStore
from fairvolt.errors import InputError
from fairvolt.host.store_sqlite import SqliteDisk

RELEASED = Path(__file__).parent / "released"
ONCE_FAILED = (499, 750, 769, 886, 5008, 20193)


def engaged(*arguments, **options):
    street = Street(*arguments, **options)
    street.ask(0, "engage", id="first")
    settle(street)
    return street


def settle(street):
    street.settle(20)


def restart(street, disk="kept"):
    street.kill(0, disk)
    street.start(0)


def scale_while_an_old_disk_starts():
    street = engaged()
    old = copy_of(street.disks[0], 0)
    for _ in range(2):
        restart(street)
        settle(street)
    street.ask(0, "capacity", scale=0.5)
    restart(street, old)
    assert street.ask(0, "capacity", scale=0.8)["new_scale"] == pytest.approx(0.4)
    street.ask(0, "capacity", scale=0.25)
    restart(street)
    settle(street)
    assert street.status(0)["scale"] == pytest.approx(0.1)


def thaw_a_replaced_box():
    street = engaged()
    street.serving[0].frozen = True
    old_disk, old = street.disks[0], street.replace_box(0)
    street.ask(0, "capacity", scale=0.1)
    street.ask(0, "release")
    writes, old.frozen = old.writes, False
    street.run(5)
    assert (old.writes, old in street.boxes) == (writes, False)
    street.replace_box(0, old_disk)
    street.run(5)
    assert (street.status(0)["mode"], street.status(0)["scale"], street.serving[0].writes) == ("watching", 0.1, 0)


def test_an_old_disk_catches_up_before_it_scales():
    scale_while_an_old_disk_starts()


def test_a_thawed_box_writes_nothing_and_once_restarted_knows_the_cut_and_the_release():
    thaw_a_replaced_box()


def test_without_the_witnesses_versions_an_old_disk_loses_a_change(monkeypatch):
    newest = WitnessStore.newest
    monkeypatch.setattr(
        WitnessStore, "newest", lambda self, holder, device: newest(self, holder, device) * (holder == device)
    )
    with pytest.raises(AssertionError, match="past an acknowledged cut"):
        scale_while_an_old_disk_starts()


def test_without_doubt_a_thawed_box_drives_on(monkeypatch):
    monkeypatch.setattr(recovery.Recovery, "doubt", lambda self, frozen_ticks=0: None)
    with pytest.raises(AssertionError, match="written to, though released"):
        thaw_a_replaced_box()


def change_among_some_neighbors_and_start_among_others():
    street = engaged(6)
    street.broken_links = [{0, 1}, {0, 2}]
    street.ask(0, "capacity", scale=0.5)
    street.broken_links = [{0, 3}, {0, 4}, {0, 5}]
    restart(street, "lost")
    street.run(10)
    assert street.status(0)["state"] == "recovering"
    street.broken_links.pop()
    settle(street)


def test_an_empty_disk_waits_for_a_neighbor_that_saw_the_change():
    change_among_some_neighbors_and_start_among_others()


def test_without_a_majority_it_does_not(monkeypatch):
    for module in (polls, agent_registry):
        monkeypatch.setattr(module, "majority", lambda witnesses: 2)
    monkeypatch.setattr(polls.Poll, "_meets_every_majority", lambda self, count: count > 0)
    with pytest.raises(AssertionError, match=r"past an acknowledged cut|scale=0\.5.*'scale': 1\.0"):
        change_among_some_neighbors_and_start_among_others()


def release_beside_a_twin_that_is_cut_off():
    street = engaged()
    street.silent.add(old := street.replace_box(0))
    street.ask(0, "release")
    street.run(5)
    street.silent.clear()
    street.run_until(lambda: old not in street.boxes, 5)


def test_a_twin_that_no_neighbor_hears_stops_writing_once_its_replacement_is_released():
    release_beside_a_twin_that_is_cut_off()


def test_without_confirming_each_lease_such_a_twin_drives_on(monkeypatch):
    monkeypatch.setattr(AgentRegistry, "doubt", lambda self: None)
    with pytest.raises(AssertionError, match="released, but not handed back"):
        release_beside_a_twin_that_is_cut_off()


@pytest.mark.parametrize("disk", ["kept", "old", "lost"])
def test_neither_a_disk_nor_the_old_id_brings_back_a_released_engagement(disk):
    street = engaged()
    old = copy_of(street.disks[0], 0)
    street.ask(0, "release", id="first")
    restart(street, old if disk == "old" else disk)
    settle(street)
    assert street.attempt(0, "engage", id="first")["status"] == "refused"
    street.run(3)
    assert (street.status(0)["mode"], street.serving[0].writes) == ("watching", 0)
    street.ask(0, "engage")
    settle(street)
    assert street.attempt(0, "release", id="first")["status"] == "refused"
    assert street.is_as_acknowledged(0)


def test_an_empty_disk_drives_on_inside_the_cut_and_puts_back_what_the_probe_found():
    street = engaged()
    street.ask(0, "capacity", scale=0.1)
    street.kill(0, "lost", down_ticks=50)
    settle(street)
    street.run(10)
    assert street.serving[0].writes > 20
    assert street.ask(0, "release")["vars_reversed"]


def test_an_old_disk_in_an_island_neither_writes_nor_answers():
    street = engaged()
    old = copy_of(street.disks[0], 0)
    street.ask(0, "capacity", scale=0.5)
    restart(street, old)
    street.silent.add(street.serving[0])
    street.run(30)
    assert (street.status(0)["state"], street.serving[0].writes) == ("recovering", 0)
    assert "0 of its neighbors have answered, and it needs 2" in street.attempt(0, "retire", id="x")["reason"]
    street.silent.clear()
    settle(street)


def test_an_engaged_agent_drives_on_in_an_island_and_lets_go_there_when_released():
    street = engaged()
    street.silent.add(street.serving[0])
    street.run(30)
    assert street.is_as_acknowledged(0)
    street.order(0, "release")
    street.run(10)
    assert street.errands[0]
    assert street.inverters[0].command is None
    street.silent.clear()
    street.run_until(lambda: not street.errands[0], 20)


def test_a_cut_is_not_acknowledged_until_a_released_inverter_is_handed_back(monkeypatch):
    street = engaged()
    with monkeypatch.context() as stuck:
        stuck.setattr(street.serving[0].driver, "_write", lambda **registers: False)
        assert street.attempt(0, "release", id="let go")["status"] == "retry"
        answer = street.attempt(0, "capacity", id="cut", scale=0.5)
        assert (answer["status"], answer["reason"]) == ("retry", "its inverter is still being handed back")
    street.run_until(lambda: street.serving[0].node.engager.mode == "watching", 10)
    answer = street.attempt(0, "capacity", id="cut", scale=0.5)
    assert (answer["new_scale"], answer["in_force"]) == (0.5, False)


def test_an_agent_restarts_and_changes_with_fewer_than_half_of_its_neighbors_gone():
    street = engaged(6)
    for device in (1, 2):
        street.kill(device, "lost")
    restart(street, "lost")
    assert street.ask(0, "capacity", scale=0.5)["in_force"]


def test_the_disks_of_a_whole_street_can_be_lost_in_turn():
    street = engaged()
    street.ask(0, "capacity", scale=0.5)
    for device in (1, 2, 3, 0, 3, 2, 1, 0):
        street.kill(device, "lost", down_ticks=1)
        street.run(15)
    settle(street)


def test_an_agent_without_neighbors_has_its_own_disk():
    street = engaged(1)
    street.ask(0, "capacity", scale=0.5)
    restart(street)
    settle(street)


def test_a_watching_agent_records_a_cut_and_says_that_it_is_not_in_force():
    street = Street()
    answer = street.ask(0, "capacity", scale=0.1)
    assert (answer["mode"], answer["in_force"], street.serving[0].writes) == ("watching", False, 0)
    street.ask(0, "engage")
    assert street.ask(0, "capacity", scale=0.5)["in_force"]


@pytest.mark.parametrize("rating", [{"kva": 3800}, {"kva": KVA * 1.1}, {"scale": 1.1}])
def test_no_rating_is_raised_past_the_inverters_own(rating):
    street = engaged()
    assert street.attempt(0, "capacity", id="up", **rating)["status"] == "refused"
    assert street.is_as_acknowledged(0)


def test_a_late_repeat_of_a_refused_request_does_not_undo_a_cut_even_on_an_empty_disk():
    street = engaged()
    assert street.attempt(0, "capacity", id="up", scale=1.1)["status"] == "refused"
    street.ask(0, "capacity", scale=0.5)
    restart(street, "lost")
    street.run(5)
    assert street.attempt(0, "capacity", id="up", scale=1.1)["status"] == "refused"
    assert street.is_as_acknowledged(0)


def test_a_repeated_retirement_is_not_in_force_on_a_watching_agent_that_is_enrolled_again():
    street = Street()
    assert street.ask(0, "retire", id="old")["in_force"]
    street.ask(0, "enroll")
    answer = street.attempt(0, "retire", id="old")
    assert (answer["enrolled"], answer["in_force"]) == (True, False)


def test_a_rating_can_be_raised_up_to_a_larger_nameplate():
    street = engaged()
    street.serving[0].driver.nameplate = Rating(2 * KVA, 10)
    assert street.attempt(0, "capacity", id="up", scale=2.1)["status"] == "refused"
    assert street.ask(0, "capacity", scale=2)["new_scale"] == 2


def test_ids_are_remembered_across_pages_and_lost_disks():
    street = Street(loss=0)
    street.ask(0, "capacity", id="long ago", scale=0.5)
    for number in range(70):
        street.ask(0, "capacity", scale=1)
        if number == 62:
            restart(street)
    restart(street, "lost")
    street.run(5)
    assert street.attempt(0, "capacity", id="long ago", scale=0.5)["new_scale"] == 0.5


def test_the_data_folders_of_the_second_release_open_whole(tmp_path):
    """Agent 3 was engaged, with reversed vars, and halved with the id "cut". Agent 1 was retired."""
    street, found = Street(), json.loads((RELEASED / "agent-3-data" / "agent.json").read_text())
    street.acknowledged[1] = street.acknowledged[1].after("retire")
    street.acknowledged[3] = street.acknowledged[3].after("engage").after("capacity", 0.5)
    street.inverters[3].timer_s = 2

    def start_as_released(device):
        folder = shutil.copytree(RELEASED / f"agent-{device}-data", tmp_path / f"{device}-{street.tick}")
        with closing(SqliteDisk(folder)) as disk:
            street.kill(device, copy_of(disk, device))
        street.start(device, claim_folder(folder, found["owner"].replace("3", str(device), 1)))

    for device in street.devices:
        start_as_released(device)
    settle(street)
    assert street.status(3)["epoch"] > found["epoch"]
    assert street.attempt(3, "capacity", id="cut", scale=0.5)["new_scale"] == 0.5
    street.kill(3, "lost", down_ticks=1)
    settle(street)
    probed = {name: found[name] for name in ("engaged", "var_sign", "quick_battery", "identity", "to_restore")}
    assert State.of(street.serving[3].node.registry.engagement) == State(**probed)

    street.inverters[3].found_timer_s = found["to_restore"][0][2]
    street.ask(3, "release")
    start_as_released(3)
    settle(street)


def test_a_data_folder_keeps_its_owner_and_a_damaged_name_is_set_aside(tmp_path):
    claim_folder(tmp_path, "one")
    with pytest.raises(InputError, match="another agent"):
        claim_folder(tmp_path, "two")
    (tmp_path / "agent.json").write_text('{"format": 1, "owner": "one"}')
    assert claim_folder(tmp_path, "one") == recovery.Inheritance()
    assert (tmp_path / "damaged-agent.json").exists()


@pytest.mark.parametrize("seed", [*range(8), *ONCE_FAILED, 2000836])
def test_a_seeded_fault_schedule(seed):
    assert AgentSchedule(seed).run()["engage acknowledged"]


@pytest.mark.parametrize("seed", [*range(3), 58, 254, 5003, 10790, 2100490])
def test_a_seeded_schedule_of_bad_witnesses(seed):
    assert WitnessSchedule(seed).run()["capacity acknowledged"]
