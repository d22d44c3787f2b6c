"""The sheet uses each kind of setting where it helps, says what it costs, and is what `--regulators advised` runs."""

import json
from dataclasses import replace

import numpy as np
import pytest

import fairvolt
from fairvolt.cli import main
from fairvolt.commissioning.advice import sheet
from fairvolt.commissioning.advice.search import advice_for
from fairvolt.commissioning.commission import commission
from fairvolt.errors import InputError
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.overrides import with_overrides
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.options import varied

FEEDER = """
new transformer.reg buses=[mid out] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.1
new regcontrol.reg transformer=reg winding=2 band=2 ptratio=60 ctprim=100 delay=10 {control}
new line.far bus1=out bus2=far r1={ohm} x1=3 r0={ohm} x0=3 c1=0 c0=0
new load.town bus1=far kv=12.47 kw={town_kw} pf=1 vminpu=.7
new pvsystem.farm bus1=far kv=12.47 kva={kva} pmpp={sun_kw} {vars}
"""
NO_VARS = "kvarmax=1 kvarmaxabs=1"


@pytest.fixture
def feeder(imported):
    def build(control="vreg=122", ohm=3, town_kw=1000, sun_kw=500, vars="", more=""):
        text = FEEDER.format(control=control, ohm=ohm, town_kw=town_kw, sun_kw=sun_kw, kva=1.2 * sun_kw, vars=vars)
        return replace(imported(text + more).scenario, duration_s=5)

    return build


def extremes_pu(scenario):
    ends = (replace(scenario, solar=sun, load=load) for sun, load in ((1, 0.25), (0, 1), (0, 0.25), (1, 1)))
    summaries = [fairvolt.simulate(end, control="none", jobs=1).summary for end in ends]
    return min(each["v_min_pu"] for each in summaries), max(each["v_max_pu"] for each in summaries)


def test_a_feeder_that_is_at_ease_gets_no_sheet(feeder):
    scenario = feeder("vreg=121", sun_kw=100)
    assert advice_for(scenario) is None and varied(scenario, regulators="advised").overrides == ()


def test_compensation_holds_a_section_that_no_set_point_does(feeder):
    scenario = feeder(ohm=6, town_kw=1500, sun_kw=1700, vars=NO_VARS)
    (override,) = (advice := advice_for(scenario)).overrides
    low_pu, high_pu = extremes_pu(advice.after.scenario)
    assert override["r_v_per_a"] > 0 and 0.95 < low_pu < high_pu < 1.05
    assert np.ptp(extremes_pu(scenario)) > 0.1


def test_a_regulator_that_would_reverse_under_solar_keeps_its_side(feeder):
    scenario = feeder("vreg=122 reversible=yes revvreg=125 revthreshold=10 revdelay=1", sun_kw=1200)
    advice = advice_for(scenario)
    assert advice.overrides[0]["reversible"] is False
    assert extremes_pu(scenario)[0] < 0.95 < extremes_pu(advice.after.scenario)[0]


@pytest.mark.parametrize(("vars", "waits"), [("", True), (NO_VARS, False)])
def test_regulators_wait_out_clouds_only_for_a_fleet_that_can_take_them(feeder, vars, waits):
    scenario = feeder("vreg=126", ohm=5, sun_kw=2400, vars=vars, more="edit line.trunk length=9")
    assert advice_for(scenario).after.scenario.circuit["regulators"]["delay_s"] == (120 if waits else 10)


@pytest.mark.parametrize(("vars", "band_v"), [("", 3), (NO_VARS, 2)])
def test_a_band_is_widened_only_where_the_fleet_has_room_for_it(feeder, vars, band_v):
    advice = advice_for(feeder("vreg=126", ohm=5, sun_kw=2400, vars=vars, more="edit line.trunk length=9"))
    rows = [" ".join(line.split()) for line in sheet.crew_lines(advice)]
    assert advice.after.scenario.circuit["regulators"]["band_v"][0, 0] == band_v
    assert ("transformer.reg bandwidth 2 V 3 V" in rows) == (band_v == 3)
    assert band_v == 2 or advice.holds


def test_the_sheet_lists_each_change_and_the_evening_that_it_costs(feeder):
    advice = advice_for(feeder("vreg=126 r=1 x=4"))
    rows = [" ".join(line.split()) for line in sheet.crew_lines(advice)]
    assert f"transformer.reg set-point 126 V {advice.overrides[0]['target_v']:g} V" in rows
    assert "transformer.reg line drop X 4 V 0 V" in rows and not any("delay" in row for row in rows)
    evening = next(line for line in sheet.cost_lines(advice) if "evening" in line).split()
    for world, shown_pu in ((advice.before.scenario, evening[-6]), (advice.after.scenario, evening[-3])):
        run = fairvolt.simulate(replace(world, solar=0, load=1), control="none", jobs=1)
        assert float(shown_pu) == pytest.approx(run.summary["v_min_pu"], abs=0.0125)  # anywhere in its band


def test_simulate_and_prepare_take_the_sheet_and_keep_the_users_overrides(feeder, tmp_path):
    scenario = with_overrides(feeder("vreg=127"), [{"element": "reg", "band_v": 1.5}])
    write_scenario(scenario, folder := tmp_path / "scenario")
    advised = advice_for(scenario).after.scenario
    assert main(["simulate", str(folder), "--regulators", "advised", "--out", str(tmp_path / "run")]) == 0
    assert json.loads((tmp_path / "run/summary.json").read_text())["out_of_band_bus_s"] == 0
    assert main(["prepare", str(folder), "--regulators", "advised", "--out", str(tmp_path / "cluster")]) == 0
    stored = load_scenario(tmp_path / "cluster/scenario")
    assert stored.overrides == advised.overrides and stored.overrides[0] == {"element": "reg", "band_v": 1.5}


@pytest.mark.parametrize(
    ("control", "settings", "message"),
    [
        ("", {"line_drop": False, "r_v_per_a": 0.01}, "either line_drop, or"),
        ("bus=far", {"r_v_per_a": 0.01}, "senses a remote bus"),
        ("", {"reversible": True}, "no settings for reverse flow"),
    ],
)
def test_a_setting_that_a_regulator_cannot_take_is_refused(feeder, control, settings, message):
    with pytest.raises(InputError, match=message):
        with_overrides(feeder(control), [{"element": "reg", **settings}])


def test_commissioning_sees_from_the_wires_that_a_feeder_is_fitted(feeder):
    scenario = feeder("vreg=126")
    assert not commission(scenario).settings["taps_leave_room"].any()
    assert commission(varied(scenario, regulators="advised")).settings["taps_leave_room"].all()


def test_preparing_again_never_drops_the_sheet_unasked(feeder, tmp_path, capsys):
    write_scenario(scenario := feeder("vreg=127"), tables := tmp_path / "scenario")
    prepare = ["prepare", str(tables), "--out", str(tmp_path / "cluster")]
    assert main([*prepare, "--regulators", "advised"]) == 0
    assert main(prepare) == 2 and "--regulators advised" in capsys.readouterr().err
    with (tables / "scenario.toml").open("a") as file:
        print("", *sheet.toml_lines(advice_for(scenario)), sep="\n", file=file)
    assert main(prepare) == 2 and "must say what was installed" in capsys.readouterr().err  # the next step


def test_a_campaign_seed_keeps_its_weather_and_faults_under_the_sheet(opendss):
    own, advised = (draw_case(8100046, "feeders", setup).scenario for setup in ("own", "advised"))
    assert advised.overrides and not own.overrides
    assert [(each.at_s, each.kind) for each in advised.events] == [(each.at_s, each.kind) for each in own.events]
