"""An import against OpenDSS reading the feeder's own files, with none of fairvolt's code between them."""

import numpy as np
import pytest

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.feeder_script import draw_feeder_script
from fairvolt.opendss.accuracy import compare_with_opendss
from fairvolt.opendss.importer import FleetOrder, import_feeder

LOAD = "new load.end bus1=end kv=12.47 kw=1500 pf=.95\n"
TIE = LOAD + "new line.back bus1=sourcebus bus2=c linecode=wire length=1\nnew line.tie bus1=c bus2=end switch=yes\n"
BANK = LOAD + "new capacitor.c bus1=end kv=12.47 kvar=600\n"
IDLE_BANK = BANK + "new capcontrol.c capacitor=c element=line.trunk type=kvar on=900 off=-900\n"
REGULATOR = """
new (transformer.{0}) buses=[end out] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
new regcontrol.r transformer=({0}) winding=2 vreg=124 band=2 ptratio=60
new loadshape.day npts=3 interval=1 mult=[1 .5 .1]
new load.out bus1=out kv=12.47 kw=1500 pf=.95 daily=day
"""
METERED = """
new load.end bus1=end kv=12.47 xfkva=1000 pf=.95
new energymeter.head line.trunk peakcurrent=[70 70 70]
"""


def original(opendss, path, *commands):
    """It is only ever given scripts that write nothing, or write into the test's own folder."""
    dss = opendss.dss.NewContext()
    dss.Basic.AllowChangeDir(False)
    dss.Basic.AllowEditor(False)
    limits = "set maxiterations=500 maxcontroliter=200 tolerance=1e-7"
    for command in (f'compile "{path}"', limits, *commands, "solve"):
        dss.Text.Command(command)
    return dss


def largest_error_pu(scenario, dss):
    """At any bus that is read against the ground, with the feeder's own inverters giving what they give in `dss`."""
    network, circuit = UnbalancedNetwork(scenario), Circuit.from_arrays(scenario.circuit)
    kw, kvar = np.zeros((2, len(scenario.devices)))
    for row, name in enumerate(scenario.devices.name):
        dss.Circuit.SetActiveElement(name)
        kw[row], kvar[row] = -np.reshape(dss.CktElement.Powers(), (-1, 2)).sum(axis=0)
    ones = np.ones(len(scenario.buses))
    if len(kw):  # the network has come to rest in full sun, and not with these outputs
        network.steppers = circuit.switch_start
    ours_pu = network.voltages(kw, kvar, ones, scenario.source_pu * ones)
    volts = dict(zip(dss.Circuit.AllNodeNames(), dss.Circuit.AllBusVMag(), strict=True))
    rows = np.flatnonzero((circuit.row_nodes[:, 0] >= 0) & (circuit.row_nodes[:, 1] < 0))
    nodes = circuit.row_nodes[rows, 0]
    theirs_pu = (
        [volts[name] for name in circuit.node_name[nodes]] / circuit.node_base_v[nodes] * circuit.row_scale[rows]
    )
    return np.abs(ours_pu[rows] - theirs_pu).max()


def assert_as_written(opendss, path, *commands, within_pu=1e-4):
    found = import_feeder(path, FleetOrder())
    assert largest_error_pu(found.scenario, original(opendss, path, *commands)) < within_pu
    return found


