"""Ed25519 signatures on facts. The library is loaded at the first, since most simulations never see one."""

from contextlib import suppress
from functools import lru_cache

from fairvolt.control.facts.fact import Fact

KEY_BYTES, SIGNATURE_BYTES = 32, 64


def public_key_of(private_key: bytes) -> bytes:
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    return Ed25519PrivateKey.from_private_bytes(private_key).public_key().public_bytes_raw()


def signed(fact: Fact, private_key: bytes) -> Fact:
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    return fact._replace(value=fact.value + Ed25519PrivateKey.from_private_bytes(private_key).sign(fact.encode()))


@lru_cache(maxsize=4096)
def is_signed(fact: Fact, public_key: bytes) -> bool:
    bare = fact._replace(value=fact.value[:-SIGNATURE_BYTES])
    return is_signature(fact.value[-SIGNATURE_BYTES:], bare.encode(), public_key)


@lru_cache(maxsize=4096)
def is_signature(signature: bytes, text: bytes, public_keys: bytes) -> bool:
    """Whether any of these keys has signed it. They follow each other in `public_keys`."""
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

    for at in reversed(range(0, len(public_keys), KEY_BYTES)):
        with suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(public_keys[at : at + KEY_BYTES]).verify(signature, text)
            return True
    return False
