"""The event that each of the dashboard's buttons stands for."""

from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.units import Array
from fairvolt.web.world import World

_CLOUD_LEAVES = 0.3
_WEATHER_S = 30
_HOST_DOWN_S = 10


def event_for(request: Any, world: World, hosts: int) -> tuple[dict[str, Any], str]:
    """The event's table, without its time, and a sentence for the user. Feeder -1 stands for all."""
    if not isinstance(request, dict):
        raise InputError("The request must be a JSON object.")
    feeder = _index(request, "feeder", -1, len(world.feeders))
    place = "everywhere" if feeder < 0 else f"on {world.feeders[feeder]}"
    device_feeder = world.bus_feeder[world.device_bus]
    chosen = (device_feeder == feeder) | (feeder < 0)
    button = request.get("button")
    if button == "heal":
        return {"kind": "heal"}, "The radio is healed."
    if button == "kill":
        host = _index(request, "host", 0, hosts)
        return {"kind": "kill", "hosts": [host], "down_s": _HOST_DOWN_S}, f"Host {host} is down for {_HOST_DOWN_S} s."
    if button not in ("cloud", "clear", "cut"):
        raise InputError("The button must be one of cloud, clear, cut, heal and kill.")
    if not chosen.any():
        raise InputError("The chosen feeder has no devices.")
    if button == "cut":
        far = chosen & _far_half(device_feeder, world.distance_m[world.device_bus])
        names = world.of_devices("name")[far].tolist()
        if not names:
            raise InputError("A cut needs a feeder with two devices or more.")
        return {"kind": "partition", "devices": names}, f"Cut off {len(names):,} devices."
    table: dict[str, Any] = {"kind": "solar", "to": _CLOUD_LEAVES if button == "cloud" else 1.0, "over_s": _WEATHER_S}
    if feeder >= 0 and world.feeders[feeder]:
        table["feeders"] = [world.feeders[feeder]]
    elif feeder >= 0:
        table["devices"] = world.of_devices("name")[chosen].tolist()
    return table, f"The sun goes to {table['to']:.0%} {place}."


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
