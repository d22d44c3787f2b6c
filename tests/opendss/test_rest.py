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
    first, rest = asked.steppers, asked.at_rest(*heavy)
    for _ in range(100):
        asked.at_rest(*case(scenario, 0.1))
        assert np.array_equal(asked.voltages(*heavy), unasked.voltages(*heavy))
        asked.advance()
        unasked.advance()
    assert not rest.hunts
    assert rest.steppers[0] > first[0] + 3
    assert rest.steppers == pytest.approx(asked.steppers, abs=1)
    assert rest.v_pu[scenario.buses.watched] == pytest.approx(122 / 120, abs=1 / 120)
    assert np.array_equal(asked.at_rest(*heavy, start=first).steppers, rest.steppers)


def test_a_capacitor_that_overshoots_its_own_band_hunts(imported):
    scenario = imported(REGULATED + HUNTING_BANK).scenario
    assert 1 in build_network(scenario).at_rest(*case(scenario, 1)).hunts


@pytest.mark.parametrize("compensation", ["", "ctprim=100 r=3 x=6"])
def test_ideal_regulators_give_back_what_real_ones_do_to_within_their_band(imported, compensation):
    fine = f"edit transformer.reg numtaps=320\nedit regcontrol.reg band=0.15 {compensation}\n"
    town = (
        "new load.town bus1=mid.1 phases=1 kv=7.2 kw=100\nnew pvsystem.field bus1=out.1 phases=1 kv=7.2 kva=200 pmpp=9"
    )
    scenario = imported(REGULATED + fine + town).scenario
    network, weather, watched = build_network(scenario), case(scenario, 1)[2:], scenario.buses.watched
    sun_kw, kvar = scenario.devices.kw, np.array([80.0])
    moved_pu = network.at_rest(sun_kw, kvar, *weather).v_pu - network.at_rest(sun_kw, 0 * kvar, *weather).v_pu
    assert network.held_response(0 * kvar, kvar)[watched] == pytest.approx(moved_pu[watched], abs=0.0015)
    assert network.response(0 * kvar, kvar)[scenario.devices.bus] > moved_pu[scenario.devices.bus] + 0.008
    assert sorted(network.held_band_pu()[watched]) == pytest.approx([0, 0.15 / 120], abs=1e-4)


def test_without_regulators_nothing_is_held(imported):
    network = build_network(imported("new load.a bus1=end.1 phases=1 kv=7.2 kw=9", solar=1).scenario)
    assert np.array_equal(network.held_response(np.ones(1), np.ones(1)), network.response(np.ones(1), np.ones(1)))
    assert not network.held_band_pu().any()
