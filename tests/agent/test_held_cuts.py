"""A cut holds whatever else the driver is doing, and its caps are set once."""

import time

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, ENABLE, SOLAR_ROW, after, changed, stating
from rigs.boxes.inverter_bench import eventually
from rigs.boxes.standby_box import ALL_KVAR, LEGACY, MODERN, OVERRIDING, change, engaged, pause

from fairvolt.agent import standby
from fairvolt.agent.registers import InverterError
from fairvolt.agent.set_points import Allowed
from fairvolt.agent.volt_var import VoltVar


def outputs_from_now(box):
    step, seen = box.server.step, []
    box.server.step = lambda *weather: (step(*weather), seen.append(box.server.der.w))
    return seen


def cut_beside_a_job(box, quirks, **options):
    """And a list that gets each output from then on."""
    box = engaged(box, quirks, BATTERY_ROW, **options)
    box.server.job_w = 5000
    change(box, 0.4)
    box.drive(0, 0, after(3), scale=0.4)
    return box, outputs_from_now(box)


@pytest.mark.parametrize(
    ("quirks", "active"),
    [(MODERN._replace(adoption_s=3), 1), (LEGACY._replace(curve_off=True), 0), (LEGACY._replace(stored_curves=4), 4)],
    ids=["slow adoption", "a head of zeros", "a distant curve"],
)
def test_a_pause_and_a_resume_lift_no_cut(box, quirks, active):
    advised = {"told": {"poll_s": 1}, "revert_s": 3}  # for answers of 50 ms
    box, seen = cut_beside_a_job(box, quirks, prepare=stating(126, ActCrv=active), **advised)
    box.server.quirks = quirks._replace(answer_s=0.05)
    pause(box, 0.4)
    assert not box.server.curves.clients
    change(box, 0.4)
    assert box.server.curves.clients and max(seen) < 2010


def test_nor_does_a_curve_that_cannot_be_read(box, monkeypatch):
    box, seen = cut_beside_a_job(box, LEGACY)

    def fail(_):
        raise InverterError("busy with its curves")

    monkeypatch.setattr(VoltVar, "read", fail)
    box.driver.allowed = Allowed(0.4, True, idle=True)
    box.drive(0, 0, after(5), scale=0.4)
    assert max(seen) < 2010 and box.driver.standby.delay(box.driver.allowed, True)


def test_a_curve_that_must_be_held_off_is_back_after_a_resume(box):
    box = engaged(box, OVERRIDING, BATTERY_ROW)
    pause(box)
    change(box, 1)
    box.drive(0, 0, after(1))
    time.sleep(6)
    assert box.gives(0, -ALL_KVAR)() and box.driver.standby._spent_writes == 2


def test_caps_hold_a_roof_that_shows_both_series_and_a_charge_of_nothing(box):
    box = engaged(box, MODERN._replace(also=(120, 121, 713)), SOLAR_ROW, replace_curve=False)
    box.drive(0, 0, after(2))
    box.sent.clear()
    change(box, 0.5)
    problems, is_over = set(), after(16)
    box.drive(0, 0, lambda: problems.add(box.driver.problem) or is_over(), scale=0.5)
    box.driver.close()
    time.sleep(3)
    assert (box.written("WMax"), problems) == ([2487], {""})
    assert box.server.der.w < 2500


def test_a_roof_ramps_into_its_cut_and_does_not_dip_as_its_caps_take_over(box):
    box = engaged(box, MODERN, replace_curve=False, told={"ramp_kw_s": 1})
    box.drive(0, 0, after(2))
    seen, began_s = outputs_from_now(box), time.monotonic()
    change(box, 0.2)
    assert time.monotonic() - began_s > 2.5
    box.drive(0, 0, after(2), scale=0.2)
    assert (box.server.get(702, "WMax"), min(seen)) == (995, pytest.approx(995, abs=10))


def test_a_new_start_has_no_more_writes_to_spare(box, monkeypatch):
    monkeypatch.setattr(standby, "SPARE_WRITES", 1)
    box = engaged(box, MODERN, replace_curve=False)
    change(box, 0.7)
    box.restart()
    change(box, 0.5)
    box.drive(0, 0, box.gives(2.49, 0), scale=0.5)
    assert box.server.get(702, "WMax") > 3400
    box.release()
    assert changed(box) == {}


def test_a_cut_that_is_eased_with_no_write_to_spare_is_never_passed(box, monkeypatch):
    monkeypatch.setattr(standby, "SPARE_WRITES", 1)
    box = engaged(box, MODERN, replace_curve=False)
    monkeypatch.setattr(standby, "LEAP_S", 3)  # this model needs 1.5 s
    change(box, 0.2)
    box.drive(0, 0, lambda: box.gives(0.995, 0)() and not box.server.get(*ENABLE), scale=0.2)
    seen, box.driver.order, box.driver.allowed = outputs_from_now(box), None, Allowed(0.4, True)
    time.sleep(4)  # with no command, only its caps hold it
    change(box, 0.4)
    box.drive(0, 0, box.gives(1.99, 0), scale=0.4)
    assert max(seen) < 2010 and box.server.get(702, "WMax") == 5000


