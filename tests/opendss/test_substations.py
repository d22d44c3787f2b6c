"""A roof spills no sun for a bus of another source or substation, and the audit sees it if one did."""

import re
from dataclasses import replace

import pytest
from known_faults import assert_kept

import fairvolt
from fairvolt.audit.check import check
from fairvolt.cli import main
from fairvolt.opendss.zoning import with_zones_split_at_regulators
from fairvolt.scenario.links import default_links
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.simulate import simulate

SOURCES = "new circuit.c bus1=hill basekv=12.47 pu=1.04\nnew vsource.vale bus1=vale basekv=12.47 pu=1\n"
ONE_BUS = "new circuit.c bus1=hill basekv=12.47 pu=1.02\nnew line.bay bus1=hill bus2=vale switch=y\n"
BUSBAR = """new circuit.c bus1=grid basekv=69
new transformer.t buses=[grid bar] conns=[delta wye] kvs=[69 12.47] kvas=[2e4 2e4]
new regcontrol.t transformer=t winding=2 vreg=123 ptratio=60
new line.hill bus1=bar bus2=hill switch=y
new line.vale bus1=bar bus2=vale switch=y
"""
TWO_SECONDARIES = """new circuit.c bus1=grid basekv=69
new transformer.t windings=3 buses=[grid hill vale] conns=[delta wye wye] kvs=[69 12.47 12.47] kvas=[2e4 2e4 2e4]
~ xhl=8 xht=8 xlt=15.5 taps=[1 1.04 1]
"""
TRUNK = "new line.trunk bus1=low bus2=bar r1=2 x1=2 r0=3 x0=3\n"
TIE = "new line.tie bus1=hill2 bus2=vale2 switch=y\n"


def substations(kv, ohm=0.2):
    return f"new circuit.c bus1=grid basekv={kv}\nnew line.in bus1=grid bus2=yard r1={ohm} x1={ohm}\n" + "".join(
        f"new transformer.{name} buses=[yard {name}] conns=[delta wye] kvs=[{kv} 12.47] kvas=[9e3 9e3] taps=[1 {tap}]\n"
        for name, tap in (("hill", 1.04), ("vale", 1))
    )


def feeders(head, more=""):
    """Hill is far over the band at noon, and vale well inside it."""
    lines = []
    for name, kw in (("hill", 300), ("vale", 100)):
        for above, bus in ((name, f"{name}1"), (f"{name}1", f"{name}2")):
            lines.append(f"new line.{bus} bus1={above} bus2={bus} r1=5 x1=1 r0=6 x0=3")
            for phase in "123":
                lines.append(f"new pvsystem.{bus}_{phase} bus1={bus}.{phase} phases=1 kv=7.2 pmpp={kw} kva={1.12 * kw}")
    return head + "\n".join(lines) + f"\n{more}set voltagebases=[69 33 12.47]\ncalcv\n"


def by_phase_alone(scenario):
    """As 3a68a72 imported it."""
    zone = 0 * scenario.devices.zone + ["ABC".index(phase) for phase in scenario.buses.feeder[scenario.devices.bus]]
    devices = replace(scenario.devices, zone=zone)
    links = default_links(scenario.buses, devices)
    return replace(scenario, devices=devices, zones=tuple("ABC"), links=links, duration_s=45.0)


