"""The letters in which hosts ask each other for facts, and answer."""

import struct
import zlib
from collections.abc import Iterator, Sequence
from enum import IntEnum
from typing import NamedTuple

from fairvolt.control.registry.records import RECORD_LIMIT_BYTES
from fairvolt.control.registry.transport import HostMail, Message, MessageType

_QUESTION, _NO_NEWS = struct.Struct("<HIIB"), struct.Struct("<HIB")
_QUESTIONS_PER_LETTER = RECORD_LIMIT_BYTES // _QUESTION.size


class Flag(IntEnum):
    """What a host says of itself and a zone, in the byte that begins a question or an answer."""

    IS_HOME = 1
    LACKS_A_PAUSE = 2
    IS_BLANK = 4


class Question(NamedTuple):
    zone: int
    number: int
    check: int  # the CRC of what its asker holds
    flags: int


def question_letters(host: int, questions: Sequence[Question]) -> Iterator[Message]:
    """A host starts with hundreds of zones, so a letter asks about many. The first is in its header."""
    for at in range(0, len(questions), _QUESTIONS_PER_LETTER):
        first, *more = questions[at : at + _QUESTIONS_PER_LETTER]
        body = bytes([first.flags]) + b"".join([_QUESTION.pack(*each) for each in more])
        yield Message(MessageType.FETCH_FACTS, first.zone, first.number, first.check, host, body=body)


def questions_in(letter: Message) -> list[tuple[int, int, int, int]]:
    """With the fields of a `Question`."""
    first = letter.device, letter.version, letter.committed, int.from_bytes(letter.body[:1])
    return [first, *whole_rows(_QUESTION, letter.body[1:])]


def no_news_letter(host: int, answers: Sequence[tuple[int, int, int]]) -> Message:
    """Each answer has its question's zone and number, and this host's flags."""
    return Message(MessageType.NO_NEWS, 0, host=host, body=b"".join([_NO_NEWS.pack(*each) for each in answers]))


def no_news_in(letter: Message) -> Iterator[tuple[int, int, int]]:
    return whole_rows(_NO_NEWS, letter.body)


def whole_rows(row: struct.Struct, data: bytes) -> Iterator[tuple]:
    return row.iter_unpack(data[: len(data) - len(data) % row.size])


def pages(to_host: int, heading: Message, whole: bytes) -> Iterator[HostMail]:
    """An answer that may be too long for one letter."""
    check = zlib.crc32(whole)
    for place, at in enumerate(range(0, len(whole), RECORD_LIMIT_BYTES)):
        body = whole[at : at + RECORD_LIMIT_BYTES]
        yield HostMail(to_host, heading._replace(committed=check, served_host=place, body=body))


class Binder:
    """Puts one answer's `pages` together, in whatever order and however often they come."""

    def __init__(self) -> None:
        self._check = 0
        self._parts: dict[int, bytes] = {}
        self._bound, self._bound_check = 0, 0  # how many of the first pages it has, and their CRC

    def whole_with(self, page: Message) -> bytes | None:
        if page.committed != self._check:
            self._check, self._parts, self._bound, self._bound_check = page.committed, {}, 0, 0
        self._parts[page.served_host] = page.body
        while self._bound in self._parts:
            self._bound_check = zlib.crc32(self._parts[self._bound], self._bound_check)
            self._bound += 1
        is_whole = self._bound and self._bound_check == self._check
        return b"".join(map(self._parts.__getitem__, range(self._bound))) if is_whole else None
