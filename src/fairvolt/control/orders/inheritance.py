"""A device that new tables put in another zone stays under the orders that it had, until each ends."""

import struct
from collections.abc import Collection

from fairvolt.control.facts.fact import MOST_MARKS, NO_ZONE, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.marks import is_borne_out, is_idle
from fairvolt.control.orders.order import Order, OrderKind, ends_for

_KEY = FactKind.HOME.value, 0
_MOST_GUESSES = 4  # each is one more chance that a mark is borne out without an order that it had


def inherited(
    facts: Facts, device: int, home: int, unended: Collection[Order], lost_mark: int, at_start: Collection[Order]
) -> set[Order]:
    """Those among the orders that it holds. Its disk remembers its home zone from its first order on.

    A `lost_mark` does not tell which orders were lost with the disk. So it takes those of its former home:
    the earliest few, if they give that mark, and otherwise all. It always keeps those that its disk had `at_start`.
    """
    of_zones = [each for each in unended if each.kind != OrderKind.OPT_OUT]
    noted = facts.held_by(device).get(_KEY)
    old_home, *subjects = struct.unpack(f"<{len(noted.value) // 4}I", noted.value) if noted else (home,)
    former = facts.former_homes.get(device) if lost_mark else None

    def may_have_had(order: Order) -> bool:
        is_lost = order.zone == former and (is_idle(lost_mark) or not order.idles)
        return is_lost or order.zone == old_home or order.fact().subject in subjects

    own, mistaken = {each for each in of_zones if each.zone != home and may_have_had(each)}, set[Order]()
    if own and lost_mark:
        native = [each for each in unended if each.zone == home or each.kind == OrderKind.OPT_OUT]
        ends = [*ends_for(device, [home], facts.held_by(device))]
        mistaken = _given_later(own, lost_mark, native, ends).difference(at_start)
        own -= mistaken
    is_news = mistaken or any(each.fact().subject not in subjects for each in own)
    if old_home != home or (of_zones and not noted) or is_news:
        lasting = sorted((each.fact() for each in own), key=lambda fact: fact.version)[-MOST_MARKS:]
        value = struct.pack(f"<{1 + len(lasting)}I", home, *(fact.subject for fact in lasting))
        facts.keep_private(device, Fact(*_KEY, noted.version + 1 if noted else 0, (NO_ZONE,), value))
    return own


def _given_later(former: Collection[Order], mark: int, native: list[Order], ends: list[Order]) -> set[Order]:
    """Those of its former home that the mark shows to be from after it had left."""
    by_date = sorted(former, key=lambda order: order.given_s)
    for had in reversed(range(min(len(by_date) + 1, _MOST_GUESSES))):
        if is_borne_out(mark, native + by_date[:had], ends):
            return set(by_date[had:])
    return set()
