"""`validate` names the setting that makes a feeder unholdable, and its lines work when they are pasted."""

from dataclasses import replace

import pytest

import fairvolt
from fairvolt.cli import main
from fairvolt.commissioning.advice.search import advised_scenario
from fairvolt.commissioning.preflight.checks import preflight
from fairvolt.commissioning.preflight.concern import FIGHTING_CAPACITOR
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.write import write_scenario

FEEDER = """
edit vsource.source pu={source_pu}
new load.near bus1=sourcebus.2 phases=1 kv=7.2 kw=5
new transformer.reg phases=1 buses=[end.1 out.1] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1
new regcontrol.reg transformer=reg winding=2 vreg={target_v} band=2 ptratio=60 delay=1 tapdelay=0.5
new load.out bus1=out.1 phases=1 kv=7.2 kw=40 pf=.95
new load.town bus1=end kv=12.47 kw={town_kw} pf=.9
new pvsystem.roof bus1=out.1 phases=1 kv=7.2 kva=10 pmpp=8
"""
BANK = """
new capacitor.bank bus1=mid kv=12.47 kvar={kvar} states=[0]
new capcontrol.bank capacitor=bank element=line.tail ptratio=60 delay=1 delayoff=1 deadtime=1 {control}
"""
HUNTING = BANK.format(kvar=1800, control="type=voltage onsetting=121 offsetting=122")
STUCK_ON = BANK.format(kvar=4500, control="type=kvar onsetting=10 offsetting=-10")


@pytest.fixture
def validated(imported, tmp_path, capsys):
    def validate(more="", *, source_pu=1.02, target_v=122, town_kw=300, regulators="own", **changes):
        scenario = imported(FEEDER.format(source_pu=source_pu, target_v=target_v, town_kw=town_kw) + more).scenario
        write_scenario(with_regulators(replace(scenario, duration_s=15, **changes), regulators), tmp_path / "scenario")
        main(["validate", str(tmp_path / "scenario")])
        return capsys.readouterr().out

    return validate


def pasted(folder, said):
    path, lines = folder / "scenario.toml", said.partition("to spare:\n")[2].splitlines()
    top = [line for line in lines if line.startswith("source_pu")]
    own = [line for line in path.read_text().splitlines() if not (top and line.startswith("source_pu"))]
    path.write_text("\n".join([*top, *own, *(line for line in lines if line not in top)]))
    return folder


@pytest.mark.parametrize(
    ("feeder", "culprit", "cure"),
    [
        ({"source_pu": 1.06}, "the source at 1.06 pu", "\nsource_pu = 1.0"),
        ({"target_v": 127}, "regulator 'transformer.reg' at 127 ± 1 V", 'element = "transformer.reg"\ntarget_v = 12'),
        ({"target_v": 113}, "regulator 'transformer.reg' at 113 ± 1 V", 'element = "transformer.reg"\ntarget_v = 11'),
        ({"more": HUNTING, "town_kw": 600}, "'capacitor.bank': in steady weather", 'element = "capacitor.bank"'),
        ({"more": STUCK_ON + "new load.b bus1=mid kv=12.47 kw=9"}, "feeder setting", 'element = "capacitor.bank"'),
    ],
)
def test_the_advice_holds_the_feeder(validated, tmp_path, feeder, culprit, cure):
    said = validated(**feeder)
    assert culprit in said and cure in said
    before = fairvolt.simulate(tmp_path / "scenario", jobs=1).summary
    after = fairvolt.simulate(pasted(tmp_path / "scenario", said), jobs=1).summary
    assert before["out_of_band_bus_s"] + before["tap_operations"] > 5
    assert after["out_of_band_bus_s"] == after["tap_operations"] == after["curtailed_kwh"] == 0
    assert main(["validate", str(tmp_path / "scenario"), "--strict"]) == 0


def test_a_wider_band_needs_no_other_settings(validated):
    assert "no warnings" in validated(source_pu=1.06, target_v=127, band_pu=(0.9, 1.1))


def test_a_feeder_that_no_setting_holds_is_not_promised_one(validated):
    said = validated(town_kw=9000)
    assert "feeder setting" in said and "the fleet can hold" not in said


def test_members_set_points_do_not_matter(validated):
    assert "no warnings" in validated(target_v=127, regulators="member")


