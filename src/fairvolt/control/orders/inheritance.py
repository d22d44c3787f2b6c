"""A device that new tables put in another zone stays under the pauses that it had, until each ends."""

import struct
from collections.abc import Collection

from fairvolt.control.facts.fact import MOST_MARKS, NO_ZONE, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.order import Order

_KEY = FactKind.HOME.value, 0


def inherited(facts: Facts, device: int, home: int, pauses: Collection[Order], may_have_lost: bool) -> set[Order]:
    """Those of the `pauses` that it holds. Its disk remembers its home zone from its first pause on.

    One that `may_have_lost` a pause with its disk cannot tell which it was, so it takes all of its former home.
    """
    noted = facts.held_by(device).get(_KEY)
    old_home, *subjects = struct.unpack(f"<{len(noted.value) // 4}I", noted.value) if noted else (home,)
    left = old_home, facts.former_homes.get(device) if may_have_lost else None
    own = {each for each in pauses if each.zone != home and (each.zone in left or each.fact().subject in subjects)}
    if old_home != home or (pauses and not noted) or any(each.fact().subject not in subjects for each in own):
        lasting = sorted((each.fact() for each in own), key=lambda fact: fact.version)[-MOST_MARKS:]
        value = struct.pack(f"<{1 + len(lasting)}I", home, *(fact.subject for fact in lasting))
        facts.keep_private(device, Fact(*_KEY, noted.version + 1 if noted else 0, (NO_ZONE,), value))
    return own
