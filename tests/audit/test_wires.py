"""Control keeps no line or transformer overloaded, and a device that its wires hold back is at its limit."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.audits.runs import audit, broken, first_breach, judge, play, state, steps

import fairvolt
from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.table import lines
from fairvolt.audit.stream.stretch import cut
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.opendss.twin import Twin
from fairvolt.record.rolling import LEAD_IN_TICKS
from fairvolt.table import Reach
from fairvolt.units import SENSOR, SOLAR
from fairvolt.web.standing import standing_for_page

FEEDER = """
new circuit.test basekv=12.47 pu=1.0 mvasc3=2000 mvasc1=2000
new line.trunk phases=1 bus1=sourcebus.1 bus2=pole.1 r1=1 x1=1 r0=1 x0=1 length=0.1
new transformer.pole phases=1 buses=[pole.1 street.1] kvs=[7.2 0.24] kvas=[20 20] xhl=1 %loadloss=0.5 normhkva={kva}
new load.street bus1=street.1 phases=1 kv=0.24 kw=0.01
new pvsystem.first bus1=street.1 phases=1 kv=0.24 pmpp=10 kva=11.2
new pvsystem.second bus1=street.1 phases=1 kv=0.24 pmpp=10 kva=11.2
new line.lane phases=1 bus1=pole.1 bus2=farm.1 r1=1 x1=1 r0=1 x0=1 length={lane}
new load.farm bus1=farm.1 phases=1 kv=7.2 kw=1
new pvsystem.farm bus1=farm.1 phases=1 kv=7.2 pmpp=100 kva=112
set voltagebases=[12.47 0.4157]
calcvoltagebases
"""


@pytest.fixture
def street(tmp_path):
    """Two roofs give 20 kW through a transformer of this rating, and 22.3 kVA with all their vars."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")

    def build(kva, duration_s, lane=0.1):
        (tmp_path / "master.dss").write_text(FEEDER.format(kva=kva, lane=lane))
        scenario = import_feeder(tmp_path / "master.dss", FleetOrder(solar=0, batteries=0)).scenario
        assert [name.partition(".")[2] for name in scenario.devices.name] == ["first", "second", "farm"]
        links = np.array([(0, 1), (1, 2)], scenario.links.dtype)
        return replace(scenario, events=(), duration_s=duration_s, solar=1.0, load=1.0, links=links)

    return build


def test_an_overload_of_150_seconds_is_harm_and_opendss_agrees(street):
    block = play(scenario := street(21, 160), ratio=steps((0, -1)))
    summary, twin, every_bus = judge(scenario, block), Twin(scenario), np.ones(len(scenario.buses))
    breach = first_breach(summary, "harm")
    assert (breach["rule"], breach["devices"]) == ("overloaded", ["transformer.pole"]) and 150 < breach["t_s"] < 153
    loadings = []
    for kvar in (0 * block.q_kvar[-1], block.q_kvar[-1]):
        twin.voltages(block.p_kw[-1], kvar, every_bus, every_bus, block.steppers[-1])
        loadings.append(twin.loading("transformer.pole"))
    assert f"now at {loadings[1]:.0%}, against {loadings[0]:.0%} with no control" in breach["detail"]
    assert summary["substation_peak_kvar"] == pytest.approx(-twin.feeder.dss.Circuit.TotalPower()[1], rel=1e-3)
    assert summary["overloaded_by_control"] == 1 and "control overloaded 1, the highest" in "".join(lines(summary))


def test_voltage_comes_first_for_those_150_seconds(street):
    summary = audit(street(21, 160), ratio=steps((0, -1), (148, 0)))
    assert (state(summary, "harm"), summary["overloaded_by_control"]) == ("kept", 1)


@pytest.mark.parametrize(("break_s", "rules"), [(1, {"overloaded"}), (5, set())])
def test_a_moment_under_its_rating_ends_no_overload(street, break_s, rules):
    world = street(21, 160)
    world = replace(world, devices=replace(world.devices, ramp_kw_s=world.devices.kva))
    assert broken(audit(world, ratio=steps((0, -1), (80, 0), (80 + break_s, -1))), "harm") == rules


@pytest.mark.parametrize(("ratio", "rules"), [(-0.3, set()), (-0.45, {"overloaded"})])
def test_one_that_is_overloaded_anyway_may_carry_two_points_more(street, ratio, rules):
    assert broken(audit(street(18, 155), ratio=steps((0, ratio))), "harm") == rules


