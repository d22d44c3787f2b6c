"""A customer across two phases is guarded by a device that the same regulators hold."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import play

from fairvolt.commissioning.same_taps import guardians_behind_same_taps
from fairvolt.commissioning.sections import guardians
from fairvolt.grid.network import build_network
from fairvolt.opendss.importer import FleetOrder, import_feeder

REGULATOR = """
new transformer.reg{0} phases=1 buses=[end.{0} out.{0}] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1
new regcontrol.reg{0} transformer=reg{0} winding=2 vreg=122 band=2 ptratio=60
"""
BEHIND = """
new line.on bus1=out bus2=far r1=1 x1=1 r0=1 x0=1 c1=0 c0=0
new load.across bus1=out.1.2 phases=1 conn=delta kv=12.47 kw=40
new load.far bus1=far.1.2 phases=1 conn=delta kv=12.47 kw=40
new load.one bus1=out.1 phases=1 kv=7.2 kw=40
new pvsystem.near bus1=out.1 phases=1 kv=7.2 kva=10 pmpp=8
new pvsystem.alike bus1=far.1.2 phases=1 conn=delta kv=12.47 kva=10 pmpp=8
"""
PLANT_AND_MILL = """
new circuit.road basekv=12.47 pu=1.0 bus1=head mvasc3=2000 mvasc1=2100
new line.trunk bus1=head bus2=end r1=1 x1=1 r0=1 x0=1 c1=0 c0=0
{regulators}
batchedit regcontrol..* ctprim=100 delay=5
edit regcontrol.reg1 r=8
new line.on bus1=out bus2=far r1=4 x1=8 r0=4 x0=8 c1=0 c0=0
new load.home bus1=far.1 phases=1 kv=7.2 kw=20
new load.farm bus1=far kv=12.47 kw=60
new load.mill bus1=out.1 phases=1 kv=7.2 kw=600 pf=1
new pvsystem.plant bus1=far phases=3 kv=12.47 kva=1100 pmpp=1000
set voltagebases=[12.47]
calcvoltagebases
"""


@pytest.mark.parametrize(("absent", "expected"), [("", "alike"), ("alike", "near")])
def test_a_device_across_the_same_phases_guards_it_if_there_is_one(imported, absent, expected):
    scenario = imported("".join(REGULATOR.format(phase) for phase in (1, 2, 3)) + BEHIND).scenario
    names = np.array([name.rpartition(".")[2] for name in scenario.devices.name])
    across, present = scenario.buses.name.tolist().index("out.1.2"), names != absent
    assert names[guardians(scenario, present)[across]] == "near"
    assert names[guardians_behind_same_taps(scenario, build_network(scenario), present)[across]] == expected


@still_broken("it reads the mean of its phases, and cannot see that one tap has risen")
def test_a_device_across_three_phases_holds_a_customer_on_one_whose_tap_has_risen(tmp_path):
    regulators = "".join(REGULATOR.format(phase) for phase in (1, 2, 3))
    (master := tmp_path / "road.dss").write_text(PLANT_AND_MILL.format(regulators=regulators))
    world = replace(import_feeder(master, FleetOrder()).scenario, solar=1.0, load=0.1)
    run = play(world, 60, [{"at_s": 10, "kind": "load", "to": 1.0, "over_s": 20}], hosts=1)
    assert_kept(run.summary, "voltage: late")
