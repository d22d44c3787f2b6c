"""Each unit gets its own settings back, whatever serial numbers show, and in whatever order."""

import random
from dataclasses import replace

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, TIMER, after, changed, driven, stating
from rigs.boxes.inverter_bench import Quirks, eventually
from rigs.boxes.local_state import LocalState

from fairvolt.agent.identity import Identity, Match
from fairvolt.control.registry.records import NOTE_LIMIT_BYTES


@pytest.mark.parametrize(
    ("shown", "match"),
    [
        (("Sun Co", "X 5", "1.0", "A17"), Match.SAME),
        (("Sun Co", "X 5", "2.0", "A17"), Match.NEW_FIRMWARE),
        (("Sun Co", "X 5", "0.0", "A17"), Match.PARTIAL),
        (("Sun Co", "X 5", "1.0", "ffff"), Match.PARTIAL),
        (("", "", "", ""), Match.PARTIAL),
        (("Sun Co", "X 5", "2.0", ""), Match.OTHER),
        (("Sun Co", "X 5", "1.0", "17"), Match.OTHER),
        (("Moon Co", "X 5", "1.0", "A17"), Match.OTHER),
    ],
)
def test_only_a_serial_number_proves_a_unit(shown, match):
    assert Identity(*shown).match("Sun Co X 5 1.0 A17") == match


def engaged_with_a17(box, serial="A17"):
    def prepare(bench):
        stating(1, SN=serial, Vr="1.0")(bench)
        bench.servers[0].set(*TIMER, 77)

    return driven(box, SOLAR_ROW, Quirks(), prepare=prepare)


def show(box, serial, settings=(), **identity):
    """While the box is off."""
    box.driver.close()
    eventually(after(box.settings.inverter.revert_s + 0.2))
    stating(1, SN=serial, **identity)(box.bench)
    for point, value in dict(settings).items():
        box.server.set(*point, value)
    box.restart()


def move_on(box):
    """As a new `engage` does."""
    eventually(lambda: box.driver.custody.stranger)
    box.driver.custody.stranger_wanted = True
    eventually(lambda: box.state.now.to_restore is None)


def test_a_boot_that_ends_during_the_probe_of_its_stand_in_leaves_the_first_settings(box):
    box = engaged_with_a17(box)
    show(box, "UNKNOWN")
    move_on(box)
    box.sent.clear()
    box.driver.ask_for_probe()
    eventually(lambda: box.written("VarSet"))
    box.server.set(1, "SN", "A17")
    eventually(lambda: box.state.now.to_restore is None)
    assert (changed(box), box.state.now.owed) == ({}, [])


def test_a_second_probe_does_not_take_the_first_ones_timers_for_the_owners(box):
    box = engaged_with_a17(box)
    show(box, "UNKNOWN")
    move_on(box)
    assert box.engage() == ""
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize(
    "is_engaged_later", [True, pytest.param(False, marks=still_broken("it may be a neighbor's engaged inverter"))]
)
def test_a_first_probe_that_began_under_a_stand_in_leaves_nothing(box, is_engaged_later):
    box = box(SOLAR_ROW, Quirks(), prepare=stating(1, SN="UNKNOWN"))
    box.as_found = box.server.settings()
    box.driver.ask_for_probe()
    eventually(lambda: box.written("VarSet"))
    box.server.set(1, "SN", "A17")
    eventually(after(4))
    if is_engaged_later:
        assert box.engage() == ""
    box.release()
    assert_mended(changed(box) == {}, changed(box))


def test_a_loaned_unit_and_the_repaired_one_each_get_their_own_settings(box):
    box = engaged_with_a17(box)
    taken_away, loaned = box.server.settings(), box.as_found | {TIMER: 600}
    show(box, "B22", loaned)
    move_on(box)
    assert box.engage() == ""
    box.release()
    assert box.server.settings() == loaned
    show(box, "A17", taken_away)
    eventually(lambda: changed(box) == {} and box.state.now.to_restore is None)


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_a_nameless_replacement_is_spared_though_an_earlier_release_engaged_the_box(box, version):
    box = engaged_with_a17(box)
    box.state.save(habits=[], revert_s=0)
    show(box, "0000", box.as_found | {TIMER: 600}, Vr=version)
    writes = box.server.writes
    box.drive(-1, -1, after(3))
    box.release()
    assert box.server.writes == writes


def test_a_record_has_room_for_all_that_it_may_owe(box):
    box, chance = driven(box, BATTERY_ROW, Quirks()), random.Random(0)
    state = box.state.now

    def unit():
        to_restore = [[model, name, chance.randrange(1000)] for model, name, _ in state.to_restore]
        identity = f"Fronius International Symo GEN24 10.0 Plus {chance.random():.6f} {chance.randbytes(10).hex()}"
        return {"identity": identity, "to_restore": to_restore, "revert_s": 3}

    assert len(replace(state, **unit(), owed=[unit() for _ in range(3)]).note()) <= NOTE_LIMIT_BYTES


def test_a_nameless_replacement_of_a_nameless_unit_keeps_its_own_settings(box):
    box = engaged_with_a17(box, "0000")
    show(box, "0000", its_own := box.as_found | {TIMER: 600})
    box.release()
    assert box.server.settings() == its_own


@still_broken("a record has room for the settings of three units that are away")
def test_the_first_of_four_units_that_left_unreleased_gets_its_settings_back(box):
    box = engaged_with_a17(box)
    engagement = {name: getattr(box.state.now, name) for name in ("engaged", "to_restore")}
    for serial in ("B1", "B2", "B3", "B4"):
        box.state.save(**engagement)
        show(box, serial, box.as_found)
        move_on(box)
        engagement["identity"] = f"{box.server.quirks.make} OpenDER 1.0 {serial}"
    owed = [debt["identity"].split()[-1] for debt in box.state.now.owed]
    assert owed[-3:] == ["B1", "B2", "B3"]
    assert_mended("A17" in owed, owed)


@still_broken("with no copy of its record, the agent's settings pass for the installer's")
def test_a_box_that_has_lost_every_copy_hands_back_the_first_settings(box):
    box = engaged_with_a17(box)
    box.state = LocalState()
    show(box, "A17")
    assert box.engage() == ""
    box.release()
    assert_mended(changed(box) == {}, changed(box))
