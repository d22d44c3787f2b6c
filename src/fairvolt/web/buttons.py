"""The event that each of the dashboard's buttons stands for."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from fairvolt.audit.results.tally import counted
from fairvolt.errors import InputError
from fairvolt.grid.weather import Weather
from fairvolt.scenario.model import Event
from fairvolt.units import SOLAR, TICKS_PER_S, Array
from fairvolt.web.world import World

_CLOUD_LEAVES = 0.3
_WEATHER_S = 30
_HOST_DOWN_S = 10
_UNDONE_BY = {"solar": ("solar",), "partition": ("heal",), "heal": ("partition", "silence")}


def event_for(
    request: Any, world: World, hosts: int, events: Sequence[Sequence[Event]], now_s: float
) -> tuple[dict[str, Any], str]:
    """The event's table, without its time, and what will come of it, given each region's `events`."""
    table, answer, hit = _event(request, world, hosts)
    ends_s = now_s + table.get("over_s", 0)
    starts = np.cumsum([0, *(len(region.devices) for region in world.regions)])
    later_s = [
        event.at_s
        for start, own in zip(starts, events, strict=False)
        for event in own
        if event.kind in _UNDONE_BY.get(table["kind"], ()) and now_s < event.at_s < world.regions[0].duration_s
        if event.kind == "heal" or hit[start + event.devices].any()
    ]
    if later_s and min(later_s) < ends_s:
        raise InputError(f"Nothing was sent: the scenario moves the sun itself at {min(later_s):g} s. Try after that.")
    if table["kind"] == "solar":
        sun = _sun(world, events, now_s)[hit & (world.of_devices("kind") == SOLAR)]
        if table["to"] == _CLOUD_LEAVES and sun.min() < _CLOUD_LEAVES:
            raise InputError(f"Nothing was sent: the sun is already down to {sun.min():.0%}.")
        if table["to"] != _CLOUD_LEAVES and sun.max() > table["to"]:
            raise InputError(f"Nothing was sent: the sun is already up to {sun.max():.0%}.")
    if ends_s > world.regions[0].duration_s:
        answer += " The run ends before it gets there."
    return table, answer + (f" The scenario's own event at {min(later_s):g} s takes over." if later_s else "")


def _sun(world: World, events: Sequence[Sequence[Event]], now_s: float) -> Array:
    """On each device's panels."""
    in_order = [tuple(sorted(own, key=lambda event: event.tick)) for own in events]
    skies = [Weather(replace(region, events=own)) for region, own in zip(world.regions, in_order, strict=True)]
    return np.concatenate([sky.at(round(now_s * TICKS_PER_S))[0] for sky in skies])


def _event(request: Any, world: World, hosts: int) -> tuple[dict[str, Any], str, Array]:
    """With the devices that it hits. Feeder -1 stands for all."""
    if not isinstance(request, dict):
        raise InputError("The request must be a JSON object.")
    feeder = _index(request, "feeder", -1, len(world.feeders))
    place = "everywhere" if feeder < 0 else f"on {world.feeders[feeder]}"
    device_feeder = world.bus_feeder[world.device_bus]
    chosen = (device_feeder == feeder) | (feeder < 0)
    button = request.get("button")
    if button == "heal":
        return {"kind": "heal"}, "The radio is healed everywhere.", np.ones(len(chosen), bool)
    if button == "kill":
        host = _index(request, "host", 0, hosts)
        kill = {"kind": "kill", "hosts": [host], "down_s": _HOST_DOWN_S}
        return kill, f"Host {host} is killed, and stays down for at least {_HOST_DOWN_S} s.", world.device_host == host
    if button not in ("cloud", "clear", "cut"):
        raise InputError("The button must be one of cloud, clear, cut, heal and kill.")
    if not chosen.any():
        raise InputError("The chosen feeder has no devices.")
    if button == "cut":
        far = chosen & _far_half(device_feeder, world.distance_m[world.device_bus])
        names = world.of_devices("name")[far].tolist()
        if not names:
            raise InputError("A partition needs a feeder with two devices or more.")
        answer = f"Cut off {counted(len(names), 'device', 'devices')} {place}."
        return {"kind": "partition", "devices": names}, answer, far
    if not (world.of_devices("kind")[chosen] == SOLAR).any():
        raise InputError(f"There is no solar {place.replace('every', 'any')}.")
    table: dict[str, Any] = {"kind": "solar", "to": _CLOUD_LEAVES if button == "cloud" else 1.0, "over_s": _WEATHER_S}
    if feeder >= 0 and world.feeders[feeder]:
        table["feeders"] = [world.feeders[feeder]]
    elif feeder >= 0:
        table["devices"] = world.of_devices("name")[chosen].tolist()
    return table, f"The sun goes to {table['to']:.0%} in {_WEATHER_S} s, {place}.", chosen


def _index(request: dict[str, Any], key: str, first: int, end: int) -> int:
    value = request.get(key, first)
    if type(value) is not int or not first <= value < end:
        raise InputError(f"The {key} must be a whole number from {first} to {end - 1}.")
    return value


def _far_half(feeder: Array, distance_m: Array) -> Array:
    """True for the half of each feeder's devices that lies furthest from its source."""
    order = np.lexsort((-distance_m, feeder))
    rank = np.empty(len(order), int)
    rank[order] = np.arange(len(order)) - np.searchsorted(feeder[order], feeder[order])
    return rank < np.bincount(feeder)[feeder] // 2
