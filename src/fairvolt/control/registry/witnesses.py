"""An agent's neighbors as witnesses. A real inverter keeps no epoch and no version, so a majority of them does.

A witness that has granted an epoch, or holds a record of it, stores nothing more for an earlier one.
It cannot tell that its own disk is old, so every answer says which start gives it, and whether that has caught up.
"""

from collections.abc import Callable, Iterable
from enum import IntEnum

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, Entry, Record
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.registry.views import VIEW_BYTES, VIEW_VERSION, View

_START_BYTES = 4
_NAMING_BYTES = 48  # of a message that must fit one part
_UNCONFIRMED = 0x100  # beside its `Memory`: it has not confirmed its own epoch since the asker started
_HAS_VIEW = 0x200  # likewise: the body ends with its view
_GIVES_VIEW = 1  # in a CONFIRM's `committed`


class Memory(IntEnum):
    """What one start of a witness knows of one record."""

    UNPROVEN = 0  # it found a copy on its disk, which may be old
    BLANK = 1  # it found none
    CAUGHT_UP = 2  # the record's owner has briefed it since
    DOUBTFUL = 3  # it may have been replaced by a twin, which would know more


def start_of(answer: Message) -> int:
    """The nonce of the witness's start. An answer has no other use for this field, nor for the next."""
    return answer.committed


def is_from(memory: Memory, answer: Message) -> bool:
    return answer.served_host & ~(_UNCONFIRMED | _HAS_VIEW) == memory


def is_unconfirmed(answer: Message) -> bool:
    return bool(answer.served_host & _UNCONFIRMED)


def echo_in(answer: Message) -> bytes:
    return answer.body[:-VIEW_BYTES] if answer.served_host & _HAS_VIEW else answer.body


def view_in(answer: Message) -> View:
    return View.decode(answer.body[len(echo_in(answer)) :])


def epoch_of(version: int) -> int:
    return version // VERSIONS_PER_EPOCH


def claim(device: int, epoch: int, nonce: int) -> Record:
    """How a granted epoch is stored: as its version 0, which no change has, naming the start that it went to."""
    return Record(device, epoch * VERSIONS_PER_EPOCH, 0.0, False, 0.0, (nonce.to_bytes(8),))


def claimant(message: Message) -> int | None:
    """The nonce of the start that sent this CLAIM, unless it is damaged."""
    record = Record.decode(message.device, message.version, message.body)
    return int.from_bytes(record.request_hashes[0]) if record and record.request_hashes else None


def last_word(record: Record, starts: list[int]) -> Message:
    """Tells these starts of witnesses that they have caught up, if they hold this version or a later one."""
    return Message(MessageType.CONFIRM, record.device, record.version, body=_naming(b"", starts))


def view_message(device: int, view: View, starts: list[int]) -> Message:
    """Gives it to these starts, and every witness answers. A poll of the same tick must not be taken for its echo."""
    version = (view.epoch + 1) * VERSIONS_PER_EPOCH - 1
    return Message(MessageType.CONFIRM, device, version, _GIVES_VIEW, body=_naming(view.encode(), starts))


def _naming(head: bytes, starts: list[int]) -> bytes:
    return (head + b"".join(start.to_bytes(_START_BYTES) for start in starts))[:_NAMING_BYTES]


def _named(names: bytes) -> list[int]:
    return [int.from_bytes(names[at : at + _START_BYTES]) for at in range(0, len(names), _START_BYTES)]


