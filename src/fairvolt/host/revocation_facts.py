"""Carries the revocations between a machine's keyring and the others: a host's store, or a box's radio."""

from collections.abc import Callable, Iterable, Mapping
from functools import partial

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.fact import NO_ZONE, Fact, FactKind
from fairvolt.control.facts.keeping import HostStore
from fairvolt.control.facts.switch_keepers import BoxKeeper, HostKeeper, Speakers
from fairvolt.control.node import Node
from fairvolt.control.orders.signatures import is_signed
from fairvolt.host.notary import HostNotary
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.revocations import signed_list
from fairvolt.keys.switch_signer import MachineSignatory


class RevocationFacts:
    def __init__(self, node: Node, keyring: Keyring, speakers: Mapping[int, Speakers] | None = None) -> None:
        """A host gives the `speakers` of its switches."""
        self._node, self._keyring = node, keyring
        self._given: tuple[Fact, ...] = ()
        node.facts.admits = partial(self._admits, node.facts.admits)
        node.keeping.admits = partial(self._admits_to_store, node.keeping.admits)
        node.keeping.notary = HostNotary(keyring)
        held = (fact for device in node.ids.tolist() for fact in node.facts.held_by(device).values())
        self._read({*held})
        self._signatory = MachineSignatory(keyring)
        self._switch_keeper: BoxKeeper | HostKeeper | None = None
        node.keeping.on_start = partial(self._begin_with, speakers or {})
        if node.poll:
            self._switch_keeper = BoxKeeper(node.facts, self._signatory, int(node.ids[0]))
            node.seal.key = lambda: keyring.credential.record_key

    def tend(self) -> None:
        if (revocations := self._keyring.revocations) is not self._signatory.revocations:
            self._signatory.revocations = revocations
            if self._switch_keeper:
                self._switch_keeper.take_back()
        own, fuller = self._keyring.credential, self._keyring.fuller_lists
        if own.revocations.version and own.lists + fuller != self._given:
            self._given = own.lists + fuller
            self._node.read_leaps()
            for fact in (*map(_wrapped, fuller), own.revocations, *map(_wrapped, own.rivals)):
                self._spread(fact)

    def _begin_with(self, speakers: Mapping[int, Speakers], store: HostStore) -> None:
        self._read(store.on_shelf(NO_ZONE))
        self._switch_keeper = HostKeeper(self._node.facts, self._signatory, store, speakers)

    def _spread(self, fact: Fact) -> None:
        for store in (stores := self._node.keeping.stores).values():
            store.file(Kept(fact, is_for_radio=False))
        if not stores:
            self._node.facts.give(self._node.ids[self._node.running].tolist(), fact)

    def _read(self, held: Iterable[Fact]) -> None:
        for fact in held:
            if fact.kind == FactKind.REVOCATIONS:
                self._admits(bool, fact)

    def _admits_to_store(self, admits_others: Callable[[Fact], bool], fact: Fact) -> bool:
        """Other stores may still hold a retired key's list. A store that refused it would never catch up with them."""
        if fact.kind == FactKind.REVOCATIONS and not fact.subject:
            self._admits(admits_others, fact)
            return is_signed(fact, b"".join(self._keyring.credential.authorities))
        return self._admits(admits_others, fact)

    def _admits(self, admits_others: Callable[[Fact], bool], fact: Fact) -> bool:
        if fact.kind == FactKind.SWITCH and fact.version > _last_switch_version(self._keyring.revocations.version):
            return False
        if fact.kind != FactKind.REVOCATIONS:
            return admits_others(fact)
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
    """It is far above any honest version. Each revocation raises it, to outrank what a stolen machine has said."""
    return 2**63 + 2**48 + (revocations_version << 24)


def _wrapped(rival: Fact) -> Fact:
    """A rival list gets a subject of its own, so that the latest list does not displace it."""
    return rival._replace(subject=int.from_bytes(rival.checksum) or 1, value=rival.encode())
