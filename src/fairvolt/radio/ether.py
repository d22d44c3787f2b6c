"""One shared channel: frames are offered, and some of them are heard later. It knows no links and no loss."""

from typing import NamedTuple

import numpy as np

from fairvolt.compiled import Indices, kernel
from fairvolt.radio.access import TRANSMISSION, Access
from fairvolt.radio.contention import Transmissions
from fairvolt.radio.places import Places
from fairvolt.radio.reception import Reception, Senders
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array


class Outcome(NamedTuple):
    senders: Senders  # which can tell where each is understood
    ended: Indices  # those of `senders.aired` that have just ended
    dropped: Indices  # the tickets that will never be sent

    @property
    def tickets(self) -> Array:
        """Of those that have ended."""
        return self.senders.aired["ticket"][self.ended]


class Ether:
    def __init__(self, channel: Channel, places: Places) -> None:
        self._access, self._reception = Access(channel, places), Reception(channel, places)
        self._now_s, self._aired = -np.inf, np.empty(0, TRANSMISSION)

    def run(self, until_s: float, offers: Array) -> Outcome:
        sent, dropped = self._access.run(offers, until_s)
        most = len(self._aired) + len(sent)
        aired, ended = np.empty(most, TRANSMISSION), np.empty(most, np.intp)
        count, endings = _renew(self._aired, sent, self._now_s, until_s, aired, ended)
        self._now_s, self._aired = until_s, aired[:count]
        return Outcome(self._reception.of(self._aired), ended[:endings], dropped)


@kernel
def _renew(
    earlier: Transmissions, sent: Transmissions, from_s: float, until_s: float, aired: Transmissions, ended: Indices
) -> tuple[int, int]:
    """`aired` gets those that were under way, those that they overlap, and the new ones. Returns both counts."""
    since_s, count, endings = from_s, 0, 0
    for each in earlier:
        if each["end_s"] > from_s:
            since_s = min(since_s, each["start_s"])
    for each in earlier:
        if each["end_s"] > since_s:
            aired[count], count = each, count + 1
    for each in sent:
        aired[count], count = each, count + 1
    for at in range(count):
        if from_s < aired[at]["end_s"] <= until_s:
            ended[endings], endings = at, endings + 1
    return count, endings
