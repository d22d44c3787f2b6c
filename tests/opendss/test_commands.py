"""`fairvolt import` and `fairvolt replay`, as they are used."""

import json
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest

from fairvolt.cli import main
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.load import load_scenario

LOADS = "".join(
    f"new load.l{k} bus1={bus}.{k % 3 + 1} phases=1 kv=7.2 kw=300\n" for k, bus in enumerate(["mid", "end"] * 3)
)


def fairvolt(*words):
    return main([str(word) for word in words])


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_windows_feeder_is_read_as_it_is_and_left_untouched(opendss, tmp_path, monkeypatch):
    folder = tmp_path / "My Feeders (2)" / "Süd"
    (folder / "Parts").mkdir(parents=True)
    (folder.parent / "CODES.DSS").write_bytes(b"! \xb5F\r\nNew LineCode.w r1=.5 x1=.5 units=km\r\n")
    (folder / "Parts" / "the lines.dss").write_text(
        "New Line.a bus1=sourcebus bus2=end linecode=w length=2 units=km\nRedirect loads  ! no ending\n"
    )
    (folder / "Parts" / "Loads.DSS").write_text(
        "New Loadshape.day npts=2 interval=12 mult=(file=SHAPE.csv) action=dblsave\n"
        "New Load.a bus1=end kv=12.47 kw=800 daily=day\n"
    )
    (folder / "Parts" / "shape.csv").write_text("0.5\n1\n")
    (folder / "places.txt").write_text("sourcebus,0,0\nend,2000,0\n")
    (folder / "MASTER.DSS").write_text(
        "\ufeffClear\nNew Circuit.s basekv=12.47\nRedirect ..\\codes.dss\n"
        "/* Redirect absent.dss\nRedirect absent.dss */\n! Redirect absent.dss\n"
        'Redirect "parts\\The Lines.dss"\nNew EnergyMeter.m Line.a\nSet VoltageBases=[12.47]\nCalcV\n',
        encoding="utf-8",
    )
    (folder / "Run.dss").write_text(
        "Compile (C:\\Users\\someone\\master.dss)\nset demandinterval=true\nSolve mode=yearly\nBusCoords Places.TXT\n"
        f'Show Voltages\nExport Powers\nSave Circuit dir="{folder}/saved"\nPlot Profile\n'
    )
    before = contents(tmp_path)
    monkeypatch.chdir(folder)
    found = import_feeder(folder / "Run.dss", FleetOrder())
    assert contents(tmp_path) == before
    assert found.scenario.buses.load_kw.sum() == pytest.approx(800)
    assert found.scenario.buses.x_m.max() == 2000


def test_what_is_left_out_is_named(imported):
    notes = imported(
        LOADS
        + """
        new loadshape.day npts=1 mult=[1]
        new load.shaped bus1=end kv=12.47 kw=10 daily=day
        new line.spur bus1=end bus2=dark enabled=no
        new load.dark bus1=dark kv=12.47 kw=10
        new pvsystem.dark bus1=dark kv=12.47
        new pvsystem.roof bus1=end kv=12.47
        new invcontrol.vv mode=voltvar vvc_curve1=vv
        new fuse.f monitoredobj=line.tail ratedcurrent=900
        new generator.holds bus1=mid kv=12.47 kw=100 model=3 vpu=1.0
        new indmach012.pump bus1=end kv=12.47 kw=50 kva=80
        new capacitor.c bus1=end kv=12.47 kvar=100
        new capcontrol.clock capacitor=c element=line.tail type=time onsetting=8 offsetting=20
        new monitor.m element=line.tail
        """.replace("new invc", "new xycurve.vv npts=2 xarray=[.9 1.1] yarray=[.1 -.1]\nnew invc")
    ).notes
    named = "line.spur load.dark pvsystem.dark invcontrol.vv fuse.f generator.holds indmach012.pump"
    for name in [*named.split(), "capcontrol.clock", "monitor.m", "no coordinates"]:
        assert any(name in note for note in notes), name


