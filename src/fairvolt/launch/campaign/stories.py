"""What the sun, the load and the source do in a generated scenario. Levels are solved to push it out of band."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.world import uncontrolled_pu
from fairvolt.scenario.model import Scenario
from fairvolt.units import V_HIGH_PU, V_LOW_PU, Array

_SETTLING_S = 40  # left after the last shock, so that fairness is judged
_CLOUD_CELLS = 6


@dataclass(frozen=True)
class Story:
    source_pu: float
    solar: float
    load: float
    events: list[dict[str, Any]]


def level_event(at_s: float, kind: str, to: float, **rest: Any) -> dict[str, Any]:
    return {"at_s": round(float(at_s), 1), "kind": kind, "to": round(float(to), 3), **rest}


def source_that_overshoots(world: Scenario, dice: Dice, load: float) -> float:
    """A source voltage, within what a substation would hold, at which full sun lifts a bus out of band."""
    highest_pu = V_HIGH_PU + dice.up_to(0.005, 0.035)
    return round(float(np.clip(highest_pu - uncontrolled_pu(world, 1, load).max(), 1.0, 1.04)), 3)


def load_that_sags(world: Scenario, sun: float, source_pu: float, by_pu: float, where: Array | bool = True) -> float:
    """The multiplier, on the loads `where` alone, that takes the lowest bus this far below the band."""
    room = uncontrolled_pu(world, sun, 0, source_pu) - (V_LOW_PU - by_pu)
    sag = -uncontrolled_pu(world, 0, where * 1.0)
    return round(float(np.clip((room[sag > 1e-9] / sag[sag > 1e-9]).min(), 0.3, 6)), 3)


def _onset_s(world: Scenario, dice: Dice) -> float:
    return dice.between(5, min(45, world.duration_s - _SETTLING_S))


def _sun_step(world: Scenario, dice: Dice) -> Story:
    load = dice.between(0.1, 0.4)
    step = level_event(_onset_s(world, dice), "solar", 1, over_s=float(dice.rng.choice([0, 0, 2, 10, 40])))
    return Story(source_that_overshoots(world, dice, load), dice.between(0.1, 0.5), load, [step])


def _cloud(world: Scenario, dice: Dice) -> Story:
    source_pu, shade, at_s = dice.between(0.99, 1.02), dice.between(0.1, 0.4), _onset_s(world, dice)
    cloud = level_event(at_s, "solar", shade, over_s=dice.between(0.3, 1) * (world.duration_s - at_s - 10))
    return Story(source_pu, 1, load_that_sags(world, shade, source_pu, dice.up_to(0.005, 0.03)), [cloud])


def _load_step(world: Scenario, dice: Dice) -> Story:
    source_pu, sun = dice.between(0.99, 1.02), float(dice.rng.choice([0, 0, 0.2]))
    peak = load_that_sags(world, sun, source_pu, dice.up_to(0.005, 0.03))
    return Story(source_pu, sun, peak * dice.between(0.3, 0.6), [level_event(_onset_s(world, dice), "load", peak)])


def _source_step(world: Scenario, dice: Dice) -> Story:
    step_pu, at_s = dice.up_to(0.008, 0.03), _onset_s(world, dice)
    if dice.sign() > 0:
        after_pu = source_that_overshoots(world, dice, 0.3)
        return Story(after_pu - step_pu, 1, 0.3, [level_event(at_s, "source", after_pu)])
    load = load_that_sags(world, 0.3, 1.01 - step_pu, dice.between(0.3, 1) * step_pu)
    return Story(1.01, 0.3, load, [level_event(at_s, "source", 1.01 - step_pu)])


def _steady(world: Scenario, dice: Dice) -> Story:
    if dice.sign() > 0:
        return Story(source_that_overshoots(world, dice, 0.25), 1, 0.25, [])
    return Story(1.01, 0.3, load_that_sags(world, 0.3, 1.01, dice.up_to(0.005, 0.03)), [])


def _reversals(world: Scenario, dice: Dice) -> Story:
    source_pu = source_that_overshoots(world, dice, 0.2)
    extremes = [(1, 0.2), (0.15, load_that_sags(world, 0.15, source_pu, dice.up_to(0.005, 0.02)))][:: dice.sign()]
    events: list[dict[str, Any]] = []
    at_s = dice.between(5, 10)
    while len(events) < 4 or at_s < world.duration_s - _SETTLING_S:
        sun, load = extremes[len(events) // 2 % 2]
        events += [level_event(at_s, "solar", sun), level_event(at_s, "load", load)]
        at_s += dice.between(6, min(50, world.duration_s - _SETTLING_S - 10))
    return Story(source_pu, 0.5, 0.6, events)


def _overload(world: Scenario, dice: Dice) -> Story:
    """The first feeder draws more than its devices may be able to make up for, and then stops."""
    at_s = dice.between(5, 15)
    until_s = at_s + dice.between(12, min(50, world.duration_s - at_s - 30))
    usual = load_that_sags(world, 0.3, 1.01, dice.between(-0.02, 0.01))
    peak = load_that_sags(world, 0.3, 1.01, dice.between(0.06, 0.13), world.buses.feeder == "F01")
    events = [level_event(at_s, "load", peak, feeders=["F01"]), level_event(until_s, "load", usual, feeders=["F01"])]
    return Story(1.01, 0.3, usual, events)


def _opposed_branches(world: Scenario, dice: Dice) -> Story:
    """Sun and no load on one branch of the first zone; shade and heavy load on the other."""
    shaded, heavy = world.buses.feeder == "F02", 1.0
    sun = np.where(shaded[world.devices.bus], 0.1, 1)
    highest_pu, lowest_pu = V_HIGH_PU + dice.up_to(0.004, 0.02), V_LOW_PU - dice.up_to(0.004, 0.02)
    sag = -uncontrolled_pu(world, 0, shaded)[shaded]
    for _ in range(8):  # each branch drags the other along over the wire that they share
        rise = uncontrolled_pu(world, sun, np.where(shaded, heavy, 0.1))
        source_pu = round(float(np.clip(highest_pu - rise.max(), 1.0, 1.045)), 3)
        heavy += float(((source_pu + rise[shaded] - lowest_pu) / sag).min())
    at_s, over_s = _onset_s(world, dice), float(dice.rng.choice([0, 10, 30]))
    moves = [("solar", 1, "F01"), ("load", 0.1, "F01"), ("solar", 0.1, "F02"), ("load", heavy, "F02")]
    return Story(
        source_pu, 0.4, 0.7, [level_event(at_s, kind, to, over_s=over_s, feeders=[f]) for kind, to, f in moves]
    )


def _patchy_clouds(world: Scenario, dice: Dice) -> Story:
    if dice.sign() > 0:
        source_pu, load = source_that_overshoots(world, dice, 0.25), 0.25
    else:
        source_pu, load = 1.01, load_that_sags(world, 0.4, 1.01, dice.up_to(0.01, 0.03))
    return Story(source_pu, 1, load, drifting_shadows(world, dice))


def drifting_shadows(world: Scenario, dice: Dice) -> list[dict[str, Any]]:
    """Round shadows drift over the map with the wind. Each cell of the map gets the sun that they leave it."""
    rng, buses = dice.rng, world.buses
    xs, ys = (np.linspace(axis.min() - 1, axis.max() + 1, _CLOUD_CELLS + 1).round() for axis in (buses.x_m, buses.y_m))
    span_m = max(np.ptp(xs), np.ptp(ys))
    # Shadows move faster than real wind on a long feeder, so that a run of two minutes sees several pass.
    wind = max(dice.between(10, 30), span_m / dice.between(60, 200)) * np.exp(2j * np.pi * rng.random())
    t_s = np.arange(0, world.duration_s + 2, 2.0)
    count = rng.integers(3, 9)
    passing = rng.choice(buses.x_m + 1j * buses.y_m, count)
    centers = passing + wind * (t_s[:, None] - rng.uniform(0, world.duration_s, count))
    radius_m, depth = span_m * rng.uniform(0.08, 0.3, count), rng.uniform(0.5, 0.8, count)
    events = []
    for i, j in np.ndindex(_CLOUD_CELLS, _CLOUD_CELLS):
        box = [float(edge) for edge in (xs[i], ys[j], xs[i + 1], ys[j + 1])]
        distance_m = abs(centers - complex(box[0] + box[2], box[1] + box[3]) / 2)
        sun = 1 - (depth * np.clip(2 - 1.5 * distance_m / radius_m, 0, 1)).max(axis=1)
        events.append({"at_s": 0, "kind": "solar", "box": box, "profile": np.c_[t_s, sun.round(3)].tolist()})
    return events


STORIES: dict[str, tuple[Callable[[Scenario, Dice], Story], float]] = {
    "sun-step": (_sun_step, 0.17),
    "cloud": (_cloud, 0.15),
    "patchy-clouds": (_patchy_clouds, 0.17),
    "reversals": (_reversals, 0.14),
    "opposed-branches": (_opposed_branches, 0.1),
    "overload": (_overload, 0.08),
    "load-step": (_load_step, 0.07),
    "source-step": (_source_step, 0.06),
    "steady": (_steady, 1.0),
}