def test_a_member_out_of_radio_range_is_named(validated, tmp_path):
    said = validated(regulators="member")
    assert "devices 1 (1 solar, 0 battery, 0 sensor), zones 1\n  member regulators and capacitors 1" in said
    scenario = fairvolt.load(tmp_path / "scenario")
    (idle,) = preflight(replace(scenario, links=scenario.links[:0]))
    assert str(idle) == "idle member: 'transformer.reg': it has no radio link, so it stays under its own control"


LONG_LINE = """
new circuit.test basekv=12.47 pu={source_pu} mvasc3=200 mvasc1=210
new line.a bus1=sourcebus bus2=end r1=6 x1=3 r0=6 x0=3 c1=0 c0=0
new load.town bus1=end kv=12.47 kw={town_kw} pf=1 vminpu=.7
new pvsystem.farm bus1=end kv=12.47 kva={sun_kw} pmpp={sun_kw} kvarmax=1 kvarmaxabs=1
set voltagebases=[12.47]
calcv
"""


def steady(imported, solar, load, **feeder):
    return replace(imported(LONG_LINE.format(**feeder)).scenario, solar=solar, load=load, duration_s=2)


def out_of_band_pu(scenario, solar, load):
    summary = fairvolt.simulate(replace(scenario, solar=solar, load=load), control="none", jobs=1).summary
    return max(0.95 - summary["v_min_pu"], summary["v_max_pu"] - 1.05, 0)


@pytest.mark.parametrize(("weather", "source_pu"), [((0, 1), 0.98), ((1, 0.25), 1.04)])
def test_advice_for_one_end_of_the_day_holds_at_the_other(imported, weather, source_pu):
    advised = advised_scenario(steady(imported, *weather, source_pu=source_pu, town_kw=1300, sun_kw=1350))
    assert out_of_band_pu(advised, 0, 1) == out_of_band_pu(advised, 1, 0.25) == 0


@pytest.mark.parametrize(("weather", "town_kw", "sun_kw"), [((0, 1), 3000, 1400), ((1, 0.25), 1000, 3500)])
def test_a_hopeless_weather_is_not_helped_at_the_cost_of_the_other(imported, weather, town_kw, sun_kw):
    scenario = steady(imported, *weather, source_pu=1.0, town_kw=town_kw, sun_kw=sun_kw)
    advised, other = advised_scenario(scenario), (1, 0.25) if weather == (0, 1) else (0, 1)
    assert 0 < out_of_band_pu(advised, *weather) < out_of_band_pu(scenario, *weather)
    assert out_of_band_pu(advised, *other) == 0


def test_the_source_is_never_advised_out_of_band(imported):
    assert advised_scenario(steady(imported, 0, 1, source_pu=1.03, town_kw=3500, sun_kw=10)).source_pu == 1.05


@pytest.mark.parametrize(
    ("control", "sun_kw", "closes"),
    [
        ("type=kvar onsetting=200 offsetting=-400", 2600, True),
        ("type=kvar onsetting=200 offsetting=-400", 100, False),
        ("type=kvar onsetting=1500 offsetting=-400", 2600, False),
        ("type=voltage onsetting=116 offsetting=125", 2600, False),
    ],
)
def test_a_capacitor_that_will_close_on_the_fleets_absorption_is_named(imported, control, sun_kw, closes):
    roofs = "".join(f"new pvsystem.p{k} bus1=end kv=12.47 kva={sun_kw * 0.3} pmpp={sun_kw / 4}\n" for k in range(4))
    feeder = f"new load.town bus1=end kv=12.47 kw=900 pf=1\n{roofs}{BANK.format(kvar=300, control=control)}"
    scenario = replace(imported(feeder).scenario, duration_s=15)
    named = [concern.about for concern in preflight(scenario) if concern.topic == FIGHTING_CAPACITOR]
    assert named == ["'capacitor.bank'"] * closes
    assert fairvolt.simulate(scenario, jobs=1).summary["tap_operations"] == closes


def test_noon_is_not_cured_by_leaving_the_evening_to_the_batteries(master):
    feeder = LONG_LINE.format(source_pu=1.0, town_kw=1200, sun_kw=3500) + "new storage.b bus1=end kv=12.47 "
    scenario = import_feeder(master(feeder + "kwrated=500 kva=500 kwhrated=4000 %stored=99"), FleetOrder()).scenario
    scenario = replace(scenario, solar=1, load=0.25, duration_s=2)
    advised = advised_scenario(scenario)
    assert advised.source_pu < 1 and out_of_band_pu(advised, 0, 1) < 0.012
