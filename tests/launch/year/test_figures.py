"""A year's figures, against what can be worked out by hand or run exactly."""

import csv
from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.grids import member_feeders
from rigs.grids.tiny_grids import fitted, tiny
from rigs.grids.years import HOUR, even_year, uneven_year, write_year

from fairvolt.cli import main
from fairvolt.launch.year import study
from fairvolt.launch.year.accuracy import is_slow_enough
from fairvolt.launch.year.alternatives import alternatives, with_ieee_1547
from fairvolt.launch.year.counts import Counts
from fairvolt.launch.year.days import sample_of, unseen_stretches
from fairvolt.launch.year.figures import BATTERY_KWH, LOSSES, OUT_OF_BAND, SUN_LOST, totals
from fairvolt.launch.year.stretches import Stretches, run_stretches
from fairvolt.launch.year.study import Effort, year
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import SELF_CONSUMPTION
from fairvolt.scenario.overrides import with_overrides
from fairvolt.scenario.write import write_scenario

# Its bus is at 1.1 pu in full sun, and over 1.05 from half of that.
ROOF = tiny([-1, 0], [{"bus": 1, "kind": "solar", "kva": 120, "kw": 100, "ramp_kw_s": 50}], x_ohm=0)


def figures(scenario, weather, row, **effort):
    found = year(scenario, alternatives(scenario, [row]), weather, Effort(**{"checked_days": 0} | effort), jobs=1)
    return found.estimates[0].total(np.eye(6))


def test_hours_out_of_band_are_those_of_all_365_days():
    weather = uneven_year()
    value, _ = figures(ROOF, weather, "none", days=16, speed=300)
    assert value[OUT_OF_BAND] == pytest.approx((weather.sun > 0.5).sum() / 4, rel=0.03)


def test_sun_lost_to_volt_watt_is_what_its_curve_gives():
    weather = even_year()
    value, _ = figures(ROOF, weather, "ieee1547", days=1, speed=120)
    held = 1 / 1.4  # the share at which 1 + 0.1 * share meets the line from 1.06 to 1.10 pu
    assert value[SUN_LOST] == pytest.approx(100 * (weather.sun - held).clip(min=0).sum() / 4, rel=0.05)


def test_a_battery_fills_and_empties_once_a_day_however_fast_the_weather():
    home = tiny([-1, 0], [{"bus": 1, "kind": "solar"}, {"bus": 1, "kw": 5}], load_kw=2)
    value, _ = figures(fitted(home, {"program": [0, SELF_CONSUMPTION]}), even_year(), "none", days=1, speed=120)
    assert value[BATTERY_KWH] == pytest.approx(365 * (8 / 0.95 + 8 * 0.95), rel=0.02)


def test_the_error_of_few_days_covers_the_truth_and_is_none_for_all():
    weather = uneven_year()
    truth = (weather.sun.reshape(365, -1) - 0.7).clip(min=0).sum(axis=1)[:, None]
    of_fewer = truth.sum()
    for count in (6, 12, 24, 48):
        sample = sample_of(weather, count)
        error = sample.error(truth[sample.days])
        assert abs(sample.weights @ truth[sample.days] - truth.sum()) < error < 0.8 * of_fewer
        of_fewer = error
    assert sample_of(weather, 365).error(truth) == 0


