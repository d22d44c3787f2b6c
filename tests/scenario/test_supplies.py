"""No zone of balanced tables spans sources or substations."""

import pytest
from rigs.grids.scenario_folders import load

from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario

SOURCES = "n,,,12.47,0,0,0,0,0,0\ns,,,12.47,0,0,0,9,0,0\n"
SUBSTATIONS = "grid,,,115,0,0,0,0,0,0\nn,grid,,12.47,0.1,1,0,0,0,0\ns,grid,,12.47,0.1,1,0,9,0,0\n"


def tables(heads, zone):
    buses = "n1,n,F1,12.47,2,2,5,0,9,3\nn2,n,F2,12.47,2,2,6,0,9,3\ns1,s,F1,12.47,2,2,5,9,9,3\n"
    devices = "".join(f"{bus}{k},{bus},solar,{zone},8,7,2\n" for bus in ("n1", "n2", "s1") for k in "ab")
    return {
        "buses.csv": "bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar\n" + heads + buses,
        "devices.csv": "device,bus,kind,zone,kva,kw,ramp_kw_s\n" + devices,
    }


def zones_of(scenario):
    return [scenario.zones[zone] for zone in scenario.devices.zone[::2]]


@pytest.mark.parametrize("heads", [SOURCES, SUBSTATIONS], ids=["sources", "substations"])
@pytest.mark.parametrize(("written", "zones"), [("", ["F1@n", "F2", "F1@s"]), ("all", ["all@n", "all@n", "all@s"])])
def test_each_supply_has_its_own_zones_and_links(tmp_path, heads, written, zones):
    scenario = load(tmp_path / "a", tables(heads, written))
    assert zones_of(scenario) == zones
    assert all(a[0] == b[0] for a, b in scenario.devices.name[scenario.links])
    write_scenario(scenario, tmp_path / "b")
    assert zones_of(load_scenario(tmp_path / "b")) == zones


def test_a_scenario_that_has_run_keeps_its_zones(tmp_path):
    load(tmp_path, tables(SOURCES, "all"))
    assert load_scenario(tmp_path, any_units=True).zones == ("all",)
