"""What a batch of controllers knows of the radios around it: their places, and their hosts."""

from collections.abc import Iterable

import numpy as np

from fairvolt.control.settings import NOBODY
from fairvolt.radio.links import HOSTS, PLACES, RadioEvent
from fairvolt.radio.places import Places
from fairvolt.radio.spans import spans
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array


class Surroundings:
    def __init__(self, events: Iterable[RadioEvent], channel: Channel) -> None:
        nobody = RadioEvent(0, "radio", np.empty(0, np.uint32), {PLACES: []})
        survey = next((event for event in events if PLACES in event.fields), nobody)
        assert survey.ids is not None
        self._channel, self._ids = channel, survey.ids
        self._hosts = np.array(survey.fields.get(HOSTS, np.zeros(len(survey.ids))), int)
        self.places = Places(survey.ids, survey.place_m)
        self.of_row = np.empty(0, np.intp)
        self._hosts_around: dict[int, Array] = {}

    def place_by_links(self, ids: Array, neighbors: Array) -> None:
        """These are the batch's rows. A radio that was not surveyed stands at the other end of one of its links."""
        unsurveyed = ~np.isin(ids, self._ids)[:, None] | ~np.isin(neighbors, self._ids)
        rows, slots = np.nonzero(unsurveyed & (neighbors != NOBODY))
        for radio, neighbor in zip(ids[rows].tolist(), neighbors[rows, slots].tolist(), strict=True):
            self.places.add(radio, beside=neighbor)
            self.places.add(neighbor, beside=radio)
        self.of_row = self.places.of(ids)

    def in_range(self, ids: Array) -> Array:
        """A row of other radios' ids for each of the batch's, padded with NOBODY."""
        (radios, first_radio), (first, near) = (
            self.places.radios(),
            self.places.pairs_within(self._channel.range_m, self.of_row),
        )
        pair, entry = spans(first_radio[near], np.diff(first_radio)[near])
        row, radio = np.arange(len(ids)).repeat(np.diff(first))[pair], radios[entry]
        row, radio = row[radio != ids[row]], radio[radio != ids[row]]
        count = np.bincount(row, minlength=len(ids))
        table = np.full((len(ids), count.max(initial=0)), NOBODY, np.uint32)
        table[np.arange(table.shape[1]) < count[:, None]] = radio
        return table

    def hosts_in_reach(self) -> Array:
        """Pairs of a row and a host that has a radio which that row can disturb."""
        new = np.setdiff1d(self.of_row, list(self._hosts_around))
        first, around = self.places.pairs_within(self._channel.reach_m, new)
        for place, near in zip(new.tolist(), np.split(around, first[1:]), strict=False):
            self._hosts_around[place] = np.unique(self._hosts[self.places.listed_at(near)])
        hosts = [self._hosts_around[place] for place in self.of_row.tolist()]
        return np.c_[np.arange(len(hosts)).repeat(list(map(len, hosts))), np.concatenate(hosts)]
