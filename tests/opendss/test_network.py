"""The unbalanced network as the simulator and the audit use it."""

from dataclasses import replace

import numpy as np
import pytest

from fairvolt.errors import InputError
from fairvolt.grid.distance import nearest_device
from fairvolt.grid.network import build_network
from fairvolt.opendss.twin import Twin

REGULATED = """
new transformer.reg phases=1 buses=[end.1 out.1] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1
new regcontrol.reg transformer=reg winding=2 vreg=122 band=2 ptratio=60 ctprim=100 delay=11.95 tapdelay=2.95 {regulator}
new line.far phases=1 bus1=out.1 bus2=far.1 r1=1 x1=1 r0=1 x0=1 length=3
new load.far bus1=far.1 phases=1 kv=7.2 kw=300 pf=.9 vminpu=.7
new load.town bus1=end kv=12.47 kw=900 pf=.85 vminpu=.7
new capacitor.bank bus1=end kv=12.47 kvar=600 states=[0]
new capcontrol.bank capacitor=bank element=line.tail delay=31 delayoff=8 deadtime=50 {capacitor}
"""
BY_KVAR = "type=kvar onsetting=1000 offsetting=200"


@pytest.fixture
def scenario(imported):
    body = REGULATED.format(regulator="", capacitor=BY_KVAR) + "new pvsystem.field bus1=end kv=12.47 kva=90 pmpp=80"
    return imported(body, solar=9, batteries=3, solar_kw=100).scenario


def weather(scenario, load=1.0):
    return np.full(len(scenario.buses), load), np.full(len(scenario.buses), scenario.source_pu)


def regulating(scenario, loads):
    """The steppers' positions at each tick, here and under OpenDSS's own controls."""
    network, twin, none = build_network(scenario), Twin(scenario), np.zeros(0)
    twin.feeder.command("set mode=duty stepsize=0.1s number=1 controlmode=time")
    twin.set_steppers(network.steppers)
    ours, theirs = [], []
    for load in loads:
        network.voltages(none, none, *weather(scenario, load))
        network.advance()
        ours.append(network.steppers)
        twin.feeder.dss.Solution.LoadMult(load)
        twin.feeder.solve()
        theirs.append(twin.stepper_positions())
    return np.array(ours), np.array(theirs)


def test_voltages_do_not_depend_on_what_was_asked_before(scenario):
    random, kva = np.random.default_rng(1), scenario.devices.kva
    walk = np.cumsum(random.normal(0, 0.01, (2, 300, len(kva))) * random.choice([0, 1, 1, 30], (300, 1)), axis=1)
    kw, kvar = np.sin(walk) * kva
    forward = build_network(scenario).voltages(kw, kvar, *weather(scenario))
    order = random.permutation(300)
    network = build_network(scenario)
    shuffled = [network.voltages(kw[at], kvar[at], *weather(scenario)) for at in order]
    assert np.ptp(forward, axis=0).max() > 0.05
    assert np.abs(forward[order] - shuffled).max() < 3e-5


def test_response_and_sensitivity_are_the_slope_of_the_voltages(scenario):
    network, devices = build_network(scenario), scenario.devices
    kw = devices.kw * (devices.kind == 0)
    more_kw, more_kvar = np.random.default_rng(2).normal(0, 0.03, (2, 4, len(devices))) * devices.kva
    up, down = (network.voltages(kw + s * more_kw, s * more_kvar, *weather(scenario)) for s in (1, -1))
    response = network.response(more_kw, more_kvar)
    assert np.abs(response).max() > 5e-4
    assert np.abs(response - (up - down) / 2).max() < 2e-5
    for bus in range(len(scenario.buses)):
        per_kw, per_kvar = network.sensitivity(bus)
        assert more_kw @ per_kw + more_kvar @ per_kvar == pytest.approx(response[:, bus], abs=1e-9)


def test_a_feeder_without_devices_or_with_its_buses_in_another_order_works(imported):
    scenario = imported("new load.a bus1=end.2 phases=1 kv=7.2 kw=500").scenario
    buses, none = scenario.buses, np.zeros((2, 0))
    flipped = type(buses)(**{name: column[::-1] for name, column in vars(buses).items()})
    first, second = (build_network(s) for s in (scenario, replace(scenario, buses=flipped)))
    v_pu = first.voltages(none, none, *weather(scenario))
    assert v_pu[:, ::-1] == pytest.approx(second.voltages(none, none, *weather(scenario)))
    assert first.at_devices(v_pu).shape == (2, 0)
    assert not first.response(none, none).any()


def test_a_customer_belongs_to_a_device_of_its_own_phase(scenario):
    nearest = nearest_device(scenario, np.ones(len(scenario.devices), bool))
    zones = np.array(scenario.zones)[scenario.devices.zone[nearest]]
    assert all(set(phase) <= set(zone) for phase, zone in zip(scenario.buses.feeder, zones, strict=True))


