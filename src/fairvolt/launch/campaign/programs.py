"""Owners' programs, laid over a scenario that is otherwise drawn."""

from dataclasses import replace

import numpy as np

from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.faults import Events
from fairvolt.scenario.model import SELF_CONSUMPTION, Scenario
from fairvolt.units import BATTERY

_ON_PROGRAMS, _VARS_ONLY = 0.8, 0.1


def draw_programs(world: Scenario, dice: Dice) -> tuple[Scenario, Events]:
    """Only when forced. Those batteries store their own sun, and up to all of them go over to one tariff's schedule."""
    if not dice.has("programs", 0):
        return world, []
    devices, rng = world.devices, dice.rng
    is_battery, (has_job, on_tariff, lends) = devices.kind == BATTERY, rng.random((3, len(devices)))
    has_job = is_battery & (has_job < _ON_PROGRAMS)
    devices = replace(
        devices,
        program=SELF_CONSUMPTION * has_job,
        soc_reserve=rng.choice([0, 0.2, 0.3, 0.5], len(devices)) * has_job,
        vars_only=is_battery & (lends < _VARS_ONLY),
    )
    names = devices.name[has_job & (on_tariff < rng.choice([0, 0.3, 1]))].tolist()
    times_s = np.sort(rng.uniform(0, world.duration_s - 20, 2)).round(1).tolist()
    shares = (dice.sign() * np.array([1, -1]) * rng.choice([0.3, 0.6, 1], 2)).tolist()
    schedules = [
        {"at_s": at_s, "kind": "program", "devices": names, "to": share, "over_s": float(rng.choice([0, 0, 10, 40]))}
        for at_s, share in zip(times_s, shares, strict=True)
    ]
    return replace(world, devices=devices), schedules * bool(names)
