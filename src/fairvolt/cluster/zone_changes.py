"""What new tables do to zones. Orders and switch states go by a zone's number."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from fairvolt.control.orders.order import OrderKind, orders_in
from fairvolt.errors import InputError
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.operator.client import CONCURRENT_REQUESTS, Client
from fairvolt.operator.log import Json
from fairvolt.operator.spreading import reply_of
from fairvolt.operator.zone_clock import clock_of
from fairvolt.operator.zone_view import ZoneView
from fairvolt.scenario.members import STEPPER_ZONE
from fairvolt.scenario.model import Scenario
from fairvolt.wire.zones import Zone


def with_zones_of(scenario: Scenario, earlier: Mapping[str, Collection[str]]) -> Scenario:
    """`earlier` has each zone's devices. Zones keep their numbers, even under a new name or with no devices left."""
    zone_of = dict(zip(scenario.devices.name.tolist(), scenario.devices.zone.tolist(), strict=True))
    names, peopled = list(earlier), {scenario.zones[zone] for zone in set(zone_of.values())}
    moves = Counter(
        (old, scenario.zones[zone_of[name]])
        for old, members in earlier.items()
        for name in members
        if old not in peopled and name in zone_of
    )
    for (old, new), _ in moves.most_common():
        if old in names and new not in names:
            names[names.index(old)] = new
    names = [*dict.fromkeys([*names, *scenario.zones])]
    if STEPPER_ZONE in names[:-1]:  # they obey the pauses of the zones before their own
        names[names.index(STEPPER_ZONE)] += f", until zone {len(names)}"
        names.append(STEPPER_ZONE)
    number = {zone: at for at, zone in enumerate(names)}
    zone = np.array([number[name] for name in scenario.zones], int)[scenario.devices.zone]
    return replace(scenario, zones=tuple(number), devices=replace(scenario.devices, zone=zone))


def leavers(zone: Zone, new: Scenario) -> dict[int, str]:
    """Its devices that the new tables put in another, by id."""
    elsewhere = set(new.devices.name[new.devices.zone != zone.number].tolist())
    return {id_: name for name, id_ in zone.ids.items() if name in elsewhere}


def former_homes(new: Scenario, earlier: Scenario, known: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    """Each device that new tables have ever moved, with the zone that it last left."""
    ids, zones = earlier.devices.id, earlier.devices.zone
    has_left = new.devices.zone[new.devices.id.searchsorted(ids)] != zones
    return [*dict([*known, *zip(ids[has_left].tolist(), zones[has_left].tolist(), strict=True)]).items()]


def ask_to_leave(client: Client, zone: Zone, new: Scenario) -> Json:
    """Refuses if an order is in the way. Its answer says whether enough of the zone's disks have been heard."""
    with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
        hosts = client.hosts_around(zone.hosts)
        replies = [*pool.map(partial(reply_of, client, ORDERS_PATH, {"zone": zone.number}), hosts)]
    view, leaving = ZoneView(zone, replies), leavers(zone, new)
    clock = clock_of(view, min((reply["clock_s"] for reply in view.timed), default=None))
    for order in orders_in(view.held):
        name = leaving.get(order.terms) if order.kind == OrderKind.OPT_OUT else min(leaving.values())
        if name and order.kind != OrderKind.LIMIT and clock.stands(order):
            raise InputError(
                "{name!r} would leave its zone, and with it the {order} {id}. ".format(name=name, **order.described())
                + "End that with `fairvolt resume` first, and give it again in the new zone"
            )
    return {"status": "acknowledged"} if view.is_whole else {"status": "retry", "reason": view.why_partial}
