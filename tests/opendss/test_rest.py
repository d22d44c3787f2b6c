"""Regulators and capacitors brought to rest, beside a running simulation."""

import numpy as np
import pytest

from fairvolt.grid.network import build_network

REGULATED = """
new transformer.reg phases=1 buses=[end.1 out.1] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1
new regcontrol.reg transformer=reg winding=2 vreg=122 band=2 ptratio=60 delay=1 tapdelay=0.5
new load.out bus1=out.1 phases=1 kv=7.2 kw=300 pf=.9 vminpu=.7
"""
HUNTING_BANK = """
new capacitor.bank bus1=mid kv=12.47 kvar=3000 states=[0]
new capcontrol.bank capacitor=bank element=line.tail type=voltage ptratio=60 onsetting=123 offsetting=124
"""


def case(scenario, load):
    every_bus = np.ones(len(scenario.buses))
    return np.zeros(0), np.zeros(0), load * every_bus, scenario.source_pu * every_bus


def test_rest_is_where_time_would_take_the_taps_and_disturbs_nothing(imported):
    scenario = imported(REGULATED).scenario
    asked, unasked, heavy = build_network(scenario), build_network(scenario), case(scenario, 1.5)
    first, rest = asked.switches, asked.at_rest(*heavy)
    for _ in range(100):
        asked.at_rest(*case(scenario, 0.1))
        assert np.array_equal(asked.voltages(*heavy), unasked.voltages(*heavy))
        asked.advance()
        unasked.advance()
    assert not rest.hunts
    assert rest.switches[0] > first[0] + 3
    assert rest.switches == pytest.approx(asked.switches, abs=1)
    assert rest.v_pu[scenario.buses.watched] == pytest.approx(122 / 120, abs=1 / 120)
    assert np.array_equal(asked.at_rest(*heavy, start=first).switches, rest.switches)


def test_a_capacitor_that_overshoots_its_own_band_hunts(imported):
    scenario = imported(REGULATED + HUNTING_BANK).scenario
    assert build_network(scenario).at_rest(*case(scenario, 1)).hunts
