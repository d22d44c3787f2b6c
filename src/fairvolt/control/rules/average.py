"""Plain event-triggered averaging of (demand, headroom). It is here to show why `ratio` keeps flows.

Each lane moves its share toward what its neighbors last broadcast. The moves at a link's two ends cancel only while
both have the same picture, so every lost or late frame leaks some of the totals, and nothing ever puts that back.
"""

import numpy as np

from fairvolt import chance
from fairvolt.control.command.steep_droop import Droop
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.control.rules.ratio.demand import Demand, plausible, quotient
from fairvolt.control.rules.ratio.peers import PEER_FIELDS, Peers

_DEAD_TICKS = 60
_HEARTBEAT_TICKS = 10


class Averaging(Rule):
    payload = [*PEER_FIELDS, ("share", "<c8")]  # noqa: RUF012

    target_pu = 0.04
    gain_per_s = 4.0
    weight = 0.5  # of a difference that one tick evens out, times the link's larger degree plus one
    threshold = 0.004  # of its headroom: how far its share may move before it tells its neighbors

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(lanes)
        count = len(lanes.settings)
        self._droop = Droop(lanes)
        self._demand = Demand(lanes, self.target_pu, self.gain_per_s)
        self._peers = Peers(lanes)
        self.own = np.zeros(count, np.complex128)
        self.share = np.zeros(count, np.complex128)
        self._told = np.zeros(count, np.complex64)
        self._their_share = np.zeros(lanes.neighbors.shape, np.complex64, order="F")
        self._weight = np.zeros(lanes.neighbors.shape, np.float32, order="F")
        self._beat = (chance.keys(0, "heartbeat", lanes.settings["id"]) % np.uint64(_HEARTBEAT_TICKS)).astype(np.int64)

    def step(self, view: View, heard: Heard) -> Decision:
        peers = self._peers
        links, frames = peers.news(heard, plausible(heard.frames["share"]))
        self._their_share.put(links, frames["share"])
        self._weight.put(links, self.weight / (peers.larger_degree(links) + 1.0))
        self._weight *= peers.heard_at > (peers.now - _DEAD_TICKS)[:, None]
        for weight, their_share in zip(self._weight.T, self._their_share.T, strict=True):
            self.share += weight * (their_share - self._told)

        self._droop.read(view)
        own = self._demand.step(view, self._droop.reading, self.share)
        self.share += own - self.own
        self.own = own

        moved = abs(self.share - self._told) > self.threshold * abs(self._told.imag)
        senders = np.flatnonzero(moved | (peers.now % _HEARTBEAT_TICKS == self._beat))
        self._told[senders] = self.share[senders]
        frames = self.blank_frames(senders)
        peers.stamp(frames, senders)
        frames["share"] = self._told[senders]
        ratio, why = self._droop.act(view, quotient(self.share))
        return Decision(ratio, why, senders, frames, self.share.imag.astype(np.float32))


RULE = Averaging
