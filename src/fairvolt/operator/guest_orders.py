"""No radio may cross the tie that has put a box on another zone's wires. So the office hands it that zone's orders."""

from collections.abc import Mapping
from functools import partial

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.bounds import why_out_of_range
from fairvolt.control.orders.order import is_swept, order_in
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.operator.client import Client, callers, insist
from fairvolt.operator.log import Json
from fairvolt.operator.order_list import view_zones
from fairvolt.operator.zone_view import ZoneView
from fairvolt.wire.zones import Zone


def to_pass_on(view: ZoneView) -> set[Fact]:
    """An earlier release stored orders that no machine takes any more."""
    current = (fact for fact in view.held.values() if not is_swept(view.held, fact))
    return {fact for fact in current if not ((order := order_in(fact)) and why_out_of_range(order))}


def why_guests_lack_orders(client: Client, guests: Mapping[int, Zone], deadline_s: float) -> dict[int, str]:
    """Hands each box the orders of the zone that now feeds it. Those that may still lack one get a reason."""
    zones = {str(zone.number): zone for zone in guests.values()}
    views = view_zones(client, zones, deadline_s) if zones else {}

    def why_lacking(box: int) -> str:
        view = views[str(number := guests[box].number)]

        def post(*texts: str) -> Json:
            reply = client.tell(box, ORDERS_PATH, {"zone": number, "signed": texts}, is_drafted=True)
            is_saved = any(state["saved"] and state["in_zone"] for state in reply.get("devices", ()))
            return reply if is_saved or "reason" in reply else {"status": "retry", "reason": "it has yet to save them"}

        held = insist(post, deadline_s)
        lacking = (text for fact in sorted(to_pass_on(view)) if (text := fact.encode().hex()) not in held["signed"])
        replies = [insist(partial(post, text), deadline_s) for text in lacking] if "signed" in held else [held]
        return next((reply["reason"] for reply in replies if "reason" in reply), view.why_partial)

    with callers(len(guests), are_boxes=True) as pool:
        return {box: why for box, why in zip(guests, pool.map(why_lacking, guests), strict=True) if why}
