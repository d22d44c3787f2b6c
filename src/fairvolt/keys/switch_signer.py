"""Signs the states of switches, and tells whose word one is."""

from functools import lru_cache

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fairvolt.control.facts.fact import Fact
from fairvolt.control.facts.switch_words import ANY_MACHINE, Grade, Word, word_in
from fairvolt.control.orders.signatures import SIGNATURE_BYTES, is_signature
from fairvolt.keys.badge import FIRST_PERSON, Badge, Right, Secret, signed_badge
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.revocations import NAMES_KEPT


@lru_cache(maxsize=256)  # a host gives each of its controllers the same
def signed_state(state: Fact, secret: Secret, teller: tuple[int, ...] = ()) -> Fact:
    grade = Grade.PERSON if secret.badge.holder >= FIRST_PERSON else Grade.HEARSAY if teller else Grade.OWN
    word = Word(state, grade, teller)
    signature = Ed25519PrivateKey.from_private_bytes(secret.private_key).sign(word.text)
    return word._replace(proof=signature + secret.badge.encode()).fact()


class MachineSignatory:
    """Implements `switch_words.Signatory`."""

    def __init__(self, keyring: Keyring) -> None:
        self._keyring, self.number = keyring, keyring.credential.number
        self.revocations = keyring.revocations  # as last tended: a letter may have come in before any later ones

    def signed(self, state: Fact, teller: tuple[int, ...] = ()) -> Fact:
        return signed_state(state, self._keyring.credential.api, teller)

    def rumor(self) -> tuple[int, ...]:
        """Under an old frame key, a revoked box can still use another's name."""
        oldest = self._keyring.oldest_frame_key
        return ANY_MACHINE, self.revocations.version if oldest is None else min(self.revocations.version, oldest)

    def author(self, fact: Fact) -> int | None:
        """A person's word stands whatever becomes of the key, as an order does."""
        if not (found := _checked(fact, b"".join(self._keyring.credential.authorities))):
            return None
        (word, badge), revocations = found, self._keyring.revocations
        sources = [] if word.grade == Grade.PERSON else [(badge.holder, badge.serial)]
        if word.teller:
            teller, serial = word.teller
            named = [each for each in (*revocations.exceptions, *revocations.dropped) if each < NAMES_KEPT]
            sources += [(each, serial) for each in (named if teller == ANY_MACHINE else [teller])]
        return None if any(revocations.is_revoked_since(*each) for each in sources) else badge.holder


@lru_cache(maxsize=4096)
def _checked(fact: Fact, authorities: bytes) -> tuple[Word, Badge] | None:
    if not (word := word_in(fact)):
        return None
    try:
        badge = signed_badge(word.proof[SIGNATURE_BYTES:], authorities)
    except ValueError:
        return None
    if badge.holder >= FIRST_PERSON:
        is_in_scope = not badge.scope or (badge.scope.may("switch") and badge.scope.reaches(None))
        may = word.grade == Grade.PERSON and badge.right == Right.CHANGE and is_in_scope
    else:
        may = word.grade < Grade.PERSON and badge.right != Right.LINK
    is_genuine = may and is_signature(word.proof[:SIGNATURE_BYTES], word.text, badge.public_key)
    return (word, badge) if is_genuine else None
