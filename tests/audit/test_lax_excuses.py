"""An excuse that is right for one move, or for a reading that misleads, covers nothing more."""

import math
from dataclasses import replace

import pytest
from rigs.audits.runs import EVERY_BUS, EVERY_DEVICE, audit, broken, feeder, load, state, steps
from rigs.grids.tiny_grids import event, tiny

SILENT = steps((0, 1))


def biased(pu):
    return event(0, "sensor", devices=EVERY_DEVICE, fault="bias", pu=pu)


def test_hunting_across_neutral_at_one_pu_is_not_forced():
    line = replace(feeder(load(0, 0), duration_s=40, r_ohm=0.03, x_ohm=0.05, noise_pu=0.0002), solar=0.0)
    assert broken(audit(line, ratio=lambda t_s: 0.045 * math.sin(t_s), silent=SILENT), "fallback") == {"oscillates"}


def between_a_high_and_a_low_bus():
    line = tiny([-1, 0, 1, 1], [{"bus": 1}, {"bus": 0}], links=[(0, 1)], duration_s=45, load_kw=[0, 0, 75, -75])
    return replace(line, source_pu=0.99)


def test_hunting_between_a_high_and_a_low_bus_is_not_forced():
    summary = audit(between_a_high_and_a_low_bus(), ratio=lambda t_s: [0.3 + 0.2 * math.sin(t_s), 0], silent=SILENT)
    assert broken(summary, "fallback") == {"oscillates"}


def test_others_may_force_a_silent_device_there_and_back():
    others, own = steps((30, 2), (40, -2)), steps((0, 0.3), (30.3, 0), (42, 0.3))
    line = feeder(duration_s=50, ramp_kw_s=50, r_ohm=0.45, battery={"kw": 9, "kwh": 40})
    summary = audit(line, ratio=lambda t_s: [others(t_s)] * 3 + [own(t_s)], silent=steps((0, [0, 0, 0, 1])))
    assert state(summary, "fallback") == "kept"


@pytest.mark.parametrize(("pu", "verdict"), [(0.0001, "broken"), (-0.002, "broken"), (0.02, "excused")])
def test_a_bias_excuses_reserve_for_a_held_bus_only_if_it_misleads(pu, verdict):
    line = feeder(load(0, 0.3), event(0, "source", buses=EVERY_BUS, to=1.052), biased(pu), duration_s=14)
    assert state(audit(line, ratio=steps((0, -1.3))), "voltage") == verdict


@pytest.mark.parametrize(("pu", "verdict"), [(0.0001, "broken"), (-0.002, "broken"), (0.015, "broken"), (0.08, "kept")])
def test_a_bias_excuses_no_spill_where_vars_would_hold_even_the_reading(pu, verdict):
    line = feeder(load(0, -1.5), biased(pu), duration_s=33)
    assert state(audit(line, ratio=steps((0, [-1, -2, -1, -2]))), "harm") == verdict