@pytest.mark.parametrize(
    ("script", "zones"),
    [
        pytest.param(feeders(SOURCES), 6, id="two sources"),
        pytest.param(feeders(SOURCES, TIE + "open line.tie 2\n"), 6, id="an open tie"),
        pytest.param(feeders(SOURCES, TIE + "~ r1=1e12 r0=1e12\n"), 6, id="a tie of huge impedance"),
        pytest.param(feeders(SOURCES, TIE), 3, id="a closed tie"),
        pytest.param(feeders(substations(69)), 6, id="two substations of one source"),
        pytest.param(feeders(substations(33)), 6, id="at 33 kV"),
        pytest.param(feeders(substations(69), TIE), 3, id="substations with a closed tie"),
        pytest.param(feeders(BUSBAR), 6, id="two feeders of one busbar"),
        pytest.param(feeders(BUSBAR, TIE), 3, id="a closed ring"),
        pytest.param(feeders(BUSBAR.replace("grid bar", "grid low"), TRUNK), 3, id="two branches of one feeder"),
        pytest.param(feeders(TWO_SECONDARIES), 6, id="two secondaries of one transformer"),
        pytest.param(feeders(TWO_SECONDARIES.replace("15.5", "2")), 3, id="closely coupled ones"),
        pytest.param(feeders(TWO_SECONDARIES, TIE), 3, id="tied ones"),
        pytest.param(feeders(ONE_BUS, "edit vsource.source r1=0.1 x1=2 r0=1 x0=3\n"), 6, id="a stiff source"),
        pytest.param(feeders(ONE_BUS, "edit vsource.source r1=1 x1=2 r0=1 x0=3\n"), 3, id="a weak source"),
        pytest.param(feeders(substations(33, ohm=40)), 3, id="substations on one weak line"),
    ],
)
def test_zones_end_where_devices_stop_moving_each_other(imported, tmp_path, script, zones):
    write_scenario(scenario := imported(script).scenario, tmp_path / "reversed")
    header, *rows = (buses := tmp_path / "reversed/buses.csv").read_text().splitlines()
    buses.write_text("\n".join([header, *rows[::-1]]))
    for each in (scenario, with_zones_split_at_regulators(scenario), fairvolt.load(buses.parent)):
        assert len(set(each.zones)) == len(set(each.devices.zone)) == zones


@pytest.mark.parametrize("head", [SOURCES, substations(69)], ids=["sources", "substations"])
def test_the_audit_finds_a_spill_for_another_substation(imported, tmp_path, head):
    simulate(by_phase_alone(imported(feeders(head)).scenario), tmp_path / "run", jobs=1)
    harm = check(tmp_path / "run", jobs=1)["promises"]["harm"]
    assert not harm["kept"]
    assert {breach["rule"] for breach in harm["breaches"]} == {"needless curtailment"}


@pytest.mark.parametrize("from_files", [True, False])
def test_a_zone_that_was_written_across_sources_spills_only_where_it_helps(imported, tmp_path, from_files):
    scenario = by_phase_alone(imported(feeders(SOURCES)).scenario)
    write_scenario(scenario, tmp_path / "old")
    run = fairvolt.simulate(tmp_path / "old" if from_files else scenario, tmp_path / "run", jobs=1)
    accounts = run.accounts()
    lost_kwh = accounts.curtailed_kwh.groupby(accounts.bus.str[:4]).sum()
    assert lost_kwh["hill"] > 1
    assert lost_kwh["vale"] == pytest.approx(0, abs=1e-3)
    assert all(promise["kept"] for promise in run.summary["promises"].values())


@pytest.mark.parametrize("head", [ONE_BUS, BUSBAR, TWO_SECONDARIES], ids=["source", "busbar", "secondaries"])
def test_no_sun_is_spilled_for_another_feeder_that_it_hardly_moves(imported, tmp_path, head):
    run = fairvolt.simulate(replace(imported(feeders(head)).scenario, duration_s=45.0), tmp_path / "run", jobs=1)
    assert_kept(run.summary)
    vale = run.accounts().query("bus.str.startswith('vale')")
    assert vale.curtailed_kwh.sum() == pytest.approx(0, abs=1e-3)


def test_a_member_regulator_holds_every_feeder_of_its_busbar(imported, tmp_path):
    script = feeders(BUSBAR, "batchedit line.(hill|vale)\\d r1=2 r0=3\n")
    scenario = replace(with_regulators(imported(script).scenario, "member"), duration_s=90.0)
    assert len(set(scenario.zones) & {"A@hill", "A@vale"}) == 2
    assert_kept(fairvolt.simulate(scenario, tmp_path / "run", jobs=1).summary)


def test_empty_zones_are_those_of_the_import_and_validate_tells_of_it(master, tmp_path, capsys):
    out = tmp_path / "out"
    assert main(["import", str(master(feeders(SOURCES))), "--out", str(out)]) == 0
    assert "split by source" not in capsys.readouterr().err
    (out / "devices.csv").write_text(re.sub(r"[ABC]@\w+", "", (out / "devices.csv").read_text()))
    assert set(load_scenario(out).zones) == {f"{phase}@{name}" for phase in "ABC" for name in ("hill", "vale")}
    main(["validate", str(out)])
    assert "split by source: zone 'A'" in "".join(capsys.readouterr())
