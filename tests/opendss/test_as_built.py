"""Importing a feeder as built: its InvControls as own curves, and boxes on only some inverters."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver

from fairvolt.cli import main
from fairvolt.grid import hardware
from fairvolt.scenario.load import load_scenario
from fairvolt.units import SOLAR

FARMS = """
new load.a bus1=end kv=12.47 kw=100
new pvsystem.far bus1=end kv=12.47 kva=1500 pmpp=1300 kvarmax=600 kvarmaxabs=500
new pvsystem.near bus1=mid kv=12.3 kva=900 pmpp=800 kvarmax=300 kvarmaxabs=300
new xycurve.vv npts=4 xarray=[.95 1 1.02 1.1] yarray=[1 0 0 -1]
new xycurve.vw npts=4 xarray=[.5 1.04 1.12 1.5] yarray=[1 1 .2 .2]
"""
SETTLE = "set maxcontroliter=2000 maxiterations=100\nsolve"
FINE = "voltagechangetolerance=1e-6 varchangetolerance=1e-4 activepchangetolerance=1e-4"
FINE += " deltaq_factor=.2 deltap_factor=.2"


@pytest.mark.parametrize(
    "control",
    [
        "mode=voltvar vvc_curve1=vv refreactivepower=varmax",
        "mode=voltvar vvc_curve1=vv derlist=[pvsystem.far]",
        "mode=voltwatt voltwatt_curve=vw",
        "mode=voltwatt voltwatt_curve=vw voltwattyaxis=kvaratingpu",
        "combimode=vv_vw vvc_curve1=vv voltwatt_curve=vw refreactivepower=varmax",
    ],
)
def test_with_no_control_the_inverters_settle_where_opendss_has_them(imported, control):
    found = imported(f"{FARMS}new invcontrol.own {control} {FINE}", SETTLE)
    feeder, theirs = found.opened[0], []
    for name in found.scenario.devices.name:
        feeder.activate(name)
        theirs.append(-np.array(feeder.dss.CktElement.TotalPowers()))
    measured = Driver(replace(found.scenario, duration_s=70), started=False).step(600)
    assert abs(np.array(theirs) - [[1300, 0], [800, 0]]).max() > 50
    assert np.c_[measured["p_kw"], measured["q_kvar"]] == pytest.approx(np.array(theirs), abs=3)


def test_a_mode_that_is_no_curve_is_named(imported):
    found = imported(f"{FARMS}new invcontrol.drc mode=dynamicreaccurr", SETTLE)
    assert not found.scenario.own_curve.any()
    assert any("do not act" in note and "invcontrol.drc" in note for note in found.notes)


def test_all_three_scenarios_have_the_boxes_and_the_curves(master, tmp_path, capsys):
    path = master(f"{FARMS}new invcontrol.own mode=voltvar vvc_curve1=vv derlist=[pvsystem.far]", SETTLE)
    options = ["import", str(path), "--solar", "20", "--batteries", "4", "--own-curve", "ieee1547"]
    chosen = []
    for boxes in (5, 12):
        out = tmp_path / str(boxes)
        assert main([*options, "--boxes", str(boxes), "--out", str(out)]) == 0
        for scenario in map(load_scenario, (out, out / "noon", out / "day")):
            devices = scenario.devices
            assert devices.takes_part.sum() == boxes and devices.takes_part[scenario.links].all()
            assert [scenario.curves[each].name for each in scenario.own_curve] == ["invcontrol1"] + ["ieee1547"] * 25
            assert (hardware.most_spill(scenario)[devices.kind == SOLAR] == 0.1).all()
        chosen.append({*devices.name[devices.takes_part]})
    assert chosen[0] < chosen[1]
    assert main([*options, "--boxes", "27", "--out", str(tmp_path / "many")]) == 2
    assert "only 26 inverters" in capsys.readouterr().err
