"""Signs a host's statements with its credential, and checks those of the others."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fairvolt.control.facts.statements import Notary, Statement
from fairvolt.control.orders.signatures import SIGNATURE_BYTES, is_signature
from fairvolt.keys.badge import signed_badge
from fairvolt.keys.keyring import Keyring


class HostNotary(Notary):
    def __init__(self, keyring: Keyring) -> None:
        self._keyring = keyring

    def signed(self, statement: Statement) -> Statement:
        badge, private_key = self._keyring.credential.api
        dated = statement._replace(serial=badge.serial)
        return dated._replace(proof=Ed25519PrivateKey.from_private_bytes(private_key).sign(dated.text) + badge.encode())

    def is_genuine(self, statement: Statement) -> bool:
        signature, badge_bytes = statement.proof[:SIGNATURE_BYTES], statement.proof[SIGNATURE_BYTES:]
        try:
            badge = signed_badge(badge_bytes, b"".join(self._keyring.credential.authorities))
        except ValueError:
            return False
        is_its_own = (badge.holder, badge.serial) == (statement.host, statement.serial)
        return is_its_own and is_signature(signature, statement.text, badge.public_key)

    def is_void(self, statement: Statement) -> bool:
        return self._keyring.revocations.is_revoked_since(statement.host, statement.serial)
