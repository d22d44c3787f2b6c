"""All that one machine needs to prove who it is and to know the others, as one line of text."""

import zlib
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.control.orders.signatures import is_signature, is_signed
from fairvolt.keys.badge import Secret, from_text, signed_badge, to_text
from fairvolt.keys.frame_key import FrameKey, signed_frame_key
from fairvolt.keys.lineage import Lineage, later_lineage, lineage_in
from fairvolt.keys.revocations import signed_list, uncovered

RECORD_KEY_BYTES = 16  # it follows the revocations. It is shorter than any fact, so 0a5b6a60 passes it over

_FORMAT = b"\x01"


class Credential(NamedTuple):
    authority: bytes  # the operator's public key that has signed its badges
    link: Secret  # agrees on a key with each peer
    api: Secret  # its key for TLS, and its token at other machines
    certificate: bytes  # X.509, as DER
    revocations: Fact  # the latest that it knows of
    frame_key: FrameKey | None  # a box's
    rivals: tuple[Fact, ...] = ()  # earlier revocations that the latest did not know of
    record_key: bytes = b""  # a box's, which only a new operator's key changes
    lineage: Lineage | None = None  # once the operator's key is being replaced, or has been

    @property
    def trusted(self) -> bytes:
        """The operator's keys whose word it takes."""
        return self.lineage.trusted if self.lineage else self.authority

    @property
    def authorities(self) -> list[bytes]:
        """All the operator's keys. The orders of a retired key stay in force."""
        return self.lineage.keys if self.lineage else [self.authority]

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
        parts += (self.lineage.text().encode(),) if self.lineage else ()
        return to_text(*parts, _check(b"".join(parts)))

    def merged(self, other: "Credential") -> "Credential":
        """The revocations of both, and the later of each other part.

        Raises ValueError if `other` is another machine's.
        """
        both = self._replace(lineage=later_lineage(self.authority, self.lineage, other.lineage))
        if other.number != self.number or other.authority not in both.authorities:
            raise ValueError(f"the credential is of {other.name}, or of another cluster")
        lists, frame_keys = self.lists + other.lists, [*filter(None, (self.frame_key, other.frame_key))]
        if both.lineage:  # whoever has a retired key could sign any version
            lists = tuple(each for each in lists if is_signed(each, both.trusted)) or self.lists
            frame_keys = [each for each in frame_keys if is_signature(each.signature, each.statement, both.trusted)]
        latest, *rivals = uncovered(lists)
        later = max(self, other, key=lambda each: (both.authorities.index(each.authority), each.serial))
        return later._replace(
            lineage=both.lineage,
            revocations=latest,
            rivals=tuple(rivals),
            frame_key=max(frame_keys, default=self.frame_key),
            record_key=later.record_key or self.record_key or other.record_key,
        )


def credential_in(text: str) -> Credential:
    """Raises ValueError."""
    *parts, check = from_text(text)
    form, authority, link, link_key, api, api_key, certificate, revocations, frame_key, *later = parts
    lineage = lineage_in(later[0].decode()) if later else None
    authorities = lineage.keys if lineage else [authority]
    if form != _FORMAT or check != _check(b"".join(parts)) or authority not in authorities:
        raise ValueError("the credential is damaged")
    *rivals, latest = (signed_list(each.encode(), b"".join(authorities)) for each in decoded(revocations))
    return Credential(
        authority,
        Secret(signed_badge(link, authority), link_key),
        Secret(signed_badge(api, authority), api_key),
        certificate,
        latest,
        signed_frame_key(frame_key, b"".join(authorities)) if frame_key else None,
        tuple(rivals),
        revocations.rpartition(latest.encode())[2],
        lineage,
    )


def _check(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(4)
