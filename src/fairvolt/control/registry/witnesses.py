"""An agent's neighbors as witnesses. A real inverter keeps no epoch and no version, so a majority of them does.

A witness that has granted an epoch, or holds a record of it, stores nothing more for an earlier one.
It cannot tell that its own disk is old, so every answer says which start gives it, and whether that has caught up.
"""

from collections.abc import Callable, Iterable

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, Entry
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.registry.views import VIEW_VERSION, View
from fairvolt.control.registry.witness_messages import Claim, LastWord, Memory, Testimony, ViewOffer, start_asked_of


def epoch_of(version: int) -> int:
    return version // VERSIONS_PER_EPOCH


class WitnessStore(ReplicaStore):
    def __init__(self, send: Callable[[int, Message, int], None], nonce: int) -> None:
        super().__init__(lambda holder, answer, host: send(holder, self._with_testimony(holder, answer), host))
        self.may_be_replaced = False
        self.is_failing = False  # its disk has refused the last write
        self.unconfirmed_for: dict[int, bool] = {}  # by the device that claims
        self.may_have_twin_for: dict[int, bool] = {}  # likewise, until it has asked its own witnesses
        self.briefers: set[int] = set()  # devices that have admitted this start
        self.earlier_starts: list[int] = []  # of this box, since which its disk has forgotten no epoch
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
        if message.kind == MessageType.CLAIM and Claim.of(message) is None:
            return
        if message.kind != MessageType.FETCH and self._outranks(holder, message):
            self._reply(holder, host, message, MessageType.OUTRANKED, self.highest(holder, device))
        elif message.kind == MessageType.FETCH and not self.find(holder, device, message.version):
            self._send(holder, message.answer(MessageType.NOT_HELD, host), message.host)
        elif message.kind in (MessageType.STORE, MessageType.FETCH):
            super().serve(holder, host, message)
        elif offer := ViewOffer.of(message):
            self._serve_view(holder, host, message, offer)
        elif message.kind == MessageType.CONFIRM or self.keep(_entry(holder, message), 0):
            if word := LastWord.of(message):
                self._hear_last_word(holder, word)
            self._reply(holder, host, message, MessageType.GRANTED, self.newest(holder, device))

    def keep(self, entry: Entry, committed: int, answer: tuple[Message, int] | None = None) -> bool:
        syncing = self._syncing.get(entry.holder, {})
        for other in syncing:
            if other.device == entry.device and epoch_of(other.version) < epoch_of(entry.version):
                syncing[other] = None  # the later start may be told of neither, so the earlier must not count on it
        return super().keep(entry, committed, answer)

    def _hear_last_word(self, holder: int, word: LastWord) -> None:
        if self._nonce in word.starts:
            self.briefers.add(word.device)
            if _newest(self.versions(holder, word.device)) >= word.version:
                self._memory[word.device] = Memory.CAUGHT_UP

    def _serve_view(self, holder: int, host: int, message: Message, offer: ViewOffer) -> None:
        device, view, starts = offer
        answer = message.answer(MessageType.GRANTED, host)._replace(version=self.newest(holder, device)), message.host
        # One write at a time, so that the disk ends with the view that it names.
        is_writing = any(entry[1:3] == (device, VIEW_VERSION) for entry in self._syncing.get(holder, ()))
        if self._nonce in starts and view > self._view(holder, device) and not is_writing:
            if view.binds(holder) or self._stored_view(holder, device).binds(holder):
                self.keep(Entry(holder, device, VIEW_VERSION, view.stored(device)), 0, answer)
                return
            self._views[device] = view
        self._send(holder, *answer)

    def _stored_view(self, holder: int, device: int) -> View:
        return View.from_stored(device, self.find(holder, device, VIEW_VERSION))

    def _view(self, holder: int, device: int) -> View:
        return max(self._views.get(device, View()), self._stored_view(holder, device))

    def _with_testimony(self, holder: int, answer: Message) -> Message:
        memory = self.memory(answer.device)
        if self.may_be_replaced and memory != Memory.BLANK:
            memory = Memory.DOUBTFUL
        elif memory == Memory.CAUGHT_UP and self.may_have_twin_for.get(answer.device):
            memory = Memory.UNPROVEN  # if it was replaced unawares, its disk is an old one
        view = self._view(holder, answer.device) if answer.kind == MessageType.GRANTED else View()
        is_unconfirmed = self.unconfirmed_for.get(answer.device, False)
        follows_on = answer.kind == MessageType.GRANTED and start_asked_of(answer.body) in self.earlier_starts
        return Testimony(self._nonce, memory, is_unconfirmed, view if view.epoch else None, follows_on).added_to(answer)

    def _outranks(self, holder: int, message: Message) -> bool:
        highest = self.highest(holder, message.device)
        if message.kind != MessageType.CLAIM:
            return epoch_of(highest) > epoch_of(max(message.version, message.version_in_force))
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