@pytest.mark.parametrize(
    ("body", "after"),
    [
        (TIE + "new recloser.t monitoredobj=line.tie phasetrip=600 groundtrip=300", "open line.tie 1"),
        (TIE + "new fuse.t monitoredobj=line.tie ratedcurrent=900", "open line.tie 1\nsolve"),
        (TIE + "new relay.t monitoredobj=line.tie normal=closed state=open", ""),
        (TIE + "new swtcontrol.t switchedobj=line.tie", "open line.tie 1"),
        (TIE + "new swtcontrol.t switchedobj=line.tie normal=closed", "edit swtcontrol.t action=open\nsolve"),
        (TIE + "new recloser.t monitoredobj=line.tie phasetrip=600 normal=open state=open", "close line.tie 1"),
        (IDLE_BANK, "open capacitor.c 1"),
        (IDLE_BANK, "open capacitor.c 1 2"),
        (IDLE_BANK.replace("capacitor.c", '"capacitor.the bank"').replace("=c ", '="the bank" '), ""),
        (BANK + "new capcontrol.c capacitor=c type=time onsetting=8 offsetting=20", ""),
        (BANK + "new capcontrol.c capacitor=c element=line.trunk type=kvar on=900 off=100", "solve\nset controlm=off"),
        (REGULATOR.format("r"), "solve\nset controlmode=off"),
        (REGULATOR.format("r"), "solve\nbatchedit regcontrol..* enabled=no"),
        (REGULATOR.format("r"), "solve\nregcontrol.r.maxtapchange=0"),
        (REGULATOR.format("r"), "solve loadmult=0.2\nset controlmode=off loadmult=1"),
        (REGULATOR.format("r"), "set controlmode=off\nsolve"),
        (METERED, "solve\nestimate"),
        (LOAD, "set datapath=. loadmult=0.5"),
        (LOAD, "var @kw=300 @it=end @twice=(@kw 2 *)\nedit load.@it kw=@twice\nedit line.tail r1=(@kw 200 /)"),
        (LOAD, "edit load.end kw=700!from file=survey.xls\n~ pf=.9//so it says"),
        (LOAD, "e load.end 3 end 12.47 800 .9\nselect line.tail\nlen=2\nline.trunk.len=(3 2 /)"),
    ],
)
def test_the_state_is_that_in_which_the_script_ends(opendss, master, body, after):
    assert_as_written(opendss, master(body, after))


GROWING = LOAD + "new growthshape.g npts=2 year=[1 4] mult=[1.2 1.1]\nedit load.end growth=g\n"
STARS = "new load.one bus1=end.1 phases=1 kv=7.2 kw=500\nnew load.star bus1=end.1.2.3.4 kv=12.47 kw=1500 model=2\n"


@pytest.mark.parametrize(
    ("body", "after"),
    [
        (LOAD, "set loadmodel=admittance loadmult=0.5"),
        (LOAD + "edit load.end model=7\nnew generator.g bus1=end kv=12.47 kw=700 pf=.9", "set loadmodel=admittance"),
        (LOAD, "set year=5 %growth=10"),
        (GROWING, "set year=5"),
        (METERED, "set year=9"),
        (LOAD + "edit load.end status=fixed", "set year=9 loadmult=0.5"),
        (LOAD + "edit load.end model=6", "set year=9 loadmult=0.5"),
        (STARS, ""),
        (STARS + "new generator.g bus1=end.1.2.3.4 kv=12.47 kw=300 model=2", ""),
        (STARS + "new line.n phases=1 bus1=end.4 bus2=rod.1\nnew reactor.rod bus1=rod.1 phases=1 r=5 x=0", ""),
        (STARS + "edit load.star rneut=0", ""),
        (LOAD + "new load.s bus1=end.1.4 phases=1 kv=7.2 kw=500 rneut=0", ""),
        (LOAD + "new generator.g bus1=end kv=12.47 kw=700", "open generator.g 1"),
        (LOAD + "new load.up bus1=mid kv=12.47 kw=500\nnew isource.i bus1=end amps=20", "open line.tail 1"),
        (STARS + "new load.twin bus1=mid.3.1.2.7 kv=12.47 kw=900 model=2 rneut=50", ""),
        (STARS + "new reactor.earth bus1=end.4 phases=1 r=20 x=5", ""),
        (LOAD + "edit load.end phases=1 kv=7.2 kw=300 bus1=end.1.4\nnew reactor.earth bus1=end.4 phases=1 r=2 x=1", ""),
    ],
)
def test_loads_draw_as_their_model_growth_neutral_and_switch_say(opendss, master, body, after):
    found = assert_as_written(opendss, master(body, after))
    assert compare_with_opendss(found.scenario)[0].error_pu < 1e-4


# OpenDSS goes on injecting an open load's last current, or whatever its memory held. An impedance injects none.
NO_LAST_CURRENT = "edit load.end model=2\nsolve\nedit load.end model=1\n"