@pytest.mark.parametrize(
    ("kva", "ratios", "rules"),
    [
        (24, [-0.3, -0.3, -1], set()),
        (25.5, [-0.3, -0.3, -1], {"unfair"}),  # all of their vars would take it to 88%
        (24, [-0.3, -0.5, -1], {"unfair"}),
        (21, [-1, -1, -0.3], {"unfair"}),  # the farm is not behind it
    ],
)
def test_those_behind_a_full_element_give_up_equal_shares(street, kva, ratios, rules):
    assert broken(audit(street(kva, 35), ratio=steps((0, ratios))), "fairness") == rules


@pytest.mark.parametrize(("kva", "rules"), [(21, set()), (40, {"not at limit"})])
def test_they_are_at_their_limit_for_a_bus_that_is_out_of_band(street, kva, rules):
    scenario = replace(street(kva / 2.2, 20, lane=60), solar=0.0, load=100.0)
    assert broken(audit(scenario, ratio=steps((0, [0.5, 0.5, 2]))), "voltage") == rules


@still_broken("wires excuse a bus even while voltage still comes first")
def test_wires_excuse_no_bus_in_the_first_150_seconds(street):
    scenario = replace(street(21 / 2.2, 20, lane=60), solar=0.0, load=100.0)
    assert_mended(broken(audit(scenario, ratio=steps((0, [0.5, 0.5, 2]))), "voltage"), 1)


@pytest.mark.parametrize(("kva", "vars_given", "is_excused"), [(19.5, 0.5, True), (18.2, 0, True), (40, 0.5, False)])
def test_where_all_are_behind_a_full_element_their_spill_shows_the_ratio(
    street, monkeypatch, kva, vars_given, is_excused
):
    """Each gives up all the sun that it may, and less than its vars. The bus stays high."""
    world, power = street(kva, 35), Reach.power
    devices = replace(world.devices, kva=world.devices.kva * [1, 1, 0], kw=world.devices.kw * [1, 1, 0])
    devices = replace(devices, kind=np.array([SOLAR, SOLAR, SENSOR], devices.kind.dtype))
    world = replace(world, devices=devices, source_pu=1.05, inverters=replace(world.inverters, most_spill=0.1))
    monkeypatch.setattr(Reach, "power", lambda table, u: (power(table, u)[0], vars_given * power(table, u)[1]))
    summary = audit(world, ratio=steps((0, -1.1)))
    assert (not broken(summary, "fairness"), not broken(summary, "voltage")) == (is_excused, is_excused)


def test_a_comparison_and_a_report_show_what_control_does_to_the_wires(street, tmp_path):
    scenario = replace(street(21, 15, lane=30), source_pu=1.02)
    table = fairvolt.compare(scenario, tmp_path / "out", rules=["none", "corridor"], regulators="own", jobs=1)
    assert table.overloaded_by_control.tolist() == [0, 1]
    assert table.losses_kwh["corridor"] > table.losses_kwh["none"] > 0
    assert table.substation_kvar["corridor"] > table.substation_kvar["none"] + 10
    assert "overloads" in (tmp_path / "out/compare.html").read_text()
    figures = dict(standing_for_page(fairvolt.simulate(scenario, jobs=1).summary)["figures"])
    assert {"losses", "substation", "loading", "no control"} <= figures.keys()


def test_an_overload_is_timed_across_the_seam_of_a_record_that_rolls(street):
    """The later auditor's lead-in shows only 120 s of it."""
    block, memory, counts = play(scenario := street(21, 260), ratio=steps((100, -1))), {}, []
    for first_tick in (0, 2400 - LEAD_IN_TICKS):
        (auditor := Auditor(scenario)).begin_at(first_tick, memory)
        auditor.feed(cut(block, first_tick, 2400))
        auditor.take_over(memory := memory or auditor.memory(), 2400)
        auditor.feed(cut(block, 2400, 2600))
        counts.append(auditor.findings().promises["harm"].counts["overloaded"])
    assert counts[0] == counts[1] > 0


@pytest.mark.parametrize(("kva", "is_needless"), [(40, True), (19, False)])
def test_a_spill_is_needed_where_the_vars_fit_their_transformer_only_beside_it(street, kva, is_needless):
    """With all vars and no spill the street would be just in band."""
    world = street(kva, 35)
    world = replace(world, source_pu=2.049 - play(world, ratio=steps((0, -1))).v_pu[-1].max())
    summary = audit(world, ratio=steps((0, [-1.6, -1.6, -1])))
    assert ("needless curtailment" in broken(summary, "harm")) == is_needless
