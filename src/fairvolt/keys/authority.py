"""What the operator's key issues. Every secret is derived from it, so issuing one again gives the same."""

import datetime
import ipaddress
from functools import cached_property

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.hazmat.primitives.keywrap import aes_key_unwrap, aes_key_wrap
from cryptography.hazmat.primitives.serialization import Encoding

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.signatures import KEY_BYTES, public_key_of, signed
from fairvolt.keys.badge import Badge, Right, Secret, person
from fairvolt.keys.credential import RECORD_KEY_BYTES, Credential
from fairvolt.keys.first_start import FirstStart
from fairvolt.keys.frame_key import FRAME_KEY_BYTES, FrameKey
from fairvolt.keys.lineage import Generation, Lineage
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.scope import Scope
from fairvolt.keys.tls import ANY_MACHINE, certificate_number

# Nothing expires: a box may boot with no clock, and a fleet must outlast an operator who forgets to renew.
_VALID = datetime.datetime(1950, 1, 1), datetime.datetime(9999, 12, 31, 23, 59, 59)
_ISSUER = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "fairvolt operator")])
_WRAPPING = b"wraps the first key"


class Authority:
    def __init__(self, operator_key: bytes, lineage: Lineage | None = None) -> None:
        self.public_key, self.lineage = public_key_of(operator_key), lineage
        self.trusted = lineage.trusted if lineage else self.public_key
        self._key, self._signer = operator_key, Ed25519PrivateKey.from_private_bytes(operator_key)

    def appointing(self, next_key: bytes) -> Lineage:
        earlier = self.lineage.generations if self.lineage else (Generation(self.certificate(Encoding.DER)),)
        first_key = aes_key_wrap(_derived(next_key, _WRAPPING), self._first_key)
        bare = Generation(Authority(next_key).certificate(Encoding.DER), first_key)
        return Lineage((*earlier, bare._replace(signature=self._signer.sign(Lineage((*earlier, bare)).appointment))))

    def retiring(self) -> Lineage:
        """The lineage in which the keys before this one are retired."""
        assert self.lineage and self.lineage.keys[-1] == self.public_key
        return self.lineage._replace(retirement=self._signer.sign(self.lineage.farewell))

    def certificate(self, encoding: Encoding = Encoding.PEM) -> bytes:
        """The operator's own certificate."""
        own = self._signer.public_key()
        usage = x509.KeyUsage(False, False, False, False, False, True, False, False, False)  # only to sign certificates
        draft = _draft(_ISSUER, own, 1).add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        return draft.add_extension(usage, critical=True).sign(self._signer, None).public_bytes(encoding)

    def token(self, name: str, right: Right, serial: int, scope: Scope | None = None) -> Secret:
        return self._secret(person(name), serial, right, name, scope)

    def credential(self, machine: Machine, serial: int, revocations: Revocations) -> Credential:
        # Hosts look devices up at other machines. A box has no cause to.
        api = self._secret(machine.number, serial, Right.SERVE if machine.is_box else Right.READ, machine.name)
        return Credential(
            self.public_key,
            self._secret(machine.number, serial, Right.LINK),
            api,
            self._certificate_of(machine, api.badge),
            self.signed(revocations),
            self.frame_key(revocations) if machine.is_box else None,
            record_key=_derived(self._key, b"records %d" % machine.number)[:RECORD_KEY_BYTES] * machine.is_box,
            lineage=self.lineage,
        )

    def at_its_address(self, credential: Credential, machine: Machine) -> Credential:
        if credential.authority != self.public_key:  # a revoked machine's, from a key that has been replaced
            return credential
        return credential._replace(certificate=self._certificate_of(machine, credential.api.badge))

    def signed(self, revocations: Revocations) -> Fact:
        return signed(revocations.fact(), self._key)

    def permitting(self, start: FirstStart) -> FirstStart:
        return start._replace(signature=self._signer.sign(start.statement))

    def frame_key(self, revocations: Revocations) -> FrameKey:
        bare = FrameKey(
            revocations.version, _derived(self._key, b"frames " + revocations.fact().encode())[:FRAME_KEY_BYTES]
        )
        return bare._replace(signature=self._signer.sign(bare.statement))

    def _secret(self, holder: int, serial: int, right: Right, name: str = "", scope: Scope | None = None) -> Secret:
        # Badges are public. The key depends on all that its badge allows, so it fits no badge that allows more.
        scoped = f" {scope.encode().hex()}" if scope else ""
        key = _derived(self._key, f"secret {holder} {serial} {right.value} {name}{scoped}".encode())
        kind = X25519PrivateKey if right == Right.LINK else Ed25519PrivateKey
        public_key = kind.from_private_bytes(key).public_key().public_bytes_raw()
        bare = Badge(holder, serial, right.value, public_key, name, scope=scope)
        return Secret(bare._replace(signature=self._signer.sign(bare.statement)), key)

    @cached_property
    def _first_key(self) -> bytes:
        own = self.lineage and self.lineage.generations[self.lineage.keys.index(self.public_key)]
        return aes_key_unwrap(_derived(self._key, _WRAPPING), own.first_key) if own and own.first_key else self._key

    def _certificate_of(self, machine: Machine, badge: Badge) -> bytes:
        subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, machine.name)])
        names = x509.SubjectAlternativeName([x509.DNSName(machine.name), x509.DNSName(ANY_MACHINE), _named(machine)])
        draft = _draft(subject, Ed25519PublicKey.from_public_bytes(badge.public_key), certificate_number(badge))
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._signer.public_key())
        draft = draft.add_extension(names, critical=False).add_extension(issuer, critical=False)
        return draft.sign(self._signer, None).public_bytes(Encoding.DER)


def _derived(key: bytes, purpose: bytes) -> bytes:
    return HKDF(SHA256(), KEY_BYTES, None, purpose).derive(key)


def _draft(subject: x509.Name, key: Ed25519PublicKey, number: int) -> x509.CertificateBuilder:
    draft = x509.CertificateBuilder(_ISSUER, subject, key, number, *_VALID)
    return draft.add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)


def _named(machine: Machine) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(machine.address[0].partition("%")[0]))
    except ValueError:
        return x509.DNSName(machine.address[0].encode("ascii", "replace").decode())