def test_checked_stretches_are_of_other_days_and_stand_for_the_whole_year():
    weather = uneven_year()
    starts_s, stands_for = unseen_stretches(weather, sample := sample_of(weather, 24), 3 * HOUR, 200, seed=1)
    assert not np.isin(np.array(starts_s) // 86_400, sample.days).any()
    assert stands_for.sum() == pytest.approx(365 * 8, rel=0.1)


def test_the_error_shows_what_the_speed_does(monkeypatch):
    """Volt-watt is then too slow for the sun."""
    monkeypatch.setattr(study, "_CHECK_S", 900)
    monkeypatch.setattr(study, "_CHECK_LEAD_IN_S", 3 * HOUR)
    value, error = figures(ROOF, even_year(), "ieee1547", days=3, speed=300, checked_days=1)
    assert 0.01 < error[SUN_LOST] / value[SUN_LOST] < 0.5
    assert np.isnan(figures(ROOF, even_year(), "ieee1547", days=3, speed=300)[1]).all()


@pytest.mark.parametrize(("per_speed", "speed"), [(0, 60), (0.003, 20), (0.01, 6), (0.07, 1)])
def test_the_command_slows_the_weather_until_a_figure_is_within_a_tenth(monkeypatch, tmp_path, per_speed, speed):
    """Controllers' own timers last longer in faster weather. Here that costs sun in step with the speed."""
    true_run = run_stretches

    def with_a_bias(feeder, has_boxes, weather, stretches):
        counts = true_run(feeder, False, weather, replace(stretches, speed=3600, lead_in_speed=3600))
        return replace(counts, lost_kwh=counts.sun_kwh * 0.05 * (1 + per_speed * (stretches.speed - 1)))

    monkeypatch.setattr(study, "run_stretches", with_a_bias)
    write_scenario(ROOF, tmp_path / "roof")
    command = ["year", str(tmp_path / "roof"), *write_year(tmp_path, even_year()), "--rows", "fairvolt", "--days", "3"]

    def lost_kwh(*more):
        assert main([*command, "--jobs", "1", "--out", str(tmp_path / "out"), *more]) == 0
        with open(tmp_path / "out/year.csv", encoding="utf-8-sig", newline="") as file:
            return float(next(csv.DictReader(file))["sun_lost_kwh"])

    assert lost_kwh() == lost_kwh("--speed", str(speed)) == pytest.approx(lost_kwh("--speed", "1"), rel=0.1)


def year_that_loses_sun_on(share_of_days, seed, monkeypatch):
    """The estimate, and each day's true loss. The weather does not show on which days the sun is lost."""
    weather, dice = uneven_year(), np.random.default_rng(seed)
    lost_kwh = weather.sun.reshape(365, -1).sum(axis=1) * (dice.random(365) < share_of_days)

    def by_the_table(feeder, has_boxes, weather, stretches):
        lost = lost_kwh[np.array(stretches.starts_s) // (24 * HOUR), None]
        return Counts(0 * lost, lost, lost, *[0 * lost] * 5)

    monkeypatch.setattr(study, "run_stretches", by_the_table)
    effort, roof = Effort(checked_days=0, may_add_days=True), replace(ROOF, seed=seed)
    (found,) = year(roof, alternatives(roof, ["fairvolt"]), weather, effort, jobs=1).estimates
    return found, lost_kwh


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize(("share_of_days", "most_days"), [(1, 100), (0.1, 365)])
def test_days_are_added_until_the_year_is_within_a_tenth(monkeypatch, seed, share_of_days, most_days):
    found, lost_kwh = year_that_loses_sun_on(share_of_days, seed, monkeypatch)
    assert found.total(np.eye(6))[0][SUN_LOST] == pytest.approx(lost_kwh.sum(), rel=0.1)
    assert len(found.sample.days) <= most_days and (found.days.lost_kwh[:, 0] == lost_kwh[found.sample.days]).all()


@still_broken("it stops once unseen days agree, and the first 48 may all lack a rare loss")
def test_so_it_is_for_a_loss_on_one_day_in_thirty(monkeypatch):
    years = (year_that_loses_sun_on(0.03, seed, monkeypatch) for seed in range(10))
    errors = [found.total(np.eye(6))[0][SUN_LOST] / lost_kwh.sum() - 1 for found, lost_kwh in years]
    assert_mended(not (missed := np.count_nonzero(np.abs(errors) > 0.1)), missed)


def test_checked_hours_vouch_for_no_figure_that_they_do_not_have():
    none, floor = np.zeros((8, 1)), np.array([10])
    assert is_slow_enough(np.array([20]), none, none, floor) and not is_slow_enough(np.array([900]), none, none, floor)


@pytest.fixture(scope="module")
def regulated():
    return with_ieee_1547(member_feeders.feeder(extra=member_feeders.bank(300, 60), solar=12))


@pytest.mark.parametrize(("has_boxes", "regulators", "within"), [(False, "own", 1e-3), (True, "member", 0.1)])
def test_days_side_by_side_give_what_each_does_alone(regulated, has_boxes, regulators, within):
    feeder, weather = with_regulators(regulated, regulators), uneven_year()
    both = Stretches((100 * 86_400 + 8 * HOUR, 200 * 86_400 + 16 * HOUR), 3 * HOUR, 120, HOUR, 120)
    together = totals(run_stretches(feeder, has_boxes, weather, both))
    for row, start_s in enumerate(both.starts_s):
        alone = totals(run_stretches(feeder, has_boxes, weather, replace(both, starts_s=(start_s,))))
        assert together[row] == pytest.approx(alone[0], rel=within, abs=20 * within)
    assert not np.allclose(*together, rtol=0.1)


def test_taps_move_as_often_as_in_the_exact_run(regulated):
    feeder = with_overrides(with_regulators(regulated, "own"), [{"element": "reg", "band_v": 1, "delay_s": 45}])
    weather = replace(even_year(), load=np.tile([0.1, 6.0], 35_040 // 2))
    exact, quick = (run_stretches(feeder, False, weather, Stretches((0,), 900, each, 900, 30)) for each in (1, 30))
    assert exact.tap_moves.sum() >= 2
    assert quick.tap_moves.sum() == pytest.approx(exact.tap_moves.sum(), abs=1)
    assert quick.losses_kwh == pytest.approx(exact.losses_kwh, rel=0.05)


def test_it_goes_on_after_an_interrupt_with_the_same_result(tmp_path, monkeypatch):
    rows, weather, runs = alternatives(ROOF, ["none", "ieee1547"]), even_year(), []

    def counted(*task):
        if len(runs) == 1:
            runs.append("interrupted")
            raise KeyboardInterrupt
        runs.append(task)
        return run_stretches(*task)

    arguments = ROOF, rows, weather, Effort(1, 300, 0), 1
    whole = year(*arguments)
    monkeypatch.setattr(study, "run_stretches", counted)
    with pytest.raises(KeyboardInterrupt):
        year(*arguments, tmp_path)
    for _ in range(2):
        again = year(*arguments, tmp_path)
    assert len(runs) == 3
    assert [totals(each.days).tolist() for each in again.estimates] == [
        totals(each.days).tolist() for each in whole.estimates
    ]


def test_the_days_with_boxes_have_their_share_of_a_breach_that_the_weather_hides():
    weather, hours = uneven_year(), np.zeros((365, 1))
    blind = sample_of(weather, 24)
    hours[np.setdiff1d(np.arange(365), blind.days)[::40]] = 5
    sample = sample_of(weather, 24, known=hours)
    assert sample.weights @ hours[sample.days] == pytest.approx(hours.sum(), rel=0.15)


def test_quasi_static_days_give_what_finer_steps_do(regulated):
    feeder, weather, days = with_regulators(regulated, "own"), uneven_year(), np.array([100, 200])
    fine, quick = (
        totals(run_stretches(feeder, False, weather, each)).sum(axis=0)
        for each in (study.whole_days(feeder, days, 120), study.days_without_boxes(feeder, days, 900))
    )
    assert fine[LOSSES] > 0 and quick == pytest.approx(fine, rel=0.05, abs=2)
