"""One seed, one scenario."""

from dataclasses import dataclass, replace

from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.faults import draw_cuts, draw_liars, draw_outages
from fairvolt.launch.campaign.stories import STORIES
from fairvolt.launch.campaign.world import draw_grid, draw_inverters, draw_radio
from fairvolt.scenario.events import with_events
from fairvolt.scenario.model import Scenario


@dataclass(frozen=True)
class Case:
    scenario: Scenario
    traits: tuple[str, ...]  # its weather first, then each way in which it departs from the reference conditions


def draw_case(seed: int) -> Case:
    traits: list[str] = []

    def dice(aspect: str) -> Dice:
        return Dice(seed, aspect, traits)

    weather = dice("weather")
    plot = weather.one_of({name: chance for name, (_, chance) in STORIES.items()})
    world = draw_grid(dice("grid"), forked=plot == "opposed-branches")
    world = draw_inverters(draw_radio(world, dice("radio")), dice("inverters"))
    world = replace(world, name=f"campaign-{seed}", seed=seed, duration_s=float(weather.rng.integers(60, 151)))
    story = STORIES[plot][0](world, weather)
    world = replace(world, source_pu=story.source_pu, solar=float(story.solar), load=story.load)
    faults = draw_cuts(world, dice("cuts")) + draw_liars(world, dice("liars")) + draw_outages(world, dice("outages"))
    events = [event for event in story.events + faults if event["at_s"] < world.duration_s]
    world = with_events(world, events)
    felt = [event for event in world.events if len(event.devices)]  # a cloud's cell may hold no device
    return Case(replace(world, events=tuple(replace(e, number=i) for i, e in enumerate(felt))), tuple(traits))
