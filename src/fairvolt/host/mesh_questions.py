"""A request to many boxes, signed once by its asker, and their answers, each under a key that no relay has.

The key comes from X25519 between the box's badge and a key that the asker has drawn for this command.
"""

import hashlib
import json
import os
import struct
from collections.abc import Iterable, Mapping
from hmac import compare_digest
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from fairvolt.control.orders.signatures import KEY_BYTES, SIGNATURE_BYTES, is_signature
from fairvolt.host.mesh_texts import Box, deflated, general, inflated, json_bytes, particular
from fairvolt.keys.badge import Badge, Secret, signed_badge
from fairvolt.wire.relay.haul import PIECE_BYTES, TAG_BYTES, Haul, Piece, Receipt
from fairvolt.wire.relay.packets import NAME_BYTES, pieces_of
from fairvolt.wire.relay.relay import name_of

SIGNED = b"Q"  # a question's first byte

_HEAD = struct.Struct(f"<cIH{KEY_BYTES}sH")  # then its asker's badge, its content and a signature
_QUESTION_OF = b"fairvolt question "
_NONCE_BYTES = 12
_MOST_BOXES = 1 << 16


class Ask(NamedTuple):
    """One request, as `general` has it."""

    boxes: list[int]
    serial: int  # of the badge that the asker has of each, or 0
    path: str
    message: Any  # None for a GET. A string is a message that is `sealed` for its one box


class Question(NamedTuple):
    asked_s: int
    place: int  # its number among the asker's questions. With the time, it makes each question unique
    public_key: bytes  # the asker's for this command
    asks: list[Ask]
    blobs: dict[bytes, bytes]
    known: list[bytes]  # names of the texts that the asker has, which no answer need bring
    is_open: bool = False  # the first ask is also for any other box, which answers only if it is concerned

    def signed_by(self, token: Secret) -> bytes:
        asks = [[_runs(ask.boxes), *ask[1:]] for ask in self.asks]
        content = json_bytes([asks, self.is_open, [*map(len, self.blobs.values())]])
        content = b"\n".join([content, b"".join([*self.blobs.values(), *self.known])])
        badge = token.badge.encode()
        text = _HEAD.pack(SIGNED, *self[:3], len(badge)) + badge + deflated(content, badge)
        return text + Ed25519PrivateKey.from_private_bytes(token.private_key).sign(_QUESTION_OF + text)


def question_in(text: bytes, authority: bytes) -> tuple[Question, Badge]:
    """The question and its asker. Raises ValueError unless the asker has signed it."""
    try:
        _, asked_s, place, public_key, badge_bytes = _HEAD.unpack_from(text)
        data, signed = text[_HEAD.size :][:badge_bytes], text[:-SIGNATURE_BYTES]
        asker = signed_badge(data, authority)
        if not is_signature(text[-SIGNATURE_BYTES:], _QUESTION_OF + signed, asker.public_key):
            raise ValueError("the question is not signed with its token")
        content, _, rest = inflated(signed[_HEAD.size + badge_bytes :], data).partition(b"\n")
        listed, is_open, sizes = json.loads(content)
        ends = [0, *accumulate(sizes)]
        blobs = {name_of(rest[start:end]): rest[start:end] for start, end in pairwise(ends)}
        known = [rest[at : at + NAME_BYTES] for at in range(ends[-1], len(rest), NAME_BYTES)]
        asks = [Ask(_boxes(runs), serial, path, message) for runs, serial, path, message in listed]
    except (struct.error, TypeError, RecursionError) as error:
        raise ValueError from error
    return Question(asked_s, place, public_key, asks, blobs, known, bool(is_open)), asker


class Answer(NamedTuple):
    code: int
    body: Any
    badge: str | None = None  # the box's, in hexadecimal, if the asker has another


class PairKey:
    """The key between one command and one box."""

    def __init__(self, private_key: bytes, public_key: bytes, box: Box) -> None:
        """Raises ValueError."""
        shared = X25519PrivateKey.from_private_bytes(private_key).exchange(
            X25519PublicKey.from_public_bytes(public_key)
        )
        keys = HKDF(SHA256(), 2 * KEY_BYTES, None, b"office " + json_bytes(box)).derive(shared)
        self._box, self._for_tags, self._cipher = box, keys[:KEY_BYTES], AESGCM(keys[KEY_BYTES:])

    def sealed(self, message: Any) -> str:
        nonce = os.urandom(_NONCE_BYTES)
        return (nonce + self._cipher.encrypt(nonce, deflated(json_bytes(message)), None)).hex()

    def opened(self, text: str) -> Any:
        """Raises ValueError."""
        data = bytes.fromhex(text)
        try:
            return json.loads(inflated(self._cipher.decrypt(data[:_NONCE_BYTES], data[_NONCE_BYTES:], None)))
        except InvalidTag:
            raise ValueError("it is sealed for another key") from None

    def haul_of(self, question: bytes, answer: Answer, known: Iterable[bytes]) -> Haul:
        texts: dict[bytes, bytes] = {}
        name = name_of(text := deflated(json_bytes(general(answer, self._box, texts))))
        news = {each: data for each, data in (texts | {name: text}).items() if each not in known}
        pieces = [Piece(each, piece) for each, data in news.items() for piece in pieces_of(data, PIECE_BYTES)]
        return Haul(pieces, [Receipt(name, self._box.number, self._tag(question, answer))])

    def voucher(self, zone: int) -> int:
        """The box's word that it is well, for the one round of a summary that has this key."""
        return int.from_bytes(hashlib.blake2b(b"%d" % zone, key=self._for_tags, digest_size=TAG_BYTES).digest())

    def vouches_for(self, question: bytes, answer: Answer, receipt: Receipt) -> bool:
        return compare_digest(receipt.tag, self._tag(question, answer))

    def _tag(self, question: bytes, answer: Answer) -> bytes:
        """It may be short, since a forger can test a guess only by getting the asker to take it."""
        text = hashlib.sha256(question).digest() + json_bytes(answer)
        return hashlib.blake2b(text, key=self._for_tags, digest_size=TAG_BYTES).digest()


def answer_named(receipt: Receipt, box: Box, texts: Mapping[bytes, bytes]) -> Answer:
    """Unchecked. Raises KeyError while a text is missing, and ValueError."""
    try:
        return Answer(*particular(json.loads(inflated(texts[receipt.text])), box, texts))
    except (TypeError, RecursionError) as error:
        raise ValueError from error


def _runs(boxes: Iterable[int]) -> list[int]:
    """The lengths of gaps and of runs, by turns."""
    chosen = set(boxes)
    edges = sorted(chosen ^ {box + 1 for box in chosen})
    return [later - earlier for earlier, later in pairwise([0, *edges])]


def _boxes(runs: list[int]) -> list[int]:
    if min(runs, default=0) < 0 or sum(runs) > _MOST_BOXES:
        raise ValueError("there are no such boxes")
    edges = [*accumulate(runs)]
    return [box for first, end in zip(edges[::2], edges[1::2], strict=True) for box in range(first, end)]
