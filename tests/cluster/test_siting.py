"""Where a new device is installed, and where it cannot be as described."""

import numpy as np
import pytest
from rigs.grids.member_feeders import feeder, ganged, with_devices_only
from rigs.grids.switched_grids import two_feeders

from fairvolt.cluster.grid_process.description import read_description
from fairvolt.cluster.grid_process.newcomers import plan
from fairvolt.errors import InputError
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.write import write_scenario

FEEDER = """
new circuit.test basekv=12.47
new line.trunk bus1=sourcebus bus2=mid length=1
new load.home bus1=mid.1 phases=1 kv=7.2 kw=20
new transformer.delta buses=[mid shop] conns=[delta delta] kvs=[12.47 0.48] kvas=[150 150] xhl=3
new transformer.star buses=[mid barn] conns=[delta wye] kvs=[12.47 0.48] kvas=[150 150] xhl=3
set voltagebases=[12.47 0.48]
calcvoltagebases
"""


def planned(scenario, **places):
    roof = {"kind": "solar", "kva": 6, "kw": 5, "ramp_kw_s": 2}
    described = [read_description(roof | place | {"device": name}) for name, place in places.items()]
    return plan(scenario, np.zeros(len(scenario.devices), int), [], range(100, 200), described)


def refusals(scenario, **places):
    return planned(scenario, **places)[1]


@pytest.fixture
def imported(tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    (tmp_path / "master.dss").write_text(FEEDER)
    return import_feeder(tmp_path / "master.dss", FleetOrder(solar=1, batteries=0)).scenario


def test_no_device_is_installed_to_the_ground_of_an_unearthed_delta(imported):
    refused = refusals(imported, floating={"bus": "shop.1"}, earthed={"bus": "barn.1"})
    assert refused.keys() == {"floating"} and "unearthed" in refused["floating"]


def test_nor_may_the_table_have_one_unless_it_has_run(imported, tmp_path):
    imported.devices.bus[0] = imported.buses.name.tolist().index("shop.1")
    write_scenario(imported, tmp_path / "tables")
    with pytest.raises(InputError, match=r"shop\.1.*unearthed"):
        load_scenario(tmp_path / "tables")
    assert len(load_scenario(tmp_path / "tables", any_units=True).devices) == 1


def test_a_device_cannot_be_tied_to_the_zone_that_a_transfer_lends_its_section():
    own, other = (scenario := two_feeders()).zones[:2]
    scenario.buses.parent[5] = 0  # one substation
    refused = refusals(scenario, lent={"bus": "b4", "zone": other}, own={"bus": "b4", "zone": own}, none={"bus": "b4"})
    assert refused.keys() == {"lent"} and f"in zone {own!r}" in refused["lent"]


def test_a_device_joins_its_own_phase_even_across_a_regulator():
    between_phases = "".join(f"new load.d{n} phases=1 bus1=p{n}.2.3 conn=delta kv=12.47 kw=200\n" for n in (2, 3, 7))
    scenario = with_regulators(feeder(((ganged, "reg", 4),), between_phases), "own")
    names = scenario.buses.name[scenario.devices.bus]
    scenario = with_devices_only([name >= "p6" or name in ("p2.1", "p3.2.3") for name in names], scenario)
    lines, _ = planned(scenario, **{bus: {"bus": bus} for bus in ("p2.2", "p2.3", "p5.2", "p2.2.3", "p7.2")})
    zones = with_device(scenario, *map(Join.decode, lines)).devices.zone[-len(lines) :]
    assert [scenario.zones[zone] for zone in zones] == ["B", "C", "B", "BC", "B"]
