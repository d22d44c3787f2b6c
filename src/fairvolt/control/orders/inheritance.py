"""A device that new tables put in another zone stays under the pauses that it had, until each ends."""

import struct
from collections.abc import Collection

from fairvolt.control.facts.fact import NO_ZONE, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.order import Order

_KEY = FactKind.HOME.value, 0
_MOST = 500  # that a fact has room for


def inherited(facts: Facts, device: int, home: int, pauses: Collection[Order]) -> set[Order]:
    """Those of the `pauses` that it holds. Its disk remembers its home zone from its first pause on."""
    noted = facts.held_by(device).get(_KEY)
    old_home, *subjects = struct.unpack(f"<{len(noted.value) // 4}I", noted.value) if noted else (home,)
    own = {each for each in pauses if each.zone != home and (each.zone == old_home or each.fact().subject in subjects)}
    if old_home != home or (pauses and not noted):
        lasting = sorted((each.fact() for each in own), key=lambda fact: fact.version)[-_MOST:]
        value = struct.pack(f"<{1 + len(lasting)}I", home, *(fact.subject for fact in lasting))
        facts.keep_private(device, Fact(*_KEY, noted.version + 1 if noted else 0, (NO_ZONE,), value))
    return own
