"""A survey of running hosts or boxes."""

import time
from collections.abc import Iterator, Mapping, Sequence

from fairvolt.errors import InputError
from fairvolt.keys.signer import Signer
from fairvolt.launch.survey.codes import listeners
from fairvolt.operator.client import Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.log import Json
from fairvolt.operator.ordering import give_all_by_hand
from fairvolt.scenario.model import Scenario
from fairvolt.wire.zones import Zone

_LATE_S = 1.0


def require_same_zones(region: Scenario, zones: Mapping[str, Zone]) -> None:
    """A device is judged by its zone in the tables, and sends the code of its zone in the fleet."""
    devices, in_fleet = region.devices, {device: name for name, zone in zones.items() for device in zone.ids}
    for device, zone in zip(devices.name[listeners(region)], devices.zone[listeners(region)], strict=True):
        if in_fleet.get(device, name := region.zones[zone]) != name or name not in zones:
            raise InputError(f"the fleet has no {device!r} in zone {name!r}: give the tables that it was prepared from")


def give(
    client: Client, orders: Sequence[Json], zones: Mapping[str, Zone], signer: Signer, timeout_s: float
) -> Iterator[tuple[Json, float]]:
    """Each one's answer, and how long it has left."""
    givings = [Giving(fields, zones[fields["zone"]], signer) for fields in orders]
    for giving, answer in zip(givings, give_all_by_hand(client, givings, timeout_s), strict=True):
        yield answer, max(((order.until_s or 0) - giving.now_s for order in giving.orders), default=0)


def statuses_at_its_end(client: Client, devices: set[str], left_s: float, timeout_s: float) -> dict[str, Json]:
    """It waits for most of those devices: one whose clock is wrong may go on for much longer."""
    while True:
        time.sleep(left_s + _LATE_S * (left_s > 0))
        states = client.all_statuses(time.monotonic() + timeout_s)
        waits_s = sorted(_left_s(state) for name, state in states.items() if name in devices and "state" in state)
        if not (left_s := waits_s[len(waits_s) * 9 // 10] if waits_s else 0):
            return states


def _left_s(state: Json) -> float:
    surveys = (order for order in state.get("orders", ()) if order["order"] == "survey")
    return max((order["left_s"] or 0 for order in surveys if "v_pu" in state), default=0)
