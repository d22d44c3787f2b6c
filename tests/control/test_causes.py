"""A generated scenario for each cause of a breach of the default rule, mended or not."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import play

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes

MENDED = {
    "a curve is dropped for a stale plan when a silence ends": 310435,
    "the high side's vars hold a spent low side down": 311372,
    "the same, with empty batteries": 400449,
    "news of an overload crosses a wide zone too late": 311552,
    "a device that enrolls later does not mind the buses near it": 400372,
    "a drift counts for less while the zone starts": 310183,
    "a drift outruns the batteries' guard": 311685,
    "a cap from beyond a one-way cut makes a bus overshoot when that heals": 420369,
    "a drift reaches the limit before the plan lands": 310238,
    "a small island falls back too often by bad luck": 400194,
    "a guardian spills for a ward whose link to it is down": 450008,
    "a margin that is many times a device's own sag overshoots in a conflict": 450015,
}
MENDED_ON_FEEDERS = {
    "an underrated swing drags the far end out": 405107,
    "a slow sag outruns the guard of a wide zone": 200138,
    "a strong zone gives up a common ratio that holds the band": 200031,
}

UNFAIR, LATE = "fairness: unfair", "voltage: late"
OPEN = {
    "a trade ends seconds after a cloud has ended its conflict": (400418, ["voltage: not at limit"]),
    "a false conflict under a cut outlasts 30 s": (400442, [UNFAIR]),
    "in a wide zone, the first caps come too late to close a split": (310438, [UNFAIR]),
}
OPEN_WITH_DEAD_HOSTS = {
    "a dead device that no neighbor can guard stays high unseen": (455002, [LATE, "voltage: out too often"]),
}
OPEN_IN_CONFLICTS = {
    "an island stays split for a high ward beyond the cut": (516018, "cut", [UNFAIR]),
}
OPEN_ON_HARDWARE = {
    "a large zone with an underrated swing pushes customers out": (920137, ["harm: pushed out of band", UNFAIR]),
}
OPEN_ON_FEEDERS = {
    "a strong zone gives up, and its common ratio comes too late after a step": (
        405013,
        "own",
        [LATE, UNFAIR, "voltage: out too often"],
    ),
    "a customer whom no device sees is left out as the taps come down": (
        443027,
        "own",
        [LATE, "voltage: out too often", UNFAIR, "harm: pushed out of band"],
    ),
    "a zone beside own taps is unfair just after its start": (405002, "own", [UNFAIR]),
}


def forced(*traits):
    return Wishes(traits, ("big-zone",))


def expected_failures(causes):
    return [pytest.param(*case, id=str(case[0]), marks=still_broken(cause)) for cause, case in causes.items()]


@pytest.mark.parametrize("cause", MENDED)
def test_a_mended_cause_breaks_nothing(cause):
    assert_kept(run_seed(MENDED[cause], DEFAULT_RULE, "brief").summary)


@pytest.mark.parametrize("seed", [910022, 910199], ids=["too long", "too short"])
def test_makes_move_together_although_their_lags_are_recorded_wrongly(seed):
    assert_kept(run_seed(seed, DEFAULT_RULE, "hardware").summary)


@pytest.mark.parametrize(("seed", "known"), expected_failures(OPEN_ON_HARDWARE))
def test_reversals_do_no_harm_on_real_hardware(seed, known):
    assert_kept(run_seed(seed, DEFAULT_RULE, "hardware").summary, *known)


def test_a_plan_that_the_weather_reversed_in_a_silence_is_void_when_that_ends():
    wishes = Wishes(("silent-zone", "reversals"), ("big-zone",))
    assert_kept(run_seed(820045, DEFAULT_RULE, "hardware", wishes=wishes).summary)


def test_a_lane_under_its_own_cloud_goes_by_the_brightest_sun_of_late():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    wishes = Wishes(("patchy-clouds", "much-solar"), ("large-feeder",))
    assert_kept(run_seed(850008, DEFAULT_RULE, "feeders", wishes=wishes).summary)


def test_a_restarted_battery_with_a_job_ramps_from_its_output():
    promises = run_seed(880012, DEFAULT_RULE, "hardware", wishes=Wishes(("programs",))).summary["promises"]
    assert all(breach["out_of_reach"] for breach in promises.pop("fairness")["breaches"])  # news takes 67 s to cross
    assert all(promise["kept"] for promise in promises.values())


def test_no_trade_is_made_for_a_low_bus_that_lies_far_below_its_neighbors():
    world = draw_case(450050, "brief").scenario
    for seed in (world.seed, 1, 2, 3):
        assert_kept(play(replace(world, seed=seed), every_ticks=50).summary)


@pytest.mark.parametrize("cause", MENDED_ON_FEEDERS)
def test_a_mended_cause_breaks_nothing_beside_own_regulators(cause):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    assert_kept(run_seed(MENDED_ON_FEEDERS[cause], DEFAULT_RULE, "feeders", "own").summary)


@pytest.mark.parametrize(("seed", "known"), expected_failures(OPEN))
def test_an_open_cause_breaks_nothing(seed, known):
    assert_kept(run_seed(seed, DEFAULT_RULE, "brief").summary, *known)


@pytest.mark.parametrize("seed", [seed for seed, _ in OPEN_WITH_DEAD_HOSTS.values()])
def test_standby_curves_mend_what_a_dead_host_broke(seed):
    assert_kept(run_seed(seed, DEFAULT_RULE, "brief", wishes=forced("host-dies")).summary)


@pytest.mark.parametrize("curves", ["no curves"], indirect=True)
@pytest.mark.parametrize(("seed", "known"), expected_failures(OPEN_WITH_DEAD_HOSTS))
def test_an_open_cause_breaks_nothing_when_a_host_dies(seed, known, curves):
    assert_kept(run_seed(seed, DEFAULT_RULE, "brief", wishes=forced("host-dies")).summary, *known)


@still_broken("in a zone of thousands, a drift outruns the news of it")
def test_a_vast_zone_keeps_up_with_a_cloud():
    summary = run_seed(454061, DEFAULT_RULE, "brief", wishes=Wishes(("big-zone",), ())).summary
    assert_kept(summary, "voltage: not at limit", UNFAIR)


@pytest.mark.parametrize(("seed", "fault", "known"), expected_failures(OPEN_IN_CONFLICTS))
def test_an_open_cause_breaks_nothing_in_a_conflict(seed, fault, known):
    assert_kept(run_seed(seed, DEFAULT_RULE, "brief", wishes=forced("opposed-branches", fault)).summary, *known)


@still_broken("droop answers noise where a common ratio has 0.001 pu to spare")
def test_a_zone_stays_fair_in_a_narrow_corridor():
    world = replace(draw_case(460001, "brief").scenario, seed=1)
    assert_kept(play(world, every_ticks=50).summary, UNFAIR)


@pytest.mark.usefixtures("curves")
def test_a_plan_does_not_dip_after_a_silence_and_leaves_time_for_a_crash():
    assert_kept(run_seed(460400, DEFAULT_RULE, "brief").summary)


@pytest.mark.usefixtures("curves")
def test_an_island_of_a_wide_zone_spills_in_time_for_its_dead():
    assert_kept(run_seed(455061, DEFAULT_RULE, "brief", wishes=forced("host-dies")).summary)


@pytest.mark.usefixtures("curves")
def test_a_guardian_spills_nothing_for_help_that_its_ward_may_not_be_missing():
    assert_kept(run_seed(403010, DEFAULT_RULE, "brief", wishes=forced("host-dies")).summary)


@pytest.mark.parametrize("seed", [402290, 402155], ids=["ten devices", "a hundred"])
def test_a_split_closes_once_one_ratio_suits_both_branches(seed):
    assert_kept(run_seed(seed, DEFAULT_RULE, "brief", wishes=forced("opposed-branches")).summary)


@pytest.mark.parametrize("seed", [402018, 880043, 452194])
def test_an_unmetered_bus_comes_back_from_a_conflict(seed):
    assert_kept(run_seed(seed, DEFAULT_RULE, "brief", wishes=forced("opposed-branches")).summary)


def test_a_touchy_margin_allows_for_nothing_unseen_in_a_conflict():
    assert_kept(run_seed(512983, DEFAULT_RULE, "brief", wishes=forced("opposed-branches")).summary)


def test_a_guardian_on_the_low_branch_pushes_nobody_out_for_a_ward_beyond_a_cut():
    assert_kept(run_seed(512202, DEFAULT_RULE, "brief", wishes=forced("opposed-branches")).summary)


def test_a_trade_and_its_narrow_room_end_once_the_low_side_has_vars_to_spare():
    assert_kept(run_seed(452103, DEFAULT_RULE, "brief", wishes=forced("opposed-branches")).summary)


def test_batteries_give_up_their_vars_for_a_spent_low_side():
    assert_kept(run_seed(452198, DEFAULT_RULE, "brief", wishes=forced("opposed-branches")).summary)


@pytest.mark.usefixtures("curves")
def test_a_device_that_shares_its_bus_guards_the_low_buses_of_a_dead_neighbor():
    assert_kept(run_seed(403016, DEFAULT_RULE, "brief", wishes=forced("host-dies")).summary)


@pytest.mark.usefixtures("curves")
def test_a_spill_ends_in_time_when_hosts_return_after_a_trial_of_it_has_failed():
    assert_kept(run_seed(455063, DEFAULT_RULE, "brief", wishes=forced("host-dies")).summary)


@pytest.mark.usefixtures("curves")
def test_it_does_so_in_a_zone_that_is_too_wide_for_a_lease():
    assert_kept(run_seed(455019, DEFAULT_RULE, "brief", wishes=forced("host-dies")).summary)


@pytest.mark.parametrize(("seed", "regulators", "known"), expected_failures(OPEN_ON_FEEDERS))
def test_an_open_cause_breaks_nothing_beside_regulators(seed, regulators, known):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    assert_kept(run_seed(seed, DEFAULT_RULE, "feeders", regulators).summary, *known)
