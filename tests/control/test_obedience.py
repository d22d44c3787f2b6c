"""An inverter that has stopped gives no vars, and that is no disobedience, though a real meter seldom reads 0."""

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.grids.switched_grids import outage, two_feeders
from rigs.grids.tiny_grids import fitted
from rigs.runs.one_part import as_lanes, started
from rigs.runs.zone_runs import play

from fairvolt.compiled import kernel
from fairvolt.control.inverter.model import Obedience
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.control.settings import blank_settings
from fairvolt.signals import MEASUREMENT
from fairvolt.units import BATTERY, SOLAR


@kernel
def gives_up(obedience, seen, fresh):
    obedience[0].step(seen[0], fresh)
    return obedience[0].given_up


def is_given_up(kind, fresh=True, **readings):
    """After a minute in which an inverter of 10 kVA is asked to absorb all its vars."""
    settings, measured = blank_settings(1), np.zeros(1, MEASUREMENT)
    settings["kind"], settings["kva"], settings["poll_s"] = kind, 10, 1
    for name, value in {"cmd_kvar": -4.4, **readings}.items():
        measured[name] = value
    obedience = started(Obedience, settings, METER_SHARE)
    return any(gives_up(obedience, as_lanes(measured), fresh) for _ in range(600))


@pytest.mark.parametrize(
    ("kind", "readings"),
    [
        (BATTERY, {"cmd_kw": -3, "p_kw": -0.015}),
        (BATTERY, {"cmd_kw": -3, "q_kvar": 0.1}),
        (BATTERY, {"p_kw": -0.015}),
        (SOLAR, {"sun_kw": 8, "cmd_kw": -7.97, "p_kw": 0.03}),
    ],
    ids=["standby draw", "a filter's vars", "a full battery", "a roof that spills all its sun"],
)
def test_an_inverter_at_rest_is_still_asked_for_vars(kind, readings):
    assert not is_given_up(kind, **readings)


@pytest.mark.parametrize(
    ("kind", "readings"),
    [
        (BATTERY, {"cmd_kw": -3, "p_kw": -3}),
        (BATTERY, {"q_kvar": 4.4}),
        (SOLAR, {"sun_kw": 8, "p_kw": 8}),
        (SOLAR, {"sun_kw": 8, "cmd_kw": -7.97, "p_kw": 0.03, "q_kvar": 4.4}),
    ],
)
def test_one_that_runs_without_them_or_gives_the_opposite_ones_is_not(kind, readings):
    assert is_given_up(kind, **readings)


def test_a_last_reading_that_is_never_renewed_convicts_nobody():
    assert not is_given_up(SOLAR, fresh=False, sun_kw=8, p_kw=8)


@pytest.mark.parametrize("choice", [{"vars_only": True}, {"soc_reserve": 0.8}], ids=["vars only", "at its reserve"])
def test_a_battery_that_lends_no_kw_gives_its_vars_once_it_has_reentered_after_an_outage(choice):
    world = two_feeders(*outage(2, 4), duration_s=45, load=4.5, reenter_s=8, reenter_ramp_s=1, boot_s=1)
    run = play(fitted(world, {name: [value, type(value)()] * 3 for name, value in choice.items()}))
    assert run.q_kvar[-1, 2] > 1
    assert_kept(run.summary)
