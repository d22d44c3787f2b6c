"""The default rule through whole switchings."""

from dataclasses import replace

import pytest
from known_faults import assert_kept
from switched_grids import transfer, two_feeders

from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate


def test_a_moved_tail_is_fair_with_its_new_feeder(tmp_path):
    assert_kept(simulate(two_feeders(*transfer(10), load=4.5, noise_pu=2e-4), tmp_path, jobs=1))


@pytest.mark.parametrize(
    ("name", "until_s"),
    [("transfer-evening", 75), ("transfer-bright", 110), ("there-and-back", 150), ("back-feed", 320)],
)
def test_a_reference_switching_breaks_no_promise(shared, tmp_path, name, until_s):
    scenario = replace(load_scenario(shared / "scenarios" / "switching" / name), duration_s=until_s)
    assert_kept(simulate(scenario, tmp_path, jobs=1, record="light"))
