"""A storm front crosses a whole utility, with all that the field adds: real meters, a shared radio and outages."""

from dataclasses import replace
from typing import Any

import numpy as np
import scipy

from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import PRIMARY_KV, TRUNK_OHM_KM, Feeder, lay_out, share_out, thinness
from fairvolt.scenario.links import installed_links, rows_of_each
from fairvolt.scenario.model import SELF_CONSUMPTION, InverterSettings, LineSwitches, RadioSettings, Scenario
from fairvolt.scenario.tie_links import with_tie_links
from fairvolt.scenario.tree import sums_along, sums_below
from fairvolt.units import BATTERY, SOLAR, Array

Events = list[dict[str, Any]]

_SEED = 2027
_SMALLEST_ZONE, _USUAL_ZONE, _LARGEST_ZONE = 20, 200, 4_000
_SUBSTATIONS_APART_M = 64_000  # the longest feeders of two share no air
_METERS = InverterSettings(
    lag_s=2.0, step_pu=0.00042, poll_s=1.0, dead_s=0.5, vars_fade=True, reenter_s=60.0, reenter_ramp_s=60.0
)
_RADIO = RadioSettings(channel="fsk150", range_m=1500.0)
_ENTERS_S, _CROSSING_S, _STRIPS = 30, 90, 18
_DEVICES_PER_HOST = 3_500  # its own, so that the storm stays the same if the default of `run` moves
_LONGEST_TIE_M = 1_200


def storm(devices: int) -> Scenario:
    rng = np.random.default_rng(_SEED)
    feeders = _feeders(devices, rng)
    world = lay_out(feeders, rng, spacing_m=_SUBSTATIONS_APART_M)
    world = replace(world, duration_s=360.0, source_pu=1.02, solar=0.8, load=0.9, radio=_RADIO, inverters=_METERS)
    world = _with_owners(world, rng)
    world, outages = _with_outages(world, feeders, rng)
    world = with_events(world, [*_front(world), *outages, *_dying_hosts(devices, rng), *_changes(world, rng)])
    return with_tie_links(replace(world, links=installed_links(world.buses, world.devices, _RADIO, world.events)))


