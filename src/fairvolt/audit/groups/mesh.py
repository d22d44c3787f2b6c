"""The radio mesh as each zone's frames see it: who can reach whom, and how soon."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, dijkstra

from fairvolt import chance
from fairvolt.array_types import Int32s
from fairvolt.audit.groups.hearing import HostCuts, HostLink
from fairvolt.compiled import Indices, kernel
from fairvolt.radio.links import LinkStates, radio_event, radio_events
from fairvolt.scenario.earshot import pairs_in_range
from fairvolt.scenario.graphs import neighbors
from fairvolt.scenario.links import relay_lanes
from fairvolt.scenario.model import RADIO_KINDS, Event, Scenario
from fairvolt.units import TICK_S, Array

_RESENDS_DRAWN = 4  # a later resend seldom overtakes all of these
_MAX_DETOURS = 200
_SETTINGS = ("loss", "burst_s", "least_delay_ms", "most_delay_ms")


@dataclass(frozen=True)
class Flood:
    """A flood that resends every tick, over one seeded draw of losses and delays."""

    devices: int
    component: Array  # of each node
    src: Array
    dst: Array
    link: Array
    is_open: Array
    settings: tuple[Array | float, ...]  # of the links, as in _SETTINGS

    @cached_property
    def _hops_s(self) -> csr_array:
        lanes, inside = len(self.component), self.is_open & (self.component[self.src] == self.component[self.dst])
        src, dst = self.src[inside], self.dst[inside]
        loss, burst_s, least_ms, most_ms = (_of(each, self.link[inside]) for each in self.settings)
        streams, sent = chance.keys(0, "flood", src.astype(np.int64) * lanes + dst), np.full(len(src), -1.0)
        if np.any(burst_s):
            outage_s = (chance.uniform(streams, 100) < loss) * -np.log1p(-chance.uniform(streams, 101)) * burst_s
            sent += np.ceil(outage_s / TICK_S)
        loss, first = np.maximum(loss * (np.asarray(burst_s) == 0), 1e-12), np.full(len(src), np.inf)
        for draw in range(_RESENDS_DRAWN):
            late = np.flatnonzero(first > sent + 2) if draw else slice(None)  # no resend could overtake the others
            sent[late] += 1 + np.floor(np.log1p(-chance.uniform(streams[late], 2 * draw)) / np.log(_of(loss, late)))
            share = chance.uniform(streams[late], 2 * draw + 1)
            delay_ms = _of(least_ms, late) + share * _of(most_ms - least_ms, late)
            first[late] = np.minimum(
                first[late], sent[late] + np.maximum(np.ceil(delay_ms / (1000 * TICK_S) - 1e-9), 1)
            )
        starts = src.searchsorted(np.arange(lanes + 1, dtype=np.int32)).astype(np.int32)
        return csr_array((first * TICK_S, dst, starts), shape=(lanes, lanes))

    def arrival_s(self, sources: Array) -> Array:
        """When each device first hears from any of these."""
        return dijkstra(self._hops_s, indices=sources, min_only=True)[: self.devices]


def _of(setting: Any, links: Array | slice) -> Any:
    return setting[links] if np.ndim(setting) else setting


class Mesh:
    """A node is one radio's part in one zone: first each device in its own, then one for each zone that it relays."""

    def __init__(self, scenario: Scenario, hosts: Array | None = None, host_links: Sequence[HostLink] = ()) -> None:
        self._scenario = scenario
        devices, (relay_row, relay_zone) = scenario.devices, relay_lanes(scenario)
        self._row = np.r_[np.arange(len(devices)), relay_row].astype(np.intp)
        zone = np.r_[devices.zone, relay_zone].astype(np.int64)
        self.neighbors = first, hearer = neighbors(_usable_links(scenario, relay_row), len(devices))
        hosts = np.full(len(devices), -1) if hosts is None else hosts
        ids, ends = ((each.repeat(np.diff(first)), each.take(hearer)) for each in (devices.id, hosts.astype(np.int32)))
        self._states = LinkStates(*ids, scenario.radio, radio_events(scenario), scenario.seed)
        self._host_cuts = HostCuts(*ends, host_links)

        by_row, self._starts = self._row.argsort(kind="stable"), np.zeros(len(zone) + 1, np.int32)
        nodes = _Nodes(self._row, zone, by_row, self._row[by_row].searchsorted(np.arange(len(devices) + 1)))
        edges = np.empty((3, np.diff(first)[self._row].sum()), np.int32)
        _join_nodes(nodes, first, hearer, self._starts, *edges)
        self._link, self._src, self._dst = edges[:, : self._starts[-1]]

        self._up: Array | None = None
        self._present = np.zeros(len(devices), bool)
        self._both_present = self._open = np.zeros(len(self._link), bool)
        self._label = np.arange(len(zone))

    def add(self, event: Event) -> None:
        if event.kind in RADIO_KINDS:
            self._states.add(radio_event(event, self._scenario))

    def components(self, tick: int, present: Array) -> Array | None:
        """A label for each device, equal where they reach each other both ways. None if nothing has changed."""
        up = self._host_cuts.left_of(self._states.up(tick), tick)
        same_radios = present is self._present or np.array_equal(present, self._present)
        self._present = present
        if same_radios and up is self._up:
            return None
        if not same_radios:
            on = present[self._row]
            self._both_present = on.repeat(np.diff(self._starts)) & on.take(self._dst)
        was_open, self._up = self._open, up
        self._open = self._both_present if self.every_link_up else up.take(self._link) & self._both_present
        if same_radios and self._changes_nothing(np.flatnonzero(was_open != self._open)):
            return None
        edges = np.flatnonzero(self._open)
        starts = edges.searchsorted(self._starts).astype(np.int32)
        graph = csr_array((np.ones(len(edges)), self._dst.take(edges), starts), shape=(len(self._row),) * 2)
        self._label = connected_components(graph, connection="strong")[1]
        return self._label[: len(present)]

    @property
    def every_link_up(self) -> bool:
        return self._states.all_up and not self._host_cuts.any

    def flood(self) -> Flood:
        """A flood within each component, as the links stand."""
        settings = tuple(self._states.setting(name, slice(None)) for name in _SETTINGS)
        return Flood(len(self._present), self._label, self._src, self._dst, self._link, self._open, settings)

    def _changes_nothing(self, edges: Array) -> bool:
        """Churn changes some link on most ticks, but nearly always one that has a two-hop detour."""
        if len(edges) > _MAX_DETOURS:
            return False
        for edge in edges:
            src, dst = self._src[edge], self._dst[edge]
            inside = self._label[src] == self._label[dst]
            if self._open[edge] and not inside:
                return False
            if not self._open[edge] and inside and not any(dst in self._heard_by(via) for via in self._heard_by(src)):
                return False
        return True

    def _heard_by(self, node: int) -> list[int]:
        edges = slice(self._starts[node], self._starts[node + 1])
        return self._dst[edges][self._open[edges]].tolist()


