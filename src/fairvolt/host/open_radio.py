"""An agent's real radio: whatever arrives was sent in its range, by a neighbor or not."""

from collections.abc import Sequence

import numpy as np

from fairvolt.control.facts.letters import is_about_facts
from fairvolt.control.frames import Delivery, Mail, addressees
from fairvolt.control.registry.transport import calls_in
from fairvolt.control.settings import NOBODY
from fairvolt.radio.direct import DirectRadio
from fairvolt.radio.framing import Framing
from fairvolt.units import Array


class OpenRadio(DirectRadio):
    def __init__(self, ids: Array, neighbors: Array, frame_type: np.dtype, framing: Framing) -> None:
        super().__init__(ids, neighbors, frame_type)
        self.log.size_bytes, self._overhears = framing.size_bytes, framing.overheard
        self._addresses = int(ids[0]), int(NOBODY)
        self._overheard: list[Array] = []
        self._facts: list[Mail] = []
        self._calls = 0.0

    def relink(self, ids: Array, neighbors: Array) -> None:
        super().relink(ids, neighbors)
        self._neighbors = set(neighbors[0].tolist())

    def arrive(self, sent_tick: int, frames: Array, mail: Sequence[Mail] = ()) -> None:
        """From neighbors."""
        self.count_calls(mail)
        super().arrive(sent_tick, frames, [letter for letter in mail if letter.to in self._addresses])

    def hear(self, sender: int, frames: Array) -> None:
        """From any radio."""
        if sender in self._neighbors:
            self.arrive(0, frames)
        elif self._overhears:
            self._overheard.append(frames[addressees(frames) == NOBODY])

    def overhear(self, letter: Mail) -> None:
        """Of the mail of radios that are no neighbors it takes only facts, which do no harm if they are replayed."""
        if self._overhears and letter.to in self._addresses and is_about_facts(letter.body):
            self._facts.append(letter)

    def count_calls(self, mail: Sequence[Mail]) -> None:
        self._calls += sum(map(calls_in, mail))

    def deliver(self, tick: int, listening: Array) -> Delivery:
        heard = super().deliver(tick, listening)
        if self._calls:
            heard = heard._replace(calls=np.array([self._calls]))
        if self._overheard and listening[0] and len(frames := np.concatenate([heard.frames, *self._overheard])):
            self.log.hear(listening)
            rows, index = np.zeros(len(frames), np.intp), np.arange(len(frames))
            heard = heard._replace(rows=rows, sent=frames, index=index, hearing=listening.copy())
        if self._facts and listening[0]:
            heard = heard._replace(mail=sorted(heard.mail + [(0, letter) for letter in self._facts]))
        self._calls, self._overheard, self._facts = 0, [], []
        return heard
