"""What an agent leaves in its inverter for when no command is in force: the standby curve, and a roof's caps."""

import time
from concurrent.futures import Future
from dataclasses import replace

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, changed, client_of
from rigs.boxes.inverter_bench import Quirks, eventually
from rigs.boxes.standby_box import ALL_KVAR, LEGACY, MODERN, OVERRIDING, change, engaged, pause

from fairvolt.agent import standby
from fairvolt.agent.set_points import Allowed
from fairvolt.agent.volt_var import VoltVar
from fairvolt.control.registry.records import NOTE_LIMIT_BYTES
from fairvolt.launch.pilot.curves import IEEE_1547


def outputs(box):
    return pytest.approx((box.server.der.w / 1000, box.server.der.var / 1000), abs=0.03)


@pytest.mark.parametrize("quirks", [MODERN, LEGACY, OVERRIDING], ids=["705", "126", "705 by reversion"])
def test_curve_and_cut_outlive_the_box_and_a_later_start_puts_all_back(box, quirks):
    box = engaged(box, quirks)
    box.drive(0, 1, box.gives(4, 1))
    writes, seen, is_over = box.server.setting_writes, [], after(3)
    box.drive(0, 1, lambda: seen.append(box.server.der.var) or is_over())
    assert (box.server.setting_writes, min(seen)) == (writes, pytest.approx(1000, abs=20))
    eventually(box.gives(4, -ALL_KVAR))
    change(box, 0.5)
    box.driver.close()
    time.sleep(5)
    assert outputs(box) == (2.49, -ALL_KVAR / 2)
    writes = box.server.setting_writes
    box.restart()
    box.driver.allowed = Allowed(0.5, True)
    box.drive(0, 1, box.gives(2.49, 1), scale=0.5)
    assert (box.server.setting_writes, box.driver.nameplate) == (writes, (5.6, 5))
    box.restart()
    box.release()
    time.sleep(3)
    assert changed(box) == {}
    assert box.server.der.curve.v_pu == pytest.approx(IEEE_1547.v_pu)


def test_a_retired_roof_has_its_own_curve_and_caps_until_it_is_enrolled(box):
    box = engaged(box, MODERN)
    change(box, 0.5)
    change(box, 0.5, enrolled=False)
    assert changed(box) == {}
    change(box, 0.5)
    assert box.server.curves.in_force.shares == pytest.approx((0.5, 0, 0, -0.5), abs=0.002)
    change(box, 0)
    eventually(box.gives(0, 0))
    change(box, 1)
    eventually(box.gives(4, -ALL_KVAR))


def test_an_installers_curve_is_kept_unless_the_operator_says_otherwise(box):
    box = engaged(box, MODERN, BATTERY_ROW, replace_curve=False)
    change(box, 0.5)
    assert {model for model, _ in changed(box)} == {704}
    assert not box.written("AdptCrvReq") + box.written("Ena")
    assert "--replace-curve" in box.driver.standby.describe()


@pytest.mark.parametrize(
    ("quirks", "reason"),
    [
        (Quirks(without=(705,)), "no writable curve"),
        (Quirks(curve_off=True, command_ends_curve=True), "does not take over"),
        (Quirks(curve_off=True, curve_overrides=True, legacy=True), "overrides a command"),
    ],
)
def test_a_make_that_cannot_hand_over_says_so_and_is_driven(box, quirks, reason):
    box = engaged(box, quirks, BATTERY_ROW, replace_curve=False)
    assert reason in box.driver.standby.describe()
    box.drive(-1, 1, box.gives(-1, 1))
    assert not any(name == "curves" for _, name in changed(box))


def test_what_an_installer_sets_meanwhile_is_neither_overwritten_nor_put_back(box):
    box = engaged(box, MODERN)
    change(box, 0.5)
    with client_of(box) as registers:
        volt_var = VoltVar.find(registers)
        volt_var.write(volt_var.with_curve(volt_var.read(), [93, 97, 103, 107], [60, 0, 0, -60], 4, 0))
    box.server.set(702, "WMax", 4600)
    theirs = box.server.curves.in_force
    change(box, 0.4)
    assert box.server.get(702, "WMax") == 1990
    box.release()
    assert (box.server.curves.in_force, box.server.get(702, "WMax"), box.server.get(702, "VAMax")) == (
        theirs,
        4600,
        5600,
    )


def test_a_box_that_can_note_nothing_writes_no_setting_and_acknowledges_no_cut(box):
    box = engaged(box, MODERN)

    def cut_off(*_, **__):
        raise TimeoutError

    writes, box.state.save, box.driver.allowed = box.server.setting_writes, cut_off, Allowed(0.5, True)
    box.drive(0, 0, after(3), scale=0.5)
    assert (box.server.setting_writes, outputs(box)) == (writes, (2.49, 0))
    assert "standby curve" in box.driver.standby.delay(box.driver.allowed, True)


