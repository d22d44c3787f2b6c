"""Carries the revocations between a machine's keyring and its controllers, among which they spread as a fact."""

from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.control.facts.hearsay import Hearsay
from fairvolt.control.node import Node
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.revocations import signed_list


class RevocationFacts:
    def __init__(self, node: Node, keyring: Keyring) -> None:
        self._node, self._keyring = node, keyring
        self._given: tuple[Fact, ...] = ()
        self._admits_others, node.facts.admits = node.facts.admits, self._admits
        held = (fact for device in node.ids.tolist() for fact in node.facts.held_by(device).values())
        for fact in {fact for fact in held if fact.kind == FactKind.REVOCATIONS}:
            self._admits(fact)
        self._hearsay, self._tended = None, keyring.revocations  # a letter may have come in before any later ones
        if node.poll:
            usual = {key: state for wires in node.fleet.maps for key, state in wires.usual_states().items()}
            self._hearsay = Hearsay(node.facts, int(node.ids[0]), usual, lambda box: self._tended.least(box))
            node.seal.key = lambda: keyring.credential.record_key

    def tend(self) -> None:
        if self._hearsay:
            self._tended = self._keyring.revocations
            self._hearsay.tend(self._tended.is_revoked_since)
        if (own := self._keyring.credential).revocations.version and own.lists != self._given:
            self._given = own.lists
            for fact in (own.revocations, *map(_wrapped, own.rivals)):
                self._node.facts.give(self._node.ids[self._node.running].tolist(), fact)

    def _admits(self, fact: Fact) -> bool:
        if fact.kind == FactKind.SWITCH and fact.version > _last_switch_version(self._keyring.revocations.version):
            return False
        if fact.kind != FactKind.REVOCATIONS:
            return self._admits_others(fact)
        if fact != (own := self._keyring.credential).revocations:
            data = fact.value if fact.subject else fact.encode()
            try:
                signed = signed_list(data, b"".join(own.authorities) if fact.subject else own.trusted)
            except ValueError:
                return False
            self._keyring.take_revocations(signed)  # it passes over a retired key's, which neighbors may still hold
            return fact in (signed, _wrapped(signed))
        return True


def _last_switch_version(revocations_version: int) -> int:
    """Far above any honest one. Each revocation makes room to outrank what a stolen machine has said."""
    return 2**63 + 2**48 + (revocations_version << 24)


def _wrapped(rival: Fact) -> Fact:
    """Under a subject of its own, where the latest list does not displace it."""
    return rival._replace(subject=int.from_bytes(rival.mark) or 1, value=rival.encode())