def _feeders(devices: int, rng: np.random.Generator) -> list[Feeder]:
    """Most are small, and most devices are in the few that are large."""
    sizes = [_SMALLEST_ZONE, min(_LARGEST_ZONE, devices // 3)] if devices >= 10 * _SMALLEST_ZONE else []
    while (left := devices - sum(sizes)) > 0:
        size = int(np.clip(rng.lognormal(np.log(_USUAL_ZONE), 1.1), _SMALLEST_ZONE, _LARGEST_ZONE - _SMALLEST_ZONE))
        sizes.append(size if left - size >= _SMALLEST_ZONE else left)
    sizes = rng.permutation(sizes).tolist()
    batteries = share_out(round(0.21 * devices), np.array(sizes))
    return [Feeder(size - own, own, 12 * (size / 300) ** 0.27) for size, own in zip(sizes, batteries, strict=True)]


def _with_owners(world: Scenario, rng: np.random.Generator) -> Scenario:
    """A quarter of the roofs take no part, and four batteries in five store their own sun above a reserve."""
    devices, draw = world.devices, rng.random(len(world.devices))
    has_job = (devices.kind == BATTERY) & (draw < 0.8)
    owned = replace(
        devices,
        takes_part=(devices.kind != SOLAR) | (draw >= 0.25),
        program=SELF_CONSUMPTION * has_job,
        soc_reserve=rng.choice([0.2, 0.3, 0.5], len(devices)) * has_job,
    )
    return replace(world, devices=owned)


def _strip_edges_m(world: Scenario) -> Array:
    return np.r_[-np.inf, np.linspace(world.buses.x_m.min(), world.buses.x_m.max(), _STRIPS + 1)[1:-1].round(), np.inf]


def _arrival_s(strip: int) -> float:
    return _ENTERS_S + _CROSSING_S * strip / _STRIPS


def _front(world: Scenario) -> Events:
    """From west to east it grows dark and the load rises. Later the load falls, and the sun breaks through at once."""
    edges_m, events = _strip_edges_m(world).tolist(), []
    weather = ((0, "solar", 0.1, 15), (0, "load", 1.3, 30), (90, "load", 0.3, 40), (150.7, "solar", 1.0, 0))
    for strip in range(_STRIPS):
        box = [edges_m[strip], -np.inf, edges_m[strip + 1], np.inf]
        if ((world.buses.x_m >= box[0]) & (world.buses.x_m <= box[2])).any():
            events += [
                {"at_s": _arrival_s(strip) + after_s, "kind": kind, "to": to, "over_s": over_s, "box": box}
                for after_s, kind, to, over_s in weather
            ]
    return events


def _with_outages(world: Scenario, feeders: list[Feeder], rng: np.random.Generator) -> tuple[Scenario, Events]:
    """Of six feeders, one blinks, and one loses its far part. A neighbor picks that up, if it is near and can."""
    buses, edges_m, switches, events = world.buses, _strip_edges_m(world), [], []
    is_pole = (buses.kv == PRIMARY_KV) & (buses.feeder != "")
    heads = np.flatnonzero(is_pole & ~is_pole[buses.parent])
    poles = [
        np.flatnonzero(is_pole)[rows] for rows in rows_of_each(heads.searchsorted(np.flatnonzero(is_pole), "right"))
    ]
    below = sums_below(buses.parent, np.bincount(world.devices.bus, minlength=len(buses)))
    blinking, darkened = np.arange(0, len(feeders), 6), np.arange(1, len(feeders), 6)
    cuts = [poles[each][abs(below[poles[each]] / below[heads[each]] - 0.7).argmin()] for each in darkened]
    behind_cut = sums_along(buses.parent, np.isin(np.arange(len(buses)), cuts)) > 0

    def fault(name: str, bus: int) -> float:
        switches.append((name, buses.parent[bus], bus, True, 0.0, 0.0))
        at_s = round(_arrival_s(int(edges_m.searchsorted(buses.x_m[bus])) - 1) + rng.uniform(5, 40), 1)
        events.append({"at_s": at_s, "kind": "open", "switch": name})
        return at_s

    for number in blinking:
        name = f"{world.zones[number]}-recloser"
        events.append({"at_s": fault(name, heads[number]) + 2, "kind": "close", "switch": name})
    for number, cut in zip(darkened, cuts, strict=True):
        name, tail = f"{world.zones[number]}-switch", poles[number][behind_cut[poles[number]]]
        dark_s, ties = fault(name, cut), []
        for other in {number - 1, number + 1} & set(range(len(feeders))):
            if buses.parent[heads[other]] == buses.parent[heads[number]] and below[heads[other]] >= 1.5 * below[cut]:
                ties.append((*_nearest_pair(world, poles[other], tail), other))
        if ties and min(ties)[0] <= _LONGEST_TIE_M:
            (length_m, near, far, other), name = min(ties), f"{world.zones[number]}-tie"
            ohm = TRUNK_OHM_KM * thinness(feeders[other]) * length_m / 1000
            switches.append((name, near, far, False, round(ohm.real, 5), round(ohm.imag, 5)))
        events.append({"at_s": dark_s + (30 if name.endswith("tie") else 80), "kind": "close", "switch": name})
    names, *columns = zip(*switches, strict=True)
    return replace(world, line_switches=LineSwitches(np.array(names, object), *map(np.array, columns))), events


def _nearest_pair(world: Scenario, some: Array, others: Array) -> tuple[float, int, int]:
    places_m = [np.c_[world.buses.x_m[each], world.buses.y_m[each]] for each in (some, others)]
    apart_m, nearest = scipy.spatial.KDTree(places_m[0]).query(places_m[1])
    return apart_m.min(), some[nearest[apart_m.argmin()]], others[apart_m.argmin()]


def _dying_hosts(devices: int, rng: np.random.Generator) -> Events:
    """A third, also of the first three. They die as the front is half way, and return in three stages."""
    thirds = -(-devices // (3 * _DEVICES_PER_HOST))
    dying = [2, *rng.permutation(np.arange(3, 3 * thirds - 1))[: max(thirds - 2, 0)].tolist(), 3 * thirds - 1][-thirds:]
    stages = ((dying[stage::3], down_s) for stage, down_s in enumerate((130, 60, 95)))
    return [{"at_s": 75, "kind": "kill", "hosts": hosts, "down_s": down_s} for hosts, down_s in stages if hosts]


def _changes(world: Scenario, rng: np.random.Generator) -> Events:
    """An operator enrolls, retires and re-rates all along. A few devices get most of the new ratings."""
    names = rng.permutation(world.devices.name[world.devices.takes_part]).tolist()
    count = min(max(len(names) // 100, 20), 2_000)
    few = min(count // 20, len(names) // 4)
    joining, leaving, rerated = names[:few], names[few : 2 * few], names[2 * few :]
    changes: Events = [{"kind": "enroll", "devices": [name]} for name in joining]
    changes += [{"kind": "retire", "devices": [name]} for name in leaving]
    changes += [
        {"kind": "capacity", "devices": [rerated[(rank - 1) % len(rerated)]], "scale": round(rng.uniform(0.5, 1), 2)}
        for rank in rng.zipf(1.2, count).tolist()
    ]
    return [change | {"at_s": round(rng.uniform(10, world.duration_s - 30), 1)} for change in changes]
