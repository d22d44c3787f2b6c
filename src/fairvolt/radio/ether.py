"""One shared channel: frames are offered, and some of their copies come out later. It knows no links and no loss."""

from typing import NamedTuple

import numpy as np

from fairvolt.radio.access import TRANSMISSION, Access
from fairvolt.radio.places import Places
from fairvolt.radio.reception import Reception
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

NO_COPIES = np.empty((3, 0), np.int64)


class Outcome(NamedTuple):
    tickets: Array  # of each copy that was understood, in the order of their starts
    labels: Array
    over: Array  # the tickets of which nothing more will come


class Ether:
    def __init__(self, channel: Channel, places: Places) -> None:
        self._access, self._reception = Access(channel, places), Reception(channel, places)
        self.counts = self._access.counts
        self._now_s = -np.inf
        self._aired = np.empty(0, TRANSMISSION)  # those under way, and those that they overlap
        self._copies = NO_COPIES

    def run(self, until_s: float, offers: Array, copies: Array = NO_COPIES) -> Outcome:
        """`copies` has a column for each radio that awaits one of the OFFERs: the ticket, its place and any label."""
        sent, dropped = self._access.run(offers, until_s)
        aired, copies = np.concatenate([self._aired, sent]), np.concatenate([self._copies, copies], axis=1)
        under_way = aired["end_s"] > until_s
        ended = np.flatnonzero(~under_way & (aired["end_s"] > self._now_s))
        ended = ended[aired["ticket"][ended].argsort()]
        ended_tickets = aired["ticket"][ended]
        due = np.isin(copies[0], ended_tickets)
        self._copies = copies.compress(~due & ~np.isin(copies[0], dropped), axis=1)
        self._aired = aired[aired["end_s"] > aired["start_s"][under_way].min(initial=until_s)]
        self._now_s = until_s

        tickets, places, labels = copies.compress(due, axis=1)
        heard = wanted = ended[ended_tickets.searchsorted(tickets)]
        if len(wanted):
            heard = np.flatnonzero(self._reception.understood(aired, wanted, places))
            heard = heard[wanted[heard].argsort(kind="stable")]
        return Outcome(tickets[heard], labels[heard], np.r_[ended_tickets, dropped])
