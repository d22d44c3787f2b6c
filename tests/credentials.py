"""Keys for tests that prepare no folder."""

import secrets

from fairvolt.keys.authority import Authority
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations

AUTHORITY = Authority(bytes(range(32)))
NONE_REVOKED = Revocations()


def credential_of(number, role="host", serial=1, revocations=NONE_REVOKED, authority=AUTHORITY):
    return authority.credential(Machine(role, number, number, ("127.0.0.1", 0)), serial, revocations)


def keyring_of(number, role="host", **options):
    return Keyring(credential_of(number, role, **options))


def share_one_key(folder):
    """As earlier releases did. Their stored samples lack the secrets."""
    (folder.path / "key").write_text(secrets.token_hex(32) + "\n")
    (folder.path / "token").write_text(secrets.token_urlsafe() + "\n")
