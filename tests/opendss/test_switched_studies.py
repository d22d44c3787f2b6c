"""Studies of switched feeders, against OpenDSS with its own controls running."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.grids.switched_grids import closes, opens

from fairvolt.errors import InputError
from fairvolt.grid.homes import Homes
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.opendss.twin import Twin
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators
from fairvolt.simulation.simulate import simulate

SECTION = """
new line.sw bus1=mid bus2=head switch=yes
new line.section bus1=head bus2=far linecode=wire length=1 units=km
new load.far bus1=far kv=12.47 kw=600 pf=0.9
new load.end bus1=end kv=12.47 kw=100
"""
TIE = "new line.tie bus1=end bus2=far switch=yes\n"
BY_AMPS, BY_KVAR = "type=current ctratio=1 onsetting=15 offsetting=8", "type=kvar onsetting=200 offsetting=20"


def bank(watching):
    return f"""new capacitor.c bus1=mid kv=12.47 kvar=600 states=[0]
new capcontrol.c capacitor=c {watching} delay=2 delayoff=2 deadtime=0
"""


def regulator(a, b):
    return f"""new transformer.r buses=[{a} {b}] kvs=[12.47 12.47] kvas=[5000 5000] xhl=.01 %loadloss=.001
new regcontrol.r transformer=r winding=2 vreg=125 band=1 ptratio=60 delay=2 tapdelay=1 maxtapchange=1
"""


def idle(scenario, source_pu=1.02):
    nothing, one = np.zeros(len(scenario.devices)), np.ones(len(scenario.buses))
    return nothing, nothing, one, source_pu * one


@pytest.fixture
def apart_pu(opendss, master, imported):
    """How far the two are apart at most, a minute after these switchings and a step of the source."""

    def compare(body, after, *events, source_pu=1.02):
        scenario, dss = with_events(imported(body, after, solar=3).scenario, events), opendss.dss.NewContext()
        live = LiveNetwork(scenario)
        for tick in range(600):
            v_pu = live.at(tick).voltages(*idle(scenario, source_pu))
            live.network.advance()
        commands = [f'redirect "{master(body, after)}"', "set maxcontroliter=200", "solve"]
        commands += ["set mode=time stepsize=1s number=60 controlmode=time", f"edit vsource.source pu={source_pu}"]
        for event in events:
            commands += [f"enable line.{event['switch']}", f"{event['kind']} line.{event['switch']} 1"]
        for command in (*commands, "solve"):
            dss.Text.Command(command)
        theirs = dict(zip(dss.Circuit.AllNodeNames(), dss.Circuit.AllBusMagPu(), strict=True))
        return abs(v_pu - [theirs[name] for name in scenario.buses.name])[scenario.buses.watched].max()

    return compare


@pytest.mark.parametrize("setting", [BY_AMPS, BY_KVAR])
@pytest.mark.parametrize("watched", ["line.sw terminal=1", "line.tie terminal=1"])
@pytest.mark.parametrize("opened", ["open line.tie 1", "disable line.tie"])
def test_a_capacitor_reads_what_a_switch_carries_now(apart_pu, setting, watched, opened):
    body = SECTION + TIE + bank(f"element={watched} {setting}")
    assert apart_pu(body, opened, closes(1, "tie"), opens(1, "sw")) < 1e-3


@pytest.mark.parametrize("setting", ["type=current ctratio=1 on=150 off=100", "type=kvar on=900 off=600"])
@pytest.mark.parametrize("source_pu", [0.99, 1.05])
def test_a_capacitor_reads_what_a_regulator_carries_at_its_present_tap(apart_pu, setting, source_pu):
    body = f"{SECTION}edit line.tail bus1=out\n{regulator('mid', 'out')}{bank(f'element=transformer.r {setting}')}"
    assert apart_pu(body, "", source_pu=source_pu) < 1e-3


def test_a_standby_supplys_regulator_regulates_once_it_feeds(apart_pu):
    body = f"{SECTION}new line.tie bus1=end bus2=spare switch=yes\n{regulator('spare', 'far')}"
    assert apart_pu(body, "open line.tie 1", closes(1, "tie"), opens(1, "sw")) < 0.007  # a tap


@pytest.mark.parametrize("beyond", ["", "new line.on phases=1 bus1=tip.3 bus2=lone.3 length=0.01 units=km"])
def test_an_idle_wire_dies_with_the_others(apart_pu, imported, beyond):
    spur = f"""new line.fused phases=2 bus1=far.1.2 bus2=spur.1.2 switch=yes
