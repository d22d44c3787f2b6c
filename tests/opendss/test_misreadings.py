"""Feeders as people write them, each against what OpenDSS itself makes of it."""

import json
from dataclasses import replace

import numpy as np
import pytest

from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.opendss.accuracy import compare_with_opendss
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.load import load_scenario

POLE = "new transformer.t{0} phases=1 buses=[end.{1} h{0}.1] kvs=[7.2 .24] kvas=[25 25] xhl=2\n"
HOMES = "".join(POLE.format(k, k % 3 + 1) + f"new load.h{k} phases=1 bus1=h{k}.1 kv=.24 kw=4\n" for k in range(6))
SPOTS = "".join(f"new load.s{k} phases=1 bus1=end.{k % 3 + 1} kv=7.2 kw={40 + 5 * k}\n" for k in range(6))
STREET = """
new circuit.street basekv=11
new transformer.pole buses=[sourcebus bar] conns=[delta wye] kvs=[11 {kv}] kvas=[200 200] xhl=4
new line.main bus1=bar bus2=tail r1=0.3 x1=0.08 r0=1.2 x0=0.3 length=0.2 units=km
new load.h phases=1 bus1=tail.1 kv={load_kv} kw=4 vmaxpu=1.2
{bases}
"""


def fairvolt(*words):
    return main([str(word) for word in words])


def voltages(scenario, sun=1.0):
    ones = np.ones(len(scenario.buses))
    v_pu = build_network(scenario).voltages(
        scenario.devices.sun_kw(sun), 0 * scenario.devices.kw, ones, scenario.source_pu * ones
    )
    return dict(zip(scenario.buses.name, v_pu, strict=True))


def solved(opendss, path, *commands):
    dss = opendss.dss.NewContext()
    for command in (f'redirect "{path}"', *commands, "set tolerance=1e-8", "solve"):
        dss.Text.Command(command)
    return dss


def volts(dss):
    return dict(zip(dss.Circuit.AllNodeNames(), dss.Circuit.AllBusVMag(), strict=True))


@pytest.mark.parametrize(
    ("customers", "other"),
    [
        (HOMES, "new load.x bus1=mid kv=12.47 kw=60"),
        (
            HOMES,
            "new transformer.x buses=[mid mill] kvs=[12.47 .48] kvas=[900 900]\nnew load.x bus1=mill kv=.48 kw=600",
        ),
        (SPOTS, "new line.x bus1=sourcebus bus2=bar switch=yes\nnew load.x bus1=bar kv=12.47 kw=200"),
        (SPOTS, "".join(f"new load.x{k} phases=1 bus1=mid.{k} kv=7.2 kw=800\n" for k in (1, 2, 3))),
    ],
)
def test_roofs_go_to_homes_and_not_to_lumped_loads(imported, customers, other):
    def places(found):
        return {name.split(".")[0].rstrip("012345") for name in found.scenario.buses.name[found.scenario.devices.bus]}

    found = imported(customers + other, solar=12, batteries=6)
    assert places(found) == {"h" if customers == HOMES else "end"}
    assert any("Not homes" in note and "load.x" in note for note in found.notes)
    assert len(places(imported(customers + other, solar=60, at_every_load=True))) == 2


def test_j1_has_no_roofs_on_its_aggregate_load_and_matches_opendss(opendss, shared):
    scenario = import_feeder(shared / "feeders/epri-j1/Master_withPV.dss", FleetOrder(620, 155, seed=2)).scenario
    assert scenario.buses.kv[scenario.devices.bus].max() < 1
    cases = compare_with_opendss(scenario)
    assert max(case.error_pu for case in cases) < 0.001 < max(case.second_solution_pu for case in cases)


@pytest.mark.parametrize(
    ("kv", "load_kv", "bases", "base_v"),
    [
        (0.433, 0.23, "", 230),
        (0.415, 0.23, "", 230),
        (0.415, 0.23, "set voltagebases=[11 .415]\ncalcv", 230),
        (0.433, 0.23, "set voltagebases=[11 .433]\ncalcv", 230),
        (0.433, 0.23, "set voltagebases=[11 .4]\ncalcv", 400 / 3**0.5),
        (0.48, 0.265, "set voltagebases=[11 .48]\ncalcv", 480 / 3**0.5),
    ],
)
def test_a_customers_per_unit_is_of_its_nominal_voltage(opendss, master, kv, load_kv, bases, base_v):
    path = master(STREET.format(kv=kv, load_kv=load_kv, bases=bases))
    found = import_feeder(path, FleetOrder())
    assert voltages(found.scenario)["tail.1"] == pytest.approx(
        volts(solved(opendss, path))["tail.1"] / base_v, abs=1e-4
    )
    assert any("Per unit" in note for note in found.notes) == ("[11 .4]" not in bases)