@pytest.mark.parametrize(
    ("body", "after"),
    [
        (STARS + LOAD, "open load.end 1"),
        (LOAD, "open load.end 1 2"),
        (LOAD, "set year=19\nopen load.end 1 1"),
        (LOAD, "open load.end 1 1\nopen load.end 1 3"),
    ],
)
def test_an_open_load_is_an_impedance_on_the_phases_that_remain(opendss, master, body, after):
    scenario = import_feeder(master(body, after), FleetOrder()).scenario
    assert compare_with_opendss(scenario)[0].error_pu < 1e-4
    assert largest_error_pu(scenario, original(opendss, master(body, NO_LAST_CURRENT + after))) < 1e-4


GENERATOR = LOAD + "new generator.g bus1=end kv=12.47 kw=700 pf=1 maxkvar=500 minkvar=-500 model={}\n"


@pytest.mark.parametrize("after", ["set loadmodel=admittance", "solve mode=di"])
@pytest.mark.parametrize("model", [1, 3, 6, "3 conn=delta pf=-0.9", "3 status=fixed", "3 kw=0"])
def test_a_solution_by_admittances_is_as_written(opendss, master, model, after):
    assert_as_written(opendss, master("set genmult=0.5 loadmult=0.7\n" + GENERATOR.format(model), after))


def test_a_direct_solution_before_a_snapshot_changes_no_load(opendss, master):
    assert_as_written(opendss, master(LOAD, "solve mode=direct\nset mode=snapshot"))


def test_a_direct_solution_moves_no_tap(opendss, master):
    assert_as_written(opendss, master(REGULATOR.format("t"), "set mode=direct"))


def test_a_new_circuit_forgets_the_direct_mode(opendss, master):
    path = master(LOAD)
    path.write_text(f"new circuit.earlier\nset mode=direct\nclear\n{path.read_text()}")
    assert_as_written(opendss, path)


def test_a_floating_star_at_constant_power_is_close(opendss, master):
    assert_as_written(opendss, master(STARS + "edit load.star model=1"), within_pu=0.001)


@pytest.mark.parametrize("beside", ["", "new load.home bus1=end.2 phases=1 kv=7.2 kw=30"])
def test_delta_loads_feed_a_phase_back_behind_a_blown_fuse(opendss, master, beside):
    assert_as_written(opendss, master(LOAD + "edit load.end conn=delta\n" + beside, "open line.tail 2 2"))


def test_an_inverter_that_is_opened_is_no_device(imported):
    roofs = "".join(f"new pvsystem.{name} bus1=end kv=12.47 kva=900 pmpp=900\n" for name in ("on", "off"))
    assert list(imported(LOAD + roofs, "open pvsystem.off 1").scenario.devices.name) == ["pvsystem.on"]


@pytest.mark.parametrize(
    ("body", "after", "message"),
    [
        (LOAD + "edit load.end conn=delta", "open load.end 1 2", "load.end is open on only some of its conductors"),
        (
            LOAD + "".join(f"new load.s{n} bus1=end.{n}.4 phases=1 kv=7.2 kw=400 model=2\n" for n in (1, 2, 3)),
            "",
            "load.s1 carries current through end.4",
        ),
    ],
)
def test_a_load_that_cannot_be_modelled_is_refused_and_not_left_out(imported, body, after, message):
    with pytest.raises(InputError, match=message):
        imported(body, after)


def test_a_year_needs_the_file_of_a_growth_shape(imported):
    body = LOAD + "new growthshape.g npts=2 csvfile=growth.csv\nedit load.end growth=g\n"
    assert imported(body).load_kw == pytest.approx(1500)
    with pytest.raises(InputError, match=r"GrowthShapes need their files\. Not found: growth\.csv"):
        imported(body, "set year=3")


def test_taps_that_are_locked_after_a_series_are_its_last(opendss, master):
    path = master(REGULATOR.format("r"), "solve mode=daily number=3\nset controlmode=off")
    assert_as_written(opendss, path, "set mode=snapshot")


def test_a_switch_that_is_opened_in_a_series_stays_open(opendss, master):
    body = REGULATOR.format("r") + TIE + "new recloser.t monitoredobj=line.tie phasetrip=600 groundtrip=300"
    for lock in ("", "disable regcontrol.r"):
        path = master(body, f"set mode=daily number=1\nopen line.tie 1\nsolve\n{lock}")
        assert_as_written(opendss, path, "set mode=snapshot", "open line.tie 1")


