"""Kinds of breach on imported feeders that are still open, each cut short once it has shown."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from rigs.grids.member_feeders import feeder
from rigs.runs.zone_runs import play

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.run import run_seed
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import InverterSettings, RadioSettings

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")

PUSHED, SPILLED, UNFAIR = "harm: pushed out of band", "harm: needless curtailment", "fairness: unfair"
TOO_OFTEN, SHORT, IN_VAIN = "voltage: out too often", "voltage: not at limit", "voltage: reserve spent in vain"
SILENCE = {"at_s": 0, "kind": "silence"}
DRAWN = {
    "slow inverters behind a high set-point leave a bus out again and again": (640072, "feeders", 35, [TOO_OFTEN]),
    "a small zone keeps a deep spill after the source steps": (900039, "feeders", 116, [SPILLED]),
    "a spill is kept behind a high set-point, in a run with a silence": (900114, "feeders", 163, [SPILLED, UNFAIR]),
    "the same, in a run with a cut": (900135, "feeders", 113, [SPILLED, UNFAIR]),
    "a noisy zone on a poor radio keeps a spill after a reversal": (900140, "feeders", 281, [SPILLED, UNFAIR]),
    "with an underrated swing, a sun step is met too late": (900148, "feeders", 33, ["voltage: late"]),
}


def audited(world, seconds, events=None):
    return play(world, seconds, events, every_ticks=10).summary


@pytest.mark.parametrize(
    ("seed", "family", "seconds", "known"),
    [pytest.param(*case, id=str(case[0]), marks=still_broken(cause)) for cause, case in DRAWN.items()],
)
def test_a_drawn_feeder_keeps_every_promise(seed, family, seconds, known):
    assert_kept(audited(draw_case(seed, family, "own").scenario, seconds), *known)


def test_taps_that_have_climbed_inflate_no_margin_into_a_needless_spill():
    assert_kept(audited(draw_case(640149, "feeders", "own").scenario, 96))


@still_broken("its zones give up their common ratio")
def test_taps_that_have_climbed_hide_no_unmetered_customer():
    assert_kept(audited(draw_case(9700048, "feeders", "own").scenario, 120), UNFAIR)


def test_no_sun_is_spilled_for_a_bias_that_sets_in_while_its_controller_is_down():
    assert_kept(audited(draw_case(640032, "feeders", "own").scenario, 153))


UNDERRATED = still_broken("its guardians underrate how far above them a dead end with many roofs lies")


@pytest.mark.parametrize(
    ("roofs", "known"), [(21, []), (26, []), pytest.param(30, [TOO_OFTEN, "voltage: late"], marks=UNDERRATED)]
)
@pytest.mark.usefixtures("curves")
def test_a_dead_far_end_stays_in_band_for_as_long_as_it_is_dead(roofs, known):
    resistive = "batchedit line..* r1=6 x1=0.2 r0=6 x0=0.2\nedit line.s1 r1=0.1 r0=0.1\nbatchedit load..* kw=1"
    world = replace(with_regulators(feeder(extra=resistive, solar=roofs), "own"), solar=1.0, load=0.2)
    far_end = [name for name in world.buses.name if name.startswith("p8.")]
    crash = {"at_s": 3, "kind": "crash", "down_s": 500, "buses": far_end}
    assert_kept(audited(world, 75, [crash]), *known)


@still_broken("a silent roof keeps the overshoot of its push")
def test_silent_roofs_spill_nothing_needlessly_after_the_source_rises():
    world = draw_case(733021, "feeders", "own").scenario
    world = replace(world, radio=RadioSettings(), inverters=InverterSettings(), solar=1.0, load=0.24, source_pu=1.0505)
    assert_kept(audited(world, 62, [SILENCE, {"at_s": 25, "kind": "source", "to": 1.0698}]), SPILLED)


@still_broken("with the source at 1.06 pu, one silent roof still spends its reserve")
def test_no_silent_roof_of_the_ieee_34_spills_for_a_held_bus(shared):
    order = FleetOrder(solar=200, batteries=50, seed=733061)
    world = import_feeder(shared / "feeders/ieee34/ieee34Mod1.dss", order).scenario
    world = replace(world, seed=order.seed, solar=1.0, load=0.24, source_pu=1.0605)
    assert_kept(audited(world, 15, [SILENCE]), IN_VAIN)


@still_broken("a customer is pushed down just after the start, and some batteries stop short of their limit")
def test_a_moderate_evening_on_epri_ckt7_pushes_nobody_out(shared):
    order = FleetOrder(solar=350, batteries=120, seed=700005)
    world = import_feeder(shared / "feeders/epri-ckt7/Master_ckt7.dss", order).scenario
    assert_kept(audited(replace(world, solar=0.0, load=0.75), 12, []), PUSHED, SHORT)


def test_a_zone_beside_members_is_fair_in_time_after_a_silence():
    assert_kept(audited(draw_case(730029, "feeders", "member").scenario, 63))


@still_broken("phases ring with half their swing, or as inverters cease")
@pytest.mark.parametrize(
    ("case", "known"),
    [
        ((9500104, "feeders", "own"), [PUSHED, UNFAIR, "voltage: out too often"]),
        ((9501025, "feeders+hardware"), [PUSHED, "voltage: late"]),
    ],
)
def test_a_whole_drawn_run_keeps_every_promise(case, known):
    seed, *family = case
    assert_kept(run_seed(seed, DEFAULT_RULE, *family).summary, *known)


@still_broken("buses that rest at the edge droop before the plan has made up for those vars")
def test_a_zone_stays_fair_while_a_full_transformer_takes_vars_away():
    assert_kept(run_seed(442071, DEFAULT_RULE, "feeders", "own").summary, UNFAIR)


def test_a_zone_with_an_underrated_swing_pulls_no_customer_down():
    assert_kept(audited(draw_case(642020, "feeders+hardware", "own").scenario, 78))


def test_a_silent_device_that_once_moved_late_holds_still():
    assert_kept(run_seed(9501012, DEFAULT_RULE, "feeders+hardware").summary)


@still_broken("not traced: buses are out for 5 s in all, and never with no control")
def test_a_drawn_feeder_is_out_of_band_no_longer_than_with_no_control():
    summary = run_seed(8820024, DEFAULT_RULE, "feeders").summary
    assert summary["out_of_band_bus_s"] < summary["no_control"]["out_of_band_bus_s"] + 7
    assert_kept(summary, "harm: more time out of band", most=1)


def test_a_silent_roof_behind_a_full_transformer_ends_its_spill_once_the_taps_have_made_room():
    assert_kept(audited(draw_case(35000012, "feeders", "own").scenario, 165))


@still_broken("in one draw of the radio in six, that roof still keeps its spill for too long")
def test_it_does_so_with_another_draw_of_the_radio():
    assert_kept(audited(replace(draw_case(35000012, "feeders", "own").scenario, seed=6), 165), SPILLED, most=1)
