"""One shared channel: frames are offered, and some of their copies come out later. It knows no links and no loss."""

from typing import NamedTuple

import numpy as np

from fairvolt.grid.addressing import UNKNOWN, rows_of
from fairvolt.radio.access import TRANSMISSION, Access
from fairvolt.radio.places import Places
from fairvolt.radio.reception import Reception
from fairvolt.radio.spans import take_spans
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array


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
        self._copies = np.empty((3, 0), np.intp)

    def run(self, until_s: float, offers: Array, *awaited: Array) -> Outcome:
        """`awaited` has a column for each radio that awaits one of the OFFERs: the ticket, its place and any label."""
        sent, dropped = self._access.run(offers, until_s)
        aired, copies = np.concatenate([self._aired, sent]), np.ascontiguousarray(np.hstack([self._copies, *awaited]))
        under_way = aired["end_s"] > until_s
        ended = np.flatnonzero(~under_way & (aired["end_s"] > self._now_s))
        ended = ended[aired["ticket"][ended].argsort()]
        ended_tickets = aired["ticket"][ended]
        over = np.concatenate([ended_tickets, dropped])
        self._aired = aired[aired["end_s"] > aired["start_s"][under_way].min(initial=until_s)]
        self._now_s = until_s

        # The copies of a ticket mostly come together, so they are sorted out span by span.
        first = np.flatnonzero(np.r_[copies.shape[1] > 0, copies[0, 1:] != copies[0, :-1]])
        count, ticket = np.diff(first, append=copies.shape[1]), copies[0, first]
        end = rows_of(ended_tickets, ticket)
        waits, due = (end == UNKNOWN) & (rows_of(np.sort(dropped), ticket) == UNKNOWN), np.flatnonzero(end != UNKNOWN)
        self._copies = take_spans(copies, first[waits], count[waits])
        wanted = ended[end[due]]
        order = wanted.argsort(kind="stable")
        tickets, places, labels = take_spans(copies, first[due[order]], count[due[order]])
        heard = np.flatnonzero(self._reception.understood(aired, wanted[order].repeat(count[due[order]]), places))
        return Outcome(tickets.take(heard), labels.take(heard), over)

    def relabel(self, remains: Array, label: Array) -> None:
        """Both have a value for each present label. Copies whose label does not remain are forgotten."""
        self._copies = self._copies[:, remains[self._copies[2]]]
        self._copies[2] = label[self._copies[2]]
