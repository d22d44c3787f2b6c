"""Signs orders with the operator's key or a personal one, and tells who signed one and whether they had the right."""

import time
from contextlib import suppress
from functools import lru_cache
from typing import Any, NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.byline import LAST_S, Byline, Origin, Signed, badge_on, parts_of
from fairvolt.control.orders.order import order_in
from fairvolt.control.orders.signatures import is_signature
from fairvolt.keys.badge import Badge, Secret, badge_in, signed_badge
from fairvolt.keys.scope import ALL, RESUME, Scope, verb_of

OPERATOR_KEY = "operator-key"  # as an author


class Signer(NamedTuple):
    private_key: bytes
    badge: Badge | None = None  # of a personal key

    def __repr__(self) -> str:
        return f"Signer {self.name}"

    @classmethod
    def of(cls, secret: Secret) -> "Signer":
        return cls(secret.private_key, secret.badge)

    @property
    def name(self) -> str:
        return self.badge.name if self.badge else OPERATOR_KEY

    @property
    def scope(self) -> Scope:
        return (self.badge.scope or Scope.of([])) if self.badge else Scope()

    def signed(
        self, fact: Fact, name: str = "", reason: str = "", origin: Origin | None = None, after: Fact | None = None
    ) -> Fact:
        """If it repeats the signed fact that it comes `after`, that one keeps its author, whatever this clock says."""
        first = parts_of(after) if after else None
        # Only just after it, or the first could not take its place once that one's author is revoked.
        repeat_s = first.byline.signed_s + 1 if first and first.byline and first.bare == fact else 0
        signed_s = min(repeat_s or int(time.time()), LAST_S)
        parts = Signed(fact, Byline(signed_s, self.badge.encode() if self.badge else b"", name, reason, origin))
        signature = Ed25519PrivateKey.from_private_bytes(self.private_key).sign(parts.statement)
        return parts._replace(signature=signature).fact()


def verbs_needed(signed: Fact) -> tuple[str, ...]:
    """A sweep can void any order, so it takes every verb. So does a kind of order that this release does not know."""
    order = order_in(signed)
    return (verb_of(order.kind), *[RESUME] * order.ended) if order else (ALL,)


@lru_cache(maxsize=2**15)  # each round of an order to every zone brings the same
def is_authorized(fact: Fact, authority: bytes) -> bool:
    """Whether that operator's key allows it.

    The answer never changes, so that facts merge alike whenever they arrive.
    """
    parts, key = parts_of(fact), authority
    if badge_on(fact):
        try:
            badge = signed_badge(badge_on(fact), authority)
        except ValueError:
            return False
        scope, key = badge.scope, badge.public_key
        if not (scope and scope.may(*verbs_needed(fact)) and all(map(scope.reaches, fact.zones or [None]))):
            return False
    return is_signature(parts.signature, parts.statement, key)


def author_of(fact: Fact) -> Badge | None:
    """The badge is not checked. None if the operator's key itself has signed."""
    with suppress(ValueError):
        return badge_in(badge_on(fact))
    return None


def origin_of(fact: Fact) -> Origin | None:
    """Who gave that order, or the one that it ends. None if it does not say."""
    byline, order = parts_of(fact).byline, order_in(fact)
    if not byline or (order and order.ended):
        return byline and byline.origin
    return Origin(byline.signed_s, _author_name(fact), byline.reason)


def name_of(fact: Fact) -> str:
    return byline.name if (byline := parts_of(fact).byline) else ""


def described_byline(fact: Fact) -> dict[str, Any]:
    """As much as it says."""
    byline, order, origin = parts_of(fact).byline, order_in(fact), origin_of(fact)
    fields: dict[str, Any] = {"name": name_of(fact)}
    if origin:
        fields |= {"author": origin.author, "given_at": _timestamp(origin.signed_s), "reason": origin.reason}
    if byline and order and order.ended:
        fields |= {"ended_by": _author_name(fact), "ended_at": _timestamp(byline.signed_s), "end_reason": byline.reason}
    return {key: value for key, value in fields.items() if value}


def _author_name(fact: Fact) -> str:
    return badge.name if (badge := author_of(fact)) else OPERATOR_KEY


def _timestamp(at_s: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at_s))
