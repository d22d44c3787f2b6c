"""The switches of an imported feeder: how they are read, and what they do to its wires."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.switched_grids import closes, opens
from rigs.grids.tied_feeders import DISABLED_TIE, TIE, imported, tied

from fairvolt.cli import main
from fairvolt.commissioning.commission import commission
from fairvolt.errors import InputError
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.opendss.twin import Twin
from fairvolt.scenario.events import with_events
from fairvolt.scenario.write import write_scenario

TRANSFER = closes(1, "Line.Tie"), opens(1, "S1")
ON_A_DUMMY = "new line.Tie bus1=e2 bus2=W4_OPEN switch=yes"
BEHIND_S1 = """
new transformer.plant buses=[w4 low] conns=[delta delta] kvs=[12.47 0.48] kvas=[300 300]
new load.plant bus1=low conn=delta kv=0.48 kw=90
new capacitor.bank bus1=w4 kv=12.47 kvar=150
new capcontrol.bank capacitor=bank element=line.w4 terminal=2 type=voltage ptratio=60 onsetting=100 offsetting=110
"""
SERVICE = """
new transformer.x phases=1 windings=3 buses=[w4.1 x.1.0 x.0.2] kvs=[7.2 0.277 0.277] kvas=[50 50 50]
new load.home phases=2 bus1=h.1.2 kv=0.48 kw=5
new line.shed phases=1 bus1=h.2 bus2=shed.2 switch=yes
new load.shed phases=1 bus1=shed.2 kv=0.277 kw=1
"""


@pytest.mark.parametrize(
    ("script", "ties"),
    [
        (DISABLED_TIE + BEHIND_S1, ()),
        (f"{TIE}\nopen line.tie 2", ()),
        ("new line.tie bus1=e2 bus2=w4 linecode=wire length=3 units=km\nopen line.tie 1", ()),
        ("new line.tie bus1=e2.1.2.3 bus2=w4.2.3.1 linecode=wire length=3 units=km enabled=no", ()),
        (f"{TIE}\nnew swtcontrol.tie switchedobj=line.tie normal=open state=open lock=yes", ()),
        (ON_A_DUMMY, ("Line.Tie = W4",)),
    ],
)
def test_each_state_of_the_switches_has_the_voltages_of_opendss(script, ties):
    events = *TRANSFER, opens(2, "breaker"), opens(3, "tie"), closes(4, "breaker"), closes(5, "s1")
    scenario = tied(*events, script=script, ties=ties)
    live, twin, every_bus = LiveNetwork(scenario), Twin(scenario), np.ones(len(scenario.buses))
    dead, lowest_pu = [], []
    for tick in range(0, 60, 10):
        network, kw = live.at(tick), scenario.devices.sun_kw(0.5) * ~live.wires.off_grid
        twin.set_switches(live.switchgear.closed)
        v_pu = network.voltages(*(case := (kw, 0.3 * kw, every_bus, every_bus)))
        np.testing.assert_allclose(
            *np.array([v_pu, twin.voltages(*case, network.steppers)])[:, scenario.buses.watched], atol=1e-4
        )
        assert np.array_equal(v_pu == 0, live.wires.dead) and network.stress(*case).loading.max() < 1
        dead.append({name[:2] for name in scenario.buses.name[live.wires.dead]} & {"w1", "w4"})
        lowest_pu.append(v_pu[scenario.buses.name == "e2.3"].item())
    assert dead == [set(), set(), {"w1"}, {"w1", "w4"}, {"w4"}, set()] and lowest_pu[1] < lowest_pu[0] - 0.005


def test_a_tie_on_a_dummy_bus_is_pointed_out():
    assert any("--tie tie=w4" in note for note in imported(ON_A_DUMMY).notes)


@pytest.mark.parametrize(
    ("ties", "words"),
    [
        ("tie", "must be LINE=BUS"),
        ("tye=w4", "has no line 'tye'"),
        ("tie=w44", "has no bus 'w44'"),
        ("tie=w4.1.2.5", "has no phase 5"),
        ("tie=w4.2", "needs 3 different phases"),
        ("tie=w4.1.2.0", "needs 3 different phases"),
        ("tie=w4_open", "already ends on"),
        ("s1=e1", "ends on no dummy bus"),
        ("tie=w4 tie=w3", "given twice"),
    ],
)
def test_a_tie_that_cannot_be_meant_is_refused(ties, words):
    with pytest.raises(InputError, match=words):
        imported(ON_A_DUMMY, tuple(ties.split()))


@pytest.mark.parametrize("way_round", [TIE, "new line.bypass bus1=w2 bus2=ws", "new line.ring bus1=w1 bus2=w3"])
def test_a_switch_in_a_mesh_stays_closed(way_round):
    assert any("in a mesh" in note and "line.s1" in note for note in imported(way_round).notes)
    with pytest.raises(InputError, match="not among the switches"):
        tied(opens(1, "s1"), script=way_round)


def test_loops_and_single_phasing_are_refused():
    with pytest.raises(InputError, match="joins two sources"):
        tied(closes(1, "tie"))
    with pytest.raises(InputError, match="dead while another phase of its bus is live"):
        tied(*TRANSFER, script="new line.tie phases=1 bus1=e2.1 bus2=w4.1 switch=yes enabled=no")


def test_a_tie_may_feed_two_phases_from_one():
    jumper, plain = (tied(*TRANSFER, script=DISABLED_TIE + end).line_switches for end in (" bus1=e2.2.2.3", ""))
    np.testing.assert_allclose(jumper.r_ohm, plain.r_ohm)


@pytest.mark.parametrize(
    ("drop", "stays"),
    [
        ("new line.a phases=2 bus1=x.1.2 bus2=h.1.2 switch=yes", set()),
        ("new line.a phases=1 bus1=x.1 bus2=h.1 switch=yes\nnew line.b like=a bus1=x.2 bus2=h.2 switch=yes", {*"ab"}),
        ("new line.a phases=2 bus1=x bus2=h switch=yes\nnew line.b phases=1 bus1=x.1 bus2=h.1 enabled=no", {"b"}),
    ],
)
def test_a_switch_on_one_leg_of_a_service_cannot_move(drop, stays):
    done = imported(f"{SERVICE}{drop}")
    assert {*done.scenario.circuit["line_switch_name"]} == {"breaker", "s1", "shed", "a"} - stays
    assert all(any("one leg" in note and f"line.{name}" in note for note in done.notes) for name in stays)


def test_controllers_are_told_of_a_switch_by_any_spelling():
    (wires,) = commission(tied(*TRANSFER)).maps
    assert wires.report("Line.Tie", True, 1) == wires.report("tie", True, 1) is not None


def test_an_earlier_import_says_why_it_cannot_be_switched():
    scenario = imported().scenario
    earlier = {name: each for name, each in scenario.circuit.items() if not name.startswith(("line_switch", "ties"))}
    with pytest.raises(InputError, match="import the feeder again"):
        with_events(replace(scenario, circuit=earlier), TRANSFER)


def test_a_feeder_that_is_never_switched_gets_no_links_across_ties_and_no_map():
    assert np.array_equal(tied().links, imported().scenario.links) and not commission(tied()).maps
    assert len(tied(*TRANSFER).links) > len(tied().links)


def test_validate_checks_each_single_transfer(tmp_path, capsys):
    scenario = tied(script="new line.tie bus1=e2 bus2=w4 linecode=wire length=12 units=km enabled=no")
    write_scenario(replace(scenario, links=scenario.links[1:]), tmp_path)
    main(["validate", str(tmp_path)])
    said = capsys.readouterr().out
    assert "line switches 3, single transfers 2, with a warning 2" in said
    assert all(
        words in said for words in ("at the evening peak", "add links across the tie", "neutral: transformer.reg")
    )
