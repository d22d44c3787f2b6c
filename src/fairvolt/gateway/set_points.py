"""What a control room's switch and set-point mean for a zone. Each repeats the order that is there, if that will do."""

import time
from collections.abc import Sequence

from fairvolt.gateway.desk import name_for, named_for, standing_among
from fairvolt.operator.log import Json
from fairvolt.scenario.order_events import MOST_RESUMED

SOURCE = "scada"

_SAME_COMMAND_S = 10.0  # within this time, as from a master that sends each to two gateways
_DAY_S = 86_400


def pause(held: Sequence[Json]) -> Json:
    standing = standing_among(held, "pause", SOURCE)
    return {"order": "pause", "id": standing[0]["name"] if standing else _successor(named_for(held, "pause", SOURCE))}


def resume(held: Sequence[Json]) -> Json | None:
    """With none in force it repeats the last end, which may not have been acknowledged."""
    pauses = standing_among(held, "pause", SOURCE) or named_for(held, "pause", SOURCE)[-1:]
    return {"order": "resume", "id": SOURCE, "ends": [each["id"] for each in pauses[:MOST_RESUMED]]} if pauses else None


def limit(share: float, for_s: float | None, held: Sequence[Json]) -> Json:
    fields = {"order": "limit", "share": (share := round(share, 4))} | ({"for_s": for_s} if for_s else {})
    for own in standing_among(held, "limit", SOURCE):
        is_as_long = own["left_s"] > for_s - _SAME_COMMAND_S if for_s and own["left_s"] else own["left_s"] == for_s
        if own["binds"] and own["share"] == share and is_as_long:
            return fields | {"id": own["name"]}
    return fields | {"id": _successor([order for order in held if order["order"] == "limit"], share)}


def _successor(earlier: Sequence[Json], *terms: float) -> str:
    """With the day, since a zone forgets its old orders."""
    return name_for(SOURCE, sorted(order["id"] for order in earlier), int(time.time() // _DAY_S), *terms)