new line.spur bus1=spur bus2=tip length=3 units=km rmatrix=[.5|.1 .5|.1 .1 .5] xmatrix=[.8|.3 .8|.3 .3 .8]
~ cmatrix=[10|-1 10|-4 -4 10]
new load.tip phases=1 bus1=tip.1 kv=7.2 kw=20
{beyond}
"""
    assert "tip.3" in imported(SECTION + spur).scenario.buses.name
    assert all(apart_pu(SECTION + spur, "", opens(1, switch)) < 1e-3 for switch in ("sw", "fused"))


@pytest.mark.parametrize("ends", ["bus1=mid.1 bus2=far.1", "bus1=sourcebus.2 bus2=end.2"])
def test_a_jumper_on_one_phase_lies_in_a_mesh(imported, ends):
    found = imported(f"{SECTION}new line.jumper phases=1 {ends} switch=yes\nedit line.tail length=1")
    assert any("in a mesh" in note and "line.jumper" in note for note in found.notes)


def test_an_open_delta_bank_makes_no_mesh(imported):
    pump = """new transformer.a phases=1 buses=[far.1 pump.1.2] kvs=[7.2 0.48] kvas=[50 50]
new transformer.b phases=1 buses=[far.2 pump.2.3] kvs=[7.2 0.48] kvas=[50 50]
new load.pump bus1=pump conn=delta kv=0.48 kw=20
"""
    assert imported(SECTION + pump).scenario.circuit["line_switch_name"].tolist() == ["sw"]


@pytest.mark.parametrize("opened", ["open line.tie 1", "open line.tie 2", "disable line.tie"])
def test_the_twin_opens_a_cable_again_where_the_files_have_it_open(imported, opened):
    cable = "new line.tie bus1=end bus2=far r1=0.2 x1=0.1 r0=0.5 x0=0.3 c1=400 c0=400 length=9 units=km\n"
    events = closes(1, "tie"), opens(1, "sw"), opens(2, "tie"), closes(2, "sw")
    scenario = with_events(imported(SECTION + cable, opened, solar=3).scenario, events)
    live, twin = LiveNetwork(scenario), Twin(scenario)
    for tick in (10, 20):
        v_pu = live.at(tick).voltages(*idle(scenario))
        twin.set_switches(live.switchgear.closed)
        np.testing.assert_allclose(v_pu, twin.voltages(*idle(scenario), live.network.steppers), atol=1e-4)


def test_a_radio_that_carries_no_section_restarts_on_a_shared_channel(imported, tmp_path):
    body = f"""edit line.tail bus1=out
{regulator("mid", "out")}
new vsource.other bus1=other basekv=12.47
new line.other bus1=other bus2=apart linecode=wire length=1 units=km
"""
    for bus in ("end", "apart"):
        body += f"new load.{bus} bus1={bus} kv=12.47 kw=90\nnew pvsystem.{bus} bus1={bus} kv=12.47 kva=9 pmpp=8\n"
    crash = {"at_s": 1, "kind": "crash", "devices": ["pvsystem.apart"], "down_s": 1}
    scenario = with_events(replace(imported(body).scenario, duration_s=5), [crash])
    summary = simulate(with_regulators(with_channel(scenario, "fsk150"), "member"), tmp_path / "run", jobs=1)
    assert all(promise["kept"] for promise in summary["promises"].values())


def test_a_feeder_that_is_all_one_island_is_refused_as_that(imported):
    body = "new load.a bus1=end kv=12.47 kw=50\nnew storage.b bus1=end kv=12.47 kwrated=900 kva=900 state=discharging"
    with pytest.raises(InputError, match="only a grid-forming inverter feeds"):
        imported(body, "solve\nopen line.tail 1\nstorage.b.controlmode=gfm\n")


@pytest.mark.parametrize(
    ("loads", "battery", "home_kw"),
    [
        (["end kv=12.47 kw=9"], "end.1 phases=1 kv=7.2", 9),
        (["end kv=12.47 kw=9 conn=delta"], "end.2 phases=1 kv=7.2", 9),
        (["end kv=12.47 kw=9"], "end kv=12.47 conn=delta", 9),
        (["end.1 phases=1 kv=7.2 kw=2"], "end.3 phases=1 kv=7.2", 2),
        (["end.1 phases=1 kv=7.2 kw=2", "end.2 phases=1 kv=7.2 kw=5"], "end.2 phases=1 kv=7.2", 5),
        (["end.1.2 phases=1 conn=delta kv=12.47 kw=2", "end.3 phases=1 kv=7.2 kw=5"], "end.2 phases=1 kv=7.2", 2),
    ],
)
def test_a_home_is_all_the_phases_of_its_service_and_not_its_neighbors(imported, loads, battery, home_kw):
    body = "".join(f"new load.l{at} bus1={load}\n" for at, load in enumerate(loads))
    scenario = imported(f"{body}new storage.b bus1={battery} kwrated=5 kva=6 kwhrated=10").scenario
    assert Homes(scenario).load_kw(np.ones(len(scenario.buses))) == pytest.approx([home_kw], abs=1e-3)


@still_broken("it cannot tell one load from three equal neighbors")
def test_an_earlier_import_has_whole_homes_too(imported):
    scenario = imported("new load.a bus1=end kv=12.47 kw=9\nnew storage.b bus1=end.1 phases=1 kv=7.2").scenario
    del scenario.circuit["rows_of_one_load"]
    (home_kw,) = Homes(scenario).load_kw(np.ones(len(scenario.buses)))
    assert_mended((missing_kw := abs(9 - home_kw)) <= 1e-3, missing_kw)
