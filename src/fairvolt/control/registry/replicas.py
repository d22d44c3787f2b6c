"""What each controller has on its disk: its own record and the copies that it holds for others."""

from collections.abc import Iterable

from fairvolt.control.registry.records import Entry, Record
from fairvolt.control.registry.transport import Message, MessageType, Transport


class ReplicaStore:
    """Knows only what the disk has reported as synced, and vouches for nothing else."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._synced: dict[int, dict[int, dict[int, bytes]]] = {}  # holder, device, version
        self._syncing: dict[int, dict[Entry, Message | None]] = {}  # with the answer to send afterwards
        self._writes: list[Entry] = []

    def forget(self, holder: int) -> None:
        self._synced.pop(holder, None)
        self._syncing.pop(holder, None)

    def load(self, entries: Iterable[Entry]) -> None:
        for holder, device, version, body in entries:
            if body and Record.decode(device, version, body):
                self._synced.setdefault(holder, {}).setdefault(device, {})[version] = body

    def find(self, holder: int, device: int, version: int) -> bytes | None:
        return self._versions(holder, device).get(version)

    def keep(self, entry: Entry, committed: int, answer: Message | None = None) -> bool:
        """Whether the entry is synced. If not, it is written, and `answer` is sent once it is."""
        versions = self._versions(entry.holder, entry.device)
        if versions.get(entry.version) == entry.body:
            return True
        syncing = self._syncing.setdefault(entry.holder, {})
        if entry not in syncing:
            self._writes.append(entry)
            # Whatever else is older was superseded, abandoned or fenced: it can never be in force again.
            for version in [version for version in versions if version < entry.version and version != committed]:
                del versions[version]
                self._writes.append(entry._replace(version=version, body=None))
        syncing[entry] = answer
        return False

    def serve(self, holder: int, host: int, message: Message) -> None:
        """Answer another controller's STORE or FETCH."""
        if message.kind == MessageType.FETCH:
            if body := self.find(holder, message.device, message.version):
                self._transport.send(holder, message.answer(MessageType.FOUND, host, body))
        elif host not in (message.host, message.served_host) and Record.decode(
            message.device, message.version, message.body
        ):
            kept = message.answer(MessageType.STORED, host)
            if self.keep(Entry(holder, message.device, message.version, message.body), message.committed, kept):
                self._transport.send(holder, kept)

    def finish(self, entry: Entry, synced: bool, running: bool) -> None:
        """The disk is done with a write, one way or the other."""
        syncing = self._syncing.get(entry.holder, {})
        if entry not in syncing:
            return
        answer = syncing.pop(entry)
        if synced:
            self.load([entry])
            if answer and running:
                self._transport.send(entry.holder, answer)

    def collect(self) -> list[Entry]:
        writes, self._writes = self._writes, []
        return writes

    def _versions(self, holder: int, device: int) -> dict[int, bytes]:
        return self._synced.get(holder, {}).get(device, {})
