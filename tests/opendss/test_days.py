"""The day/ of an import, and scenarios of one's own on its tables, against OpenDSS reading the feeder's own files."""

import csv

import numpy as np
import pytest

import fairvolt
from fairvolt.cli import main
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.opendss.replay import replay
from fairvolt.scenario.load import load_scenario

SHAPES = f"""
new loadshape.day npts=24 interval=1 mult={[0.2] * 8 + [1] * 10 + [0.2] * 6}
new loadshape.night npts=24 interval=1 mult={[1] * 8 + [0] * 10 + [1] * 6}
new loadshape.flat npts=24 interval=1 mult={[1] * 24}
new loadshape.kw npts=24 interval=1 mult={[150] * 8 + [900] * 10 + [150] * 6}
new loadshape.actual like=kw useactual=yes
new loadshape.head npts=24 interval=1 mult={[1] * 8 + [1.03] * 10 + [1] * 6}
new loadshape.kv npts=24 interval=1 mult={[7.2] * 8 + [7.5] * 10 + [7.2] * 6} useactual=yes
new load.other bus1=mid kv=12.47 kw=200 pf=.95 daily=day
"""


def load(name, settings):
    return f"new load.{name} bus1=end kv=12.47 vminpu=.8 vmaxpu=1.2 {settings}\n"


def import_to(out, path, *options):
    assert main(["import", str(path), "--out", str(out), "--solar", "1", "--solar-kw", "0.01", *options]) == 0
    return out


def end_pu(scenario, hour):
    _, multiplier, source_pu = Weather(scenario).at(36_000 * (hour - 6))
    nothing = np.zeros(len(scenario.devices))
    v_pu = build_network(scenario).voltages(nothing, nothing, multiplier, source_pu)
    return v_pu[list(scenario.buses.name).index("end.2")]


def end_pu_in_opendss(opendss, path, hour, *commands):
    dss = opendss.dss.NewContext()
    for command in (f'redirect "{path}"', *commands, f"set tolerance=1e-7 mode=daily number={hour}", "solve"):
        dss.Text.Command(command)
    return dict(zip(dss.Circuit.AllNodeNames(), dss.Circuit.AllBusMagPu(), strict=True))["end.2"]


@pytest.mark.parametrize(
    "body",
    [
        load("a", "kw=1 pf=.95 daily=kw"),
        load("a", "daily=actual kw=1 pf=.95"),
        load("a", "daily=actual kw=0 pf=.95"),
        load("a", "kw=1 pf=.95 daily=kw model=4") + "set loadmult=0.5",
        load("a", "kw=1 kvar=100 daily=kw model=6"),
        load("a", "kw=900 pf=.95 daily=flat") + load("b", "kw=10 pf=.95 daily=night"),
        load("a", "kw=300 pf=1 daily=night") + load("b", "kw=-300 pf=1 daily=day"),
        load("a", "kw=900 pf=.95 daily=day status=exempt") + "set loadmult=0.5",
        load("a", "kw=900 pf=.95 daily=day status=fixed"),
        "new loadshape.steps npts=4 interval=0 hour=[0 6 11 24] mult=[.2 .3 1.2 .2] interpolation=edge\n"
        + load("a", "kw=900 pf=1 daily=steps"),
        "new loadshape.steps npts=3 interval=0 hour=[8 11 24] mult=[.3 1.2 .2] qmult=[.1 .5 .1] interpolation=edge\n"
        + load("a", "kw=900 daily=steps"),
        load("a", "kw=600 daily=day") + "edit vsource.source daily=head",
        load("a", "kw=600 daily=day") + "edit vsource.source daily=kv",
        "new loadshape.mapped npts=24 interval=1 memorymapping=yes mult=(file=shape.csv)\n"
        + load("a", "kw=900 daily=mapped"),
    ],
)
def test_the_day_is_that_of_opendss(opendss, master, tmp_path, body):
    path = master(SHAPES + body)
    (path.parent / "shape.csv").write_text("0.25\n" * 8 + "1.00\n" * 16)
    out = import_to(tmp_path / "out", path)
    day = load_scenario(out / "day")
    for hour in (7, 12):
        assert end_pu(day, hour) == pytest.approx(end_pu_in_opendss(opendss, path, hour), abs=2e-4)


def test_a_yearly_shape_exempts_no_load_from_the_multiplier(opendss, master, tmp_path):
    path = master(SHAPES + load("a", "kw=900 pf=.95 yearly=day status=exempt") + "set loadmult=0.5")
    day, dss = load_scenario(import_to(tmp_path / "out", path) / "day"), opendss.dss.NewContext()
    for command in (f'redirect "{path}"', "set tolerance=1e-7 mode=yearly number=12", "solve"):
        dss.Text.Command(command)
    wanted_pu = dss.Circuit.AllBusMagPu()[dss.Circuit.AllNodeNames().index("end.2")]
    assert end_pu(day, 12) == pytest.approx(wanted_pu, abs=2e-4)


def test_a_load_with_no_shape_follows_a_day_of_homes_beside_one_that_has_one(opendss, master, tmp_path):
    path = master(SHAPES + load("a", "kw=900 pf=.95") + load("b", "kw=10 pf=.95 daily=night"))
    day = load_scenario(import_to(tmp_path / "out", path) / "day")
    assert end_pu(day, 13) == pytest.approx(end_pu_in_opendss(opendss, path, 13, "load.a.kw=270"), abs=2e-4)


