"""What a year takes from an imported feeder: its loads, their shapes, its curves and its advised settings."""

from dataclasses import replace

import numpy as np
import pytest

from fairvolt.launch.year.alternatives import alternatives, settings_notes
from fairvolt.launch.year.weather import Sources, year_weather
from fairvolt.scenario.boxes import with_boxes
from fairvolt.scenario.model import Event

HOURS = np.arange(8760)
SHARE = 0.6 + 0.3 * np.sin(2 * np.pi * HOURS / 24)
HOMES = "new load.homes bus1=mid kv=12.47 kw=800 kvar=200\n"
REGULATED = """
new transformer.reg buses=[mid out] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.1
new regcontrol.reg transformer=reg winding=2 band=2 ptratio=60 ctprim=100 delay=10 vreg=126
new line.far bus1=out bus2=far r1=5 x1=3 r0=5 x0=3 c1=0 c0=0
new load.town bus1=far kv=12.47 kw=1000 pf=1 vminpu=.7
new pvsystem.farm bus1=far kv=12.47 kva=2880 pmpp=2400
"""


@pytest.mark.parametrize("status", ["fixed", "exempt"])
@pytest.mark.parametrize("unit", ["kW", "kVA"])
def test_the_whole_feeder_s_load_has_its_fixed_loads_in_it(imported, tmp_path, status, unit):
    scenario = imported(f"{HOMES}new load.pump bus1=end kv=12.47 kw=300 kvar=250 status={status}").scenario
    kva = 300 + 250j + SHARE * (800 + 200j)
    np.savetxt(tmp_path / "load.csv", kva.real if unit == "kW" else abs(kva), header=unit, comments="")
    np.savetxt(tmp_path / "sun.csv", abs(HOURS % 24 - 12) < 4)
    weather = year_weather(scenario, Sources(tmp_path / "sun.csv", tmp_path / "load.csv"))
    assert weather.at(3600 * HOURS + 1800)[1] == pytest.approx(SHARE, abs=0.01)


def test_each_load_counts_in_the_year_s_shape_by_its_size(imported):
    circuit = imported(f"""{HOMES}
        new loadshape.day npts=24 interval=1 mult={SHARE[:24].round(4).tolist()}
        new loadshape.year npts=365 interval=24 mult={[0.1] * 365}
        edit load.homes daily=day
        new load.lamps bus1=end kv=12.47 kw=50 yearly=year
        new load.plain bus1=end kv=12.47 kw=150
        new load.pump bus1=end kv=12.47 kw=300 status=fixed yearly=year
    """).scenario.circuit
    assert circuit["year_load"][3::4] == pytest.approx((800 * SHARE + 5 + 150) / 1000, abs=0.01)


def test_a_curve_keeps_its_step(imported):
    scenario = imported("""
        new pvsystem.roof bus1=end kv=12.47 pmpp=100 kva=120
        new xycurve.steps npts=5 xarray=[0.5 1.05 1.05 1.10 1.5] yarray=[1 1 0.6 0.2 0.2]
        new invcontrol.own mode=voltwatt voltwatt_curve=steps
    """).scenario
    pu, share = np.transpose(scenario.curves[scenario.own_curve[0]].volt_watt)
    assert np.interp([1, 1.049, 1.051, 1.075], pu, share) == pytest.approx([1, 1, 0.592, 0.4], abs=0.002)


def test_the_year_s_sheet_depends_on_neither_events_nor_boxes(imported):
    feeder = imported(REGULATED).scenario
    peak = Event(9.0, "load", np.arange(len(feeder.buses)), np.arange(1), {"to": 2.5, "over_s": 1.0}, 0)
    others = with_boxes(feeder, 0), replace(feeder, events=(peak,)), replace(feeder, solar=0.0, load=2.5)
    rows = alternatives(feeder, ["advised"])
    assert rows[0].scenario.overrides and "transformer.reg: " in settings_notes(rows)[0]
    for other in others:
        for row in alternatives(other, ["advised", "fairvolt+advised"]):
            assert settings_notes([row]) == settings_notes(rows)
            assert np.array_equal(row.scenario.devices.takes_part, other.devices.takes_part)
