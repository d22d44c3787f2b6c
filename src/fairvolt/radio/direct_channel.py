"""A direct radio for controllers that were surveyed for a shared channel, and so count on overhearing their beacons."""

from collections.abc import Sequence

import numpy as np

from fairvolt.control.facts.letters import is_about_facts
from fairvolt.control.frames import Delivery, Mail
from fairvolt.control.settings import NOBODY
from fairvolt.radio.direct import DirectRadio
from fairvolt.radio.surroundings import Surroundings
from fairvolt.units import Array


class DirectChannel(DirectRadio):
    """Frames and facts reach all in range. Other mail keeps to the listed links."""

    def __init__(self, ids: Array, neighbors: Array, frame_type: np.dtype, surroundings: Surroundings) -> None:
        self._surroundings, self._in_range = surroundings, DirectRadio(ids, neighbors, frame_type)
        super().__init__(ids, neighbors, frame_type)

    def relink(self, ids: Array, neighbors: Array) -> None:
        super().relink(ids, neighbors)
        self._surroundings.place_by_links(ids, neighbors)
        heard = np.sort(np.c_[neighbors, self._surroundings.in_range(ids)])
        heard[:, 1:][heard[:, 1:] == heard[:, :-1]] = NOBODY
        self._in_range.relink(ids, heard)

    def hosts_in_reach(self) -> Array:
        return self._surroundings.hosts_in_reach()

    def arrive(self, sent_tick: int, frames: Array, mail: Sequence[Mail] = ()) -> None:
        self._in_range.arrive(sent_tick, frames, [letter for letter in mail if is_about_facts(letter.body)])
        super().arrive(sent_tick, frames[:0], [letter for letter in mail if not is_about_facts(letter.body)])

    def deliver(self, tick: int, listening: Array) -> Delivery:
        listed, around = super().deliver(tick, listening), self._in_range.deliver(tick, listening)
        self.log.hear(around.hearing)
        return around._replace(mail=sorted(listed.mail + around.mail), hearing=listed.hearing | around.hearing)
