"""What the default rule breaks because its controllers keep the zones of the tables."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from switched_grids import transfer, two_feeders

from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate

pytestmark = still_broken("controllers do not follow line switches")
UNFAIR = "fairness: unfair"


def test_a_moved_tail_is_fair_with_its_new_feeder(tmp_path):
    summary = simulate(two_feeders(*transfer(10), load=4.5, noise_pu=2e-4), tmp_path, jobs=1)
    assert_kept(summary, UNFAIR, "fairness: too often silent")


@pytest.mark.parametrize(
    ("name", "until_s", "known"),
    [
        ("transfer-evening", 75, [UNFAIR, "fairness: too often silent"]),
        ("transfer-bright", 110, [UNFAIR, "voltage: out too often", "harm: needless curtailment"]),
        ("there-and-back", 150, [UNFAIR]),
        ("back-feed", 320, ["voltage: not at limit"]),
    ],
)
def test_a_reference_switching_breaks_no_promise(shared, tmp_path, name, until_s, known):
    scenario = replace(load_scenario(shared / "scenarios" / "switching" / name), duration_s=until_s)
    assert_kept(simulate(scenario, tmp_path, jobs=1, record="light"), *known)
