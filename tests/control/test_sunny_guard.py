"""The option that thins the guard against high voltage while the sun has nothing left to add."""

from dataclasses import replace

import pytest
from known_faults import assert_kept
from rigs.grids.member_feeders import SLOW
from rigs.runs.zone_runs import play, voltages_pu, zone

from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.errors import InputError

THIN = f"{DEFAULT_RULE}:sunny_guard_pu=0.004"


def played(sun, rule):
    """Its highest customer would be at 1.052 pu in this sun."""
    world = replace(zone(60, 1, **SLOW), solar=sun, load=0.25, source_pu=1.0)
    return play(replace(world, source_pu=2.052 - voltages_pu(world, 0).max()), 160, [], rule=rule)


def test_in_calm_full_sun_it_holds_the_band_with_fewer_vars():
    usual, thin = played(1.0, DEFAULT_RULE), played(1.0, THIN)
    assert abs(thin[150:].ratio).mean() < 0.7 * abs(usual[150:].ratio).mean()
    assert thin[10:].in_band
    assert_kept(thin.summary)


def test_under_a_cloud_it_keeps_the_whole_guard():
    assert played(0.4, THIN)[150:].v_pu.max() == pytest.approx(played(0.4, DEFAULT_RULE)[150:].v_pu.max(), abs=0.001)


def test_a_guard_that_is_no_guard_is_refused():
    with pytest.raises(InputError, match="sunny_guard_pu is 0, outside"):
        find_rule(f"{DEFAULT_RULE}:sunny_guard_pu=0")