@pytest.mark.parametrize(
    ("regulator", "capacitor"),
    [
        ("", BY_KVAR),
        ("r=3 x=2", "type=voltage onsetting=113 offsetting=121 ptratio=60"),
        ("bus=far.1", "type=current onsetting=100 offsetting=60 ctratio=1"),
        ("ldc_z=4 vlimit=125", "type=kvar onsetting=9e9 offsetting=-9e9 voltoverride=yes vmin=112 vmax=121 ptratio=60"),
    ],
)
def test_regulators_and_capacitors_switch_when_those_of_opendss_do(imported, regulator, capacitor):
    scenario = imported(REGULATED.format(regulator=regulator, capacitor=capacitor)).scenario
    # A blip shorter than every delay, then heavy load, light load, and heavy again within the dead time.
    ours, theirs = regulating(scenario, np.repeat([2.0, 1.0, 2.0, 0.2, 2.0], [50, 50, 700, 400, 1000]))
    for mine, reference in zip(np.transpose(ours), np.transpose(theirs), strict=True):
        moves, their_moves = np.flatnonzero(np.diff(mine)), np.flatnonzero(np.diff(reference))
        assert len(moves) >= 2
        assert mine[moves + 1].tolist() == reference[their_moves + 1].tolist()
        assert np.abs(moves - their_moves).max() <= 2


@pytest.mark.parametrize("mode", ["reversible=yes", "reversible=yes revneutral=yes", "cogen=yes"])
def test_a_regulator_turns_with_the_flow_as_in_opendss(imported, mode):
    regulator = f"{mode} revvreg=119 revband=2 revr=1 revdelay=19.95 revthreshold=50"
    body = REGULATED.format(regulator=regulator, capacitor="enabled=no")
    scenario = imported(body + "new generator.g bus1=far.1 phases=1 kv=7.2 kw=350 pf=1").scenario
    loads = np.repeat([1.0, 1.3, 0.2], 900)
    ours, theirs = regulating(scenario, loads)
    assert np.ptp(ours[900:1800]) >= 3 and np.ptp(ours[1800:]) >= 3
    # On its way to neutral OpenDSS first finishes the forward change that it had begun, even past the neutral tap.
    assert np.abs(ours - theirs)[: 2370 if "revneutral" in mode else None].max() <= 1
    assert np.array_equal(ours[[899, 1799, -1]], theirs[[899, 1799, -1]])


def test_edits_that_would_have_no_effect_are_refused(scenario):
    buses = scenario.buses
    with pytest.raises(InputError, match=r"load_kw or load_kvar of bus .* import it again"):
        build_network(replace(scenario, buses=replace(buses, load_kw=buses.load_kw * 2)))
    with pytest.raises(InputError, match="'a new one' was added"):
        build_network(replace(scenario, buses=replace(buses, name=np.array(["a new one", *buses.name[1:]], object))))


def test_an_unknown_format_is_refused(scenario):
    with pytest.raises(InputError, match="reads only 1 or 2"):
        build_network(replace(scenario, circuit={**scenario.circuit, "format": np.array(3)}))


def test_a_collapsing_feeder_still_has_voltages(scenario):
    kva = scenario.devices.kva
    v_pu = build_network(scenario).voltages(-8 * kva, -4 * kva, *weather(scenario, 5))
    assert 0.05 < v_pu.min() < 0.7


def assert_same_moves(ours, theirs):
    moves, their_moves = np.flatnonzero(np.diff(ours)), np.flatnonzero(np.diff(theirs))
    assert len(moves) >= 2
    assert ours[moves + 1].tolist() == theirs[their_moves + 1].tolist()
    assert np.abs(moves - their_moves).max() <= 2


def test_a_capacitor_of_several_steps_has_no_dead_time(imported):
    body = REGULATED.format(regulator="enabled=no", capacitor="type=kvar onsetting=700 offsetting=200")
    scenario = imported(body.replace("kvar=600 states=[0]", "numsteps=2 kvar=[300 300] states=[0 0]")).scenario
    ours, theirs = regulating(scenario, np.repeat([1.0, 2.0, 0.2, 2.0], [50, 700, 200, 1000]))
    assert_same_moves(ours[:, 0], theirs[:, 0])


# Beside `bus`, a `ptphase` over 1 gives OpenDSS results that differ between runs, so the bus names the phase.
@pytest.mark.parametrize("sensing", ["ptphase=max", "ptphase=min", "ptphase=3", "bus=far.3"])
def test_a_ganged_regulators_voltage_limit_watches_the_phase_that_opendss_does(imported, sensing):
    scenario = imported(f"""
        new transformer.reg buses=[end out] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
        new regcontrol.reg transformer=reg winding=2 vreg=124 band=2 ptratio=60 ctprim=30 r=12 x=3 vlimit=125
        ~ delay=4.95 tapdelay=0.95 {sensing}
        new line.far bus1=out bus2=far linecode=wire length=6 units=km
        new load.a bus1=far.1 phases=1 kv=7.2 kw=260 vminpu=.7
        new load.b bus1=far.2 phases=1 kv=7.2 kw=50 vminpu=.7
        new load.c bus1=far.3 phases=1 kv=7.2 kw=120 vminpu=.7
    """).scenario
    ours, theirs = regulating(scenario, np.repeat([1.0, 0.8], [300, 300]))
    for settled in (slice(200, 300), slice(500, 600)):  # both hunt at the limit, each to its own beat
        assert set(ours[settled, 0]) == set(theirs[settled, 0])
