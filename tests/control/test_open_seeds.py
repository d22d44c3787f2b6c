"""Generated balanced scenarios whose breach is of a kind that no other test shows, each cut short once it has shown."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import play

from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.events import Selector, event_table

SPILLED, UNFAIR = "harm: needless curtailment", "fairness: unfair"
OPEN = {
    "a wide zone keeps a needless spill after a sun step, and is fair late": (900514, "brief", 75, [SPILLED, UNFAIR]),
    "a wide zone keeps a needless spill in a conflict": (900504, "brief", 118, [SPILLED]),
    "a bus of a vast zone comes back from a conflict, and goes out again": (900279, "brief", 72, ["voltage: conflict"]),
    "long after a reversal, a zone splits as a bus drifts to its limit": (900308, "brief", 60, [UNFAIR]),
    "on a radio with bursts, a part of a zone follows a planned rise late": (731016, "balanced", 122, [UNFAIR]),
    "a drift reaches the limit within a crossing of its start": (9500629, "brief", 45, [UNFAIR]),
    "an empty battery's lag leaves it charging by a few watts": (9500014, "hardware", 45, [UNFAIR]),
}


@pytest.mark.parametrize(
    ("seed", "family", "seconds", "known"),
    [pytest.param(*case, id=str(case[0]), marks=still_broken(cause)) for cause, case in OPEN.items()],
)
def test_a_drawn_scenario_keeps_every_promise(seed, family, seconds, known):
    assert_kept(play(draw_case(seed, family).scenario, seconds, every_ticks=10).summary, *known)


def test_an_overloaded_zone_is_at_its_limit_in_time_after_a_silence():
    assert_kept(play(draw_case(9500189, "hardware").scenario, 105, every_ticks=10).summary)


@still_broken("with about one draw of the radio in twelve, some devices reach their limit seconds late")
def test_it_is_so_with_another_draw_of_the_radio():
    world = replace(draw_case(9500189, "hardware").scenario, seed=10)
    assert_kept(play(world, 105, every_ticks=10).summary, "voltage: not at limit", most=50)


def test_a_trade_ends_its_spill_once_the_low_side_has_reserve_again():
    assert_kept(play(draw_case(9720206, "hardware").scenario, 105, every_ticks=10).summary)


@still_broken("with about one draw of the radio in three, it keeps that spill for over 30 s")
def test_it_does_so_with_another_draw_of_the_radio():
    world = replace(draw_case(9720206, "hardware").scenario, seed=3)
    assert_kept(play(world, 105, every_ticks=10).summary, SPILLED, most=1)


def test_a_device_keeps_pushing_for_an_unmetered_bus_as_a_silence_ends():
    assert_kept(play(draw_case(9500532, "brief").scenario, 110, every_ticks=10).summary)


@pytest.mark.usefixtures("curves")
def test_an_island_is_fair_as_it_enters_the_reserve():
    assert_kept(play(draw_case(900014, "brief").scenario, 55, every_ticks=10).summary)


@pytest.mark.parametrize(
    "limits_s", [(), pytest.param((29, 41), marks=still_broken("not traced"))], ids=["none", "two"]
)
def test_a_zone_on_a_sparse_mesh_is_fair_under_export_limits(limits_s):
    world = draw_case(9030, "balanced", wishes=Wishes(("sparse-mesh",), ("big-zone", "mid-zone"))).scenario
    drawn = [event_table(event, Selector(world.buses, world.devices)) for event in world.events]
    limit = {"kind": "order", "order": "limit", "zone": "F01", "share": 0.6, "standing": True}
    run = play(world, events=drawn + [limit | {"at_s": at_s} for at_s in limits_s], every_ticks=10)
    assert_kept(run.summary, UNFAIR)
