"""The frames that wait for the channel: a finite queue for each radio."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import Indices, array_of, inlined, kernel
from fairvolt.units import Array

NO_TOPIC = -1

# What a controller hands its radio. The ticket is the caller's name for it, and `dice` its stream of chance.
# A frame takes the place of a waiting one of its radio that has the same topic.
OFFER = np.dtype(
    [
        ("at_s", "f8"),
        ("radio", "i8"),
        ("ticket", "i8"),
        ("place", "i8"),
        ("airtime_s", "f8"),
        ("topic", "i8"),
        ("dice", "u8"),
    ]
)
WAITING = np.dtype(
    [
        *OFFER.descr,
        ("tries", "i8"),  # with the coming one; 0 until it heads its queue
        ("try_s", "f8"),
        ("waited_s", "f8"),  # by then, since `at_s`
        ("usable_s", "f8"),  # of each opening of the channel
    ]
)
Offers = Annotated[Array, array_of(OFFER)]
Queues = Annotated[Array, array_of(WAITING)]  # radio after radio


@kernel
def enqueue(
    old: Queues, offers: Offers, by_radio: Indices, depth: int, new: Queues, dropped: Indices
) -> tuple[int, int]:
    """Returns how many frames `new` then has, and how many tickets were replaced or found no room."""
    kept = taken = count = drops = 0
    while kept < len(old) or taken < len(offers):
        radio = offers[by_radio[taken]]["radio"] if taken < len(offers) else old[kept]["radio"]
        radio, first = min(radio, old[kept]["radio"]) if kept < len(old) else radio, count
        while kept < len(old) and old[kept]["radio"] == radio:
            new[count] = old[kept]
            kept, count = kept + 1, count + 1
        while taken < len(offers) and offers[by_radio[taken]]["radio"] == radio:
            offer, taken = offers[by_radio[taken]], taken + 1
            turn = count if offer["topic"] == NO_TOPIC else first
            while turn < count and new[turn]["topic"] != offer["topic"]:
                turn += 1
            if turn < count:
                dropped[drops], drops = new[turn]["ticket"], drops + 1
            else:
                _begin_turn(new[turn], offer)
                count += 1
            new[turn]["ticket"], new[turn]["airtime_s"] = offer["ticket"], offer["airtime_s"]
        while count > first + depth:
            count -= 1
            dropped[drops], drops = new[count]["ticket"], drops + 1
    return count, drops


@inlined
def _begin_turn(frame: Any, offer: Any) -> None:
    frame["at_s"], frame["radio"], frame["place"] = offer["at_s"], offer["radio"], offer["place"]
    frame["topic"], frame["dice"], frame["tries"] = offer["topic"], offer["dice"], 0
