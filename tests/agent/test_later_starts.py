"""A start finds its inverter otherwise than its settings, or the night before, would have it."""

from dataclasses import replace

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, changed, driven, stating
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually

from fairvolt.agent import probe
from fairvolt.agent.control_state import SILENCE_S
from fairvolt.agent.controls import READS_RENEW, VALUES_RENEW
from fairvolt.agent.pace import Closed
from fairvolt.agent.registers import Unanswered

FRONIUS = MAKES["Fronius"]._replace(zeros_every_s=0)


def restart_with(box, revert_s):
    box.settings = replace(box.settings, inverter=replace(box.settings.inverter, revert_s=revert_s))
    box.restart()


def driven_under_a_timer_of_six(box, quirks, noted_s):
    """An earlier release did not note that timer."""
    box = box(BATTERY_ROW, quirks, revert_s=6)
    box.as_found = box.server.settings()
    eventually(lambda: box.driver.reading)
    to_restore = [[*point, value] for point, value in box.driver._unit.controls._fetch().items()]
    box.assume_probed(VALUES_RENEW, *[READS_RENEW] * quirks.any_message_timers)
    box.state.save(to_restore=to_restore, revert_s=noted_s)
    box.drive(2, -1, box.gives(2, -1))
    return box


def test_the_probe_notes_its_timer(box):
    box = box(SOLAR_ROW, Quirks())
    assert (box.engage(), box.state.now.revert_s) == ("", box.settings.inverter.revert_s)


@pytest.mark.parametrize("noted_s", [6, 0])
def test_a_start_with_a_shorter_timer_hands_back_the_command_of_the_one_before(box, noted_s):
    box = driven_under_a_timer_of_six(box, FRONIUS, noted_s)
    restart_with(box, 2)
    box.release()
    assert [name for model, name in changed(box) if model == 124 or "VAr" in name] == []  # of its two controls


@pytest.mark.parametrize("noted_s", [6, 0])
@pytest.mark.parametrize(("quirks", "revert_s"), [(FRONIUS, 2), (Quirks(legacy=True), 8)])
def test_a_start_with_another_timer_sets_it_once_and_drives_on(box, quirks, revert_s, noted_s):
    box = driven_under_a_timer_of_six(box, quirks, noted_s)
    restart_with(box, revert_s)
    box.drive(-1, 1, box.gives(-1, 1), limit_s=40)
    assert (box.state.now.engaged, box.state.now.revert_s) == (True, revert_s)
    assert box.written("VArPct_RvrtTms") == box.written("InOutWRte_RvrtTms") == [revert_s]


@pytest.mark.parametrize("noted_s", [6, 0])
@pytest.mark.parametrize("fault", [{"control_off": True}, {"unreadable": ("ChaState",)}], ids=["writes", "charge"])
def test_a_start_that_cannot_end_that_command_keeps_silent_for_the_longer_timer(box, fault, noted_s):
    box = driven_under_a_timer_of_six(box, FRONIUS, noted_s)
    box.driver.close()
    box.server.quirks = FRONIUS._replace(**fault)
    restart_with(box, 2)
    eventually(lambda: not box.server.get(124, "StorCtl_Mod"))


@pytest.mark.parametrize("serial", ["0000000000", "FFFFFFFF"])
def test_a_placeholder_for_a_serial_number_is_not_another_inverter(box, serial):
    box = driven(box, SOLAR_ROW, Quirks(), prepare=lambda bench: bench.servers[0].set(1, "SN", "A17"))
    box.server.set(1, "SN", serial)
    eventually(lambda: "does not say which" in box.driver.problem or not box.state.now.engaged)
    box.server.set(1, "SN", "A17")
    box.drive(-1, 1, box.gives(3, 1))
    box.release()
    assert changed(box) == {}


def test_a_release_that_fails_under_a_placeholder_is_made_once_the_inverter_is_itself_again(box):
    box = driven(box, SOLAR_ROW, Quirks(), prepare=lambda bench: bench.servers[0].set(1, "SN", "A17"))
    box.server.set(1, "SN", "0000000000")
    eventually(lambda: "does not say which" in box.driver.problem)
    store, tries = box.driver.registers.store, []

    def still_booting(values):
        tries.append(values)
        raise Unanswered("no answer")

    box.driver.registers.store, box.driver.release_wanted = still_booting, True
    eventually(lambda: tries)
    box.server.set(1, "SN", "A17")
    eventually(lambda: box.driver._described[0].endswith("A17"))
    box.driver.registers.store = store
    box.release()
    assert changed(box) == {}


