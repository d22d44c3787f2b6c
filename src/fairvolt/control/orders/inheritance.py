"""A device that new tables put in another zone stays under the pauses that it had, until each ends."""

import struct
from collections.abc import Collection

from fairvolt.control.facts.fact import MOST_MARKS, NO_ZONE, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.marks import is_borne_out
from fairvolt.control.orders.order import Order, OrderKind, ends_for

_KEY = FactKind.HOME.value, 0


def inherited(
    facts: Facts, device: int, home: int, unended: Collection[Order], lost_mark: int, at_start: Collection[Order]
) -> set[Order]:
    """Those pauses among the orders that it holds. Its disk remembers its home zone from its first pause on.

    A `lost_mark` does not tell which pause was lost with the disk, so it takes all of its former home.
    If its own orders turn out to give that mark, it keeps only those that its disk had `at_start`.
    """
    pauses = [each for each in unended if each.kind == OrderKind.PAUSE]
    noted = facts.held_by(device).get(_KEY)
    old_home, *subjects = struct.unpack(f"<{len(noted.value) // 4}I", noted.value) if noted else (home,)
    left = old_home, facts.former_homes.get(device) if lost_mark else None
    own = {each for each in pauses if each.zone != home and (each.zone in left or each.fact().subject in subjects)}
    native = [each for each in unended if each.zone == home or each.kind == OrderKind.OPT_OUT]
    had_none = own and lost_mark and is_borne_out(lost_mark, native, ends_for(device, [home], facts.held_by(device)))
    mistaken = own.difference(at_start) if had_none else set()
    own -= mistaken
    is_news = mistaken or any(each.fact().subject not in subjects for each in own)
    if old_home != home or (pauses and not noted) or is_news:
        lasting = sorted((each.fact() for each in own), key=lambda fact: fact.version)[-MOST_MARKS:]
        value = struct.pack(f"<{1 + len(lasting)}I", home, *(fact.subject for fact in lasting))
        facts.keep_private(device, Fact(*_KEY, noted.version + 1 if noted else 0, (NO_ZONE,), value))
    return own
