"""The orders that a record has lately been told of. It reads each line once, however long the record grows."""

from collections import deque
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from fairvolt.record import layout
from fairvolt.record.read import sound_lines
from fairvolt.scenario.limits import MAX_ZONES
from fairvolt.scenario.order_events import order_id
from fairvolt.wire.service import Tail

Name = tuple[str, int, bool]  # an order's zone and id, and whether it is its end

_REMEMBERED = 4 * MAX_ZONES  # an order has two lines in each zone


def names_in(fields: Mapping[str, Any]) -> list[Name]:
    return [(fields["zone"], order_id(name), "ends" in fields) for name in fields.get("ends") or [fields.get("id", "")]]


class NotedOrders:
    def __init__(self, out: Path) -> None:
        self._tails = [Tail(out / name, rolls=True) for name in (layout.EVENTS, layout.LIMITS)]
        self._names = [deque[Name](maxlen=_REMEMBERED) for _ in self._tails]

    def latest(self) -> Iterable[Name]:
        for tail, names in zip(self._tails, self._names, strict=True):
            orders = (each for each in sound_lines(tail.lines()) if each.get("kind") == "order")
            names.extend(name for fields in orders for name in names_in(fields))
            yield from names