def test_a_solution_that_cannot_be_had_gets_a_message(imported):
    with pytest.raises(InputError, match=r"line 1: OpenDSS says: .* create a new circuit"):
        imported("solve\nnew circuit.late")
    body = REGULATOR.format("r").replace("[1 .5 .1]", "(file=absent.csv)")
    with pytest.raises(InputError, match=r"needs the file 'absent\.csv'"):
        imported(body, "solve mode=daily\nset controlmode=off")


def test_a_harmonic_study_does_not_stop_the_import(imported):
    found = imported("new circuit.h basekv=12.47\nnew load.a bus1=sourcebus kw=900\nsolve\nsolve mode=harmonics")
    assert found.load_kw == pytest.approx(900)
    assert any("solve mode=harmonics" in note for note in found.notes)


@pytest.mark.parametrize("name", ["hill reg", "a=b", 'the "old" one', "Über"])
def test_a_regulator_acts_whatever_its_name(opendss, master, name):
    path = master(REGULATOR.format(name))
    scenario = import_feeder(path, FleetOrder()).scenario
    ones, nothing = np.ones(len(scenario.buses)), np.empty(0)
    v_pu = UnbalancedNetwork(scenario).at_rest(nothing, nothing, 0.1 * ones, scenario.source_pu * ones).v_pu
    assert v_pu[list(scenario.buses.name).index("out.1")] == pytest.approx(124 / 120, abs=1 / 120)


@pytest.mark.parametrize("move", ["compile future/nothing.dss", "cd future", "set datapath=future"])
def test_files_come_from_the_folder_that_the_script_has_moved_to(opendss, master, move):
    path = master(f"{move}\nredirect loads.dss\n")
    (path.parent / "future").mkdir()
    (path.parent / "future" / "nothing.dss").write_text("")
    (path.parent / "future" / "loads.dss").write_text(LOAD)
    (path.parent / "loads.dss").write_text(LOAD.replace("1500", "100"))
    assert import_feeder(path, FleetOrder()).load_kw == pytest.approx(1500)


def test_a_file_is_not_taken_from_a_folder_that_the_script_has_left(master):
    path = master("redirect old/nothing.dss\nredirect loads.dss\n")
    (path.parent / "old").mkdir()
    (path.parent / "old" / "nothing.dss").write_text("")
    (path.parent / "old" / "loads.dss").write_text(LOAD)
    with pytest.raises(InputError, match=r"there is no file 'loads\.dss'"):
        import_feeder(path, FleetOrder())


def test_a_variable_can_name_a_file(opendss, master):
    path = master("var @loads=loads.dss\nredirect @loads\n")
    (path.parent / "loads.dss").write_text(LOAD)
    assert_as_written(opendss, path)


@pytest.mark.parametrize("after", ["", "set maxcontroliter=200\nsolve", "set maxcontroliter=200\nsolve\ndisable invc"])
def test_a_limit_that_an_invcontrol_set_raises_no_false_alarm(imported, after):
    body = """
        new load.a bus1=end kv=12.47 kw=300
        new pvsystem.farm bus1=end kv=12.47 kva=2200 pmpp=2000 kvarmax=500
        new storage.cell bus1=mid kv=12.47 kva=300 kwrated=250 kwhrated=900
        new xycurve.vw npts=3 xarray=[1 1.05 1.1] yarray=[1 1 0]
        new invcontrol.vw mode=voltwatt voltwatt_curve=vw
    """
    scenario = imported(body, after.replace("invc", "invcontrol.vw")).scenario
    assert max(case.error_pu for case in compare_with_opendss(scenario)) < 1e-4


@pytest.mark.parametrize(
    ("wires", "normal_a"),
    [("geometry=arm", 400), ("spacing=arm wires=[acsr]", 400), ("geometry=arm normamps=0", None)],
)
def test_a_line_of_unrated_wires_has_the_default_rating(imported, wires, normal_a):
    found = imported(f"""
        new wiredata.acsr gmrac=0.0244 diam=0.721 rac=0.306 runits=mi radunits=in gmrunits=ft
        new linegeometry.arm nconds=1 nphases=1 cond=1 wire=acsr x=0 h=28 units=ft
        new linespacing.arm nconds=1 nphases=1 x=[0] h=[28]
        new line.spur phases=1 bus1=sourcebus.1 bus2=x.1 {wires} length=0.1 units=km
        new load.x phases=1 bus1=x.1 kv=7.2 kw=720 pf=1
    """)
    network, ones, nothing = UnbalancedNetwork(found.scenario), np.ones(len(found.scenario.buses)), np.empty(0)
    loading = dict(zip(network.equipment.name, network.stress(nothing, nothing, ones, ones).loading, strict=True))
    assert loading.get("line.spur") == (normal_a and pytest.approx(100 / normal_a, rel=0.02))
    assert any("rating" in note and "line.spur" in note for note in found.notes)


