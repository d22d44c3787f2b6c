import numpy as np
import pytest

from fairvolt.grid.network import build_network
from fairvolt.opendss.twin import Twin

STORE = """new transformer.t buses=[mid low] kvs=[12.47 .48] kvas=[500 500] xhl=4
new line.drop bus1=low bus2=store r1=.01 x1=.01 r0=.03 x0=.08
new load.store bus1=store kv=.48 kw={kw} pf={pf} model=4 cvrwatts=.8 cvrvars=3
"""


@pytest.mark.parametrize(("kw", "pf"), [(130, 0.98), (400, 1), (250, -0.9)])
def test_the_phases_of_a_load_pass_the_jump_in_its_curve(imported, kw, pf):
    scenario = imported(STORE.format(kw=kw, pf=pf)).scenario
    network, one, nothing = build_network(scenario), np.ones(len(scenario.buses)), np.zeros(0)
    rise = network.voltages(nothing, nothing, one, np.linspace(1.02, 1.12, 1500)[:, None] * one)
    assert abs(np.diff(rise, axis=0)).max() < 0.01
    assert rise[-1] == pytest.approx(Twin(scenario).voltages(nothing, nothing, one, 1.12 * one, nothing), abs=1e-4)
