"""A territory as built: a thin fleet among inverters on their own curves, real meters, a shared channel, and hours."""

from dataclasses import replace

import numpy as np

from fairvolt.commissioning.mistakes import with_wrong_phases
from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.faults import Events, devices_lost_in_a_storm, first_move_s, some_time_s
from fairvolt.launch.campaign.stories import Story
from fairvolt.scenario.boxes import THIN_FLEETS_SPILL, with_boxes
from fairvolt.scenario.day import Day, with_day
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.events import event_table
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.own_curves import IEEE_1547, NO_CURVE
from fairvolt.scenario.selection import Selector

CHANNELS = {"fsk150": 0.5, "fsk50": 0.25, "wisun150": 1.0}
_FEWEST_BOXES = 3
_WRONG_PHASES = 0.05


def draw_hours(world: Scenario, dice: Dice) -> tuple[Scenario, Story | None]:
    """One or two hours of a day's broken cloud, in which taps have the time to wind up."""
    if not dice.has("hours", 0.15):
        return world, None
    from_h = dice.between(9, 17)
    day = with_day(world, Day(from_h, from_h + dice.between(1, 2)))
    selector = Selector(day.buses, day.devices)
    tables = [event_table(event, selector) for event in day.events]
    events = [table | {"profile": np.asarray(table["profile"]).tolist()} for table in tables]
    return replace(world, duration_s=day.duration_s), Story(world.source_pu, day.solar, day.load, events)


def draw_territory(world: Scenario, dice: Dice) -> Scenario:
    shares = {"few-boxes": dice.up_to(0.1, 0.01), "some-boxes": dice.up_to(0.1, 0.9), "all-boxes": 1.0}
    share = shares[dice.one_of({"few-boxes": 0.35, "some-boxes": 0.4, "all-boxes": 1.0})]
    inverters = replace(
        world.inverters,
        own_curve=(IEEE_1547 if dice.has("own-curves", 0.7) else NO_CURVE).name,
        most_spill=THIN_FLEETS_SPILL if dice.has("capped-spill", 0.5) else 1.0,
    )
    world = with_channel(replace(world, inverters=inverters), dice.one_of(CHANNELS))
    world = with_boxes(world, max(round(share * len(world.devices)), _FEWEST_BOXES))
    return with_wrong_phases(world, _WRONG_PHASES) if dice.has("wrong-phase", 0.8) else world


def draw_storm_losses(world: Scenario, dice: Dice) -> Events:
    """The devices of 55% of a cluster's hosts die just before the weather first moves."""
    if not dice.has("most-hosts-die", 0.2):
        return []
    at_s = max(round((first_move_s(world) or some_time_s(world, dice)) - dice.between(0, 8), 1), 1.0)
    names = devices_lost_in_a_storm(world, dice)
    return [{"at_s": at_s, "kind": "crash", "devices": names, "down_s": dice.between(20, 120)}]
