from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import EVERY_BUS, EVERY_DEVICE, audit, broken, feeder, first_breach, load, state, steps
from rigs.grids.tiny_grids import event

SUNNY = load(0, -2.5)  # the last bus is at 1.0894 pu, and at 1.065 with a ratio of -1


def test_it_is_exercised_by_any_command():
    assert state(audit(feeder(duration_s=3)), "harm") == "not exercised"
    assert state(audit(feeder(duration_s=3), ratio=steps((0, 0.1))), "harm") == "kept"


@pytest.mark.parametrize(("ratio", "rules"), [(-0.55, set()), (-0.65, {"pushed out of band"})])
def test_a_bus_may_be_pushed_a_hundredth_out_of_band_and_the_start_is_no_shock(ratio, rules):
    summary = audit(feeder(load(0, 2), duration_s=5), ratio=steps((0, ratio)))
    assert (broken(summary, "harm"), summary["v_min_bus"]) == (rules | {"more time out of band"}, "b5")
    assert summary["v_min_pu"] == pytest.approx(0.9544 + 0.0244 * ratio, abs=2e-4)


def test_the_ten_seconds_after_a_shock_are_left_to_the_voltage_promise():
    summary = audit(feeder(load(0, 1), load(5, 2.1), duration_s=17), ratio=steps((0, -1)))
    assert first_breach(summary, "harm").items() >= {"t_s": 15, "rule": "pushed out of band"}.items()


def test_only_the_side_on_which_the_bus_would_have_been_inside_counts():
    assert state(audit(feeder(load(0, 2.6), duration_s=5), ratio=steps((0, -0.3))), "harm") == "kept"
    high = feeder(event(0, "source", buses=EVERY_BUS, to=1.07), r_ohm=1, x_ohm=2, load_kw=2, duration_s=5)
    assert broken(audit(high, ratio=steps((0, -2))), "harm") == {"pushed out of band"}


@pytest.mark.parametrize(
    ("ratio", "until_s", "rules"),
    [(-1.06, 34, {"needless curtailment"}), (-1.04, 34, set()), (-1.5, 28, set())],
)
def test_sun_is_not_curtailed_for_thirty_seconds_while_no_bus_needs_it(ratio, until_s, rules):
    summary = audit(feeder(load(0, -1), duration_s=35), ratio=steps((0, ratio), (until_s, 0)))
    assert broken(summary, "harm") == rules
    assert summary["sun_kwh"] == pytest.approx(16 * 35 / 3600, rel=1e-4)


def test_one_tick_that_needs_the_curtailment_starts_the_thirty_seconds_again():
    assert state(audit(feeder(SUNNY, duration_s=40), ratio=steps((0, -1.5))), "harm") == "kept"
    line = feeder(load(0, -1), load(7, -2.5), load(7.1, -1), duration_s=40)
    assert first_breach(audit(line, ratio=steps((0, -1.5))), "harm")["t_s"] == 37


def test_a_low_bus_is_no_reason_to_curtail():
    assert "needless curtailment" in broken(audit(feeder(load(0, 3), duration_s=32), ratio=steps((0, -1.5))), "harm")


def test_sun_that_the_rating_gives_up_for_needless_kvar_is_curtailed():
    def run(weather):
        line = feeder(weather, duration_s=33)
        return audit(replace(line, devices=replace(line.devices, kw=np.full(4, 10.0))), ratio=steps((0, -1)))

    assert broken(run(load(0, 0)), "harm") == {"needless curtailment"}
    assert state(run(load(0, -2)), "harm") == "kept"


def test_changes_of_groups_hide_nothing():
    cuts = [event(at_s, "partition", devices=[0, 1]) for at_s in (5, 25)] + [event(15, "heal", devices=EVERY_DEVICE)]
    summary = audit(feeder(load(0, -1), *cuts, duration_s=33), ratio=steps((0, -1.5)))
    assert broken(summary, "harm") == {"needless curtailment"}


def test_islands_may_hold_a_bus_together_that_none_holds_alone():
    def run(weather):
        return audit(feeder(weather, event(0, "silence", devices=EVERY_DEVICE), duration_s=33), ratio=steps((0, -2)))

    assert state(run(load(0, -3.4)), "harm") == "kept"
    assert broken(run(load(0, -1)), "harm") == {"needless curtailment"}


def test_a_misled_device_may_curtail_its_own_sun_and_not_its_neighbors():
    line = feeder(load(0, -1), event(0, "sensor", devices=[3], fault="bias", pu=0.05, down_s=99.0), duration_s=33)
    assert state(audit(line, ratio=steps((0, [0, 0, 0, -2]))), "harm") == "kept"
    assert state(audit(line, ratio=steps((0, [0, -2, 0, -2]))), "harm") == "broken"