@pytest.mark.parametrize(
    "rating",
    [
        "pmpp=130 kva=100",
        "pmpp=100 kva=100 %pmpp=60",
        "pmpp=90 kva=100 %cutin=30 %cutout=30",
        "pmpp=90 kva=90 p-tcurve=hot temperature=60",
    ],
)
def test_a_pvsystem_gives_what_it_gives_in_opendss(opendss, master, rating):
    curve = "new xycurve.hot npts=2 xarray=[25 75] yarray=[1 .8]\n"
    path = master(f"{SPOTS}{curve}new pvsystem.p bus1=end kv=12.47 {rating}")
    devices = import_feeder(path, FleetOrder()).scenario.devices
    for sun in (0.1, 0.25, 0.5, 1.0, 1.15):
        dss = solved(opendss, path, f"edit pvsystem.p irradiance={sun}")
        dss.Circuit.SetActiveElement("pvsystem.p")
        assert devices.sun_kw(sun)[0] == pytest.approx(-sum(dss.CktElement.Powers()[::2]), abs=0.01)


def test_a_home_with_high_voltage_is_not_taken_for_a_low_one_of_the_next_level(imported):
    assert voltages(imported(HOMES + "edit vsource.source pu=1.1").scenario)["h0.1"] == pytest.approx(1.097, abs=0.003)


def test_replay_drives_the_feeders_own_inverters_and_sees_a_limit_that_was_ignored(master, tmp_path, capsys):
    own = """
        edit vsource.source pu=1.075
        new pvsystem.roof phases=1 bus1=h0.1 kv=.24 kva=24 pmpp=30 kvarmax=2 kvarmaxabs=0
        new storage.cell phases=1 bus1=h1.1 kv=.24 kva=6 kwrated=5 kwhrated=10 %stored=50 kvarmax=1 kvarmaxabs=1
    """
    out = tmp_path / "out"
    assert fairvolt("import", master(HOMES + own), "--out", out) == 0
    toml = out / "noon" / "scenario.toml"
    toml.write_text(toml.read_text().replace("130", "12").replace("30.7", "2"))
    devices = load_scenario(out).devices
    assert (devices.kvar_inject.tolist(), devices.kvar_absorb.tolist()) == ([2, 1], [0, 1])
    for record, confirmed in ((tmp_path / "obeyed", True), (tmp_path / "ignored", False)):
        assert fairvolt("simulate", out / "noon", "--out", record, "--control", "ieee1547") in (0, 1)
        assert fairvolt("replay", record) == (not confirmed)
        found = json.loads((record / "replay.json").read_text())
        assert found["inverters"]["own"] == ["pvsystem.roof", "storage.cell"]
        assert (found["device_error"]["pu"] < 1e-4) == confirmed
        (out / "devices.csv").write_text((out / "devices.csv").read_text().replace("kvar_absorb", "remark"))


def test_a_sun_that_is_scaled_where_it_should_be_capped_is_seen(imported):
    scenario = imported(SPOTS + "new pvsystem.p bus1=end kv=12.47 pmpp=2000 kva=2000 %pmpp=50").scenario
    uncapped = replace(scenario, devices=replace(scenario.devices, kw_max=np.array([np.inf])))
    assert max(case.error_pu for case in compare_with_opendss(scenario)) < 1e-4
    assert max(case.error_pu for case in compare_with_opendss(uncapped)) > 0.005


@pytest.mark.parametrize("roof", ["generator.roof kw=12", "load.roof kw=-12"])
def test_solar_in_disguise_is_named_and_can_follow_the_sun(opendss, master, roof):
    path = master(f"{HOMES}new {roof} phases=1 bus1=h0.1 kv=.24 pf=1 vmaxpu=1.2")
    fixed, solar = (import_feeder(path, FleetOrder(), as_solar=names) for names in ([], ["RO*"]))
    assert (round(fixed.load_kw), round(fixed.generated_kw)) == (24, 12)
    assert any("--as-solar" in note and roof.split()[0] in note for note in fixed.notes)
    in_cloud = volts(solved(opendss, path, "edit " + roof.replace("12", "3.6") + " pf=1"))["h0.1"]
    base_v = 1000 * dict(zip(solar.scenario.buses.name, solar.scenario.buses.kv, strict=True))["h0.1"]
    assert voltages(solar.scenario, 0.3)["h0.1"] == pytest.approx(in_cloud / base_v, abs=1e-4)
    assert max(case.error_pu for case in compare_with_opendss(solar.scenario)) < 1e-4
    with pytest.raises(InputError, match="no generator or negative load named 'h1'"):
        import_feeder(path, FleetOrder(), as_solar=["h1"])


@pytest.mark.parametrize(
    "wrong",
    [
        "load.x phases=1 bus1=h0.1 kw=5",
        "load.x phases=1 bus1=end.1 kv=12.47 kw=5",
        "load.x phases=1 bus1=h0.1 kv=.12 kw=5",
        "generator.x phases=1 bus1=h0.1 kw=5",
        "pvsystem.x phases=1 bus1=h0.1 kva=5 pmpp=5",
    ],
)
def test_a_missing_or_wrong_kv_gets_a_warning(imported, wrong):
    (warning,) = imported(f"{HOMES}new {wrong}").warnings
    assert "kv is missing or does not fit" in warning and warning.endswith(wrong.split()[0])
    assert not imported(HOMES).warnings


