"""A request to an agent that was refused, or carried out long ago, never takes effect later."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import KVA, KW, Street, restart

from fairvolt.agent.ratings import Rating
from fairvolt.host.store import Disk, VirtualDisk


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_an_engage_that_the_probe_refused_is_still_refused_after_a_restart(disk):
    street = Street()
    driver = street.serving[0].driver
    driver.ask_for_probe = lambda alone: setattr(driver, "refusal", "too little sun")
    assert street.insist(0, "engage", id="ticket")["reason"] == "too little sun"
    street.kill(0, disk)
    street.start(0)
    assert street.insist(0, "engage", id="ticket")["status"] == "refused"
    assert street.serving[0].writes == 0
    assert street.ask(0, "engage")["mode"] == "engaged"


@pytest.mark.parametrize("knows_its_age", [False, True])
def test_an_old_release_waits_for_the_page_with_its_id(knows_its_age):
    street = Street(3, loss=0)
    street.ask(0, "engage")
    street.settle()
    message = {"id": "old"} | ({"seen_version": street.status(0)["version"]} if knows_its_age else {})
    street.ask(0, "release", **message)
    street.ask(0, "engage")
    for _ in range(130):
        street.ask(0, "capacity", scale=1)
    street.run(10)
    street.kill(0, "lost")
    street.start(0)
    street.run_until(lambda: street.serving[0].node.registry.is_current, 20)
    street.silent.add(street.serving[0])
    assert street.attempt(0, "release", **message)["status"] == "retry"
    street.silent.clear()
    assert street.insist(0, "release", **message)["status"] == "refused"
    street.settle()


def test_a_raise_waits_for_the_nameplate_unless_it_needs_none():
    street = Street()
    driver = street.serving[0].driver
    driver.nameplate = None
    street.ask(0, "capacity", scale=0.5)
    street.ask(0, "capacity", scale=1.5)
    assert "nameplate" in street.attempt(0, "capacity", id="up", scale=2)["reason"]
    driver.nameplate = Rating(2 * KVA, 2 * KW)
    assert street.ask(0, "capacity", id="up", scale=2)["new_scale"] == 1.5


def street_with_pages_of_ids():
    street = Street(3, loss=0)
    street.ask(0, "release", id="old")
    street.ask(0, "engage")
    for _ in range(130):
        street.ask(0, "capacity", scale=1)
    return street


def test_silence_does_not_end_the_search_for_an_old_releases_id():
    street = street_with_pages_of_ids()
    street.kill(0, "lost")
    box = street.start(0)
    street.run_until(lambda: box.writes and box.driver.has_lease and box.node.registry.is_current, 20)
    street.silent.add(box)
    assert {street.attempt(0, "release", id="old")["status"] for _ in range(20)} == {"retry"}
    assert street.is_as_acknowledged(0)
    street.silent.clear()
    assert street.insist(0, "release", id="old")["status"] == "refused"
    street.settle()


def test_a_new_release_goes_through_once_every_neighbor_has_denied_having_the_old_ids():
    street = street_with_pages_of_ids()
    page = street.serving[0].node.registry.record(0).previous_page
    for device in street.devices:
        disk = VirtualDisk()
        Disk.__init__(disk, [each for each in street.disks[device].load([device]) if each[1:3] != (0, page)], False)
        street.kill(device, disk, down_ticks=1)
    street.settle()
    assert street.ask(0, "release")["mode"] == "watching"


def test_a_box_that_watches_another_unit_takes_no_old_release_or_new_engage_for_done():
    street = Street(3, loss=0)
    street.ask(0, "release", id="old")
    street.ask(0, "engage")
    driver = street.serving[0].driver
    driver.custody.stranger, driver.custody.stranger_wanted = "Model 1 serial 123456789", False
    street.run(1)
    assert street.status(0)["mode"] == "watching"
    assert street.insist(0, "capacity", id="cut", scale=1)["in_force"] is False
    assert street.insist(0, "release", id="old")["status"] == "refused"
    assert not driver.custody.stranger_wanted
    assert street.attempt(0, "engage", id="new")["status"] == "retry"
    assert (driver.custody.stranger_wanted, driver.probe_wanted) == (True, False)
    driver.custody.stranger = ""
    assert street.insist(0, "engage", id="new")["mode"] == "engaged"
    street.settle()


@pytest.mark.parametrize(("request_id", "status"), [("present", "acknowledged"), ("released", "refused")])
@pytest.mark.parametrize("disk", [None, "kept", "lost"])
def test_a_repeated_engage_does_not_make_it_give_up_its_own_unit(request_id, status, disk):
    street = Street(3, loss=0)
    for kind, each_id in ("engage", "released"), ("release", "release"), ("engage", "present"):
        street.ask(0, kind, id=each_id)
    if disk:
        restart(street, 0, disk)
    custody = street.serving[0].driver.custody
    custody.stranger = "Model 1 serial UNKNOWN"
    assert street.insist(0, "engage", id=request_id)["status"] == status
    assert not custody.stranger_wanted
    custody.stranger = ""
    street.settle()


def test_a_release_names_the_unit_whose_settings_are_still_owed():
    street = Street(3, loss=0)
    street.ask(0, "engage")
    saved = street.serving[0].driver._state.begin_saving(owed=[{"identity": "A17", "to_restore": [], "revert_s": 2}])
    street.run_until(saved.done, 10)
    restart(street, 0, "lost")
    assert "'A17' gets its revert timers and modes back" in street.ask(0, "release")["reason"]


def test_a_release_that_the_inverter_refuses_holds_up_a_retirement_only_while_a_command_is_left():
    street = Street(3, loss=0)
    street.ask(0, "engage")
    street.settle()
    driver = street.serving[0].driver
    driver._write = lambda **registers: False
    assert street.attempt(0, "release", id="end")["status"] == "retry"
    assert street.attempt(0, "retire", id="out")["status"] == "retry"
    driver.only_settings_remain = True
    answer = street.insist(0, "retire", id="out")
    assert (answer["status"], answer["mode"], answer["enrolled"]) == ("acknowledged", "releasing", False)
