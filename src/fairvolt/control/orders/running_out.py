"""A box may start again with no clock, and take an old order for running. So it notes those it has seen run out."""

from collections.abc import Collection
from functools import lru_cache

from fairvolt.control.facts.fact import CHECKSUM_BYTES, MOST_CHECKSUMS, NO_ZONE, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.order import Order

_NONE = Fact(FactKind.RUN_OUT.value, 0, 0, (NO_ZONE,), b"")


def has_run_out(facts: Facts, device: int, order: Order) -> bool:
    return facts.held_by(device).get(_NONE.key, _NONE).value.find(_checksum(order)) % CHECKSUM_BYTES == 0


def note_run_out(facts: Facts, device: int, orders: Collection[Order]) -> None:
    checksums = b"".join(sorted(map(_checksum, orders))[:MOST_CHECKSUMS])
    if checksums and checksums != facts.held_by(device).get(_NONE.key, _NONE).value:
        facts.keep_private(device, _NONE._replace(value=checksums))


@lru_cache(maxsize=2**13)
def _checksum(order: Order) -> bytes:
    return order.fact().checksum