@pytest.mark.parametrize("name", ["bus1=Müller", "daily=Müller"])
def test_names_are_utf8_or_a_message_says_where(master, name):
    body = "! für alle\nnew loadshape.Müller npts=1 mult=[1]\n" * ("daily" in name)
    path = master(
        f"{SPOTS}{body}new line.x bus1=end bus2={name[5:] if 'bus' in name else 'x'}\nnew load.x bus1=end {name}"
    )
    text = path.read_text()
    path.write_text(text, encoding="utf-8")
    assert import_feeder(path, FleetOrder()).load_kw == pytest.approx(325)
    path.write_text(text, encoding="cp1252")
    with pytest.raises(InputError, match=r"master.dss, line 1[23]: a name is not UTF-8"):
        import_feeder(path, FleetOrder())


@pytest.mark.parametrize(
    "harmless",
    [
        "! a\0b",
        "\0\0",
        "new load.x bus1=end kw=0\0",
        "new loadshape.a npts=24 interval=1 mult=(file=absent.csv) action=normalize\nedit load.s0 daily=a",
        "new loadshape.a npts=24 interval=1\n~ mult=[file=absent.csv, col=2, header=yes]\nedit load.s0 yearly=a",
        'new "LoadShape.a" npts=24 csvfile="no such.csv"\nedit load.s0 daily=a',
        "new loadshape.a npts=24\nloadshape.a.mult=(sngfile=absent.sng)",
        "new tshape.a npts=24 temp=(file=absent.csv)",
    ],
)
def test_what_does_not_touch_the_solution_does_not_stop_the_import(imported, harmless):
    found = imported(SPOTS + harmless)
    assert voltages(found.scenario) == pytest.approx(voltages(imported(SPOTS).scenario))
    assert any("not found" in note for note in found.notes) == ("file" in harmless)


@pytest.mark.parametrize("rating", ["kva=5", "pmpp=5"])
def test_a_rating_left_at_its_default_gets_a_warning(master, tmp_path, capsys, rating):
    assert (
        fairvolt("import", master(f"{HOMES}new pvsystem.x phases=1 bus1=h0.1 kv=.24 {rating}"), "--out", tmp_path / "o")
        == 0
    )
    assert capsys.readouterr().out.count("far apart") == 1


def test_a_line_code_that_is_defined_twice_is_read_as_opendss_reads_it(opendss, master):
    path = master("""
        new linecode.wire nphases=3 r1=3 x1=2 r0=4 x0=5 units=km
        new line.far bus1=end bus2=far linecode=wire length=4 units=km
        new load.far bus1=far kv=12.47 kw=500
    """)
    theirs = volts(solved(opendss, path))["far.1"] / (12470 / 3**0.5)
    assert voltages(import_feeder(path, FleetOrder()).scenario)["far.1"] == pytest.approx(theirs, abs=1e-5)


def test_a_missing_curve_is_needed(imported):
    with pytest.raises(InputError, match=r"no file 'absent\.csv'"):
        imported(SPOTS + "new loadshape.a npts=1 mult=[1]\nnew xycurve.e npts=2 csvfile=absent.csv")


def test_the_day_follows_the_feeders_load_shapes_as_opendss_does(opendss, master, tmp_path):
    year = np.random.default_rng(1).uniform(0.2, 1, (3, 72)).round(2).tolist()
    path = master(f"""{SPOTS}
        new loadshape.home npts=24 interval=1 mult={year[0][:24]}
        new loadshape.shop npts=48 minterval=30 mult={year[1][:48]}
        new loadshape.meter npts=72 interval=1 mult={[90 * value for value in year[2]]} useactual=yes
        batchedit load.s[013] daily=home
        edit load.s4 daily=shop
        batchedit load.s[25] yearly=meter
    """)
    assert fairvolt("import", path, "--out", tmp_path / "out", "--day", 2) == 0
    day = load_scenario(tmp_path / "out" / "day")
    weather, dss = Weather(day), solved(opendss, path, "batchedit load..* vminpu=.5 vmaxpu=2")
    for hour in (6, 9, 17):
        kw = dict(zip(day.buses.name, weather.at(36_000 * (hour - 6))[1] * day.buses.load_kw, strict=True))
        theirs = np.zeros(3)
        for k in range(6):
            dss.Text.Command(f"solve mode={'yearly' if k % 3 == 2 else 'daily'} number=1 stepsize=1h hour={23 + hour}")
            dss.Circuit.SetActiveElement(f"load.s{k}")
            theirs[k % 3] += dss.CktElement.Powers()[0]
        assert [kw[f"end.{k}"] for k in (1, 2, 3)] == pytest.approx(theirs, rel=2e-3)
