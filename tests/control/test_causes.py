"""A generated scenario for each cause of a breach under the promises' own conditions, mended or not."""

import pytest
from known_faults import assert_kept

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed

MENDED = {
    "a curve is dropped for a stale plan when a silence ends": 310435,
    "the high side's vars hold a spent low side down": 311372,
    "the same, with empty batteries": 400449,
    "news of an overload crosses a wide zone too late": 311552,
    "a device that enrolls later does not mind the buses near it": 400372,
    "a drift counts for less while the zone starts": 310183,
    "a drift outruns the batteries' guard": 311685,
}
MENDED_ON_FEEDERS = {"a slow sag outruns the guard of a wide zone": 200138}


@pytest.mark.parametrize("cause", MENDED)
def test_a_mended_cause_breaks_nothing(cause):
    assert_kept(run_seed(MENDED[cause], DEFAULT_RULE, "brief").summary)


@pytest.mark.parametrize("cause", MENDED_ON_FEEDERS)
def test_a_mended_cause_breaks_nothing_beside_own_regulators(cause):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    assert_kept(run_seed(MENDED_ON_FEEDERS[cause], DEFAULT_RULE, "feeders", "own").summary)