def test_regulators_stay_put_if_the_feeder_turns_controls_off(imported):
    body = LOADS + "new transformer.r buses=[end out] kvs=[12.47 12.47] taps=[1 1.02]\nnew regcontrol.r transformer=r"
    found = imported(body, after="set controlmode=off")
    assert not len(found.scenario.circuit["switch_name"])
    assert any("regcontrol.r" in note for note in found.notes)


@pytest.mark.parametrize(
    "places",
    [
        "",
        "sourcebus,0,0\nend,0,8\nmid,0,4",  # kilometers
        "sourcebus,1600000,900000\nmid,1613123,900000\nend,1626246,900000",  # feet
        "sourcebus,10.7,60\nmid,10.7719,60\nend,10.8438,60",  # degrees
    ],
)
def test_the_map_is_in_meters(master, places):
    path = master(LOADS + "new line.stub bus1=end bus2=stub length=30 units=ft")
    (path.parent / "BusCoords.csv").write_text(places)
    buses = import_feeder(path, FleetOrder()).scenario.buses
    spot = dict(zip(buses.name, buses.x_m + 1j * buses.y_m, strict=True))
    assert abs(spot["end.2"] - spot["mid.1"]) == pytest.approx(4000, rel=0.01)


def test_coordinates_that_place_no_bus_are_refused(master, tmp_path, capsys):
    (tmp_path / "places.csv").write_text("mid;0;0\nend;0;4000\n")
    assert fairvolt("import", master(LOADS), "--out", tmp_path / "out", "--coordinates", tmp_path / "places.csv") == 2
    assert "no line names a bus" in capsys.readouterr().err


def test_the_fleet_follows_the_seed_and_the_load(imported):
    first, again, other = (imported(LOADS, solar=600, batteries=60, seed=seed).scenario.devices for seed in (1, 1, 2))
    assert np.array_equal(first.kw, again.kw) and not np.array_equal(first.kw, other.kw)
    assert np.bincount(first.kind).tolist() == [600, 60]
    assert first.kw[:600].sum() == pytest.approx(1800, rel=1e-3)
    assert set(np.unique(first.bus, return_counts=True)[1]) == {110}


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        ("new line.x bus1=end bus2=y linecode=absent\n", [], "absent"),
        ("redirect absent.dss\n", [], "line 6: there is no file 'absent.dss'"),
        ("new line.tail bus1=end bus2=x\n", [], "line.tail is defined twice"),
        ("redirect master.dss\n", [], "redirects to itself"),
        ("new generator.g bus1=end model=6 usermodel=mine\n", [], "does not load user-written models"),
        ("n\0e\0w\0" * 99, [], "not plain text"),
        ("", [], "no energized load"),
        ("! new circuit\nnew linecode.a r1=1", [], "circuit"),
        (LOADS, ["--solar", "-1"], "--solar must not be negative"),
        (LOADS, ["--solar", "99999999"], "limit"),
        (LOADS, ["--coordinates", "absent.csv"], "no such file"),
    ],
)
def test_bad_input_gets_a_message(master, tmp_path, capsys, text, options, message):
    assert fairvolt("import", master(text), "--out", tmp_path / "out", *options) == 2
    assert message in capsys.readouterr().err
    assert not (tmp_path / "out").exists()


def test_the_feeders_folder_is_not_taken_as_the_output(master, capsys):
    path = master(LOADS)
    assert fairvolt("import", path, "--out", path.parent) == 2
    assert "holds other files" in capsys.readouterr().err


@pytest.mark.parametrize("links", ["zone", "nearest"])
def test_import_writes_a_cloud_and_a_noon_step(master, tmp_path, capsys, links):
    out = tmp_path / "out"
    assert fairvolt("import", master(LOADS), "--out", out, "--solar", 24, "--batteries", 6, "--links", links) == 0
    assert "Largest voltage error against OpenDSS: 0.0000" in capsys.readouterr().out
    cloud, noon = load_scenario(out), load_scenario(out / "noon")
    assert sorted(cloud.zones) == ["A", "B", "C"]
    assert (cloud.events[0].fields["to"], noon.events[0].fields["to"], len(noon.devices)) == (0.3, 1.0, 30)
    assert np.diff(cloud.devices.zone[cloud.links]).any() == (links == "nearest")


