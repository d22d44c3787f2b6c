import pytest

from fairvolt.cli import main
from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate


def test_validate_predicts_the_air_of_a_small_feeder_with_its_own_regulators(shared, tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    master = shared / "feeders/ieee123/IEEE123Master.dss"
    assert main(["import", str(master), "--solar", "300", "--batteries", "100", "--out", str(tmp_path / "in")]) == 0
    scenario = load_scenario(tmp_path / "in" / "noon")
    summary = simulate(scenario, tmp_path / "out", jobs=1, record="light")
    assert 0.55 < airtime(scenario).share / summary["air_load_worst"] < 1.8
