"""Generated scenarios, simulated and audited whole. `fairvolt campaign` runs hundreds more."""

import pytest
from known_faults import assert_kept

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.run import run_seed

ONCE_BROKEN = (1, 12, 31, 35, 66, 72, 77, 88, 115, 123, 128, 130, 138, 167, 199, 246, 247, 275, 281, 288)
SLICE = range(2000, 2011)
MOST_DEVICES = 200  # larger ones are left to the full campaign


def assert_seed_keeps(seed):
    outcome = run_seed(seed, DEFAULT_RULE)
    assert not outcome.error, outcome.error
    breaches = [b["detail"] for promise in outcome.summary["promises"].values() for b in promise["breaches"]]
    assert not outcome.broken, (outcome.traits, breaches[:3])


@pytest.mark.parametrize("seed", ONCE_BROKEN)
def test_a_scenario_that_once_broke_a_promise_keeps_them(seed):
    assert_seed_keeps(seed)


def test_a_conflict_in_a_silent_zone_is_resolved():
    assert_kept(run_seed(2011, DEFAULT_RULE).summary)


@pytest.mark.parametrize(("seed", "family"), [(90295, "balanced"), (90295, "hardware"), (90256, "hardware")])
def test_solar_that_restarts_below_its_sun_keeps_the_ramp(seed, family):
    # A curtailment has just expired in the first two, and the inverter has tripped in the last.
    safety = run_seed(seed, DEFAULT_RULE, family).summary["promises"]["safety"]
    assert safety["kept"] and safety["exercised"]


def test_a_slice_of_the_campaign_keeps_the_promises():
    small = [seed for seed in SLICE if len(draw_case(seed).scenario.devices) <= MOST_DEVICES]
    assert len(small) >= 3
    for seed in small:
        assert_seed_keeps(seed)
