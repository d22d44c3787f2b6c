"""What a control room's switch and set-point mean for a zone. Each repeats the order that is there, if that will do."""

import time
from collections.abc import Sequence
from datetime import datetime

from fairvolt.gateway.desk import name_for, named_for, standing_among
from fairvolt.operator.log import Json
from fairvolt.scenario.order_events import MOST_RESUMED

SOURCE = "gateway:dnp3"  # begins its ids, and so must be nothing that a person would choose

_SAME_END_S = 10.0  # as of a limit that a master sends to two gateways
_MOST_PAUSES = MOST_RESUMED // 2  # so that one latching off ends them all, however often a master has repeated itself
_DAY_S = 86_400


def pause(confirm_s: float, held: Sequence[Json]) -> Json:
    standing = standing_among(held, "pause", SOURCE)
    if standing and (_may_repeat(standing[-1], confirm_s) or len(standing) >= _MOST_PAUSES):
        return {"order": "pause", "id": standing[-1]["name"]}
    return {"order": "pause", "id": _successor(named_for(held, "pause", SOURCE))}


def resume(held: Sequence[Json]) -> Json | None:
    """With none in force it repeats the last end, which may not have been acknowledged."""
    pauses = standing_among(held, "pause", SOURCE) or named_for(held, "pause", SOURCE)[-1:]
    return {"order": "resume", "id": SOURCE, "ends": [each["id"] for each in pauses[:MOST_RESUMED]]} if pauses else None


def limit(share: float, for_s: float | None, confirm_s: float, held: Sequence[Json]) -> Json:
    fields = {"order": "limit", "share": (share := round(share, 4))} | ({"for_s": for_s} if for_s else {})
    for own in standing_among(held, "limit", SOURCE):
        is_as_long = own["left_s"] > for_s - _SAME_END_S if for_s and own["left_s"] else own["left_s"] == for_s
        if own["binds"] and own["share"] == share and is_as_long and _may_repeat(own, confirm_s):
            return fields | {"id": own["name"]}
    return fields | {"id": _successor([order for order in held if order["order"] == "limit"], share)}


def _may_repeat(order: Json, confirm_s: float) -> bool:
    """A control that has failed may undo it yet. But that took `confirm_s` to fail, so it undoes no younger order."""
    return not order["may_be_undone"] or time.time() < datetime.fromisoformat(order["given_at"]).timestamp() + confirm_s


def _successor(earlier: Sequence[Json], *terms: float) -> str:
    """With the day, since a zone forgets its old orders."""
    return name_for(SOURCE, sorted(order["id"] for order in earlier), int(time.time() // _DAY_S), *terms)