def test_a_day_with_resized_loads_is_recorded_and_confirmed_and_the_other_scenarios_keep_theirs(master, tmp_path):
    body = SHAPES + load("a", "kw=1 pf=.95 daily=kw status=exempt") + "edit vsource.source daily=head"
    out = import_to(tmp_path / "out", master(body, "set loadmult=0.5"))
    toml = out / "day" / "scenario.toml"
    toml.write_text(toml.read_text().replace("from_h = 6", "from_h = 12").replace("to_h = 20", "to_h = 12.001"))
    assert main(["simulate", str(out / "day"), "--control", "none", "--out", str(tmp_path / "run")]) == 0
    assert main(["replay", str(tmp_path / "run")]) == 0
    assert load_scenario(out).buses.load_kw.sum() == pytest.approx(101, abs=0.01)


def test_a_scenario_of_ones_own_has_the_feeders_source_unless_it_says_otherwise(master, tmp_path):
    out, study = import_to(tmp_path / "out", master(load("a", "kw=100"))), tmp_path / "study.toml"
    for line, source_pu in (("", 1.02), ("source_pu = 1.0", 1.0)):
        study.write_text(f'tables = "{out.name}"\n{line}\n')
        assert load_scenario(study).source_pu == source_pu
    with np.load(out / "circuit.npz") as arrays:
        as_at_870f34c = {name: arrays[name] for name in arrays if name not in ("source_pu", "source_name")}
    np.savez(out / "circuit.npz", **as_at_870f34c)
    study.write_text(f'tables = "{out.name}"\n')
    assert load_scenario(study).source_pu == 1.02


def test_an_inverter_that_is_added_where_there_is_no_load_is_judged(master, tmp_path):
    out = import_to(tmp_path / "out", master("new load.a bus1=mid kv=12.47 kw=100"))
    with (out / "devices.csv").open("a", newline="") as file:
        columns = (out / "devices.csv").read_text().splitlines()[0].split(",")
        farm = {"device": "farm", "bus": "end.1", "kind": "solar", "kva": 900, "kw": 900, "ramp_kw_s": 300}
        csv.DictWriter(file, columns).writerow(farm)
    (out / "scenario.toml").write_text("duration_s = 15\n")
    run = fairvolt.simulate(out, tmp_path / "run", control="none")
    assert run.summary["v_max_pu"] == pytest.approx(run.devices().v_pu.max(), abs=0.002)
    assert run.summary["v_max_pu"] > 1.06


@pytest.mark.parametrize("mill", ["", "conn=delta model=8 zipv=[.5 0 .5 1 0 0 .5]", "model=4 cvrwatts=2"])
def test_replay_confirms_a_day_in_which_the_phases_of_one_load_differ(master, tmp_path, mill):
    wiring = "bus1=end.1.2 kv=12.47" if "delta" in mill else "bus1=end.1 kv=7.2"
    lamps = f"new load.lamps phases=1 {wiring} kw=400 daily=night\n"
    out = import_to(tmp_path / "out", master(SHAPES + load("mill", f"kw=900 daily=flat {mill}") + lamps))
    toml = out / "day" / "scenario.toml"
    toml.write_text(toml.read_text().replace("from_h = 6", "from_h = 12").replace("to_h = 20", "to_h = 12.001"))
    assert main(["simulate", str(out / "day"), "--control", "none", "--out", str(tmp_path / "run")]) in (0, 1)
    assert replay(tmp_path / "run")["customer_error"]["pu"] < 1e-4


VARS = f"""
new loadshape.pq like=day qmult={[1] * 8 + [0.1] * 10 + [1] * 6}
new loadshape.turning like=day qmult={[-1] * 8 + [0.5] * 10 + [-1] * 6}
new loadshape.metered like=kw qmult={[-300] * 8 + [400] * 10 + [0] * 6} useactual=yes
"""
OWN_KVAR = [
    load("a", "kw=900 kvar=500 daily=pq"),
    load("a", "kw=900 kvar=-500 daily=turning model=4") + "set loadmult=0.5",
    load("a", "daily=metered"),
    load("a", "kw=0 kvar=500 daily=day status=exempt"),
    load("a", "kw=500 pf=1 daily=day") + load("b", "kw=500 pf=.7 daily=night"),
    load("a", "kw=500 pf=.8 daily=day") + "new load.b phases=1 bus1=end.2 kv=7.2 kw=200 pf=-.8 daily=night\n",
    load("a", "kw=500 pf=.8 daily=night conn=delta") + load("b", "kw=500 kvar=300 daily=pq model=6 conn=delta"),
]


@pytest.mark.parametrize("body", OWN_KVAR)
def test_kvar_take_their_own_course_through_the_day(opendss, master, tmp_path, body):
    path = master(SHAPES + VARS + body)
    out = import_to(tmp_path / "out", path)
    day = load_scenario(out / "day")
    for hour in (7, 12):
        assert end_pu(day, hour) == pytest.approx(end_pu_in_opendss(opendss, path, hour), abs=2e-4)
    assert set(day.buses.name[day.buses.watched]) == set((cloud := load_scenario(out).buses).name[cloud.watched])
    toml = out / "day" / "scenario.toml"
    toml.write_text(toml.read_text().replace("from_h = 6", "from_h = 12").replace("to_h = 20", "to_h = 12.001"))
    assert main(["simulate", str(out / "day"), "--control", "none", "--out", str(tmp_path / "run")]) == 0
    assert replay(tmp_path / "run")["customer_error"]["pu"] < 1e-4
