"""The keys in an operator's folder. A machine needs only its own credential."""

import fcntl
import ssl
import tomllib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING

from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fairvolt.errors import InputError
from fairvolt.files import staying_listed
from fairvolt.keys.badge import Right, Secret, person, secret_in
from fairvolt.keys.credential import Credential
from fairvolt.keys.credential_file import read_credential, text_in, write_credential, write_secret
from fairvolt.keys.lineage import Lineage, lineage_in
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations, revocations_in, signed_list
from fairvolt.saving import write_whole

if TYPE_CHECKING:
    from fairvolt.keys.authority import Authority

AUTHORITY, REVOCATIONS, CREDENTIALS, TOKENS = "authority.pem", "revocations", "credentials", "tokens"
LINEAGE = "operator-keys.pub"  # once the key is being replaced. It then goes before `AUTHORITY`
SHARED_KEY = "key"  # of an earlier release
ON_A_SHARED_KEY = (
    "is from before 0.2.0, when all machines shared one key. Give each its own, which keeps every change: "
    "for hosts by `fairvolt split-key`, and for agents by `fairvolt prepare --agents` with the same --out"
)
USUAL_TOKENS = {"operator": ("token", Right.CHANGE), "reader": ("read-token", Right.READ)}


class KeyStore:
    def __init__(self, path: Path) -> None:
        self.path, self.authority_path = path, path / AUTHORITY

    def require_own_keys(self) -> None:
        if (self.path / SHARED_KEY).exists() and not self.authority_path.exists():
            raise InputError(f"{self.path}: {ON_A_SHARED_KEY}")

    @contextmanager
    def locked(self) -> Iterator[None]:
        """One command at a time changes a folder's keys."""
        with self.authority_path.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield

    def credential_path(self, machine: Machine) -> Path:
        if machine.is_box:
            return self.path / "agents" / f"{machine.name}.toml"
        return self.path / CREDENTIALS / machine.name

    def credential(self, machine: Machine) -> Credential:
        if (credential := read_credential(path := self.credential_path(machine))).name != machine.name:
            raise InputError(f"{path}: holds the credential of {credential.name}")
        if not machine.is_box and not self._is_of_this_cluster(credential):
            raise InputError(f"{path}: is of another cluster than {self.authority_path}")
        return credential

    def neighbors(self, box: Machine) -> set[int]:
        """As far as this folder has its settings."""
        with suppress(InputError, ValueError, KeyError):
            return {*map(int, tomllib.loads(text_in(self.credential_path(box)))["neighbors"])}
        return set()

    def write_credential(self, machine: Machine, credential: Credential) -> None:
        with staying_listed(self.path, path := self.credential_path(machine)):
            write_credential(path, credential)

    def token_path(self, name: str) -> Path:
        return self.path / (USUAL_TOKENS[name][0] if name in USUAL_TOKENS else f"{TOKENS}/{name}")

    def token_names(self) -> list[str]:
        named = sorted(path.name for path in self.path.glob(f"{TOKENS}/[!.]*"))
        return [name for name in USUAL_TOKENS if self.token_path(name).exists()] + named

    def write_token(self, token: Secret) -> None:
        with staying_listed(self.path, path := self.token_path(token.badge.name)):
            write_secret(path, token.text())

    def has_missed_news(self) -> bool:
        """It knows only what the tokens that it was handed show."""
        with suppress(InputError):
            revocations = self.revocations(authority := self.authority_key())
            tokens = (token_in(self.token_path(name), authority) for name in self.token_names())
            return any(revocations.is_older_than(token.badge) for token in tokens)
        return False

    def is_revoked(self, machine: Machine, revocations: Revocations) -> bool:
        """Whether it is revoked, and not reissued since.

        Once the list drops its name, only its credential here shows that.
        """
        with suppress(InputError):
            badge = self.credential(machine).link.badge
            return revocations.voids(badge) and not revocations.has_renewed(machine.number, badge.serial)
        return revocations.names(machine.number) and not revocations.is_reissued(machine.number)

    def lineage(self) -> Lineage | None:
        if not (path := self.path / LINEAGE).exists():
            return None
        try:
            return lineage_in(text_in(path))
        except ValueError:
            raise InputError(f"{path}: is damaged; copy it again from the folder that replaced the key") from None

    def write_lineage(self, lineage: Lineage) -> None:
        with staying_listed(self.path, path := self.path / LINEAGE):
            write_whole(path, f"{lineage.text()}\n".encode())

    def authority_certificate(self) -> bytes:
        """Two, while one key replaces another."""
        self.require_own_keys()
        if lineage := self.lineage():
            return lineage.certificates
        try:
            return ssl.PEM_cert_to_DER_cert(text_in(self.authority_path))
        except ValueError:
            raise InputError(f"{self.authority_path}: is no certificate") from None

    def authority_key(self) -> bytes:
        from cryptography import x509  # hosts have no use for it

        if lineage := self.lineage():
            return lineage.trusted
        certificate = self.authority_certificate()
        try:
            key = x509.load_der_x509_certificate(certificate).public_key()
            return key.public_bytes(Encoding.Raw, PublicFormat.Raw)
        except ValueError:
            raise InputError(f"{self.authority_path}: is not as `fairvolt prepare` wrote it") from None

    def revocations(self, authority: bytes) -> Revocations:
        if not (path := self.path / REVOCATIONS).exists():
            return Revocations()
        try:
            return revocations_in(signed_list(bytes.fromhex(text_in(path)), authority))
        except ValueError:
            raise InputError(f"{path}: is damaged. Remove it: `fairvolt keys` gets it back from the machines") from None

    def write_revocations(self, authority: "Authority", revocations: Revocations) -> None:
        with staying_listed(self.path, path := self.path / REVOCATIONS):
            write_whole(path, f"{authority.signed(revocations).encode().hex()}\n".encode())

    def issue_tokens(self, authority: "Authority") -> None:
        """Call it last, since the certificate that it writes ends the use of a shared key."""
        revocations = self.revocations(authority.trusted)
        for name, (_, right) in USUAL_TOKENS.items():
            self.write_token(authority.token(name, right, revocations.serial_to_issue(person(name))))
        write_whole(self.authority_path, authority.certificate())

    def issue_credentials(self, authority: "Authority", machines: Iterable[Machine]) -> None:
        """The credentials that revoked machines get are void."""
        revocations = self.revocations(authority.trusted)
        for machine in machines:
            self.write_credential(machine, authority.credential(machine, revocations.least_of_machines, revocations))

    def _is_of_this_cluster(self, credential: Credential) -> bool:
        """The credential, or this folder, may be from before the operator's key was replaced."""
        known = b"".join(lineage.keys) if (lineage := self.lineage()) else self.authority_certificate()
        return any(key in known for key in credential.authorities)


def token_in(path: Path, authority: bytes) -> Secret:
    text = text_in(path)
    try:
        return secret_in(text, authority)
    except ValueError:
        raise InputError(f"{path}: holds no whole token of this cluster") from None