@pytest.mark.parametrize(
    "name",
    [
        "ieee34/ieee34Mod1.dss",
        "ieee123/IEEE123Master.dss",
        "ieee8500/Run.dss",
        "ieee8500/Master-unbal.dss",
        "epri-j1/Master_withPV.dss",
        "epri-j1/Master_noPV.dss",
        "epri-ckt7/Master_ckt7.dss",
    ],
)
def test_the_public_feeders_import_as_written(opendss, shared, name):
    assert_as_written(opendss, shared / "feeders" / name, within_pu=0.001)


def test_the_campaigns_feeders_import_as_written(opendss, master):
    for seed in range(1, 31):
        assert_as_written(opendss, master(draw_feeder_script(Dice(seed, "feeder", [])).text), within_pu=0.001)


@pytest.mark.parametrize("solve", ["solve snap", "Solve All"])
def test_a_stray_word_after_solve_is_passed_over(imported, solve):
    assert imported(LOAD, f"{solve} loadmult=0.5").load_kw == pytest.approx(750)


@pytest.mark.parametrize(
    ("taps", "control"),
    [
        ("mintap=.9 maxtap=1.1 numtaps=5", "vreg=140 band=6"),
        ("mintap=.9 maxtap=1.1 numtaps=5", "vreg=100 band=6"),
        ("mintap=.95 maxtap=1.05 numtaps=4 tap=1.04", "band=20"),
        ("mintap=.95 maxtap=1.05 numtaps=4 tap=0.96", "vreg=140"),
        ("mintap=.95 maxtap=1.05 numtaps=4 tap=0.96", "vreg=118 band=4"),
    ],
)
def test_taps_need_not_lie_whole_steps_from_neutral(opendss, master, taps, control):
    edits = f"edit transformer.r wdg=2 {taps}\nedit regcontrol.r {control}\n"
    assert_as_written(opendss, master(REGULATOR.format("r") + edits))


@pytest.mark.parametrize(("tap", "control"), [(1.15, "vreg=130 band=40"), (1.104, "vreg=150"), (0.85, "vreg=90")])
def test_a_tap_that_rests_outside_its_own_range_is_refused(opendss, master, tap, control):
    script = REGULATOR.format("r") + f"edit transformer.r wdg=2 tap={tap}\nedit regcontrol.r {control}\n"
    with pytest.raises(InputError, match=rf"transformer.r, {tap}, is outside its mintap and maxtap \(0.9 to 1.1\)"):
        import_feeder(master(script), FleetOrder())
    for remedy in ("edit transformer.r wdg=2 mintap=0.8 maxtap=1.2 numtaps=64", "disable regcontrol.r"):
        assert_as_written(opendss, master(script + remedy))


@pytest.mark.parametrize("tap", [1.15, 1.104, 0.85])
@pytest.mark.parametrize("edit", ["", "edit regcontrol.r maxtapchange=0", "set controlmode=off"])
def test_one_that_steps_into_it_or_is_locked_imports_as_written(opendss, master, tap, edit):
    assert_as_written(opendss, master(REGULATOR.format("r") + f"edit transformer.r wdg=2 tap={tap}\n{edit}"))


@pytest.mark.parametrize("fault", ["", "new fault.f bus1=end.1 r=5\n"])
@pytest.mark.parametrize("study", ["solve mode=faultstudy", "set mode=f", "solve mode=F\nnew fault.g bus1=end.2 r=9"])
def test_a_fault_study_takes_the_faults_away(opendss, master, fault, study):
    assert_as_written(opendss, master(LOAD + fault, f"solve\n{study}\nset mode=snap\n"))
