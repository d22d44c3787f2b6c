"""No model at all: what has really arrived reaches the rows in its sender's range at the next step."""

from collections.abc import Sequence

import numpy as np

from fairvolt.control.frames import Delivery, Mail, addressees
from fairvolt.control.settings import NOBODY
from fairvolt.radio.log import RadioLog
from fairvolt.radio.spans import spans
from fairvolt.units import Array

_WAITING_PER_LINK = 16


class DirectRadio:
    def __init__(self, ids: Array, neighbors: Array, frame_type: np.dtype) -> None:
        self.log = RadioLog(ids, neighbors)
        self._frame_type = frame_type
        self._frames: list[Array] = []
        self._mail: list[Mail] = []
        self._waiting = 0
        self.relink(ids, neighbors)

    def relink(self, ids: Array, neighbors: Array) -> None:
        self._ids, self.log = ids, self.log.relinked(ids, neighbors)
        rows, slots = np.nonzero(neighbors != NOBODY)
        by_sender = neighbors[rows, slots].argsort(kind="stable")
        self._link_sender, self._link_row = neighbors[rows, slots][by_sender], rows[by_sender]

    def hosts_in_reach(self) -> Array:
        return np.empty((0, 2), int)

    def arrive(self, sent_tick: int, frames: Array, mail: Sequence[Mail] = ()) -> None:
        count = len(frames) + len(mail)
        if self._waiting + count > _WAITING_PER_LINK * (len(self._link_row) + len(self._ids)):
            return
        self._waiting += count
        self._frames += [frames] if len(frames) else []
        self._mail += mail

    def deliver(self, tick: int, listening: Array) -> Delivery:
        frames = np.concatenate([np.empty(0, self._frame_type), *self._frames])
        mail, self._frames, self._mail, self._waiting = self._mail, [], [], 0
        rows, frame = self._reached(frames["sender"], addressees(frames), listening)
        sender, to = np.array([letter[:2] for letter in mail], np.uint32).reshape(-1, 2).T
        mail_rows, which = self._reached(sender, to, listening)
        hearing = np.zeros(len(self._ids), bool)
        hearing[rows] = hearing[mail_rows] = True
        self.log.begin_tick(tick)
        self.log.hear(hearing)
        letters = sorted((row, mail[index]) for row, index in zip(mail_rows.tolist(), which.tolist(), strict=True))
        return Delivery(rows, frames, frame, letters, hearing)

    def _reached(self, sender: Array, to: Array, listening: Array) -> tuple[Array, Array]:
        """A row and a message for each delivery."""
        first = self._link_sender.searchsorted(sender)
        count = self._link_sender.searchsorted(sender, "right") - first
        message, link = spans(first, count)
        rows = self._link_row[link]
        heard = listening[rows] & ((to[message] == NOBODY) | (to[message] == self._ids[rows]))
        return rows[heard], message[heard]