def test_zones_can_end_at_regulators(master, tmp_path):
    regulator = """
        new transformer.r2 phases=1 buses=[end.2 out.2] kvs=[7.2 7.2] kvas=[2000 2000] xhl=0.1
        new regcontrol.r2 transformer=r2 winding=2 vreg=122 ptratio=60
        new line.far phases=1 bus1=out.2 bus2=far.2 length=1
        new load.far bus1=far.2 phases=1 kv=7.2 kw=300
    """
    out = tmp_path / "out"
    assert fairvolt("import", master(LOADS + regulator), "--out", out, "--solar", 14, "--zones", "section") == 0
    table = pd.read_csv(out / "devices.csv")
    zones = dict(zip(table.bus, table.zone, strict=True))
    assert (zones["far.2"], zones["end.2"], zones["mid.2"], zones["end.1"]) == ("B/r2", "B", "B", "A")


def test_an_edited_scenario_runs_without_opendss_and_opendss_confirms_it(master, tmp_path, capsys):
    out, record = tmp_path / "out", tmp_path / "record"
    regulator = """
        new transformer.reg buses=[end out] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
        new regcontrol.reg transformer=reg winding=2 vreg=122 band=1 ptratio=60 delay=3
        new load.out bus1=out kv=12.47 kw=300
    """
    path = master(LOADS + regulator)
    assert fairvolt("import", path, "--out", out, "--solar", 24, "--batteries", 6, "--solar-kw", 150) == 0
    with (out / "devices.csv").open("a") as file:
        file.write("extra,sourcebus.2,battery,,50,40,100,0.5,0.1,0.9,20,0.95\n")
    toml = out / "noon" / "scenario.toml"
    toml.write_text(
        toml.read_text().replace("130", "20").replace("30.7", "5") + '[[event]]\nat_s = 9\nkind = "source"\nto = 0.97'
    )
    script = "import sys; sys.modules['opendssdirect'] = None; from fairvolt.cli import main; sys.exit(main())"
    done = subprocess.run(
        [sys.executable, "-c", script, "simulate", out / "noon", "--control", "ieee1547", "--out", record],
        capture_output=True,
    )
    assert done.returncode in (0, 1) and not done.stderr, done.stderr

    moved = path.rename(path.with_name("moved.dss"))
    assert fairvolt("replay", record) == 2
    assert fairvolt("replay", record, "--master", moved, "--every", 0.5) == 0
    found = json.loads((record / "replay.json").read_text())
    assert found["instants"] == 40 and found["device_error"]["pu"] < 1e-4
    assert found["switches"]["transformer.reg"]["steps"] > 0

    table = pd.read_parquet(record / "devices.parquet")
    table.loc[(table.device == "extra") & (table.t_s.round(1) == 7), "v_pu"] += 0.01
    for piece in (record / "devices.parquet").iterdir():
        piece.unlink()
    table.to_parquet(record / "devices.parquet" / "all.parquet")
    capsys.readouterr()
    assert fairvolt("replay", record, "--master", moved) == 1
    said = capsys.readouterr().out
    assert (
        "extra at 7.0 s" in said
        and "bus-seconds out of band" in said.lower()
        and "customer-seconds" not in said.lower()
    )


@pytest.mark.parametrize("name", ["devices.csv", "scenario.toml", "noon/scenario.toml", "links.csv"])
def test_a_second_import_replaces_only_what_nobody_has_touched(master, tmp_path, capsys, name):
    path, out = master(LOADS), tmp_path / "out"
    assert fairvolt("import", path, "--out", out, "--solar", 6, "--links", "nearest") == 0
    (out / "notes.txt").write_text("mine")
    assert fairvolt("import", path, "--out", out, "--solar", 9, "--band", 0.9, 1.1, "--regulators", "member") == 0
    noon = load_scenario(out / "noon")
    assert (len(noon.devices), noon.band_pu, noon.regulators.control) == (9, (0.9, 1.1), "member")
    with (out / name).open("a") as file:
        file.write("\n")
    before = contents(out)
    assert fairvolt("import", path, "--out", out, "--solar", 12) == 2
    assert name in capsys.readouterr().err
    assert contents(out) == before and before[out / "notes.txt"] == b"mine"