@pytest.mark.parametrize("scale", [0.23, 0.01])
def test_caps_are_known_in_a_second_model_that_shows_them_in_hundreds(box, scale):
    def in_hundreds(bench):
        for name, value in (("WMax", 5000), ("VAMax", 5600)):
            bench.servers[0].set(121, f"{name}_SF", 2)
            bench.servers[0].set(121, name, value)

    box = engaged(box, MODERN._replace(also=(120, 121)), replace_curve=False, prepare=in_hundreds)
    box.sent.clear()
    change(box, scale)
    box.drive(0, 0, after(3), scale=scale)
    assert box.server.get(121, "WMax") % 100 == 0
    assert (box.written("WMax"), box.driver.problem) == ([int(4975 * scale)], "")
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize("habit", [{"without": (122,)}, {"fixed_power_factor": True}], ids=["no tie", "power factor"])
def test_one_that_is_driven_only_for_its_cut_keeps_the_lease_while_its_record_is_in_doubt(box, habit):
    box = box(BATTERY_ROW, LEGACY._replace(**habit))
    box.server.job_w, box.driver.allowed = 5000, Allowed(0.4, True)
    box.assume_probed()
    eventually(lambda: box.driver.has_lease)
    box.driver.allowed = None
    time.sleep(2)
    box.driver.allowed = Allowed(0.4, True)
    box.drive(0, 0, box.gives(2, 0), scale=0.4)
    assert box.driver.lease == 1


def test_a_cut_waits_for_a_paused_curve_that_a_scan_has_missed(box, monkeypatch):
    box = engaged(box, MODERN, BATTERY_ROW)
    pause(box)
    box.drive(0, 0, lambda: not box.state.now.overwritten)
    with monkeypatch.context() as starting:
        starting.setattr(VoltVar, "find", lambda _: None)
        box.restart()
        box.driver.allowed = Allowed(0.1, True, idle=True)
        box.sent.clear()
        box.drive(0, 0, lambda: len(box.written("WSet")) > 6, scale=0.1)
        assert box.driver.standby.delay(box.driver.allowed, True)
    pause(box, 0.1)
    assert not box.server.curves.in_force


def with_rates(box, obeys=True, no_backup=True):
    rates = stating(702, WChaRteMax=5000, WDisChaRteMax=4800)
    return engaged(box, MODERN._replace(obeys_rates=obeys), BATTERY_ROW, False, prepare=rates, no_backup=no_backup)


def test_rates_hold_the_cut_of_a_battery_that_never_carries_its_home(box):
    box = with_rates(box)
    box.server.job_w = 4500
    change(box, 0.4)
    assert not box.driver.standby.caveat(0.4, True)
    box.drive(0, 0, lambda: not box.server.get(704, "WSetEna"), scale=0.4)
    box.server.job_w = -1000
    box.drive(0, 0, box.gives(-1, 0), scale=0.4)
    box.driver.close()
    for job_w in 5000, -5000:
        box.server.job_w = job_w
        time.sleep(3)
        assert box.server.der.w == pytest.approx(0.4 * job_w, abs=10)
    box.restart()
    change(box, 1)
    box.drive(0, 0, box.gives(-5, 0))
    change(box, 0.2)
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize("lack", ["obeys", "no_backup"])
def test_no_other_battery_is_left_a_rate_or_said_to_hold_its_cut(box, lack):
    box = with_rates(box, **{lack: False})
    change(box, 0.4)
    assert "lapses" in box.driver.standby.caveat(0.4, True)
    assert (box.server.get(702, "WChaRteMax"), box.server.get(702, "WDisChaRteMax")) == (5000, 4800)


@still_broken("a battery that may carry its home has no caps, which would bind it in an outage")
def test_a_batterys_cut_outlives_its_box(box):
    box = box(BATTERY_ROW, LEGACY)
    box.assume_probed()
    box.server.job_w = 5000
    box.drive(0, 0, box.gives(2, 0), scale=0.4)
    box.driver.close()
    time.sleep(3)
    assert_mended(box.server.der.w < 2010, box.server.der.w)


@still_broken("a retirement ends a battery's command in one write")
def test_a_derated_battery_that_is_retired_returns_to_its_job_along_the_ramp(box):
    box = box(BATTERY_ROW, MODERN, told={"ramp_kw_s": 1})
    box.assume_probed()
    box.server.job_w = 5000
    box.drive(0, 0, box.gives(2, 0), scale=0.4)
    box.driver.allowed = Allowed(0.4, False)
    box.drive(0, 0, lambda: box.server.der.w > 4900, scale=0.4)
    leap_kw = (box.server.job_w - box.written("WSet")[-1]) / 1000
    assert_mended(leap_kw < 1, leap_kw)