def test_ratings_that_keep_changing_do_not_wear_out_its_flash(box, monkeypatch):
    monkeypatch.setattr(standby, "SPARE_WRITES", 2)
    box, writes = engaged(box, MODERN), []
    for scale in (0.5, 0.7) * 4:
        change(box, scale)
        box.drive(0, 0, box.gives(4.975 * scale, 0), scale=scale)
        assert box.server.curves.in_force.shares[0] <= scale + 1e-9
        writes.append(box.server.setting_writes)
    assert writes[-1] == writes[2]


def test_a_curve_that_a_restart_of_the_inverter_has_lost_is_set_again(box):
    box = engaged(box, Quirks(curve_off=True), BATTERY_ROW, replace_curve=False)
    box.drive(0, 1, box.gives(0, 1))
    box.server.curves.switch(False)
    eventually(box.gives(0, -ALL_KVAR))


def test_a_record_has_room_for_the_curves_of_units_that_are_owed_theirs(box):
    box = engaged(box, MODERN)
    change(box, 0.5)
    state = box.state.now
    debt = {"identity": "Another make 2.1 serial 0123456789", "to_restore": state.to_restore, "revert_s": 3}
    assert len(replace(state, owed=[debt] * 3).note()) < NOTE_LIMIT_BYTES - 100


def test_under_a_cut_its_caps_leave_an_export_limit_in_force(box):
    box = engaged(box, MODERN, replace_curve=False)
    box.server.own_limit_w = 2000
    box.drive(0, 0, box.gives(2, 0))
    seen, is_over, box.driver.allowed = [], after(3), Allowed(0.6, True)
    box.drive(0, 0, lambda: seen.append(box.server.der.w) or is_over(), scale=0.6)
    assert max(seen) < 2020
    for box.server.own_limit_w, kw in ((None, 2.985), (1000, 1)):  # the home's load rises, and falls
        box.drive(0, 0, after(2), scale=0.6)
        assert outputs(box) == (kw, 0)


def test_a_limit_holds_the_cut_if_its_caps_cease_to(box, monkeypatch):
    box = engaged(box, MODERN, replace_curve=False)
    change(box, 0.5)
    box.drive(0, 0, after(2), scale=0.5)
    monkeypatch.setattr(box.server, "_capped_w", lambda: 5000)
    box.drive(0, 0, after(2), scale=0.5)
    seen, is_over = [], after(2)
    box.drive(0, 0, lambda: seen.append(box.server.der.w) or is_over(), scale=0.5)
    assert max(seen) < 2500


def test_off_the_grid_a_roof_has_no_caps(box):
    box = engaged(box, MODERN, replace_curve=False)
    change(box, 0.5)
    for hz, kw in ((63, 4), (60, 2.49)):
        box.server.set(701, "Hz", hz)
        eventually(lambda kw=kw: abs(box.server.der.w / 1000 - kw) < 0.02)


def test_a_roof_whose_caps_are_fixed_says_so_and_is_cut_by_its_limit(box):
    box = engaged(box, Quirks(fixed_caps=True), replace_curve=False)
    change(box, 0.5)
    box.drive(0, 0, box.gives(2.49, 0), scale=0.5)
    assert "no cut" in box.driver.standby.describe()


@still_broken("a cap has no timer, and only the box can put it back")
def test_a_box_that_dies_in_its_probe_leaves_no_cap(box):
    box = box(SOLAR_ROW, MODERN)
    box.as_found = box.server.settings()
    box.driver.ask_for_probe()
    eventually(lambda: box.server.get(702, "WMax") < 5000, 60)
    box.state.may_write = False
    box.driver.close()
    time.sleep(5)
    left_w, box.state.may_write = box.server.get(702, "WMax"), True
    box.restart()
    eventually(lambda: changed(box) == {})
    assert_mended(left_w == 5000, left_w)


@still_broken("only a curve that outlasts a command can be seen to do so")
def test_nor_a_curve(box):
    box = box(SOLAR_ROW, MODERN._replace(curve_off=True, fixed_caps=True))
    box.as_found, box.bench.source_pu = box.server.settings(), 0.99
    box.driver.ask_for_probe()
    eventually(lambda: box.server.curves.clients, 60)
    box.state.may_write = False
    box.driver.close()
    time.sleep(5)
    left_kvar, box.state.may_write = box.server.der.var / 1000, True
    box.restart()
    eventually(lambda: changed(box) == {})
    assert -0.02 < left_kvar < ALL_KVAR / 2 + 0.02
    assert_mended(left_kvar < 0.02, left_kvar)


def test_a_paused_box_says_that_its_curve_is_on_until_its_neighbors_let_it_come_off(box, monkeypatch):
    box = engaged(box, MODERN)
    change(box, 1)
    standby = box.driver.standby
    with monkeypatch.context() as silence:
        silence.setattr(box.state, "save_in_background", lambda **changes: unsaved)
        unsaved, box.driver.allowed = Future(), Allowed(1, True, idle=True)
        box.drive(0, 0, lambda: "an order keeps it idle" in standby.describe())
        assert standby.describe().startswith("its standby curve, which has yet to come off")
    unsaved.cancel()
    pause(box)
    assert standby.describe().startswith("no standby curve (an order keeps it idle)")
