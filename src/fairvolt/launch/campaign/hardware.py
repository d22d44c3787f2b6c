"""Meters, inverters and commissioning as they are in the field, laid over a scenario that is otherwise drawn."""

from dataclasses import replace

import numpy as np

from fairvolt.commissioning.mistakes import with_wrong_phases
from fairvolt.launch.campaign.dice import Dice
from fairvolt.scenario.links import each_once, installed_links
from fairvolt.scenario.model import Scenario
from fairvolt.units import BATTERY, SOLAR, TICK_S

_ONE_VOLT_PU = 1 / 240
_OTHER_TIMING = {"stepped-meters", "coarse-meters", "polled", "slow-poll", "dead-time", "standard-lag", "mixed-makes"}
_OTHER_TIMING |= {"long-lag"}
_OWN_MESHES = {"sparse-mesh", "long-range-mesh", "planned-mesh", "shared-radio"}


def draw_hardware(world: Scenario, dice: Dice) -> Scenario:
    world = _draw_participation(_draw_timing(world, dice), dice)
    wrong = {
        f"{what}_error": dice.up_to(1.3, 3.0) ** dice.sign()
        for what in ("lag", "noise", "hops")
        if dice.has(f"wrong-{what}", 0.12)
    }
    inverters = replace(world.inverters, vars_fade=dice.has("fading-vars", 0.25), **wrong)  # type: ignore[arg-type]
    if category := dice.one_of({"trips": 0.2, "ceases": 0.1}):
        ceases = category == "ceases"
        inverters = replace(inverters, trip_pu=1.1, trip_s=13.0 if ceases else 2.0, cease=ceases)
    world = replace(world, inverters=inverters)
    if world.circuit is not None and dice.has("wrong-phase", 0.15):
        world = with_wrong_phases(world, dice.up_to(0.01, 0.1))
    return world


def draw_real_meters(world: Scenario, dice: Dice, as_built: bool) -> Scenario:
    """In place of any other timing. Outside a territory as built, only when forced."""
    devices, inverters = world.devices, world.inverters
    if dice.has("real-meters", as_built):
        dice.traits[:] = [trait for trait in dice.traits if trait not in _OTHER_TIMING]
        inverters = replace(inverters, step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.2)
        lag_s, poll_s, dead_s = np.full((3, len(devices)), np.nan)
        devices = replace(devices, lag_s=lag_s, poll_s=poll_s, dead_s=dead_s)
    error_pu = dice.up_to(0.002, 0.01) * dice.has("meter-error", 0.6 * as_built)
    return replace(world, devices=devices, inverters=replace(inverters, meter_error_pu=error_pu))


def _draw_timing(world: Scenario, dice: Dice) -> Scenario:
    step_v = {"": 0.0, "stepped-meters": 0.1, "coarse-meters": 1.0}
    poll_s = {"": TICK_S, "polled": round(dice.up_to(0.3, 1.0), 1), "slow-poll": round(dice.up_to(2, 10), 1)}
    inverters = replace(
        world.inverters,
        step_pu=round(_ONE_VOLT_PU * step_v[dice.one_of({"stepped-meters": 0.6, "coarse-meters": 0.08})], 6),
        poll_s=poll_s[dice.one_of({"polled": 0.55, "slow-poll": 0.06})],
        dead_s=round(dice.up_to(0.2, 1.0), 1) * dice.has("dead-time", 0.5),
        lag_s=2.2 if dice.has("standard-lag", 0.3) else world.inverters.lag_s,
    )
    devices = world.devices
    if dice.has("mixed-makes", 0.25):
        make = dice.rng.integers(3, size=len(devices))
        lag_s, own_poll_s, dead_s = np.array([(0.2, 0.2, 0.0), (1.0, 1.0, 0.3), (2.2, 1.0, 0.5)])[make].T
        devices = replace(devices, lag_s=lag_s, poll_s=own_poll_s, dead_s=dead_s)
    return replace(world, inverters=inverters, devices=devices)


def _draw_participation(world: Scenario, dice: Dice) -> Scenario:
    """Inverters that disobey, roofs that take no part, and radios of a known range."""
    devices, links = world.devices, world.links
    free = np.isin(devices.kind, (SOLAR, BATTERY))
    for event in world.events:
        free[event.devices] &= event.kind not in ("enroll", "retire", "capacity", "sensor")
    if fault := dice.one_of({"reversed-vars": 0.1, "no-vars": 0.1}):
        rows = np.flatnonzero(free)
        gain = devices.kvar_gain.copy()
        gain[dice.rng.choice(rows, max(1, round(len(rows) * dice.between(0, 0.05))))] = -1 * (fault == "reversed-vars")
        devices = replace(devices, kvar_gain=gain)
    if dice.has("bystanders", 0.2):
        absent = free & (devices.kind == SOLAR) & (dice.rng.random(len(devices)) < dice.up_to(0.05, 0.3))
        devices = replace(devices, takes_part=~absent)
        mended = installed_links(world.buses, devices, world.radio)
        links = mended if world.radio.range_m else each_once(np.r_[links[~absent[links].any(axis=1)], mended])
    if not _OWN_MESHES.intersection(dice.traits) and dice.has("radio-range", 0.15):
        world = replace(world, radio=replace(world.radio, range_m=dice.between(1200, 2500)))
        links = installed_links(world.buses, devices, world.radio)
    return replace(world, devices=devices, links=links)
