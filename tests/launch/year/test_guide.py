"""The planner's guide, from a feeder's files to its pages."""

import csv
import re
import shlex
from pathlib import Path

import numpy as np
import pytest
from rigs.grids.years import uneven_year, write_year

from fairvolt.cli import main
from fairvolt.launch.sites import study
from fairvolt.launch.year.weather import Sources, year_weather
from fairvolt.scenario.load import load_scenario

FEEDER = """
new circuit.test basekv=12.47 pu=1.02 mvasc3=200 mvasc1=210
new line.trunk bus1=sourcebus bus2=end r1=4.8 x1=4 r0=8.8 x0=12
new transformer.reg phases=1 buses=[end.1 out.1] kvs=[7.2 7.2] kvas=[600 600] xhl=0.1
new regcontrol.reg transformer=reg winding=2 vreg=125 band=2 ptratio=60 delay=30
new line.tail phases=1 bus1=out.1 bus2=far.1 r1=9 x1=9 r0=9 x0=9 normamps=10
new load.near bus1=out.1 phases=1 kv=7.2 kw=30 pf=.95
new load.far bus1=far.1 phases=1 kv=7.2 kw=10 pf=.95
new pvsystem.roof bus1=far.1 phases=1 kv=7.2 kva=156 pmpp=150
set voltagebases=[12.47]
calcvoltagebases
"""
SMALLER = {
    "import": "--solar 4 --batteries 1 --place-at all",
    "validate": "",
    "year": "--days 1 --speed 300 --check-days 0 --jobs 1",
    "sites": "--boxes 3 --days 1 --draws 1 --jobs 1",
}


@pytest.fixture(autouse=True)
def in_a_folder_with_the_feeder(tmp_path, monkeypatch):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    monkeypatch.chdir(tmp_path)
    Path("J1").mkdir()
    Path("J1/Master_withPV.dss").write_text(FEEDER)


def rows(path):
    with open(path, encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def test_its_commands_lead_to_the_pages_and_tables(tmp_path, monkeypatch):
    monkeypatch.setattr(study, "USUAL_SPEED", 300)
    write_year(tmp_path, uneven_year())
    guide = (Path(__file__).parents[3] / "docs" / "planner.md").read_text()
    commands = re.findall(rf"^fairvolt (({'|'.join(SMALLER)}) .*)", guide, re.M)
    assert [name for _, name in commands] == ["import", "validate", "year", "sites", "year"]
    for command, name in commands:
        assert main(shlex.split(f"{command} {SMALLER[name]}")) == 0
    year = {row["row"]: row for row in rows("year/year.csv")}
    assert list(year) == ["none", "ieee1547", "advised", "fairvolt"]
    assert float(year["fairvolt"]["customer_hours_out"]) < 0.5 * float(year["none"]["customer_hours_out"])
    ours = {name: float(value or "nan") for name, value in year["fairvolt"].items() if name != "row"}
    priced = 0.12 * ours["sun_lost_kwh"] + 0.05 * ours["losses_kwh"] + 0.1 * ours["tap_moves"] + 40 * 6
    assert ours["dollars"] == pytest.approx(priced, abs=0.01)
    for table, column in (("months", "losses_kwh"), ("members", "sun_lost_kwh")):
        own = [float(row[column]) for row in rows(f"year/{table}.csv") if row["row"] == "fairvolt"]
        assert sum(own) == pytest.approx(ours[column], abs=0.01)
    assert rows("year/overloads.csv")[0]["element"] == "line.tail"
    assert "pvsystem.roof" in [row["device"] for row in rows("sites/sites.csv")]
    assert rows("year-with-50/year.csv")[-1]["boxes"] == "3"


def test_the_feeder_s_own_yearly_shapes_serve_without_files():
    hours = np.arange(8760)
    for name, values in {"a": 0.5 + 0 * hours, "b": 1 + 0 * hours, "sun": hours % 24 == 11}.items():
        np.savetxt(f"J1/{name}.csv", values, "%g")
    shapes = "".join(
        f"new loadshape.{name} npts=8760 interval=1 mult=(file={name}.csv)\n" for name in ("a", "b", "sun")
    )
    uses = "load.near.yearly=a\nload.far.yearly=b\npvsystem.roof.yearly=sun\n"
    Path("J1/Master_withPV.dss").write_text(FEEDER + shapes + uses)
    assert main(["import", "J1/Master_withPV.dss", "--out", "j1"]) == 0
    weather = year_weather(load_scenario("j1"), Sources())
    assert weather.load == pytest.approx((30 * 0.5 + 10) / 40)
    assert weather.sun.sum() / 4 == pytest.approx(365) and weather.sun.argmax() in (47, 48)
