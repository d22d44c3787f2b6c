"""The first feeder returns from an outage by sections, with a cold load and most hosts dead. Only when forced."""

from dataclasses import replace

import numpy as np

from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.faults import Events, devices_lost_in_a_storm
from fairvolt.launch.campaign.stories import Story, load_that_sags, source_that_overshoots
from fairvolt.scenario.generate import PRIMARY_KV
from fairvolt.scenario.line_switches import with_spare_zones
from fairvolt.scenario.model import LineSwitches, Scenario
from fairvolt.scenario.tree import sums_along, sums_below
from fairvolt.units import Array

_OUTAGE_S = 3.0
_COLD_S, _WARMING_S, _WARM_SHARE = 60.0, 90.0, 0.7
_AFTERMATH_S = 100.0


def draw_restoration(world: Scenario, dice: Dice) -> tuple[Scenario, Story]:
    """In bright sun the live head of the feeder is high, and its zone absorbs as the tail returns low."""
    cuts = _section_heads(world, dice)
    depth = sums_along(world.buses.parent, np.isin(np.arange(len(world.buses)), cuts))
    closing_s = np.cumsum([dice.between(25, 45) for _ in cuts]).round(1).tolist()
    names, no_ohms = np.array([f"S{number + 1}" for number in range(len(cuts))], object), np.zeros(len(cuts))
    switches = LineSwitches(names, world.buses.parent[cuts], cuts, no_ohms == 0, no_ohms, no_ohms)
    # IEEE 1547 lets a utility set how long inverters wait to re-enter, so some return within the run.
    reenter_s = float(dice.rng.choice([5, 30, 300]))
    inverters = replace(world.inverters, reenter_s=reenter_s, reenter_ramp_s=reenter_s)
    world = replace(world, line_switches=switches, inverters=inverters, duration_s=round(closing_s[-1] + _AFTERMATH_S))

    is_bright = dice.sign() > 0
    sun, load = (1.0, 0.25) if is_bright else (float(dice.rng.choice([0, 0.2])), dice.between(0.1, 0.4))
    source_pu = source_that_overshoots(world, dice, load) if is_bright else dice.between(1.0, 1.02)
    cold = load_that_sags(world, 0, source_pu, dice.up_to(0.005, 0.03), np.where(depth > 0, 1, 0))
    events: Events = [{"at_s": _OUTAGE_S, "kind": "open", "switch": name} for name in names]
    for number, at_s in enumerate(closing_s):
        profile = [[0, cold], [_COLD_S, cold], [_COLD_S + _WARMING_S, round(_WARM_SHARE * cold, 3)]]
        section = world.buses.name[depth == number + 1].tolist()
        events += [{"at_s": at_s - 1, "kind": "load", "buses": section, "profile": profile}]
        events += [{"at_s": at_s, "kind": "close", "switch": names[number]}]
    dead = devices_lost_in_a_storm(world, dice)
    events += [{"at_s": _OUTAGE_S, "kind": "crash", "devices": dead, "down_s": closing_s[-1] + dice.between(30, 150)}]
    if dice.sign() > 0:  # the mesh returns after the power
        events += [
            {"at_s": _OUTAGE_S, "kind": "silence"},
            {"at_s": closing_s[-1] + dice.between(15, 60), "kind": "heal"},
        ]
    return with_spare_zones(world), Story(source_pu, sun, load, events)


def _section_heads(world: Scenario, dice: Dice) -> Array:
    """Up to three poles in series, on the way to the first feeder's farthest pole."""
    buses = world.buses
    poles = np.flatnonzero((buses.kv == PRIMARY_KV) & (buses.feeder == "F01"))
    is_last = np.arange(len(buses)) == poles[sums_along(buses.parent, buses.r_ohm)[poles].argmax()]
    trunk = poles[sums_below(buses.parent, is_last.astype(int))[poles] > 0]
    below = sums_below(buses.parent, np.bincount(world.devices.bus, minlength=len(buses)))[trunk]
    shares = dice.rng.uniform(0.15, 0.7, dice.rng.integers(1, 4))
    return np.unique(trunk[abs(below / below[0] - shares[:, None]).argmin(axis=1)])
