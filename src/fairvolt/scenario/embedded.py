"""The scenarios that need no files. `cloud:114000` is the cloud on a co-op of that many devices."""

import re
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import HARROWMERE_DEVICES, Feeder, harrowmere, lay_out
from fairvolt.scenario.limits import MAX_DEVICES
from fairvolt.scenario.links import long_range_links
from fairvolt.scenario.model import RadioSettings, Scenario
from fairvolt.scenario.problems import hint
from fairvolt.scenario.storm import storm
from fairvolt.units import BATTERY

_FEWEST_DEVICES = 10
_MOST_IN_ONE_ZONE = 30_000
_HOT_AFTERNOON: dict[str, Any] = {"source_pu": 1.01, "solar": 1.0, "load": 1.3}
_QUIET_NOON: dict[str, Any] = {"source_pu": 1.03, "solar": 0.4, "load": 0.25}
_CLOUD = {"at_s": 30, "kind": "solar", "to": 0.3, "over_s": 120}
_SUN_BREAKS_THROUGH = {"at_s": 30.7, "kind": "solar", "to": 1.0}


def _small(devices: int) -> Scenario:
    world = replace(harrowmere(devices, feeders=3), duration_s=60.0, **_QUIET_NOON)
    return with_events(world, [_SUN_BREAKS_THROUGH | {"at_s": 10.7}])


def _cloud(devices: int) -> Scenario:
    return with_events(replace(harrowmere(devices), duration_s=200.0, **_HOT_AFTERNOON), [_CLOUD])


def _noon(devices: int) -> Scenario:
    return with_events(replace(harrowmere(devices), duration_s=130.0, **_QUIET_NOON), [_SUN_BREAKS_THROUGH])


def _split(devices: int) -> Scenario:
    radio = RadioSettings(burst_s=1.0, churn_per_min=0.02)
    world = replace(harrowmere(devices), duration_s=150.0, radio=radio, **_QUIET_NOON)
    sources = world.buses.parent < 0
    cuts = [
        {"at_s": 15, "kind": "partition", "box": [x - 5000, y - 5000, x + 5000, y + 5000]}
        for x, y in zip(world.buses.x_m[sources].tolist(), world.buses.y_m[sources].tolist(), strict=True)
    ]
    return with_events(world, [*cuts, _SUN_BREAKS_THROUGH, {"at_s": 80, "kind": "heal"}])


def _short(devices: int) -> Scenario:
    world = replace(harrowmere(devices), duration_s=220.0, **_HOT_AFTERNOON)
    surge = {"kind": "load", "feeders": _feeders(world, 3)}
    return with_events(world, [_CLOUD, surge | {"at_s": 130, "to": 3.0}, surge | {"at_s": 180, "to": world.load}])


def _crashes(devices: int) -> Scenario:
    world = replace(harrowmere(devices), duration_s=200.0, **_HOT_AFTERNOON)
    fleet = world.devices
    on_feeder = fleet.zone == world.zones.index(_feeders(world, 5)[0])
    batteries = np.random.default_rng(0).permutation(fleet.name[on_feeder & (fleet.kind == BATTERY)]).tolist()
    joining, derated, leaving = batteries[:4], batteries[4:10], batteries[10:12]
    events = [
        _CLOUD,
        {"at_s": 70, "kind": "enroll", "devices": joining},
        {"at_s": 90, "kind": "capacity", "devices": derated, "scale": 0.5},
        {"at_s": 95, "kind": "crash", "feeders": _feeders(world, 7, 20), "down_s": 5, "disk": "kept"},
        {"at_s": 100, "kind": "crash", "devices": derated[:2], "down_s": 3, "disk": "old"},
        {"at_s": 105, "kind": "crash", "devices": joining[:1] + derated[3:4], "down_s": 3, "disk": "lost"},
        {"at_s": 110, "kind": "pause", "feeders": _feeders(world, 12), "down_s": 4},
        {"at_s": 115, "kind": "silence", "feeders": _feeders(world, 30)},
        {"at_s": 120, "kind": "retire", "devices": leaving},
        {"at_s": 145, "kind": "heal"},
    ]
    return with_events(world, events)


def _big_zone(devices: int) -> Scenario:
    if devices > _MOST_IN_ONE_ZONE:
        raise InputError(f"big-zone: the limit is {_MOST_IN_ONE_ZONE:,} devices")
    rng = np.random.default_rng(1)
    batteries = round(0.21 * devices)
    world = lay_out([Feeder(devices - batteries, batteries, trunk_km=24, weakness=0.68)], rng, transformer=0.075)
    links = long_range_links(world.buses, world.devices, 1300, rng)
    world = replace(world, duration_s=130.0, links=links, radio=RadioSettings(delay_ms=(400.0, 400.0)), **_QUIET_NOON)
    return with_events(world, [_SUN_BREAKS_THROUGH])


def _feeders(world: Scenario, *numbers: int) -> list[str]:
    """Feeders by number, wrapping around on a co-op that has fewer."""
    return [world.zones[(number - 1) % len(world.zones)] for number in numbers]


EMBEDDED: dict[str, tuple[Callable[[int], Scenario], int]] = {
    "small": (_small, 240),
    "cloud": (_cloud, HARROWMERE_DEVICES),
    "noon": (_noon, HARROWMERE_DEVICES),
    "split": (_split, HARROWMERE_DEVICES),
    "short": (_short, HARROWMERE_DEVICES),
    "crashes": (_crashes, HARROWMERE_DEVICES),
    "big-zone": (_big_zone, 3_000),
    "storm": (storm, HARROWMERE_DEVICES),
}


def is_embedded(name: str) -> bool:
    return name.partition(":")[0] in EMBEDDED


def embedded_scenario(name: str) -> Scenario:
    base, sized, size = name.partition(":")
    if base not in EMBEDDED:
        raise InputError(f"{name}: neither a folder nor one of {', '.join(EMBEDDED)}{hint(base, EMBEDDED)}")
    build, devices = EMBEDDED[base]
    if sized:
        devices = int(re.sub("[_,]", "", size)) if re.fullmatch("[0-9][0-9_,]{0,15}", size) else 0
        if not _FEWEST_DEVICES <= devices <= MAX_DEVICES:
            raise InputError(f"{name}: after the colon comes a number of devices, {_FEWEST_DEVICES} to {MAX_DEVICES:,}")
    return replace(build(devices), name=name)
