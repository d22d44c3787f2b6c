"""Feeders as an outage study leaves them: blown fuses, a lost source, an island, a regulator fed from behind."""

import numpy as np
import pytest

from fairvolt.grid.network import build_network
from fairvolt.opendss.accuracy import compare_with_opendss
from fairvolt.opendss.engine import Engine

LOADS = "new load.near bus1=mid kv=12.47 kw=500\nnew load.far bus1=end kv=12.47 kw=400\n"
SPARE = "new vsource.spare bus1=end basekv=12.47 pu=1.03 mvasc3=100 mvasc1=100\n"


@pytest.mark.parametrize("kind", ["fuse", "recloser", "relay"])
def test_an_action_opens_and_closes_its_line(imported, kind):
    rating = "ratedcurrent=200" if kind == "fuse" else "phasetrip=200"
    guard = f"new {kind}.g monitoredobj=line.tail action=open {rating}\n"
    assert "end.3" not in imported(LOADS, guard).scenario.buses.name
    assert "end.3" in imported(LOADS, guard.replace("=open", "=Close")).scenario.buses.name


def test_no_action_of_a_fuse_reaches_opendss(imported, monkeypatch):
    """It writes past an array there, which crashes only by chance."""
    sent, send = [], Engine.send
    monkeypatch.setattr(Engine, "send", lambda engine, command: sent.append(command) or send(engine, command))
    imported(LOADS, "new fuse.f line.tail 1 line.tail 1 tlink 200 0 open\n~ a=c\nbatchedit fuse..* action=OPEN\n")
    assert sum(b"state=" in command for command in sent) == 3
    assert not any(b"action" in command for command in sent)


@pytest.mark.parametrize("loss", ["edit vsource.source pu=0", "edit vsource.source pu=1e-4", "disable vsource.source"])
def test_a_second_source_carries_the_feeder_when_the_first_is_lost(imported, loss):
    scenario = imported(LOADS + SPARE, f"open line.trunk 1\n{loss}\n", solar=3).scenario
    assert scenario.source_pu == 1.03
    assert all(case.error_pu < 1e-4 for case in compare_with_opendss(scenario))


def test_an_island_under_a_grid_forming_inverter_is_not_called_dead(imported):
    battery = "new storage.b bus1=end kv=12.47 kva=900 kwrated=900 kwhrated=2000 state=discharging\n"
    spur = "new line.spur phases=1 bus1=mid.1 bus2=dark.1\n"
    found = imported(LOADS + battery + spur, "solve\nopen line.tail 1\nopen line.spur 1\nstorage.b.controlmode=gfm\n")
    assert "Not energized, so left out: nodes (1): dark.1" in found.notes
    assert any("grid-forming" in note and "end.1, end.2, end.3" in note for note in found.notes)
    assert any("Grid-forming" in warning and "storage.b" in warning for warning in found.warnings)


@pytest.mark.parametrize(
    "setting",
    [
        "reversible=yes",
        "reversible=yes revr=3 revx=2",
        "reversible=yes r=1 revr=9 revx=6",
        "reversible=yes revneutral=yes",
        "",
    ],
)
def test_a_regulator_that_is_fed_from_behind_holds_what_it_holds_in_opendss(opendss, master, imported, setting):
    regulator = f"""edit line.tail bus1=out
new transformer.r buses=[mid out] kvs=[12.47 12.47] kvas=[5000 5000] xhl=.01 %loadloss=.001 numtaps=200
new regcontrol.r transformer=r winding=2 vreg=126 band=.2 ptratio=60 revvreg=119 revband=.2 revthreshold=20 {setting}
"""
    script = LOADS + SPARE + regulator, "open line.trunk 2\n"
    scenario, dss = imported(*script, solar=6).scenario, opendss.dss.NewContext()
    network, one, nothing = build_network(scenario), np.ones(len(scenario.buses)), np.zeros(6)
    mid, theirs = list(scenario.buses.name).index("mid.1"), []
    dss.Text.Command(f'redirect "{master(*script)}"')
    for source_pu in (1.03, 1.01):
        dss.Text.Command(f"edit vsource.spare pu={source_pu}")
        dss.Text.Command("solve maxcontroliter=500")
        theirs.append(dss.Circuit.AllBusMagPu()[dss.Circuit.AllNodeNames().index("mid.1")])
    at_set_point_pu = network.at_set_points(nothing, nothing, one, scenario.source_pu * one).v_pu[mid]
    assert at_set_point_pu == pytest.approx(theirs[0], abs=0.002)
    assert -0.02 * network.held_source_response()[mid] == pytest.approx(theirs[1] - theirs[0], abs=0.002)
    assert network.held_band_pu().max() < 0.002
