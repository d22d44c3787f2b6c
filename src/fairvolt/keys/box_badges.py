"""The public badges of a fleet's boxes, by which an office checks their answers without calling each of them."""

import threading
from collections.abc import Iterable
from contextlib import suppress

from fairvolt.errors import InputError
from fairvolt.keys.badge import Badge, Right, signed_badge
from fairvolt.keys.credential_file import text_in
from fairvolt.keys.machine import Machine
from fairvolt.keys.store import KeyStore
from fairvolt.saving import write_whole

FILE_NAME = "box-badges"


class BoxBadges:
    """They come from the boxes' files, or from a list.

    The list only saves airtime: a box sends a badge that is lacking.
    """

    def __init__(self, store: KeyStore) -> None:
        self._store, self._authority, self._path = store, store.authority_key(), store.path / FILE_NAME
        self._listed: dict[int, str] = {}
        self._known: dict[int, Badge | None] = {}
        self._lock, self._has_news = threading.Lock(), False
        with suppress(InputError, ValueError):
            self._listed = {int(box): text for box, text in map(str.split, text_in(self._path).splitlines())}

    def of(self, box: Machine) -> Badge | None:
        with self._lock:
            if box.number not in self._known:
                found = [self.checked(box, self._listed.get(box.number, ""))]
                with suppress(InputError):
                    found.append(self.checked(box, self._store.credential(box).link.badge.encode().hex()))
                self._known[box.number] = max(filter(None, found), key=lambda badge: badge.serial, default=None)
            return self._known[box.number]

    def checked(self, box: Machine, text: str) -> Badge | None:
        with suppress(ValueError, TypeError):
            badge = signed_badge(bytes.fromhex(text), self._authority)
            return badge if (badge.holder, badge.right) == (box.number, Right.LINK) else None
        return None

    def learn(self, badge: Badge) -> None:
        with self._lock:
            self._known[badge.holder], self._listed[badge.holder], self._has_news = badge, badge.encode().hex(), True

    def save(self, boxes: Iterable[Machine] = ()) -> None:
        """Saves the list, with these boxes' badges added."""
        for badge in filter(None, map(self.of, boxes)):
            self.learn(badge)
        with self._lock, suppress(OSError):  # the folder may be read-only
            if self._has_news:
                write_whole(self._path, "".join(f"{box} {text}\n" for box, text in self._listed.items()).encode())
                self._has_news = False