class WitnessStore(ReplicaStore):
    def __init__(self, send: Callable[[int, Message, int], None], nonce: int) -> None:
        super().__init__(lambda holder, answer, host: send(holder, self._signed(holder, answer), host))
        self.may_be_replaced = False
        self.is_failing = False  # its disk has refused the last write
        self.unconfirmed_for: dict[int, bool] = {}  # by the device that claims
        self.may_have_twin_for: dict[int, bool] = {}  # likewise, until it has asked its own witnesses
        self.briefers: set[int] = set()  # devices that have admitted this start
        self._nonce = nonce
        self._memory: dict[int, Memory] = {}
        self._views: dict[int, View] = {}  # those that need no disk

    def start(self, holder: int, stored: Iterable[Entry]) -> None:
        self.load(stored)
        held = self._synced.get(holder, {})
        self._memory = {device: Memory.UNPROVEN for device, versions in held.items() if _newest(versions)}

    def finish(self, entry: Entry, synced: bool, running: bool) -> None:
        self.is_failing = not synced
        super().finish(entry, synced, running)

    def memory(self, device: int) -> Memory:
        return self._memory.get(device, Memory.BLANK)

    def newest(self, holder: int, device: int) -> int:
        """The highest version of the record that is synced."""
        return _newest(self.versions(holder, device))

    def highest(self, holder: int, device: int) -> int:
        """Also of claims, and of what is still being written."""
        syncing = (entry.version for entry in self._syncing.get(holder, ()) if entry.device == device)
        return max((*self.versions(holder, device), *syncing), default=0)

    def serve(self, holder: int, host: int, message: Message) -> None:
        device = message.device
        if message.kind == MessageType.CLAIM and claimant(message) is None:
            return
        if message.kind != MessageType.FETCH and self._outranks(holder, message):
            self._reply(holder, host, message, MessageType.OUTRANKED, self.highest(holder, device))
        elif message.kind == MessageType.FETCH and not self.find(holder, device, message.version):
            self._send(holder, message.answer(MessageType.NOT_HELD, host), message.host)
        elif message.kind in (MessageType.STORE, MessageType.FETCH):
            super().serve(holder, host, message)
        elif message.kind == MessageType.CONFIRM and message.committed == _GIVES_VIEW:
            self._serve_view(holder, host, message)
        elif message.kind == MessageType.CONFIRM or self.keep(_entry(holder, message), 0):
            self._hear_last_word(holder, message)
            self._reply(holder, host, message, MessageType.GRANTED, self.newest(holder, device))

    def keep(self, entry: Entry, committed: int, answer: tuple[Message, int] | None = None) -> bool:
        syncing = self._syncing.get(entry.holder, {})
        for other in syncing:
            if other.device == entry.device and epoch_of(other.version) < epoch_of(entry.version):
                syncing[other] = None  # the later start may be told of neither, so the earlier must not count on it
        return super().keep(entry, committed, answer)

    def _hear_last_word(self, holder: int, message: Message) -> None:
        """Unlike a poll, it names the version of a record."""
        device = message.device
        if message.version % VERSIONS_PER_EPOCH and self._nonce in _named(message.body):
            self.briefers.add(device)
            if _newest(self.versions(holder, device)) >= message.version:
                self._memory[device] = Memory.CAUGHT_UP

    def _serve_view(self, holder: int, host: int, message: Message) -> None:
        device, view = message.device, View.decode(message.body)
        answer = message.answer(MessageType.GRANTED, host)._replace(version=self.newest(holder, device)), message.host
        # One write at a time, so that the disk ends with the view that it names.
        is_writing = any(entry[1:3] == (device, VIEW_VERSION) for entry in self._syncing.get(holder, ()))
        if self._nonce in _named(message.body[VIEW_BYTES:]) and view > self._view(holder, device) and not is_writing:
            if view.binds(holder) or self._stored_view(holder, device).binds(holder):
                self.keep(Entry(holder, device, VIEW_VERSION, view.stored(device)), 0, answer)
                return
            self._views[device] = view
        self._send(holder, *answer)

    def _stored_view(self, holder: int, device: int) -> View:
        return View.from_stored(device, self.find(holder, device, VIEW_VERSION))

    def _view(self, holder: int, device: int) -> View:
        return max(self._views.get(device, View()), self._stored_view(holder, device))

    def _signed(self, holder: int, answer: Message) -> Message:
        memory = self.memory(answer.device)
        if self.may_be_replaced and memory != Memory.BLANK:
            memory = Memory.DOUBTFUL
        elif memory == Memory.CAUGHT_UP and self.may_have_twin_for.get(answer.device):
            memory = Memory.UNPROVEN  # if it was replaced unawares, its disk is an old one
        flag = _UNCONFIRMED * self.unconfirmed_for.get(answer.device, False)
        if answer.kind == MessageType.GRANTED and (view := self._view(holder, answer.device)).epoch:
            answer, flag = answer._replace(body=answer.body + view.encode()), flag | _HAS_VIEW
        return answer._replace(committed=self._nonce, served_host=memory | flag)

    def _outranks(self, holder: int, message: Message) -> bool:
        highest = self.highest(holder, message.device)
        if message.kind != MessageType.CLAIM:
            return epoch_of(highest) > epoch_of(max(message.version, message.committed))
        repeated = self.find(holder, message.device, highest) == message.body
        return highest >= message.version and not (repeated or _entry(holder, message) in self._syncing.get(holder, ()))

    def _reply(self, holder: int, host: int, asked: Message, kind: MessageType, version: int) -> None:
        """It repeats the question's body, which tells an answer to this question from a late one to another."""
        body = b"" if asked.kind == MessageType.STORE else asked.body
        self._send(holder, asked.answer(kind, host, body)._replace(version=version), asked.host)

    def _kept(self, versions: dict[int, bytes], committed: int) -> set[int]:
        """The new entry may never reach the disk."""
        return super()._kept(versions, committed) | {_newest(versions), max(versions, default=0)}


def _newest(versions: dict[int, bytes]) -> int:
    return max((version for version in versions if version % VERSIONS_PER_EPOCH), default=0)


def _entry(holder: int, message: Message) -> Entry:
    return Entry(holder, message.device, message.version, message.body)
