"""Which people's orders a machine's controllers take, and who gave those in force."""

from typing import Any

from fairvolt.control.facts.fact import Fact
from fairvolt.control.node import Node
from fairvolt.control.orders.byline import parts_of
from fairvolt.control.orders.namesakes import slot_of_order
from fairvolt.control.orders.order import CLOCK_ERROR_S, is_an_end, member_named
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.signer import author_of, described_byline, is_authorized


def admit_authors(node: Node, keyring: Keyring) -> None:
    authors = OrderAuthors(node, keyring)
    node.orders.is_authorized, node.orders.reaches_member = authors.is_authorized, authors.reaches_member
    node.facts.may_undo = node.keeping.may_undo = authors.may_undo


class OrderAuthors:
    def __init__(self, node: Node, keyring: Keyring) -> None:
        self._node, self._keyring = node, keyring

    def is_authorized(self, fact: Fact) -> bool:
        lineage = self._keyring.credential.lineage
        authorities = b"".join(lineage.keys) if lineage else self._node.orders.public_key
        return is_authorized(fact, authorities)

    def may_undo(self, fact: Fact, held: Fact) -> bool:
        """No key can truly have ended an order that was signed after its revocation, whatever date it gives."""
        author, byline, revocations = author_of(fact), parts_of(held).byline, self._keyring.revocations
        if is_an_end(held) or not (author and byline and revocations.voids(author)):
            return True
        # Both are dates. A rotation's serial number is that of its beginning, when the old keys still counted.
        void_s = revocations.least(author.holder) if revocations.names(author.holder) else revocations.version
        return byline.signed_s <= void_s + CLOCK_ERROR_S

    def reaches_member(self, fact: Fact) -> bool:
        """A device obeys its opt-out whichever zone that names, so a key for another zone must not give one."""
        member, author = member_named(fact), author_of(fact)
        if member is None or not (author and author.scope) or (zone := home_zone(self._node, member)) is None:
            return True
        return author.scope.reaches(zone) or author.scope.reaches(self._node.facts.former_homes.get(member))


def home_zone(node: Node, device: int) -> int | None:
    """By the tables. None if it is not that node's."""
    settings = node.following.commissioned.settings
    return next(iter(settings["zone"][settings["id"] == device].tolist()), None)


def with_bylines(status: dict[str, Any], node: Node, device: int) -> dict[str, Any]:
    held = node.facts.binding(device)
    for described, order in zip(status.get("orders", ()), node.orders.listed(device), strict=False):
        if fact := held.get(slot_of_order(order)):
            described |= described_byline(fact)
    return status
