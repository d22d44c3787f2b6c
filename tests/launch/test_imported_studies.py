"""Studies on a small feeder from OpenDSS, whose regulator is set too high."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.interrupted_runs import stopped_at_every_piece

import fairvolt
from fairvolt.grid.network import build_network
from fairvolt.launch.alternatives import rows_of
from fairvolt.launch.hosting import settling
from fairvolt.launch.hosting.fleet import as_case
from fairvolt.launch.hosting.limits import Limits
from fairvolt.launch.hosting.trial import try_fleet
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.overrides import with_overrides
from fairvolt.simulation.parts import cut_into_parts

FEEDER = """
new circuit.test basekv=12.47 pu=1.02 mvasc3=200 mvasc1=210
new line.trunk bus1=sourcebus bus2=end r1=4.8 x1=4 r0=8.8 x0=12
new transformer.reg phases=1 buses=[end.1 out.1] kvs=[7.2 7.2] kvas=[600 600] xhl=0.1
new regcontrol.reg transformer=reg winding=2 vreg=128 band=3 ptratio=60 delay=1 tapdelay=0.5
new line.tail phases=1 bus1=out.1 bus2=far.1 r1=1 x1=1 r0=1 x0=1
new load.far bus1=far.1 phases=1 kv=7.2 kw=100 pf=.95
new pvsystem.roof bus1=far.1 phases=1 kv=7.2 kva=56 pmpp=50
set voltagebases=[12.47]
calcvoltagebases
"""


@pytest.fixture(scope="module")
def feeder(tmp_path_factory):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    from fairvolt.opendss.importer import FleetOrder, import_feeder

    (master := tmp_path_factory.mktemp("feeder") / "master.dss").write_text(FEEDER)
    return replace(import_feeder(master, FleetOrder()).scenario, duration_s=12)


@pytest.fixture(autouse=True)
def soon_settled(monkeypatch):
    monkeypatch.setattr(settling, "QUIET_S", 10)


def with_regulator(feeder, **settings):
    return with_overrides(feeder, [{"element": "reg", **settings}])


def test_compare_has_rows_with_the_advised_settings_and_says_that_they_win(feeder, tmp_path):
    table = fairvolt.compare(feeder, tmp_path, rules=["none", "central"], jobs=2)
    assert list(table.index) == ["none", "central", "none+advised", "central+advised", "none+member"]
    assert (table.recovery_s["none"], table.recovery_s["none+advised"]) == (12, 0)
    assert "A cheap fix wins" in (tmp_path / "compare.html").read_text()


def test_hosting_leads_with_loading_and_shows_what_the_answer_by_voltage_overloads(feeder, tmp_path):
    table = fairvolt.hosting(feeder, tmp_path, rules=["none"], regulators="advised", loading=0.2, cases=1, jobs=2)
    with_loading, by_voltage = table.itertuples()
    assert (with_loading.basis, with_loading.binds) == ("with loading", "loading")
    assert with_loading.highest_loading <= 0.2 < by_voltage.highest_loading
    page = (tmp_path / "hosting.html").read_text()
    assert f"The most that the feeder takes on those inverters is {with_loading.hosting_kw:,.0f} kW" in page
    assert page.index("Within every limit") < page.index("By voltage alone")
    assert f">{by_voltage.highest_loading:.0%}<" in page
    assert fairvolt.load(tmp_path / "at-capacity/none").overrides


def test_a_trial_waits_for_a_regulator_that_is_counting_down(feeder):
    """The source sags, and only after 40 s does the regulator undo that."""
    slow = with_regulator(feeder, target_v=122, delay_s=40)
    figures = try_fleet(with_events(slow, [{"at_s": 1, "kind": "source", "to": 0.99}]), "none", Limits(), None)
    assert figures.tap_operations > 0 and figures.settled_s >= 50


def test_the_cases_rest_the_taps_at_both_ends_of_their_band(feeder):
    feeder = with_regulator(feeder, target_v=122)
    from_above, from_below = (build_network(as_case(feeder, None, 50, case)) for case in (1, 2))
    assert from_above.steppers[0] > from_below.steppers[0]
    everywhere = np.ones(len(feeder.buses))
    for network in (from_above, from_below):
        rest = network.at_rest(feeder.devices.kw, np.zeros(1), everywhere, feeder.source_pu * everywhere)
        assert rest.steppers[0] == network.steppers[0]


def test_taps_carry_over_into_a_part(feeder, tmp_path, monkeypatch):
    """The source sags early on. The regulator waits longer than a part warms up, so it could not catch up in one."""
    for name, seconds in (("parts.WARM_UP_S", 15), ("parts.OVERLAP_S", 12), ("scouting.EVERY_S", 80)):
        monkeypatch.setattr(f"fairvolt.simulation.{name}", seconds)
    slow = with_regulator(replace(feeder, duration_s=180), target_v=122, delay_s=20)
    sagging = with_events(slow, [{"at_s": 1, "kind": "source", "to": 0.98}])
    serial, cut = (fairvolt.simulate(sagging, control="none", jobs=1, parts=count) for count in (1, 2))
    assert cut.summary["tap_operations"] == serial.summary["tap_operations"] > 1
    assert cut.summary["parts"]["tap_gap_most"] == 0
    assert cut.summary["losses_kwh"] == pytest.approx(serial.summary["losses_kwh"], rel=1e-3)
    assert cut.summary["loading"]["transformers"] == serial.summary["loading"]["transformers"]


@pytest.mark.parametrize("regulators", ["own", "member"])
def test_a_run_with_regulators_goes_on_to_the_very_same_record(feeder, tmp_path, monkeypatch, regulators):
    slow = with_regulator(replace(feeder, duration_s=45), target_v=122, delay_s=12)
    sagging = with_events(slow, [{"at_s": 1, "kind": "source", "to": 0.93}])
    whole, stopped, stops = stopped_at_every_piece(monkeypatch, tmp_path, sagging, regulators=regulators)
    assert stops == 4 and stopped == whole and whole["summary.json"]["tap_operations"]


def test_a_row_with_members_says_so_also_where_the_scenario_has_them(feeder):
    """Or "it holds under none" would hide what has to be bought."""
    names = {row.regulators: row.name for row in rows_of(with_regulators(feeder, "member"), ["none"])}
    assert (names["own"], names["member"]) == ("none", "none+member")


def test_a_day_with_regulators_is_cut_only_on_request(feeder):
    day = replace(feeder, duration_s=50_400)
    assert len(cut_into_parts(day, "light", None)) == 1
    assert len(cut_into_parts(with_regulators(day, "member"), "light", None)) == 1
    assert len(cut_into_parts(day, "light", 28)) == 28
