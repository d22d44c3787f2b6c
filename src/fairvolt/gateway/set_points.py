"""What a control room's switch and set-point mean for a zone. Each repeats the order that is there, if that will do."""

import math
from collections.abc import Sequence

from fairvolt.control.orders.order import OrderKind
from fairvolt.gateway.desk import HAS_MORE, Blocked
from fairvolt.gateway.listing import Held, Listing
from fairvolt.gateway.ownership import Owner, Source
from fairvolt.operator.log import Json
from fairvolt.scenario.order_events import MOST_RESUMED

SOURCE = Source("gateway:dnp3", "scada")

_MOST_PAUSES = MOST_RESUMED // 2  # that pile up, however often a master repeats itself
_DAY_S, _SAME_S = 86_400, 0.1


def pause(confirm_s: float, owner: Owner, listing: Listing) -> Json:
    standing = [*filter(listing.stands, _own(OrderKind.PAUSE, owner, listing))]
    if standing and (_may_repeat(standing[-1], listing, confirm_s) or len(standing) >= _MOST_PAUSES):
        return {"order": "pause", "id": standing[-1].name}
    earlier = listing.of_kind(OrderKind.PAUSE)
    return {"order": "pause", "id": _successor(earlier, listing.now_s // (1 if listing.may_be_undone else _DAY_S))}


def resume(owner: Owner, listing: Listing) -> Json | None:
    """It repeats the last end too, which may not have been acknowledged.

    Of a full pile it first ends all but the latest. So while `pause` finds a full pile, no machine has that one's end.
    """
    own = _own(OrderKind.PAUSE, owner, listing)
    standing = [*filter(listing.stands, own)]
    pile = [each for each in own if listing.stands(each) or (each.is_ended and each.id in listing.unended)]
    strangers = [each for each in listing.of_kind(OrderKind.PAUSE) if listing.stands(each) and owner.cannot_place(each)]
    if strangers and not standing:
        raise Blocked(f"pause {strangers[0].name} may be a gateway's of 0.4.0, under another key: end it with `resume`")
    is_full = bool(standing) and len(pile) >= _MOST_PAUSES
    due = [each for each in pile if each != standing[-1]] if is_full else standing + [e for e in own if e.is_ended][-1:]
    fields = {"order": "resume", "id": SOURCE.prefix, "ends": [each.id for each in due[:MOST_RESUMED]]}
    return fields | ({HAS_MORE: True} if is_full or strangers else {}) if due else None


def limit(share: float, for_s: float | None, asked_s: float, confirm_s: float, owner: Owner, listing: Listing) -> Json:
    """One that lapses must last `for_s` from `asked_s`. Only another gateway's order for the same control does."""
    fields = {"order": "limit", "share": (share := round(share, 4))} | ({"for_s": for_s} if for_s else {})
    earlier = listing.of_kind(OrderKind.LIMIT)
    for own in filter(owner.owns, earlier):
        is_as_long = own.until_s == math.inf
        if for_s:
            is_as_long = asked_s - _SAME_S <= own.until_s - for_s - listing.error_s <= listing.now_s + _SAME_S
        if own.binds and own.share == share and is_as_long and _may_repeat(own, listing, confirm_s):
            return fields | {"id": own.name}
    # A silent machine may hold an earlier one that the same list has led to.
    period = listing.now_s // (1 if for_s and listing.may_be_undone else _DAY_S)
    return fields | {"id": _successor(earlier, period, share)}


def _own(kind: OrderKind, owner: Owner, listing: Listing) -> list[Held]:
    return [*filter(owner.owns, listing.of_kind(kind))]


def _may_repeat(order: Held, listing: Listing, confirm_s: float) -> bool:
    """A control that has failed may undo it yet. But that took `confirm_s` to fail, so it undoes no younger order."""
    return not listing.may_be_undone or listing.now_s < math.floor(order.signed_begins_s) + confirm_s


def _successor(earlier: Sequence[Held], period: float, *terms: float) -> str:
    """With the period, since a zone forgets its old orders, and a machine may have lost them."""
    return SOURCE.name_for(sorted({order.id for order in earlier}), int(period), *terms)
