"""The utility's export limit on a real inverter."""

from itertools import pairwise

import pytest
from rigs.boxes.driver_box import ENABLE, SOLAR_ROW, after
from rigs.boxes.inverter_bench import MAKES
from rigs.boxes.standby_box import ALL_KVAR, LEGACY, MODERN, OVERRIDING, change, engaged, pause

from fairvolt.agent.controls import READS_RENEW, needs_edge
from fairvolt.agent.points import LIMIT_CONTROL


def driven(box, quirks, **options):
    box = box(SOLAR_ROW, quirks, **options)
    box.assume_probed(*[READS_RENEW] * quirks.any_message_timers, *[needs_edge(LIMIT_CONTROL)] * quirks.limit_on_edge)
    box.drive(0, -1, box.gives(4, -1))
    return box


def limit(box, share):
    box.driver.limit_wanted = share


@pytest.mark.parametrize("quirks", [MODERN, LEGACY, MAKES["Fronius"]], ids=["modern", "legacy", "Fronius"])
def test_it_caps_the_roof_leaves_its_vars_and_a_spill_counts_from_it(box, quirks):
    box = driven(box, quirks)
    limit(box, 0.4)
    box.drive(0, -1, box.gives(2, -1))
    box.drive(-0.5, -1, box.gives(1.5, -1))
    box.drive(-0.5, -1, after(2))
    assert box.driver.reading.sun_kw == pytest.approx(2)
    assert box.driver.withheld_kw >= 1.9
    limit(box, 0.7)
    box.drive(0, -1, box.gives(3.5, -1))
    limit(box, 1)
    box.drive(0, -1, box.gives(4, -1))
    assert box.driver.problem == ""


def test_it_is_reached_along_the_ramp(box):
    box = driven(box, MODERN, told={"ramp_kw_s": 0.5})
    limit(box, 0.2)
    box.drive(0, -1, box.gives(1, -1))
    written = [(at_s, value / 20) for at_s, name, value in box.sent if name == "WMaxLimPct"]
    assert written[0][1] > 3.4
    assert all(kw - next_kw <= 0.5 * (next_s - at_s) + 0.02 for (at_s, kw), (next_s, next_kw) in pairwise(written))


def test_a_stream_of_limits_writes_nothing_that_lasts(box):
    box = engaged(box, MODERN, SOLAR_ROW)
    box.drive(0, 0, after(5))
    sent, state = len(box.sent), box.state.now
    for share in (0.3, 0.6, 0, 1) * 3:
        limit(box, share)
        box.drive(0, 0, box.gives(min(5 * share, 4), 0))
    assert {name for _, name, _ in box.sent[sent:]} == {"WMaxLimPct", "WMaxLimPctEna", "VarSet"}
    assert box.state.now == state


def test_where_it_could_lift_the_homes_own_export_limit_only_0_is_written(box):
    box = driven(box, MODERN, no_export_limit=False)
    limit(box, 0.4)
    box.drive(0, -1, after(4))
    assert not box.written("WMaxLimPct")
    assert "zone's limit" in box.driver.problem and "no_export_limit" in box.driver.problem
    limit(box, 0)
    box.drive(0, -1, lambda: box.server.der.w < 20)
    assert max(box.written("WMaxLimPct")) < 80


def test_one_that_takes_a_limit_only_when_enabled_anew_gets_one_value_whatever_its_zone_spills(box):
    box = driven(box, MODERN._replace(limit_on_edge=True))
    limit(box, 0.4)
    box.drive(0, -1, box.gives(2, -1))
    box.drive(-1, -1, after(4))
    assert set(box.written("WMaxLimPct")) == {40}


@pytest.mark.parametrize("quirks", [MODERN, OVERRIDING])
def test_under_a_pause_it_holds_and_the_vars_follow_the_inverters_own_curve(box, quirks):
    box, own_kvar = engaged(box, quirks, SOLAR_ROW), -ALL_KVAR * (1.045 - 1.02) / 0.06
    limit(box, 0.4)
    box.drive(0, -2, box.gives(2, -2))
    pause(box)
    box.drive(0, 0, box.gives(2, own_kvar))
    limit(box, 1)
    box.drive(0, 0, lambda: box.driver.let_go_scale and box.gives(4, own_kvar)())
    limit(box, 0.2)
    box.drive(0, 0, box.gives(1, own_kvar))
    box.drive(0, 0, after(20), limit_s=30)
    assert box.gives(1, own_kvar)() and box.driver.problem == ""
    change(box, 1)
    box.drive(0, -2, box.gives(1, -2))


def test_one_that_ends_under_a_pause_leaves_the_vars_to_the_inverters_own_curve(box):
    box, own_kvar = driven(box, MODERN, told={"ramp_kw_s": 1}), -ALL_KVAR * (1.045 - 1.02) / 0.06
    box.bench.source_pu, box.bench.pu_per_kvar = 1.045, 0
    pause(box)
    limit(box, 0.4)
    box.drive(0, 0, box.gives(2, own_kvar))
    sent = len(box.sent)
    limit(box, 1)
    box.drive(0, 0, lambda: box.driver.let_go_scale and box.gives(4, own_kvar)())
    assert {name for _, name, _ in box.sent[sent:]} == {"WMaxLimPct", "WMaxLimPctEna"}


def test_a_cut_that_caps_hold_is_eased_along_the_ramp(box):
    box = engaged(box, MODERN, SOLAR_ROW, told={"ramp_kw_s": 0.5})
    change(box, 0.5)
    box.drive(0, 0, lambda: box.server.get(*ENABLE) == 0, scale=0.5)
    sent = len(box.sent)
    change(box, 1)
    box.drive(0, 0, lambda: box.server.get(*ENABLE) == 0 and box.gives(4, 0)())
    assert "WMaxLimPct" in {name for _, name, _ in box.sent[sent:]}
