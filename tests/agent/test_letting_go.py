"""Under a pause or an opt-out an inverter follows its own settings, as far as no cut forbids that."""

from concurrent.futures import Future

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after
from rigs.boxes.inverter_bench import MAKES
from rigs.boxes.standby_box import ALL_KVAR, LEGACY, MODERN, OVERRIDING, change, engaged, pause

from fairvolt.agent.controls import READS_RENEW
from fairvolt.agent.set_points import Allowed

OWN_KVAR = -ALL_KVAR * (1.045 - 1.02) / 0.06  # on IEEE 1547's curve


def follows_own_curve(box):
    return lambda: abs(box.server.der.var / 1000 - OWN_KVAR) < 0.02


def driven(box, quirks, row):
    """With no probe, and so with its installer's curve."""
    box = box(row, quirks)
    box.assume_probed(*[READS_RENEW] * quirks.any_message_timers)
    box.bench.source_pu, box.bench.pu_per_kvar = 1.045, 0
    return box


@pytest.mark.parametrize(
    ("start", "quirks", "row"),
    [
        (engaged, MODERN, SOLAR_ROW),
        (engaged, OVERRIDING, BATTERY_ROW),
        (driven, LEGACY, BATTERY_ROW),
        (driven, MAKES["Fronius"], SOLAR_ROW),
    ],
)
def test_its_own_curve_acts_until_the_order_ends(box, start, quirks, row):
    box = start(box, quirks, row)
    box.drive(0, -2, lambda: box.server.der.var < -1980)
    pause(box)
    box.drive(0, 0, follows_own_curve(box))
    writes, lease = box.server.writes, box.driver.lease
    box.drive(0, 0, after(5))
    assert (box.server.writes, box.driver.lease, box.driver.problem) == (writes, lease, "")
    assert follows_own_curve(box)()
    change(box, 1)
    box.drive(0, -2, lambda: box.server.der.var < -1980)
    assert box.driver.lease == lease + 1  # so it has asked its neighbors whether it was replaced meanwhile


@pytest.mark.parametrize(("quirks", "restarts"), [(MODERN, False), (LEGACY, True), (OVERRIDING, False)])
def test_the_vars_stay_at_0_until_the_standby_curve_is_off(box, monkeypatch, quirks, restarts):
    box = engaged(box, quirks)
    change(box, 1)
    with monkeypatch.context() as neighbors:
        neighbors.setattr(box.state, "save_in_background", lambda **_: unanswered)
        unanswered = Future()
        if restarts:
            box.restart()
        box.driver.allowed = Allowed(1, True, idle=True)
        box.drive(0, 0, lambda: "yet to come off" in box.driver.standby.describe())
        writes = box.server.writes
        box.drive(0, 0, lambda: box.server.writes > writes + 10 and abs(box.server.der.var) < 20, limit_s=60)
        assert "yet to come off" in box.driver.standby.describe()
    unanswered.cancel()
    box.drive(0, 0, lambda: box.driver.let_go_scale and follows_own_curve(box)(), limit_s=60)


def test_a_box_that_starts_under_a_pause_writes_nothing(box):
    box = driven(box, MODERN, SOLAR_ROW)
    pause(box)
    box.drive(0, 0, follows_own_curve(box))
    writes = box.server.writes
    box.restart()
    box.driver.allowed = Allowed(1, True, idle=True)
    box.drive(0, OWN_KVAR, after(5))
    assert (box.server.writes, box.driver.let_go_scale) == (writes, 1)


@pytest.mark.parametrize(("quirks", "row"), [(MODERN, SOLAR_ROW), (MODERN, BATTERY_ROW), (LEGACY, BATTERY_ROW)])
def test_a_cut_that_is_given_meanwhile_holds_until_it_is_lifted(box, quirks, row):
    box = driven(box, quirks, row)
    box.server.job_w = 4000
    pause(box)
    box.drive(0, 0, lambda: box.driver.let_go_scale and follows_own_curve(box)())
    pause(box, 0.2)
    box.drive(0, 0, after(4), scale=0.2)
    assert box.server.der.w < 1001 and abs(box.server.der.var) < 200 * ALL_KVAR
    assert box.driver.let_go_scale is None
    pause(box)
    box.drive(0, 0, lambda: follows_own_curve(box)() and box.server.der.w > 3980)