def under_a_stand_in(box, quirks):
    box = driven(box, SOLAR_ROW, quirks, prepare=lambda bench: bench.servers[0].set(1, "SN", "A17"))
    box.server.set(1, "SN", "123456789")
    box.drive(-1, -1, lambda: "was probed" in box.driver.problem or not box.state.now.engaged)
    return box


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("quirks", [Quirks(), FRONIUS], ids=["700 series", "Fronius"])
def test_under_any_other_serial_number_it_only_watches_until_its_own_returns(box, quirks, restarts):
    box = under_a_stand_in(box, quirks)
    writes = box.server.writes
    if restarts:
        box.restart()
    box.drive(-1, -1, after(8))
    assert box.server.writes == writes
    assert not (box.server.get(123, "VArPct_Ena") if quirks.legacy else box.server.get(704, "VarSetEna"))
    box.server.set(1, "SN", "A17")
    box.drive(0, 1, lambda: box.server.der.w < 2000 and box.server.der.var > 900, scale=0.4, limit_s=40)
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("version", ["", "2.0"], ids=["the same firmware", "newer"])
def test_the_other_unit_is_not_written_to_when_it_boots_without_its_serial_number(box, version, restarts):
    box = under_a_stand_in(box, Quirks())
    writes = box.server.writes
    if restarts:
        box.driver.close()
    box.server.blank(1, "SN")
    if version:
        box.server.set(1, "Vr", version)
    if restarts:
        box.restart()
    box.drive(-1, -1, after(5))
    box.release()
    assert box.server.writes == writes


def booting_without_a_serial_number(box, **shown):
    box = driven(box, SOLAR_ROW, Quirks(), prepare=stating(1, SN="A17", Vr="1.0"))
    box.driver.close()
    stating(1, SN="00000000", **shown)(box.bench)
    writes = box.server.writes
    box.restart()
    box.drive(-1, -1, after(5))
    assert box.server.writes == writes
    return box


@pytest.mark.parametrize(("serial", "is_handed_back"), [("B22", False), ("A17", True)])
def test_other_firmware_is_handed_back_only_once_its_serial_number_shows(box, serial, is_handed_back):
    box = booting_without_a_serial_number(box, Vr="2.0")
    writes = box.server.writes
    box.server.set(1, "SN", serial)
    box.drive(-1, -1, after(5))
    box.release()
    assert (changed(box) == {}, box.server.writes > writes) == (is_handed_back, is_handed_back)


def test_a_release_spares_a_like_unit_that_has_yet_to_show_its_serial_number(box):
    box = booting_without_a_serial_number(box)
    writes = box.server.writes
    box.release()
    assert box.server.writes == writes


def test_a_release_while_new_firmware_boots_without_its_serial_number_puts_its_settings_back(box):
    box = booting_without_a_serial_number(box, Vr="2.0")
    box.release()
    box.server.set(1, "SN", "A17")
    eventually(after(3))
    assert changed(box) == {}


def test_an_operator_can_engage_the_other_unit(box):
    box = under_a_stand_in(box, Quirks())
    writes, box.driver.custody.stranger_wanted = box.server.writes, True
    eventually(lambda: box.state.now.to_restore is None)
    eventually(after(3))
    assert (box.server.writes, box.engage()) == (writes, "")
    assert (box.state.now.identity.split()[-1], box.driver.custody.stranger) == ("123456789", "")
    box.drive(-1, 1, box.gives(4, 1))  # nobody has vouched for its export limit


def test_a_release_under_such_a_serial_number_puts_its_settings_back(box):
    box = under_a_stand_in(box, Quirks())
    box.release()
    box.server.set(1, "SN", "A17")
    eventually(after(3))
    assert changed(box) == {}


