"""The registry's messages cross the radio in parts: flooded a few hops out, and answered along the way back."""

import struct
from enum import IntEnum
from typing import NamedTuple

from fairvolt.control.frames import MAIL_BODY_LIMIT_BYTES, Mail
from fairvolt.control.settings import NOBODY

MESSAGE_FORMAT = 1
HOPS_LIMIT = 4

_HEADER = struct.Struct("<BBIIIHHBBBBB")
_ID_BYTES = 4
_PART_BYTES = MAIL_BODY_LIMIT_BYTES - _HEADER.size - (HOPS_LIMIT - 1) * _ID_BYTES
_PARTS_LIMIT = 16
_MEMORY_TICKS = 50
_MEMORY_PER_ROW = 512


class MessageType(IntEnum):
    STORE = 1  # flooded: store this record
    STORED = 2  # its answer: it is synced on `host`
    FETCH = 3  # flooded: who has this version?
    FOUND = 4  # its answer, with the record
    COPIES_LOST = 5  # to the neighbors: `device` has lost the copies that it held


_ANSWERS = (MessageType.STORED, MessageType.FOUND)


class Message(NamedTuple):
    kind: MessageType
    device: int  # whose record it concerns: floods start there and answers end there
    version: int = 0
    committed: int = 0  # STORE: the version in force, which holders must not discard
    host: int = 0  # of whoever wrote the message
    served_host: int = 0  # STORE: another host that needs no copy
    round: int = 0  # tells a repeat from an echo
    hops: int = 1
    path: tuple[int, ...] = ()  # the relays between `device` and here
    body: bytes = b""

    def answer(self, kind: MessageType, host: int, body: bytes = b"") -> "Message":
        return Message(kind, self.device, self.version, host=host, round=self.round, path=self.path, body=body)


class Transport:
    """Sends, relays and reassembles messages for a batch of controllers."""

    def __init__(self) -> None:
        self.malformed = 0
        self._outgoing: list[Mail] = []
        # Parts heard lately, in two generations so that forgetting is one swap.
        self._recent: dict[int, dict[tuple, bytes]] = {}
        self._older: dict[int, dict[tuple, bytes]] = {}
        self._generation = 0

    def send(self, sender: int, message: Message) -> None:
        parts = [message.body[at : at + _PART_BYTES] for at in range(0, len(message.body), _PART_BYTES)] or [b""]
        for index, part in enumerate(parts):
            self._emit(sender, message._replace(body=part), index, len(parts))

    def receive(self, tick: int, receiver: int, mail: Mail) -> Message | None:
        """Pass the mail on if it must go further, and return the message that it completes for `receiver`, if any."""
        parsed = _parse(mail.body)
        if parsed is None:
            self.malformed += 1
            return None
        message, index, count = parsed
        is_answer, is_home = message.kind in _ANSWERS, message.device == receiver
        if is_answer and not is_home:
            if message.path[-1:] == (receiver,):
                self._emit(receiver, message._replace(path=message.path[:-1]), index, count)
            return None
        if is_answer != is_home:
            return None
        recent, older = self._memory(tick, receiver)
        if len(recent) >= _MEMORY_PER_ROW:
            return None
        if not is_answer:
            echo = (message.kind, message.device, message.version, index, message.round)
            if echo in recent or echo in older:
                return None
            recent[echo] = b""
            if message.hops > 1:
                self._emit(
                    receiver, message._replace(hops=message.hops - 1, path=(*message.path, receiver)), index, count
                )
        if count == 1:
            return message
        # A version has one content, so parts from different rounds and senders fit together.
        keys = [(message.kind, message.device, message.version, part) for part in range(count)]
        recent[keys[index]] = message.body
        parts = [recent.get(key) or older.get(key, b"") for key in keys]
        return message._replace(body=b"".join(parts)) if all(parts) else None

    def forget(self, receiver: int) -> None:
        self._recent.pop(receiver, None)
        self._older.pop(receiver, None)

    def collect(self) -> list[Mail]:
        outgoing, self._outgoing = self._outgoing, []
        return outgoing

    def _memory(self, tick: int, receiver: int) -> tuple[dict[tuple, bytes], dict[tuple, bytes]]:
        generation = tick // _MEMORY_TICKS
        if generation != self._generation:
            self._older = self._recent if generation == self._generation + 1 else {}
            self._recent, self._generation = {}, generation
        return self._recent.setdefault(receiver, {}), self._older.get(receiver, {})

    def _emit(self, sender: int, message: Message, index: int, count: int) -> None:
        to = (message.device, *message.path)[-1] if message.kind in _ANSWERS else int(NOBODY)
        *header, path, body = message
        route = struct.pack(f"<{len(path)}I", *path)
        self._outgoing.append(
            Mail(sender, to, _HEADER.pack(MESSAGE_FORMAT, *header, index, count, len(path)) + route + body)
        )


def _parse(data: bytes) -> tuple[Message, int, int] | None:
    """One part of a message, its index and the number of parts."""
    if len(data) < _HEADER.size:
        return None
    form, kind, device, version, committed, host, served, round_, hops, index, count, relays = _HEADER.unpack_from(data)
    body_at = _HEADER.size + relays * _ID_BYTES
    if (
        form != MESSAGE_FORMAT
        or not MessageType.STORE <= kind <= MessageType.COPIES_LOST
        or not index < count <= _PARTS_LIMIT
    ):
        return None
    if not 1 <= hops <= HOPS_LIMIT - relays or not body_at <= len(data) <= body_at + _PART_BYTES:
        return None
    path = struct.unpack_from(f"<{relays}I", data, _HEADER.size)
    return (
        Message(MessageType(kind), device, version, committed, host, served, round_, hops, path, data[body_at:]),
        index,
        count,
    )
