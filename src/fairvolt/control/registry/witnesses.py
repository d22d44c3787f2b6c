"""An agent's neighbors as witnesses. A real inverter keeps no epoch and no version, so a majority of them does.

A witness that has granted an epoch, or holds a record of it, stores nothing more for an earlier one.
"""

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, Entry, Record
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import Message, MessageType


def majority(witnesses: int) -> int:
    return min(witnesses // 2 + 1, witnesses)


def epoch_of(version: int) -> int:
    return version // VERSIONS_PER_EPOCH


def claim(device: int, epoch: int, nonce: int) -> Record:
    """How a granted epoch is stored: as its version 0, which no change has, naming the start that it went to."""
    return Record(device, epoch * VERSIONS_PER_EPOCH, 0.0, False, 0.0, (nonce.to_bytes(8),))


class WitnessStore(ReplicaStore):
    def newest(self, holder: int, device: int) -> int:
        """The highest version of the record that is synced."""
        return _newest(self.versions(holder, device))

    def highest(self, holder: int, device: int) -> int:
        """Also of claims, and of what is still being written."""
        syncing = (entry.version for entry in self._syncing.get(holder, ()) if entry.device == device)
        return max((*self.versions(holder, device), *syncing), default=0)

    def serve(self, holder: int, host: int, message: Message) -> None:
        device = message.device
        if message.kind == MessageType.CLAIM and not Record.decode(device, message.version, message.body):
            return
        if message.kind != MessageType.FETCH and self._outranks(holder, message):
            self._reply(holder, host, message, MessageType.OUTRANKED, self.highest(holder, device))
        elif message.kind in (MessageType.STORE, MessageType.FETCH):
            super().serve(holder, host, message)
        elif message.kind == MessageType.CONFIRM or self.keep(_entry(holder, message), 0):
            self._reply(holder, host, message, MessageType.GRANTED, self.newest(holder, device))

    def keep(self, entry: Entry, committed: int, answer: tuple[Message, int] | None = None) -> bool:
        syncing = self._syncing.get(entry.holder, {})
        for other in syncing:
            if other.device == entry.device and epoch_of(other.version) < epoch_of(entry.version):
                syncing[other] = None  # the later start may be told of neither, so the earlier must not count on it
        return super().keep(entry, committed, answer)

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
