"""Inverters that differ, disobey, trip or stay out of the scheme."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, fitted, tiny

from fairvolt.grid.trips import Service

ROOF, BATTERY = {"bus": 0, "kind": "solar"}, {"bus": 0}


def at_source(devices, *sources, events=(), **hardware):
    """Devices on a source, which steps to each (at_s, pu)."""
    steps = [event(at_s, "source", buses=[0], to=to) for at_s, to in sources]
    return fitted(tiny([-1], devices, events=[*steps, *events]), **hardware)


def test_lag_polling_and_dead_time_differ_by_device():
    nan = np.nan
    columns = {"lag_s": [nan, 1, 0, 0], "poll_s": [nan, nan, 1, nan], "dead_s": [nan, 0, 0, 2]}
    driver = Driver(at_source([BATTERY] * 4, columns=columns, dead_s=0.5))
    driver.hold(40, kvar=1)
    kvar = driver.column("q_kvar")[2:]
    assert (kvar[:, [0, 3]] > 0).argmax(axis=0).tolist() == [5, 20]
    assert kvar[9, 1] == pytest.approx(1 - np.exp(-1))
    assert kvar[9, 2] == 1


def test_vars_may_be_reversed_missing_or_limited():
    columns = {"kvar_gain": [1, -1, 0, 1], "kvar_absorb": [np.inf, np.inf, np.inf, 0.5]}
    driver = Driver(at_source([BATTERY] * 4, columns=columns))
    measured = driver.hold(kw=2, kvar=-2)
    assert measured["q_kvar"].tolist() == [-2, 2, 0, -0.5]
    assert (measured["cmd_kvar"] == -2).all() and (measured["p_kw"] == 2).all()
    assert driver.hold(kvar=2)["q_kvar"][3] == 2


def test_panels_have_a_cut_out_and_a_cap():
    scenario = at_source([ROOF] * 3, columns={"kw_min": [0, 6, 0], "kw_max": [np.inf, np.inf, 3]})
    assert Driver(replace(scenario, solar=0.5)).step()["p_kw"].tolist() == [5, 0, 3]


@pytest.mark.parametrize(("sun", "share"), [(0.04, 0), (0.1, 0.5), (0.2, 1), (0.8, 1)])
def test_only_solars_vars_fade_at_low_sun(sun, share):
    driver = Driver(replace(at_source([ROOF, BATTERY], vars_fade=True), solar=sun))
    assert driver.hold(kvar=4.4)["q_kvar"] == pytest.approx([4.4 * share, 4.4])


def test_the_roof_of_a_member_who_does_not_take_part_still_produces():
    driver = Driver(
        at_source([ROOF] * 2, columns={"takes_part": [False, True]}, events=[event(9, "enroll", devices=[1])])
    )
    assert driver.step()["p_kw"].tolist() == [10, 0]
    assert not driver.column("enrolled").any()


def test_a_trip_ends_only_after_a_whole_spell_of_normal_voltage_and_then_ramps():
    sources = (1, 1.11), (2.5, 1.0), (3, 1.11), (6, 1.0), (8, 1.06), (9, 1.0)
    driver = Driver(at_source([ROOF, BATTERY], *sources, trip_pu=1.1, reenter_s=5, reenter_ramp_s=10))
    driver.hold(260, kw=8, kvar=1)
    service, kw, kvar = (driver.column(name) for name in ("service", "p_kw", "q_kvar"))
    assert np.flatnonzero(service[:, 0] == Service.TRIPPED).tolist() == list(range(50, 140))
    assert not kw[50:140].any() and not kvar[50:140].any()
    assert kw[189] == pytest.approx([5, 5], abs=1e-3) and (service[189] == Service.REENTERING).all()
    assert kw[-1] == pytest.approx([np.sqrt(99), 8]) and (service[-1] == Service.IN_SERVICE).all()


def test_a_trip_outlasts_a_new_device():
    driver = Driver(at_source([ROOF], (1, 1.3), (2, 1.0), trip_pu=1.1))
    driver.step(30)
    driver.grid.grow(at_source([ROOF] * 2, (1, 1.3), (2, 1.0), trip_pu=1.1))
    assert driver.step()["p_kw"].tolist() == [0, 10]
