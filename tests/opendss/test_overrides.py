"""[[override]] in scenario.toml, against the same change made in the feeder's files."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.scenario_folders import assert_same, problems_of, with_toml

import fairvolt
from fairvolt.errors import InputError
from fairvolt.grid.network import build_network
from fairvolt.opendss.accuracy import compare_with_opendss
from fairvolt.scenario.load import as_if_loaded, load_scenario
from fairvolt.scenario.overrides import with_overrides
from fairvolt.scenario.write import write_scenario

FEEDER = """
new transformer.reg buses=[end out] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
new regcontrol.creg transformer=reg winding=2 vreg=124 band=2 ptratio=60 r=2 x=2 ctprim=100 delay=3
new load.out bus1=out kv=12.47 kw=1500 pf=.85
new capacitor.bank bus1=end kv=12.47 kvar=600 states=[0]
new capcontrol.cbank capacitor=bank element=line.tail type=kvar onsetting=700 offsetting=-100 delay=2 deadtime=0
new vsource.other bus1=s2 basekv=4.8 pu=1.03
new line.other bus1=s2 bus2=e2 linecode=wire length=1 units=km
new load.other bus1=e2 kv=4.8 kw=500
"""


def voltages_through_a_load_swing(scenario):
    network, none, ones = build_network(scenario), np.zeros(0), np.ones(len(scenario.buses))
    seen = []
    for load in np.repeat([1.0, 0.2, 1.5], [10, 200, 200]):
        seen.append(network.voltages(none, none, load * ones, scenario.source_pu * ones))
        network.advance()
    return np.array(seen)


@pytest.mark.parametrize(
    ("override", "edit"),
    [
        ({"element": "REG", "target_v": 120, "band_v": 3}, "edit regcontrol.creg vreg=120 band=3"),
        ({"element": "regcontrol.creg", "line_drop": False, "delay_s": 9}, "edit regcontrol.creg r=0 x=0 delay=9"),
        ({"element": "reg", "r_v_per_a": 0.05, "x_v_per_a": 0}, "edit regcontrol.creg r=5 x=0"),
        ({"element": "reg", "x_v_per_a": 0.1}, "edit regcontrol.creg x=10"),
        ({"element": "re*", "hold_at": -2}, "disable regcontrol.creg\nedit transformer.reg wdg=2 tap=0.9875"),
        ({"element": "cbank", "on_kvar": 2500}, "edit capcontrol.cbank onsetting=2500"),
        (
            {"element": "*", "on_v": 112, "off_v": 121},
            "edit capcontrol.cbank type=voltage onsetting=112 offsetting=121",
        ),
        ({"element": "bank", "hold_at": 0}, "disable capcontrol.cbank"),
        ({"element": "other", "pu": 0.99}, "edit vsource.other pu=0.99"),
    ],
)
def test_an_override_acts_as_the_same_edit_of_the_feeder(imported, override, edit):
    changed, shipped = imported(FEEDER + edit).scenario, imported(FEEDER).scenario
    if "disable" not in edit:  # where a control rests inside its band depends on where it starts
        changed.circuit["switch_start"] = shipped.circuit["switch_start"]
    edited = voltages_through_a_load_swing(changed)
    overridden = with_overrides(shipped, [override])
    assert np.abs(voltages_through_a_load_swing(shipped) - edited).max() > 0.004
    assert np.abs(voltages_through_a_load_swing(overridden) - edited).max() < 2e-4
    assert compare_with_opendss(overridden)[0].error_pu < 2e-4


def test_overrides_are_written_and_deleting_them_brings_back_the_feeder(imported, tmp_path):
    shipped = imported(FEEDER).scenario
    overridden = with_overrides(shipped, [{"element": "reg", "hold_at": 3}, {"element": "other", "pu": 1.0}])
    write_scenario(overridden, tmp_path / "out")
    assert_same(overridden, load_scenario(tmp_path / "out"))
    toml = tmp_path / "out" / "scenario.toml"
    toml.write_text(toml.read_text().partition("[[override]]")[0])
    assert_same(shipped, load_scenario(tmp_path / "out"))


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ({"element": "regg", "target_v": 120}, "did you mean 'reg'"),
        ({"element": "reg", "target_v": 1.02}, "volts, of which 120 are 1 pu"),
        ({"element": "reg", "on_v": 120}, "the keys for a regulator"),
        ({"element": "reg", "hold_at": 17}, "from -16 to 16"),
        ({"element": "bank", "on_v": 118}, "both on_v and off_v"),
        ({"element": "bank", "on_v": 124, "off_v": 118}, "never rests"),
        ({"element": "source", "pu": 1.0}, "source_pu"),
        ({"target_v": 120}, "needs an element"),
    ],
)
def test_an_override_that_cannot_be_meant_is_refused(imported, override, message):
    with pytest.raises(InputError, match=message):
        with_overrides(imported(FEEDER).scenario, [override])


def test_overrides_need_an_imported_feeder(tmp_path):
    assert "imported" in problems_of(tmp_path, with_toml('[[override]]\nelement = "a"\ntarget_v = 120'))[0]


def test_overrides_that_a_program_replaces_are_applied_or_taken_back(imported):
    shipped, tables = imported(FEEDER).scenario, [{"element": "reg", "target_v": 120}]
    overridden = with_overrides(shipped, tables)
    for before, after in ((shipped, overridden), (overridden, shipped)):
        varied = as_if_loaded(replace(before, overrides=after.overrides))
        assert np.array_equal(voltages_through_a_load_swing(varied), voltages_through_a_load_swing(after))


def test_a_sweep_of_them_may_have_numpys_numbers(imported, tmp_path):
    overrides = ({"element": "reg", "target_v": np.int64(120)},)
    varied = replace(imported(FEEDER, solar=2).scenario, overrides=overrides, duration_s=2, events=())
    assert fairvolt.simulate(varied, tmp_path / "run", control="none", jobs=1).scenario.overrides == overrides