@pytest.mark.parametrize("probed_sign", [1, -1])
def test_a_start_with_another_sign_for_the_meter_keeps_its_cut_and_gives_no_vars_until_it_is_probed(box, probed_sign):
    box = box(SOLAR_ROW, Quirks(), meter_var_sign=probed_sign)
    assert box.engage(alone=False) == ""
    box.drive(0, -1, box.gives(4, -probed_sign))
    box.settings = replace(box.settings, inverter=replace(box.settings.inverter, meter_var_sign=-probed_sign))
    box.restart()
    box.drive(0, -1, lambda: box.driver.writing and box.gives(2.49, 0)(), scale=0.5)
    box.drive(0, -1, after(3), scale=0.5)
    assert box.gives(2.49, 0)() and "`meter_var_sign` has changed" in box.driver.problem
    box.release()
    eventually(box.gives(4, 0))
    assert box.engage(alone=False) == ""
    box.drive(0, -1, box.gives(4, probed_sign))
    box.drive(0, -1, lambda: box.driver.reading.q_kvar == pytest.approx(-1, abs=0.02))


def test_nor_reversed_ones_if_an_earlier_release_engaged_it(box):
    box = box(SOLAR_ROW, Quirks(), meter_var_sign=-1)
    assert box.engage(alone=False) == ""
    box.state.save(habits=[habit for habit in box.state.now.habits if "meter's sign" not in habit])
    box.settings = replace(box.settings, inverter=replace(box.settings.inverter, meter_var_sign=1))
    box.restart()
    box.drive(0, -1, lambda: box.driver.writing)
    box.drive(0, -1, after(3))
    assert abs(box.server.der.var) < 50 and "`meter_var_sign` has changed" in box.driver.problem


def test_it_is_disengaged_if_the_inverter_does_not_take_that_timer(box):
    box = driven_under_a_timer_of_six(box, Quirks(legacy=True), 6)
    box.server._holds_what_it_refuses = lambda: box.server.get(123, "VArPct_RvrtTms") == 2
    restart_with(box, 2)
    box.drive(0, 0, lambda: box.state.now.to_restore is None, limit_s=40)
    assert box.written("VArPct_RvrtTms") == [2, 0]


@pytest.mark.parametrize("noted_s", [6, 0])
def test_its_release_outwaits_the_longer_timer_of_vars_that_were_left_alone(box, noted_s):
    box = driven_under_a_timer_of_six(box, Quirks(), noted_s)
    box.driver.close()
    box.server.set(704, "WSetEna", 0)  # as after a death between two writes
    restart_with(box, 2)
    box.release()
    assert [box.server.get(704, name) for name in ("VarSetEna", "VarSetRvrtTms", "WSetRvrtTms")] == [0, 0, 0]


def test_a_death_under_the_probes_long_timer_leaves_nothing_after_a_release(box, monkeypatch):
    """The probe ramps from the inverter's own vars."""
    monkeypatch.setattr(probe, "_FIRST_MOVE_S", 0)
    box = box(SOLAR_ROW, FRONIUS, told={"ramp_kw_s": 0.8}, prepare=lambda bench: setattr(bench, "source_pu", 1.05))
    box.as_found, store, first = box.server.settings(), box.driver.registers.store, box.driver

    def die(adjacent):
        if first._pace.closed.is_set():
            raise Closed
        store(adjacent)
        if box.server.get(123, "VArPct_RvrtTms") == SILENCE_S and box.server.get(123, "VArPct_Ena"):
            first._pace.closed.set()

    eventually(after(1))
    first.registers.store = die
    first.ask_for_probe()
    eventually(first._pace.closed.is_set, 120)
    box.restart()
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize(
    ("row", "points"), [(SOLAR_ROW, [(101, "W"), (101, "VAr")]), (BATTERY_ROW, [(124, "ChaState")])]
)
def test_readings_that_were_blank_for_a_night_are_read_again(box, row, points):
    box = box(row, Quirks(legacy=True), prepare=lambda bench: setattr(bench, "source_pu", 1.05))
    driver, server, measure = box.driver, box.server, box.server._measure
    eventually(lambda: driver.reading)

    def at_night():
        measure()
        for point in points:
            server.blank(*point)

    server._measure = at_night
    eventually(lambda: (unit := driver._unit) and unit.inverter.unshown and not driver.problem)
    server._measure = measure
    true = server.der.w / 1000, server.der.var / 1000, server.der.soc or None
    eventually(lambda: (*driver.reading[2:4], driver.reading.soc) == pytest.approx(true, abs=0.05), 10)
