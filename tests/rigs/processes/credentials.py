"""Keys for tests that prepare no folder."""

import http.client
import json
import secrets
import ssl
from contextlib import closing

from fairvolt.host.api_client import Access
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import Right
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations

AUTHORITY = Authority(bytes(range(32)))
NONE_REVOKED = Revocations()
OPERATOR = AUTHORITY.token("operator", Right.CHANGE, 1)
TOKEN = OPERATOR.text()


def credential_of(number, role="host", serial=1, revocations=NONE_REVOKED, authority=AUTHORITY):
    return authority.credential(Machine(role, number, number, ("127.0.0.1", 0)), serial, revocations)


def keyring_of(number, role="host", **options):
    return Keyring(credential_of(number, role, **options))


def access_to_host_0():
    """At any address."""
    certificate = ssl.PEM_cert_to_DER_cert(AUTHORITY.certificate().decode())
    return Access(certificate, lambda address: Machine("host", 0, 0, address), Revocations, lambda: OPERATOR)


def token_of(folder):
    return (folder.path / "token").read_text().strip()


def plain_call(address, token, path, message=None, timeout_s=30):
    """As a script on loopback makes it. Code 0 if no answer comes."""
    with closing(http.client.HTTPConnection(*address, timeout=timeout_s)) as connection:
        body = None if message is None else json.dumps(message)
        try:
            connection.request("GET" if body is None else "POST", path, body, {"Authorization": f"Bearer {token}"})
            with connection.getresponse() as response:
                return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, {"status": "retry", "reason": str(error)}


def share_one_key(folder):
    """As earlier releases did. Their stored samples lack the secrets."""
    (folder.path / "key").write_text(secrets.token_hex(32) + "\n")
    (folder.path / "token").write_text(secrets.token_urlsafe() + "\n")
