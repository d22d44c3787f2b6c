"""A customer across two phases is guarded by a device that the same regulators hold."""

import numpy as np
import pytest

from fairvolt.commissioning.same_taps import guardians_behind_same_taps
from fairvolt.commissioning.sections import guardians
from fairvolt.grid.network import build_network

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


@pytest.mark.parametrize(("absent", "expected"), [("", "alike"), ("alike", "near")])
def test_a_device_across_the_same_phases_guards_it_if_there_is_one(imported, absent, expected):
    scenario = imported("".join(REGULATOR.format(phase) for phase in (1, 2, 3)) + BEHIND).scenario
    names = np.array([name.rpartition(".")[2] for name in scenario.devices.name])
    across, present = scenario.buses.name.tolist().index("out.1.2"), names != absent
    assert names[guardians(scenario, present)[across]] == "near"
    assert names[guardians_behind_same_taps(scenario, build_network(scenario), present)[across]] == expected
