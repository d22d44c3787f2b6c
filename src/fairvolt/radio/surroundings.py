"""What a batch of controllers knows of the radios around it: their places, and their hosts."""

from collections.abc import Iterable
from typing import Annotated

import numpy as np

from fairvolt.compiled import Indices, array_of, kernel
from fairvolt.control.settings import NOBODY
from fairvolt.radio.links import HOSTS, PLACES, RadioEvent
from fairvolt.radio.places import Places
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
        around = *self.places.radios(), *self.places.pairs_within(self._channel.range_m, self.of_row)
        most = _list_others(ids.astype(np.intp), *around, np.empty((len(ids), 0), np.uint32))
        _list_others(ids.astype(np.intp), *around, table := np.full((len(ids), most), NOBODY, np.uint32))
        return table

    def hosts_in_reach(self) -> Array:
        """Pairs of a row and a host that has a radio which that row can disturb."""
        new = np.setdiff1d(self.of_row, list(self._hosts_around))
        known, host_of_radio = np.unique(self._hosts, return_inverse=True)
        by_place, first_radio = self.places.listed()
        near = self.places.pairs_within(self._channel.reach_m, new)
        _mark_hosts(host_of_radio[by_place], first_radio, *near, reached := np.zeros((len(new), len(known)), bool))
        self._hosts_around |= {place: known[own] for place, own in zip(new.tolist(), reached, strict=True)}
        hosts = [self._hosts_around[place] for place in self.of_row.tolist()]
        return np.c_[np.arange(len(hosts)).repeat(list(map(len, hosts))), np.concatenate(hosts)]


@kernel
def _mark_hosts(
    hosts: Indices,
    first_radio: Indices,
    first: Indices,
    near: Indices,
    reached: Annotated[Array, array_of(np.bool_, 2)],
) -> None:
    for center in range(len(reached)):
        for place in near[first[center] : first[center + 1]]:
            for at in range(first_radio[place], first_radio[place + 1]):
                reached[center, hosts[at]] = True


@kernel
def _list_others(
    ids: Indices,
    radios: Indices,
    first_radio: Indices,
    first: Indices,
    near: Indices,
    table: Annotated[Array, array_of(np.uint32, 2)],
) -> int:
    """As far as `table` has room. Returns the most that any row has."""
    most = 0
    for row in range(len(ids)):
        count = 0
        for place in near[first[row] : first[row + 1]]:
            for at in range(first_radio[place], first_radio[place + 1]):
                if radios[at] != ids[row]:
                    if count < table.shape[1]:
                        table[row, count] = radios[at]
                    count += 1
        most = max(most, count)
    return most
