import pytest
from known_faults import assert_mended, still_broken

from fairvolt.cli import main
from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate


def predicted_over_real(master, roofs, weather, tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    assert (
        main(["import", str(master), "--solar", str(roofs), "--batteries", "100", "--out", str(tmp_path / "in")]) == 0
    )
    scenario = load_scenario(tmp_path / "in" / weather)
    summary = simulate(scenario, tmp_path / "out", jobs=1, record="light")
    return airtime(scenario).share / summary["air_load_worst"]


def test_validate_predicts_the_air_of_a_small_feeder_with_its_own_regulators(shared, tmp_path):
    assert 0.55 < predicted_over_real(shared / "feeders/ieee123/IEEE123Master.dss", 300, "noon", tmp_path) < 1.8


@pytest.mark.parametrize("relieved", [False, pytest.param(True, marks=still_broken("relief's letters are left out"))])
def test_validate_predicts_the_air_of_a_busy_feeder_with_few_beacons(shared, tmp_path, request, relieved):
    if not relieved:
        request.getfixturevalue("no_relief")
    share = predicted_over_real(shared / "feeders/epri-ckt7/Master_ckt7.dss", 400, "", tmp_path)
    assert 0.65 < share < 1.8
    assert_mended(share > 0.85, share)
