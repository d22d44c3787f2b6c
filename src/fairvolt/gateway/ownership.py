"""Which orders a gateway may end. Anybody can choose any id, so that goes by who has signed them.

journal/decisions/gateway-invariants.md
"""

import re
import zlib
from typing import Any, NamedTuple

from fairvolt.gateway.listing import Held
from fairvolt.operator.log import Json


class Source(NamedTuple):
    """Of a gateway's commands."""

    prefix: str  # of the ids of its orders
    former_prefix: str  # in 0.4.0, whose orders may still be in force
    identity: str = ""  # the same for all gateways that take their commands from it

    def name_for(self, *grounds: Any) -> str:
        return f"{self.prefix}-{_digest(*grounds)}"


class Owner(NamedTuple):
    """An order is its own if its key has signed that under such an id, or if another gateway's key has sealed it."""

    source: Source
    signer: str

    def sealed(self, fields: Json) -> Json:
        return fields if "ends" in fields else fields | {"reason": self._seal(self.signer, fields["id"])}

    def owns(self, order: Held) -> bool:
        if not _is_named_for(order, self.source.prefix, self.source.former_prefix):
            return False
        return order.author == self.signer or order.reason == self._seal(order.author, order.name)

    def cannot_place(self, order: Held) -> bool:
        """A gateway of 0.4.0 sealed nothing, so under another key its orders look just like a person's."""
        return _is_named_for(order, self.source.former_prefix) and not order.reason and not self.owns(order)

    def _seal(self, signer: str, name: str) -> str:
        """It covers the signer, so it is void on a person's copy of an order."""
        return f"seal {_digest(self.source.identity, signer, name)}"


def _is_named_for(order: Held, *prefixes: str) -> bool:
    return bool(re.fullmatch(f"({'|'.join(map(re.escape, prefixes))})(-[0-9a-f]{{8}})+", order.name))


def _digest(*grounds: Any) -> str:
    return f"{zlib.crc32(repr(grounds).encode()):08x}"
