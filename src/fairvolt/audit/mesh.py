"""The radio mesh as each zone's frames see it: who can reach whom, and how soon."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, dijkstra

from fairvolt import chance
from fairvolt.audit.hearing import HostCuts, HostLink
from fairvolt.radio.links import LinkStates, radio_event, radio_events
from fairvolt.scenario.earshot import pairs_in_range
from fairvolt.scenario.graphs import each_once
from fairvolt.scenario.links import relay_lanes
from fairvolt.scenario.model import RADIO_KINDS, Event, Scenario
from fairvolt.units import TICK_S, Array

_RESENDS_DRAWN = 4  # a later resend seldom overtakes all of these
_MAX_DETOURS = 200
_SETTINGS = ("loss", "burst_s", "least_delay_ms", "most_delay_ms")


@dataclass(frozen=True)
class Flood:
    """A flood that resends every tick, over one seeded draw of losses and delays."""

    lanes: int
    devices: int
    src: Array
    dst: Array
    loss: Array | float
    burst_s: Array | float
    least_delay_ms: Array | float
    most_delay_ms: Array | float

    @cached_property
    def _hops_s(self) -> csr_array:
        streams = chance.keys(0, "flood", self.src.astype(np.int64) * self.lanes + self.dst)
        outage = (chance.uniform(streams, 100) < self.loss) * -np.log1p(-chance.uniform(streams, 101)) * self.burst_s
        sent, first = np.ceil(outage / TICK_S) - 1, np.full(len(streams), np.inf)
        loss = np.maximum(self.loss * (np.asarray(self.burst_s) == 0), 1e-12)
        for draw in range(_RESENDS_DRAWN):
            sent += 1 + np.floor(np.log1p(-chance.uniform(streams, 2 * draw)) / np.log(loss))
            share = chance.uniform(streams, 2 * draw + 1)
            delay_ms = self.least_delay_ms + share * (self.most_delay_ms - self.least_delay_ms)
            first = np.minimum(first, sent + np.maximum(np.ceil(delay_ms / (1000 * TICK_S) - 1e-9), 1))
        return csr_array((first * TICK_S, (self.src, self.dst)), shape=(self.lanes, self.lanes))

    def arrival_s(self, sources: Array) -> Array:
        """When each device first hears from any of these."""
        return dijkstra(self._hops_s, indices=sources, min_only=True)[: self.devices]


class Mesh:
    """A node is one radio's part in one zone: first each device in its own, then one for each zone that it relays."""

    def __init__(self, scenario: Scenario, hosts: Array | None = None, host_links: Sequence[HostLink] = ()) -> None:
        self._scenario = scenario
        devices, (relay_row, relay_zone) = scenario.devices, relay_lanes(scenario)
        self._row = np.r_[np.arange(len(devices)), relay_row].astype(np.intp)
        zone = np.r_[devices.zone, relay_zone].astype(np.int64)
        links = _usable_links(scenario, relay_row)
        a, b = np.concatenate([links, links[:, ::-1]]).astype(np.intp).reshape(-1, 2).T
        self._states = LinkStates(devices.id[a], devices.id[b], scenario.radio, radio_events(scenario), scenario.seed)
        hosts = np.full(len(devices), -1) if hosts is None else hosts
        self._host_cuts = HostCuts(hosts[a], hosts[b], host_links)

        # Every link, once for each zone that both of its ends carry.
        key = self._row * len(scenario.zones) + zone
        by_key, lanes_of = np.argsort(key), np.bincount(self._row, minlength=len(devices))
        link = np.repeat(np.arange(len(a)), lanes_of[a])
        nth = np.arange(len(link)) - np.repeat(np.cumsum(lanes_of[a]) - lanes_of[a], lanes_of[a])
        src = by_key[(np.cumsum(lanes_of) - lanes_of)[a[link]] + nth]
        wanted = b[link] * len(scenario.zones) + zone[src]
        dst = by_key[np.minimum(np.searchsorted(key[by_key], wanted), len(key) - 1)]
        kept = np.flatnonzero(key[dst] == wanted)
        kept = kept[np.argsort(src[kept], kind="stable")]
        self._link, self._src, self._dst = link[kept], src[kept].astype(np.int32), dst[kept].astype(np.int32)
        self._starts = np.searchsorted(self._src, np.arange(len(key) + 1))

        self._up: Array | None = None

        self._present = np.zeros(len(devices), bool)
        self._both_present = self._open = np.zeros(len(kept), bool)
        self._label = np.arange(len(key))

    def add(self, event: Event) -> None:
        if event.kind in RADIO_KINDS:
            self._states.add(radio_event(event, self._scenario))

    def components(self, tick: int, present: Array) -> Array | None:
        """A label for each device, equal where they reach each other both ways. None if nothing has changed."""
        up = self._host_cuts.left_of(self._states.up(tick), tick)
        same_radios = np.array_equal(present, self._present)
        if same_radios and up is self._up:
            return None
        if not same_radios:
            on = present[self._row]
            self._both_present = on[self._src] & on[self._dst]
        self._up, self._present = up, present
        was_open, self._open = self._open, up[self._link] & self._both_present
        if same_radios and self._changes_nothing(np.flatnonzero(was_open != self._open)):
            return None
        ends = np.r_[0, np.cumsum(self._open)][self._starts].astype(np.int32)
        graph = csr_array((np.ones(ends[-1]), self._dst[self._open], ends), shape=(len(self._row),) * 2)
        self._label = connected_components(graph, connection="strong")[1]
        return self._label[: len(present)]

    @property
    def every_link_up(self) -> bool:
        return self._states.all_up and not self._host_cuts.any

    def flood(self) -> Flood:
        """A flood within each component, as the links stand."""
        inside = np.flatnonzero(self._open & (self._label[self._src] == self._label[self._dst]))
        settings = (self._states.setting(n, self._link[inside]) for n in _SETTINGS)
        return Flood(len(self._row), len(self._present), self._src[inside], self._dst[inside], *settings)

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
    may_share_a_zone = np.equal(*scenario.devices.zone[pairs.T]) | np.isin(pairs, relay_row).any(axis=1)
    return each_once(np.r_[scenario.links, pairs[may_share_a_zone]])
