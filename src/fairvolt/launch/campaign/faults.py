"""What goes wrong with the radio, the sensors, the clocks and the controllers of a generated scenario."""

from typing import Any

import numpy as np

from fairvolt.commissioning.placement import place
from fairvolt.launch.campaign.dice import Dice
from fairvolt.record import first_placement
from fairvolt.scenario.model import Scenario

HOSTS = 3
_STORM_HOSTS, _DEAD_STORM_HOSTS = 20, 11
Events = list[dict[str, Any]]


def draw_cuts(world: Scenario, dice: Dice) -> Events:
    events: Events = []
    cut = dice.one_of({"cut": 0.12, "one-way-cut": 0.1, "flapping-cut": 0.1, "silent-zone": 0.12})
    if cut:
        start_s = some_time_s(world, dice)
        event: dict[str, Any] = {"kind": "silence", "devices": world.devices.name[world.devices.zone == 0].tolist()}
        if cut != "silent-zone":
            one_way = cut == "one-way-cut" or (cut == "flapping-cut" and dice.sign() > 0)
            event = {"kind": "partition", "one_way": one_way, "devices": _one_side(world, dice)}
        spells = [dice.between(0.5, 8) for _ in range(2 * dice.rng.integers(3, 9))]
        if cut != "flapping-cut":
            spells = [0, dice.between(10, world.duration_s / 1.5)]
        for i, at_s in enumerate(start_s + np.cumsum(spells)):
            events.append({"at_s": round(float(at_s), 1)} | ({"kind": "heal"} if i % 2 else event))
    if dice.has("radio-storm", 0.1):
        storm = {"loss": 0.4, "delay_ms": [dice.between(20, 500), 1000], "devices": _one_side(world, dice)}
        events.append({"at_s": some_time_s(world, dice), "kind": "radio", **storm})
    return events


def draw_liars(world: Scenario, dice: Dice) -> Events:
    """At most one bad sensor, and a third of the devices with clocks that are an hour off."""
    events: Events = []
    if fault := dice.one_of({"stuck-sensor": 0.06, "biased-sensor": 0.06, "spiking-sensor": 0.04}):
        sensor = {"kind": "sensor", "devices": _some_devices(world, dice, 1)}
        at_s, lasting = some_time_s(world, dice), {"down_s": dice.between(10, world.duration_s)}
        if fault == "stuck-sensor":
            events.append(sensor | lasting | {"at_s": at_s, "fault": "stuck", "pu": dice.between(0.85, 1.15)})
        elif fault == "biased-sensor":
            bias_pu = dice.sign() * dice.up_to(0.01, 0.1)
            events.append(sensor | lasting | {"at_s": at_s, "fault": "bias", "pu": bias_pu})
        else:
            for later_s in np.cumsum(dice.rng.uniform(1, 15, dice.rng.integers(1, 6))).round(1):
                spike_pu = 1 + dice.sign() * dice.up_to(0.06, 0.5)
                events.append(sensor | {"at_s": at_s + float(later_s), "fault": "spike", "pu": spike_pu})
    if dice.has("clock-off", 0.12):
        third = first_placement.place(world, HOSTS)  # which never changes, so a seed keeps its scenario
        hosted = world.devices.name[third == dice.rng.integers(HOSTS)].tolist()
        at_s = some_time_s(world, dice) if dice.sign() > 0 else 0
        events.append({"at_s": at_s, "kind": "clock", "by_s": 3600 * dice.sign(), "devices": hosted})
    return events


def draw_outages(world: Scenario, dice: Dice) -> Events:
    events: Events = []
    if outage := dice.one_of({"crash": 0.08, "pause": 0.04}):
        down = {"down_s": dice.between(1, 10), "devices": _one_side(world, dice)}
        events.append({"at_s": some_time_s(world, dice), "kind": outage, **down})
    if dice.has("fleet-changes", 0.08):
        names = _some_devices(world, dice, 3)
        changes: Events = [
            {"kind": "enroll"},
            {"kind": "retire"},
            {"kind": "capacity", "scale": dice.between(0.2, 0.9)},
        ]
        for name, change in zip(names, changes, strict=True):
            events.append(change | {"at_s": some_time_s(world, dice), "devices": [name]})
    return events


def draw_dead_hosts(world: Scenario, dice: Dice) -> Events:
    """Only when forced: hosts die up to 8 s before the weather first moves."""
    if not (loss := dice.one_of({"host-dies": 0, "tenth-of-hosts-die": 0})):
        return []
    move_s = first_move_s(world) or some_time_s(world, dice)
    down = {"at_s": max(round(move_s - dice.between(0, 8), 1), 1.0), "down_s": dice.between(20, 60)}
    if loss == "host-dies":
        return [{"kind": "kill", "hosts": [int(dice.rng.integers(HOSTS))], **down}]
    dead = int(np.clip(len(world.devices) // 10, 1, 10))
    return [{"kind": "crash", "devices": _devices_of_dead_hosts(world, dice, dead, 10 * dead), **down}]


def devices_lost_in_a_storm(world: Scenario, dice: Dice) -> list[str]:
    hosts = min(_STORM_HOSTS, len(world.devices))
    return _devices_of_dead_hosts(world, dice, round(hosts * _DEAD_STORM_HOSTS / _STORM_HOSTS), hosts)


def _devices_of_dead_hosts(world: Scenario, dice: Dice, dead: int, hosts: int) -> list[str]:
    """The run itself has three hosts, so the devices of a larger cluster's dead ones crash."""
    lost = np.isin(place(world, hosts), dice.rng.choice(hosts, dead, replace=False))
    return world.devices.name[lost].tolist()


def first_move_s(world: Scenario) -> float:
    """When the weather first moves; 0 if it never does, or does so from the start."""
    return next((e.at_s for e in world.events if e.kind in ("solar", "load", "source") and e.at_s), 0)


def some_time_s(world: Scenario, dice: Dice) -> float:
    return round(dice.between(2, 0.55 * world.duration_s), 1)


def _some_devices(world: Scenario, dice: Dice, count: int) -> list[str]:
    """With a box, and of the first zone if it has so many."""
    devices = world.devices
    names = devices.name[devices.takes_part & (devices.zone == 0)]
    names = names if len(names) >= count else devices.name[devices.takes_part]
    return dice.rng.choice(names, count, replace=False).tolist()


def _one_side(world: Scenario, dice: Dice) -> list[str]:
    """The devices behind a straight line through the first zone."""
    bearing, bus = dice.rng.uniform(0, 2 * np.pi), world.devices.bus
    along_m = world.buses.x_m[bus] * np.cos(bearing) + world.buses.y_m[bus] * np.sin(bearing)
    line_m = np.quantile(along_m[world.devices.zone == 0], dice.between(0.1, 0.9))
    return world.devices.name[along_m <= line_m].tolist()
