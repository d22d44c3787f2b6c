"""One seed, one scenario of each family."""

from collections.abc import Callable
from dataclasses import dataclass, replace

from fairvolt.errors import InputError
from fairvolt.launch.campaign import FAMILIES, ON_FEEDERS
from fairvolt.launch.campaign.as_built import draw_hours, draw_storm_losses, draw_territory
from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.faults import Events, draw_cuts, draw_dead_hosts, draw_liars, draw_outages
from fairvolt.launch.campaign.feeders import PLOTS, draw_feeder, draw_member_faults, feeder_story
from fairvolt.launch.campaign.hardware import draw_hardware, draw_real_meters
from fairvolt.launch.campaign.programs import draw_programs
from fairvolt.launch.campaign.restoration import draw_restoration
from fairvolt.launch.campaign.stories import STORIES, Story
from fairvolt.launch.campaign.switching import beside_each_other, draw_switching, wished_switching
from fairvolt.launch.campaign.traits import AS_DRAWN, RESTORATION, Wishes
from fairvolt.launch.campaign.world import draw_charge, draw_grid, draw_inverters, draw_planned_mesh, draw_radio
from fairvolt.scenario.events import with_events
from fairvolt.scenario.forks import cut_at_forks
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.options import ADVISED, OWN, varied

DiceFor = Callable[[str], Dice]


@dataclass(frozen=True)
class Case:
    scenario: Scenario
    traits: tuple[str, ...]  # its weather first, then each way in which it departs from the reference conditions
    script: str = ""  # the OpenDSS feeder from which it was imported


def draw_case(seed: int, family: str = FAMILIES[0], regulators: str | None = None, wishes: Wishes = AS_DRAWN) -> Case:
    """A seed has the same wires, weather and faults with and without hardware, and with any kind of regulators."""
    if family not in FAMILIES:
        raise InputError(f"family: must be one of {', '.join(FAMILIES)}, not {family!r}")
    if regulators and family not in ON_FEEDERS:
        raise InputError("regulators: only the families of feeders have them")
    wishes = wishes.within(family)
    traits: list[str] = []

    def dice(aspect: str) -> Dice:
        return Dice(seed, aspect, traits, wishes)

    on_feeders, as_built = family in ON_FEEDERS, family == "as-built"
    switching, report = ("", "") if on_feeders else wished_switching(dice("switching"))
    world, story, script = _draw_unbalanced(dice) if on_feeders else _draw_balanced(dice, bool(switching))
    world = draw_planned_mesh(world, dice("planned mesh"))
    world = replace(world, name=f"campaign-{seed}", seed=seed)
    if as_built:
        world, day = draw_hours(draw_territory(world, dice("territory")), dice("hours"))
        if day:
            story, traits[:] = day, [traits[-1], *traits[1:-1]]  # in place of the short weather
    world = replace(world, source_pu=story.source_pu, solar=float(story.solar), load=story.load)
    faults = draw_cuts(world, dice("cuts")) + draw_liars(world, dice("liars")) + draw_outages(world, dice("outages"))
    world = _with_felt_events(world, story.events + faults)
    if "hardware" in family:
        world = draw_hardware(world, dice("hardware"))
    world = draw_real_meters(world, dice("meters"), as_built)
    if switching:
        world, moves = draw_switching(world, switching, report, dice("switch moves"))
        faults += moves
    if script:
        regulators = regulators or ("own", "member")[seed % 2 and not as_built]
        traits.append(f"{regulators}-regulators")
        world = with_regulators(world, OWN if regulators == ADVISED else regulators)
        faults += draw_member_faults(world, dice("members"))
    faults += draw_dead_hosts(world, dice("dead hosts"))
    faults += draw_storm_losses(world, dice("storm")) if as_built else []
    world, schedules = draw_programs(world, dice("programs"))
    world = _with_felt_events(world, story.events + faults + schedules)
    if not on_feeders and dice("zones").has("default-zones", 0):
        world = cut_at_forks(world)
    return Case(varied(world, regulators=ADVISED) if regulators == ADVISED else world, tuple(traits), script)


def _draw_balanced(dice: DiceFor, tied: bool) -> tuple[Scenario, Story, str]:
    weather = dice("weather")
    restored = dice("restoration").has(RESTORATION, 0)
    plot = RESTORATION if restored else weather.one_of({name: chance for name, (_, chance) in STORIES.items()})
    world = draw_grid(dice("grid"), forked=plot == "opposed-branches", tied=tied)
    world = beside_each_other(world, dice("switches")) if tied else world
    world = draw_inverters(draw_radio(world, dice("radio")), dice("inverters"))
    if restored:
        return *draw_restoration(world, weather), ""
    world = replace(world, duration_s=float(weather.rng.integers(60, 151)))
    return world, STORIES[plot][0](world, weather), ""


def _draw_unbalanced(dice: DiceFor) -> tuple[Scenario, Story, str]:
    weather = dice("feeder weather")
    plot = weather.one_of(PLOTS)
    world, script = draw_feeder(dice)
    world = draw_charge(world, dice("charge"))
    world = draw_inverters(draw_radio(world, dice("radio")), dice("inverters"))
    world = replace(world, duration_s=float(weather.rng.integers(150, 301)))
    return world, feeder_story(world, plot, weather), script


def _with_felt_events(world: Scenario, events: Events) -> Scenario:
    world = with_events(world, [event for event in events if event["at_s"] < world.duration_s])
    felt = [event for event in world.events if len(event.devices)]  # a cloud's cell may hold no device
    return replace(world, events=tuple(replace(event, number=i) for i, event in enumerate(felt)))
