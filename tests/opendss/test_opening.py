"""Regulators start at rest in the weather of the first tick, wherever that comes from."""

import pytest

import fairvolt
from fairvolt.cli import main

FEEDER = """
new transformer.r buses=[end out] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
new regcontrol.r transformer=r winding=2 vreg=122 band=2 ptratio=60
new load.out bus1=out kv=12.47 kw=2000 pf=.95
"""


def run_with(master, tmp_path, event, regulators="own"):
    out = tmp_path / "imported"
    assert main(["import", str(master(FEEDER)), "--out", str(out), "--solar", "3", "--solar-kw", "500"]) == 0
    text = f'duration_s = 60\nsolar = 0\n[regulators]\ncontrol = "{regulators}"\n[[event]]\nat_s = 0\n{event}\n'
    (out / "scenario.toml").write_text(text)
    return fairvolt.simulate(fairvolt.load(out), control="none").summary


@pytest.mark.parametrize("regulators", ["own", "member"])
@pytest.mark.parametrize(("kind", "level"), [("load", 0.1), ("solar", 1), ("source", 1.09)])
def test_a_profile_from_the_start_moves_no_tap(master, tmp_path, kind, level, regulators):
    summary = run_with(master, tmp_path, f'kind = "{kind}"\nprofile = [[0, {level}], [60, {level}]]', regulators)
    assert (summary["tap_operations"], summary["out_of_band_bus_s"]) == (0, 0)
    assert all(promise["kept"] for promise in summary["promises"].values())


def test_a_step_at_the_start_is_still_a_step(master, tmp_path):
    assert run_with(master, tmp_path, 'kind = "load"\nto = 0.1')["tap_operations"] > 0
