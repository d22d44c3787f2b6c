"""All that one machine needs to prove who it is and to know the others, as one line of text."""

import zlib
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.keys.badge import Secret, from_text, signed_badge, to_text
from fairvolt.keys.frame_key import FrameKey, signed_frame_key
from fairvolt.keys.revocations import signed_list, uncovered

RECORD_KEY_BYTES = 16  # it follows the lists. Shorter than any fact, so 0a5b6a60 passes it over

_FORMAT = b"\x01"


class Credential(NamedTuple):
    authority: bytes  # the operator's public key
    link: Secret  # agrees on a key with each peer
    api: Secret  # its key for TLS, and its token at other machines
    certificate: bytes  # X.509, as DER
    revocations: Fact  # the latest that it knows of
    frame_key: FrameKey | None  # a box's
    rivals: tuple[Fact, ...] = ()  # earlier revocations, of which the latest were made unaware
    record_key: bytes = b""  # a box's, which no rotation changes

    @property
    def lists(self) -> tuple[Fact, ...]:
        """All its revocations, the latest last."""
        return *self.rivals, self.revocations

    @property
    def name(self) -> str:
        return self.api.badge.name

    @property
    def number(self) -> int:
        return self.link.badge.holder

    @property
    def serial(self) -> int:
        return self.link.badge.serial

    def text(self) -> str:
        secrets = [part for secret in (self.link, self.api) for part in (secret.badge.encode(), secret.private_key)]
        news = (
            b"".join(map(Fact.encode, self.lists)) + self.record_key,
            self.frame_key.encode() if self.frame_key else b"",
        )
        parts = _FORMAT, self.authority, *secrets, self.certificate, *news
        return to_text(*parts, _check(b"".join(parts)))

    def merged(self, other: "Credential") -> "Credential":
        """The revocations of both, and the later of each other part. Raises ValueError if it is another's."""
        if (other.authority, other.number) != (self.authority, self.number):
            raise ValueError(f"the credential is of {other.name}, or of another cluster")
        latest, *rivals = uncovered(self.lists + other.lists)
        return (other if other.serial > self.serial else self)._replace(
            revocations=latest,
            rivals=tuple(rivals),
            frame_key=max(filter(None, (self.frame_key, other.frame_key)), default=None),
            record_key=self.record_key or other.record_key,
        )


def credential_in(text: str) -> Credential:
    """Raises ValueError."""
    form, authority, link, link_key, api, api_key, certificate, revocations, frame_key, check = parts = from_text(text)
    if form != _FORMAT or check != _check(b"".join(parts[:-1])):
        raise ValueError("the credential is damaged")
    *rivals, latest = (signed_list(each.encode(), authority) for each in decoded(revocations))
    return Credential(
        authority,
        Secret(signed_badge(link, authority), link_key),
        Secret(signed_badge(api, authority), api_key),
        certificate,
        latest,
        signed_frame_key(frame_key, authority) if frame_key else None,
        tuple(rivals),
        revocations.rpartition(latest.encode())[2],
    )


def _check(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(4)
