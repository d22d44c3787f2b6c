"""The store's letters on the hosts' network, in pages that fit its mail."""

import zlib
from collections import defaultdict
from collections.abc import Iterator

from fairvolt.control.registry.records import RECORD_LIMIT_BYTES
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.store.letters import Letter, decoded_letter


def is_for_the_store(mail: HostMail) -> bool:
    return mail.message.kind in (MessageType.STORE_PAGE, MessageType.PAUSE_LOST)


def pages(sender: int, to_host: int, letter: Letter) -> Iterator[HostMail]:
    check = zlib.crc32(whole := letter.encode())
    for place, at in enumerate(range(0, len(whole), RECORD_LIMIT_BYTES)):
        body = whole[at : at + RECORD_LIMIT_BYTES]
        yield HostMail(to_host, Message(MessageType.STORE_PAGE, whole[0], place, check, sender, body=body))


class Binders:
    """Puts letters together from their `pages`, in whatever order and however often those come."""

    def __init__(self) -> None:
        self._binders: dict[tuple[int, int, int], _Binder] = defaultdict(_Binder)  # by both hosts, and the type

    def letter_with(self, page: HostMail) -> Letter | None:
        key = page.to_host, page.message.host, page.message.device % 256
        if (whole := self._binders[key].whole_with(page.message)) is None:
            return None
        del self._binders[key]
        return decoded_letter(whole)


class _Binder:
    def __init__(self) -> None:
        self._check = 0
        self._parts: dict[int, bytes] = {}
        self._bound, self._bound_check = 0, 0  # how many of the first pages it has, and their CRC

    def whole_with(self, page: Message) -> bytes | None:
        if page.letter_crc != self._check:
            self._check, self._parts, self._bound, self._bound_check = page.letter_crc, {}, 0, 0
        self._parts[page.version] = page.body
        while self._bound in self._parts:
            self._bound_check = zlib.crc32(self._parts[self._bound], self._bound_check)
            self._bound += 1
        is_whole = self._bound and self._bound_check == self._check
        return b"".join(map(self._parts.__getitem__, range(self._bound))) if is_whole else None
