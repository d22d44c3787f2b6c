"""A cut holds whatever else the driver is doing, and its caps are set once."""

import time

import pytest
from driver_box import BATTERY_ROW, SOLAR_ROW, after, changed, stating
from known_faults import assert_mended, still_broken
from standby_box import ALL_KVAR, LEGACY, MODERN, OVERRIDING, change, engaged, pause

from fairvolt.agent import standby
from fairvolt.agent.registers import InverterError
from fairvolt.agent.set_points import Allowed
from fairvolt.agent.volt_var import VoltVar


def cut_beside_a_job(box, quirks, **options):
    """And a list that gets each output from then on."""
    box = engaged(box, quirks, BATTERY_ROW, **options)
    box.server.job_w, step, seen = 5000, box.server.step, []
    change(box, 0.4)
    box.drive(0, 0, after(3), scale=0.4)
    box.server.step = lambda *weather: (step(*weather), seen.append(box.server.der.w))
    return box, seen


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


@still_broken("a battery has no caps, which would bind it in an outage too")
def test_a_batterys_cut_outlives_its_box(box):
    box = box(BATTERY_ROW, LEGACY)
    box.assume_probed()
    box.server.job_w = 5000
    box.drive(0, 0, box.gives(2, 0), scale=0.4)
    box.driver.close()
    time.sleep(3)
    assert_mended(box.server.der.w < 2010, box.server.der.w)
