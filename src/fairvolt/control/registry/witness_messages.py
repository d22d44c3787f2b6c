"""What agents and their witnesses tell each other, each as a type of its own, and its place in a `Message`."""

from enum import IntEnum
from typing import NamedTuple, Self

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, unwrapped, wrapped
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.registry.views import VIEW_BYTES, View

_NONCE_BYTES, _START_BYTES = 8, 4
_NAMING_BYTES = 48  # of a message that must fit one part
_UNCONFIRMED, _HAS_VIEW, _FOLLOWS_ON = 0x100, 0x200, 0x400  # flags beside a witness's `Memory`
_QUESTION_BYTES, _SINCE = 8, b">"  # a poll that names a start has a length that no other question has
_GIVES_VIEW = 1  # the `detail` of a CONFIRM that is a `ViewOffer`
ONLY_CALLS = 2  # and of one that only looks for newcomers, which a start may send before it has its record


class Memory(IntEnum):
    """What one start of a witness knows of one record."""

    UNPROVEN = 0  # it found a copy on its disk, which may be old
    BLANK = 1  # it found none
    CAUGHT_UP = 2  # the record's owner has briefed it since
    DOUBTFUL = 3  # it may have been replaced by a twin, which would know more


class Testimony(NamedTuple):
    """What a witness says of itself in every answer. It takes the header's fields that no answer uses otherwise."""

    start: int  # the nonce of the witness's start
    memory: int  # a `Memory`, unless the answer is damaged
    is_unconfirmed: bool  # it has not confirmed its own epoch since the asker started
    view: View | None
    follows_on: bool = False  # it has forgotten no epoch since the start that the poll names

    @classmethod
    def of(cls, answer: Message) -> Self:
        flags = answer.served_host
        view = View.decode(answer.body[-VIEW_BYTES:]) if flags & _HAS_VIEW else None
        memory = flags & ~(_UNCONFIRMED | _HAS_VIEW | _FOLLOWS_ON)
        return cls(answer.detail, memory, bool(flags & _UNCONFIRMED), view, bool(flags & _FOLLOWS_ON))

    def added_to(self, answer: Message) -> Message:
        flags = self.memory | _UNCONFIRMED * self.is_unconfirmed | _HAS_VIEW * (self.view is not None)
        flags |= _FOLLOWS_ON * self.follows_on
        body = answer.body if self.view is None else answer.body + self.view.encode()
        return answer._replace(detail=self.start, served_host=flags, body=body)


def echo_in(answer: Message) -> bytes:
    """The body of the question that a witness answers."""
    return answer.body[:-VIEW_BYTES] if answer.served_host & _HAS_VIEW else answer.body


def asking_since(question: bytes, start: int | None) -> bytes:
    """The body of a poll that also asks whether the witness follows on from that start of its own."""
    return question if start is None else _naming(question + _SINCE, [start])


def start_asked_of(question: bytes) -> int | None:
    names_one = len(question) == _QUESTION_BYTES + len(_SINCE) + _START_BYTES
    return int.from_bytes(question[-_START_BYTES:]) if names_one else None


class Claim(NamedTuple):
    """One start of an agent asks for an epoch. A witness stores it as that epoch's version 0, which no change has."""

    device: int
    epoch: int
    nonce: int

    @property
    def version(self) -> int:
        return self.epoch * VERSIONS_PER_EPOCH

    def encode(self) -> bytes:
        return wrapped(self.device, self.version, self.nonce.to_bytes(_NONCE_BYTES))

    def message(self) -> Message:
        return Message(MessageType.CLAIM, self.device, self.version, body=self.encode())

    @classmethod
    def of(cls, message: Message) -> Self | None:
        """None if it is damaged."""
        nonce = unwrapped(message.device, message.version, message.body)[:_NONCE_BYTES]
        return cls(message.device, message.version // VERSIONS_PER_EPOCH, int.from_bytes(nonce)) if nonce else None


class LastWord(NamedTuple):
    """Tells these starts of witnesses that they have caught up, if they hold this version or a later one."""

    device: int
    version: int
    starts: list[int]

    def message(self) -> Message:
        return Message(MessageType.CONFIRM, self.device, self.version, body=_naming(b"", self.starts))

    @classmethod
    def of(cls, message: Message) -> Self | None:
        """None for a poll, which names an epoch's version 0."""
        names_a_change = message.version % VERSIONS_PER_EPOCH
        return cls(message.device, message.version, _named(message.body)) if names_a_change else None


class ViewOffer(NamedTuple):
    """Gives a view to these starts of witnesses. Every witness answers it."""

    device: int
    view: View
    starts: list[int]

    def message(self) -> Message:
        """It names the epoch's last version, or a poll of the same tick would be dropped as its echo."""
        version, body = (self.view.epoch + 1) * VERSIONS_PER_EPOCH - 1, _naming(self.view.encode(), self.starts)
        return Message(MessageType.CONFIRM, self.device, version, _GIVES_VIEW, body=body)

    @classmethod
    def of(cls, message: Message) -> Self | None:
        if message.kind != MessageType.CONFIRM or message.detail != _GIVES_VIEW:
            return None
        return cls(message.device, View.decode(message.body), _named(message.body[VIEW_BYTES:]))


def _naming(head: bytes, starts: list[int]) -> bytes:
    return (head + b"".join(start.to_bytes(_START_BYTES) for start in starts))[:_NAMING_BYTES]


def _named(names: bytes) -> list[int]:
    return [int.from_bytes(names[at : at + _START_BYTES]) for at in range(0, len(names), _START_BYTES)]
