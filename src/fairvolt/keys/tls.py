"""TLS 1.3 under the operator's key, by the standard library."""

import os
import ssl
from collections.abc import Iterator
from contextlib import contextmanager

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from fairvolt.keys.badge import Badge
from fairvolt.keys.credential import Credential

ANY_MACHINE = "fairvolt"  # in every certificate, since Prometheus checks one name for a whole job

_SERIALS = 1 << 32


def certificate_number(badge: Badge) -> int:
    return (badge.holder + 1) * _SERIALS + badge.serial


def holder_and_serial(connection: ssl.SSLSocket) -> tuple[int, int]:
    """Of the server."""
    above, serial = divmod(int(str((connection.getpeercert() or {})["serialNumber"]), 16), _SERIALS)
    return above - 1, serial


def server_context(credential: Credential) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version, context.num_tickets = ssl.TLSVersion.TLSv1_3, 0
    key = Ed25519PrivateKey.from_private_bytes(credential.api.private_key)
    with (
        _as_file(ssl.DER_cert_to_PEM_cert(credential.certificate).encode()) as certificate,
        _as_file(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())) as private,
    ):
        context.load_cert_chain(certificate, private)
    return context


def client_context(authority_certificate: bytes) -> ssl.SSLContext:
    """It trusts no other authority."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_verify_locations(cadata=authority_certificate)
    return context


@contextmanager
def _as_file(content: bytes) -> Iterator[str]:
    """`ssl` reads keys only by path. A pipe leaves none on a disk, and works on a full one."""
    read_end, write_end = os.pipe()
    with open(read_end, "rb"):
        with open(write_end, "wb") as pipe:
            pipe.write(content)
        yield f"/dev/fd/{read_end}"
