"""Own curves, meter errors and `most_spill`, as a scenario's files give them."""

import pandas as pd
import pytest

from fairvolt.errors import InputError
from fairvolt.grid import hardware
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.own_curves import OwnCurve
from fairvolt.scenario.write import write_scenario

STEEP = '[[curve]]\nname = "Steep"\nvolt_var = [[1.0, 0], [1.02, -0.3]]\n'


def street(folder, toml="", **columns):
    folder.mkdir(exist_ok=True)
    (folder / "scenario.toml").write_text(f"duration_s = 10\n{toml}")
    (folder / "buses.csv").write_text(
        "bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar\ns,,,0.4,,,0,0,,\na,s,F,0.4,0.1,0.1,9,0,1,0\n"
    )
    rows = {"device": list("abcd"), "bus": "a", "kind": ["solar"] * 3 + ["sensor"], "kva": 5, "kw": 5, "ramp_kw_s": 5}
    pd.DataFrame(rows | columns).to_csv(folder / "devices.csv", index=False)
    return load_scenario(folder)


def curve_names(scenario):
    return [scenario.curves[each].name for each in scenario.own_curve]


def test_by_default_there_is_no_curve_no_error_and_no_limit(tmp_path):
    plain = street(tmp_path)
    assert not plain.own_curve.any() and not hardware.meter_error_pu(plain).any()
    assert (hardware.most_spill(plain) == 1).all()


def test_a_cell_wins_over_the_common_value_and_both_are_written_back(tmp_path):
    toml = f'[inverters]\nown_curve = "IEEE 1547"\nmeter_error_pu = 0.01\nmost_spill = 0.5\n{STEEP}'
    given = street(tmp_path / "a", toml, own_curve=["", "None", "STEEP", ""], most_spill=["10%", "", "0", ""])
    write_scenario(given, tmp_path / "b")
    for scenario in (given, load_scenario(tmp_path / "b")):
        assert curve_names(scenario) == ["ieee1547", "none", "steep", "none"]
        assert scenario.curves[-1] == OwnCurve("steep", ((1.0, 0.0), (1.02, -0.3)))
        assert hardware.most_spill(scenario).tolist() == [0.1, 0.5, 0, 0.5]
        assert (hardware.meter_error_pu(scenario) == 0.01).all()


@pytest.mark.parametrize(
    ("toml", "columns", "message"),
    [
        ('[inverters]\nown_curve = "ieee1574"', {}, "not one of none, ieee1547"),
        ("[inverters]\nmost_spill = 10", {}, "write 0.1"),
        ("[inverters]\nmeter_error_pu = 1", {}, "outside the limits"),
        ("", {"own_curve": "rule21"}, "one of none, ieee1547"),
        ("", {"most_spill": 10}, "most_spill"),
        (STEEP * 2, {}, "is taken"),
        ("[[curve]]\nvolt_var = []", {}, "needs a name"),
        (STEEP.replace("1.02", "0.9"), {}, "must rise"),
        (STEEP.replace("-0.3", "-44"), {}, "outside the limits"),
        ('[curve]\nname = "a"', {}, "double brackets"),
    ],
)
def test_a_mistake_is_named(tmp_path, toml, columns, message):
    with pytest.raises(InputError, match=message):
        street(tmp_path, toml, **columns)
