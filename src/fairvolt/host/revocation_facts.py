"""Carries the revocations between a machine's keyring and its controllers, among which they spread as a fact."""

from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.control.node import Node
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.revocations import signed_list


class RevocationFacts:
    def __init__(self, node: Node, keyring: Keyring) -> None:
        self._node, self._keyring, self._given_version = node, keyring, 0
        self._admits_others, node.facts.admits = node.facts.admits, self._admits
        for fact in {node.facts.held_by(device).get((FactKind.REVOCATIONS, 0)) for device in node.ids.tolist()}:
            if fact:
                self._admits(fact)

    def tend(self) -> None:
        if (latest := self._keyring.credential.revocations).version > self._given_version:
            self._given_version = latest.version
            self._node.facts.give(self._node.ids[self._node.running].tolist(), latest)

    def _admits(self, fact: Fact) -> bool:
        if fact.kind != FactKind.REVOCATIONS:
            return self._admits_others(fact)
        if fact != self._keyring.credential.revocations:
            try:
                self._keyring.take_revocations(signed_list(fact.encode(), self._keyring.credential.authority))
            except ValueError:
                return False
        return True