def _usable_links(scenario: Scenario, relay_row: Array) -> Array:
    """On a shared channel, radios in range of each other could talk, whether or not a link is listed."""
    if not (channel := scenario.radio.shared):
        return scenario.links
    pairs = pairs_in_range(scenario, channel.range_m)
    zone, relays = scenario.devices.zone.take(pairs), np.isin(np.arange(len(scenario.devices)), relay_row).take(pairs)
    may_share_a_zone = (zone[:, 0] == zone[:, 1]) | relays[:, 0] | relays[:, 1]
    return np.r_[scenario.links, pairs.compress(may_share_a_zone, axis=0)]


class _Nodes(NamedTuple):
    row: Indices
    zone: Indices
    by_row: Indices
    first_of_row: Indices  # in `by_row`, and one more for the end


@kernel
def _join_nodes(
    nodes: _Nodes, first_link: Int32s, hearer: Int32s, starts: Int32s, links: Int32s, src: Int32s, dst: Int32s
) -> None:
    """Fills the last four with every link, once for each zone that both of its ends carry."""
    count = 0
    for node, row in enumerate(nodes.row):
        for link in range(first_link[row], first_link[row + 1]):
            for at in range(nodes.first_of_row[hearer[link]], nodes.first_of_row[hearer[link] + 1]):
                if nodes.zone[nodes.by_row[at]] == nodes.zone[node]:
                    links[count], src[count], dst[count], count = link, node, nodes.by_row[at], count + 1
        starts[node + 1] = count
