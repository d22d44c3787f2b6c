"""What a controller does by its own voltage: on top of its group's ratio, and alone."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.commissioning.commission import commission
from fairvolt.control.command.steep_droop import Droop
from fairvolt.control.rule import Lanes, View
from fairvolt.signals import Why

SILENCE = [{"at_s": 0, "kind": "silence"}]


class Bench:
    """One controller, with no unmetered buses, whose voltage the test dictates."""

    def __init__(self):
        fleet = commission(zone(10)).take(np.array([9]))
        fleet.settings["margin_pu"] = fleet.settings["far_end_margin_pu"] = 0
        self.droop = Droop(Lanes(fleet.settings, fleet.neighbors, np.ones(1, bool)))
        self.rng, self.silent_s = np.random.default_rng(0), 0.0

    def hold(self, v_pu, seconds, common=0.0, hearing=True):
        ratios = []
        for _ in range(round(10 * seconds)):
            self.silent_s = 0.0 if hearing else self.silent_s + 0.1
            read_pu, silent_s, one = np.float32([[v_pu + 1e-4 * self.rng.normal()], [self.silent_s], [1]])
            view = View(one, read_pu, np.ones(1, bool), silent_s, one, 0 * one, None)
            (ratio,), (self.why,) = self.droop.step(view, common * one)
            ratios.append(ratio)
        return np.array(ratios)


@pytest.mark.parametrize("v_pu", [0.952, 1.0, 1.048])
def test_inside_the_band_a_connected_controller_follows_its_group_exactly(v_pu):
    bench = Bench()
    assert (bench.hold(v_pu, 10, common=0.25) == 0.25).all() and bench.why == Why.FOLLOWING


@pytest.mark.parametrize(("v_pu", "limit"), [(0.94, 2), (1.06, -2)])
def test_out_of_band_it_starts_at_once_reaches_its_limit_and_then_rejoins(v_pu, limit):
    bench = Bench()
    bench.hold(1.0, 1)
    ratios = bench.hold(v_pu, 8)
    assert ratios[2] * limit > 0 and ratios[-1] == limit and bench.why == Why.DROOP
    assert bench.hold(1.0, 6)[-1] == 0


@pytest.mark.parametrize("v_pu", [0.0, 1.5, np.nan, np.inf])
def test_one_wild_reading_is_ignored(v_pu):
    bench = Bench()
    assert not np.concatenate([bench.hold(1.0, 1), bench.hold(v_pu, 0.1), bench.hold(1.0, 1)]).any()


def test_within_2_s_of_silence_it_stops_following_a_ratio_that_pushes_its_bus_away():
    bench = Bench()
    bench.hold(1.01, 5, common=0.8)
    assert bench.hold(1.01, 2, common=0.8, hearing=False)[-1] <= 0 and bench.why == Why.FALLBACK


def test_alone_its_curve_is_flat_in_the_middle_and_at_the_limit_by_the_bands_edge():
    curve = [Bench().hold(v_pu, 25, hearing=False)[-1] for v_pu in (0.95, 0.956, 0.99, 1.01, 1.044, 1.05)]
    assert (curve[0], curve[-1]) == pytest.approx((2, -2)) and curve[2] == curve[3] == 0
    assert 0 < curve[1] < 2 and -2 < curve[4] < 0


@pytest.mark.parametrize(
    ("need", "swing_error", "lag_s"),
    [(-0.5, 0.5, 2.0), (0.5, 3.0, 0.2), (-1.2, 1.0, 0.2)],
)
def test_a_whole_zone_that_falls_back_at_once_holds_the_band_without_ringing(need, swing_error, lag_s):
    run = play(needing(need, zone(100, swing_error=swing_error, lag_s=lag_s)), 50, SILENCE)
    assert not run.broken and run.summary["promises"]["fallback"]["exercised"]
    assert run[10:].in_band
    assert np.ptp(run[25:].ratio, axis=0).max() < 0.05


def test_a_zone_that_hears_again_takes_over_from_the_fallback_within_the_promises():
    run = play(replace(needing(-0.5, zone(100)), seed=2), 60, [*SILENCE, {"at_s": 25, "kind": "heal"}])
    assert not run.broken and run.summary["recovery_s"] <= 3
    assert np.ptp(run[24:25].ratio) > 0.3 and np.ptp(run.ratio[-1]) < 0.02
