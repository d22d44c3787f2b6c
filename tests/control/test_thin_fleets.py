"""A few boxes among inverters that have none."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken
from rigs.grids.member_feeders import feeder, ganged, run
from rigs.grids.tiny_grids import fitted, tiny

import fairvolt
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.commissioning.preflight.checks import preflight
from fairvolt.commissioning.preflight.concern import LOST_SUN
from fairvolt.compiled import Floats, kernel
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.control.sensing.reading import Reading
from fairvolt.grid.network import build_network
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.boxes import with_boxes
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

ROOF = {"kind": "solar", "kva": 12, "kw": 10}


def street(source_pu, **inverters):
    """A box at the first pole, and three roofs with none at the last."""
    roofs = [ROOF | {"bus": 1}, *[ROOF | {"bus": 2}] * 3]
    world = replace(tiny([-1, 0, 1], roofs, duration_s=40, r_ohm=0.6, x_ohm=0.6), source_pu=source_pu)
    return fitted(world, {"takes_part": [True, False, False, False]}, **inverters)


def high_noon(boxes, **inverters):
    """Behind a set-point that leaves the far customers high whatever a few boxes do."""
    world = with_regulators(feeder(((ganged, "reg", 1),), "edit regcontrol.reg vreg=125", 240), "own")
    return with_boxes(fitted(replace(world, solar=1.0, load=0.2), **inverters), boxes)


def draw_as_built(seed):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    return draw_case(seed, "as-built", wishes=Wishes((), ("hours",))).scenario


def lost_share(summary, world):
    devices = world.devices
    return summary["curtailed_kwh"] / (summary["sun_kwh"] * devices.kw[devices.takes_part].sum() / devices.kw.sum())


def test_a_box_does_not_spill_for_neighbors_whose_own_curves_hold_their_voltage():
    found = fairvolt.simulate(street(1.018, own_curve="ieee1547"), jobs=1)
    assert found.devices().query("t_s > 30").cmd_kw.min() == 0 and found.summary["buses_out_at_end"] == 0


def test_a_margin_counts_on_no_more_spill_than_the_owner_allows():
    whole, tenth = (commission(street(1.0, most_spill=share)).settings[0] for share in (1.0, 0.1))
    assert np.array_equal(whole["swing_pu"], tenth["swing_pu"])
    assert tenth["margin_pu"][1, 4] == pytest.approx(whole["margin_pu"][1, 4] / 10)


@pytest.mark.parametrize("ratio", [-0.5, -1.05, -1.1, -1.5, -2])
def test_a_swing_follows_the_wires_beyond_the_owners_limit(ratio):
    """There the ratio moves nothing, so it must not be raised or let go as if it did."""
    world = fitted(tiny([-1, 0], [ROOF | {"bus": 1}] * 3, r_ohm=1.0, x_ohm=0.3), most_spill=0.1)
    (reading := Reading(3)).start(commission(world).settings)
    kw, kvar = np.full(3, max(min(ratio + 1, 0), -0.1) * 10), np.full(3, max(ratio, -1) * 0.44 * 12)
    found = np.empty(2, np.float32)
    there_and_back(reading, ratio, found)
    assert found[0] == pytest.approx(build_network(world).response(kw, kvar)[1], abs=1e-3)
    assert found[1] == pytest.approx(ratio, abs=1e-4)


@kernel
def there_and_back(reading: Reading, ratio: float, out: Floats) -> None:
    out[0] = reading[0].swing.voltage_pu(ratio)
    out[1] = reading[0].swing.ratio(out[0])


def test_a_futile_spill_ends_and_a_useful_one_goes_on():
    thin, full = high_noon(9), high_noon(240)
    summary = run(thin, 150).summary
    assert 0.1 < lost_share(summary, thin) < 0.45 and summary["promises"]["harm"]["kept"]
    assert commission(thin).settings["lasting_spill_pu"][thin.devices.takes_part].max() < 0.005
    assert np.median(commission(full).settings["lasting_spill_pu"]) > 0.005


@pytest.mark.parametrize(
    ("world", "words"),
    [
        (lambda: street(1.03), ["PV systems with a box (1) would give up 100%", "set `most_spill`"]),
        (lambda: street(1.03, most_spill=0.1), ["would give up 10% of their output, which lowers 'b2'"]),
        (lambda: high_noon(9), ["they stop after a minute"]),
        (lambda: replace(high_noon(9), solar=0.0, load=1.0), ["at light load in full sun, the PV systems with a box"]),
        (lambda: street(1.018, own_curve="ieee1547"), []),
    ],
)
def test_members_are_told_beforehand_what_they_would_lose(world, words):
    told = " ".join(concern.text for concern in preflight(world()) if concern.topic == LOST_SUN)
    assert bool(told) == bool(words) and all(each in told for each in words), told


def test_members_are_not_warned_of_a_spill_for_a_bus_that_the_source_holds(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = import_feeder(shared / "feeders/ieee34/ieee34Mod1.dss", FleetOrder(120, 30)).scenario
    told = " ".join(concern.text for concern in preflight(with_boxes(world, 20)) if concern.topic == LOST_SUN)
    assert "'806." not in told and "'802." not in told


def test_taking_over_from_own_curves_puts_no_bus_out():
    summary = fairvolt.simulate(replace(draw_as_built(6520124), duration_s=40), jobs=1).summary
    assert_kept(summary)


def test_a_lone_box_near_the_limit_gives_no_less_than_the_curve_that_it_replaced():
    roofs = [ROOF | {"bus": 1}] * 2
    world = replace(tiny([-1, 0], roofs, duration_s=60, r_ohm=0.1, x_ohm=0.1), source_pu=1.042)
    world = fitted(world, {"takes_part": [True, False]}, own_curve="ieee1547")
    ours, alone = (fairvolt.simulate(world, control=rule, jobs=1).devices() for rule in (DEFAULT_RULE, "none"))
    assert ours.v_pu.max() < 1.047 and ours.q_kvar.iloc[-2] < alone.q_kvar.iloc[-2] < -1


def test_a_few_meters_that_may_be_off_widen_the_guard_and_many_hardly_do():
    def guard_pu(boxes):
        world = fitted(tiny([-1, 0], [ROOF | {"bus": 1}] * boxes), meter_error_pu=0.01)
        return commission(world).settings["least_guard_pu"][0]

    assert [guard_pu(boxes) for boxes in (1, 3, 39)] == pytest.approx([0.01, 0.005, 0.0005])


@pytest.mark.parametrize("seed", [7300025, 7100064])
def test_a_silent_box_spills_nothing_for_a_customer_whom_that_cannot_help(seed):
    summary = fairvolt.simulate(replace(draw_as_built(seed), duration_s=125), jobs=1).summary
    assert "needless curtailment" not in summary["promises"]["harm"]["counts"]


def test_a_few_boxes_lift_no_high_customer_of_the_next_phase_for_their_guard(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    ckt7 = import_feeder(shared / "feeders/epri-ckt7/Master_ckt7.dss", FleetOrder(350, 88, seed=8317)).scenario
    world = with_boxes(replace(ckt7, seed=8317, solar=1.0, load=0.3, events=(), duration_s=40), 13)
    world = fitted(world, own_curve="ieee1547")
    ours, alone = (last_voltages_pu(world, rule) for rule in (DEFAULT_RULE, "none"))
    is_high = alone > alone.max() - 0.005
    assert 0.0005 < (ours - alone)[is_high].max() < 0.003


def test_beside_capacitors_alone_a_battery_takes_a_high_bus_for_sunny(shared):
    """In the dark, the margin of one among many roofs would hold its zone at the limit, and lift the next phase."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    ckt7 = import_feeder(shared / "feeders/epri-ckt7/Master_ckt7.dss", FleetOrder(350, 88, seed=6529)).scenario
    world = fitted(with_boxes(replace(ckt7, seed=6529, solar=0.5, load=0.4, duration_s=110), 131), own_curve="ieee1547")
    noon = [{"at_s": 1, "kind": kind, "to": to, "over_s": 40} for kind, to in (("solar", 0.99), ("load", 0.305))]
    assert last_voltages_pu(with_events(replace(world, events=()), noon), DEFAULT_RULE).max() < 1.049


def last_voltages_pu(world, rule):
    (region := RegionRun(world, VirtualCluster(world, rule, place(world, 3), 3), lambda _: None)).run()
    return region.grid.bus_v_pu[world.buses.watched]


@still_broken("a thin fleet spills for a bus that would be in band")
def test_a_thin_fleet_does_no_harm_after_a_step_of_the_source():
    summary = fairvolt.simulate(replace(draw_as_built(7300051), duration_s=75), jobs=1).summary
    assert_kept(summary, "harm: needless curtailment", most=2)
