"""Event-triggered ratio consensus on (demand, headroom), by flow updating.

A lane's share is its own pair less the net flow on each of its links. Each end owns half of a link's flow, the sum of
what it has given, and frames carry that whole sum. So a lost, repeated or late frame cannot change the group's totals,
and forgetting a dead link's flow gives each island its own.
"""

import numpy as np

from fairvolt import chance
from fairvolt.compiled import clip
from fairvolt.control.command.steep_droop import Droop
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.control.rules.ratio.demand import Demand, plausible, quotient
from fairvolt.control.rules.ratio.peers import PEER_FIELDS, Peers
from fairvolt.control.settings import NOBODY
from fairvolt.units import Array

_DEAD_TICKS = 120
_HEARTBEAT_TICKS = 16
_HEARTBEAT_TICKS_PER_LINK = 2  # a lane with few links hears each more often, or it would fall back by bad luck


class RatioConsensus(Rule):
    payload = [  # noqa: RUF012
        *PEER_FIELDS,
        ("hears_you", "u1"),
        ("share", "<c8"),
        ("given", "<c8"),  # all that the sender has given over this link
        ("taken", "<c8"),  # the receiver's `given`, as the sender last heard it
    ]

    target_pu = 0.04
    gain_per_s = 2.0
    weight = 0.75  # of a difference that one gift evens out, times the link's larger degree plus one
    momentum = 0.4  # of a link's last gift that the next one repeats
    threshold = 0.004  # of ratio between a link's ends, beyond which they talk
    gap_ticks = 3

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(lanes)
        links, count = lanes.neighbors.shape, len(lanes.settings)
        self._droop = Droop(lanes)
        self._demand = Demand(lanes, self.target_pu, self.gain_per_s)
        self._peers = Peers(lanes)
        self.own = np.zeros(count, np.complex128)
        self._outflow = np.zeros(count, np.complex128)  # given less taken, over all its links
        self._given = np.zeros(links, np.complex64)
        self._taken = np.zeros(links, np.complex64)
        self._their_share = np.zeros(links, np.complex64)
        self._their_ratio = np.full(links, np.nan, np.float32)  # NaN unless the link works both ways
        self._last_gift = np.zeros(links, np.complex64)
        self._may_give = np.zeros(links, bool)
        self._sent_ago = np.zeros(links, np.uint8)
        stagger = chance.bits(chance.keys(0, "heartbeat", lanes.settings["id"])[:, None], lanes.neighbors)
        self._beat_in = (stagger % np.uint64(_HEARTBEAT_TICKS)).astype(np.int8) + np.int8(1)
        self._exists = (lanes.neighbors != NOBODY).astype(np.int8)

    @property
    def share(self) -> Array:
        return self.own - self._outflow

    def step(self, view: View, heard: Heard) -> Decision:
        self._listen(heard)
        self._droop.read(view)
        self.own = self._demand.step(view, self._droop.reading, self.share)
        common = quotient(self.share)
        senders, frames = self._speak(common)
        ratio, why = self._droop.act(view, common)
        return Decision(ratio, why, senders, frames, self.share.imag.astype(np.float32))

    def _listen(self, heard: Heard) -> None:
        frames = heard.frames
        sound = plausible(frames["share"]) & plausible(frames["given"]) & plausible(frames["taken"])
        links, frames = self._peers.news(heard, sound & (frames["to"] == self.lanes.settings["id"][heard.lane]))
        if not len(links):
            return
        mutual = frames["hears_you"] != 0
        if not mutual.all():
            self._drop(links[~mutual])
            links, frames = links[mutual], frames.compress(mutual)
        given = self._given.take(links)
        self._set_flows(links, given, frames["given"])
        self._their_share.put(links, frames["share"])
        self._their_ratio.put(links, quotient(frames["share"]))
        # One gift at a time is under way on a link, so a slow radio slows the rule and cannot make it ring.
        self._may_give.put(links, frames["taken"] == given)

    def _drop(self, links: Array) -> None:
        self._their_ratio.put(links, np.nan)
        self._may_give.put(links, False)
        self._last_gift.put(links, 0)
        nothing = np.zeros(len(links), np.complex64)
        self._set_flows(links, nothing, nothing)

    def _speak(self, ratio: Array) -> tuple[Array, Array | None]:
        peers = self._peers
        self._beat_in -= self._exists
        self._sent_ago += self._sent_ago < self.gap_ticks
        differs = abs(self._their_ratio - ratio[:, None]) > self.threshold
        links = np.flatnonzero(differs & (self._sent_ago >= self.gap_ticks) | (self._beat_in <= 0))
        if not len(links):
            return links, None
        lanes = peers.lane_of(links)
        hears = peers.now[lanes] - peers.heard_at.take(links) < _DEAD_TICKS
        if not hears.all():
            self._drop(links[~hears])
        self._give(links[self._may_give.take(links)])
        self._sent_ago.put(links, 0)
        fewest = np.minimum(peers.degree[lanes], peers.their_degree.take(links)).astype(np.int16)
        self._beat_in.put(
            links, np.where(hears, clip(_HEARTBEAT_TICKS_PER_LINK * fewest, 3, _HEARTBEAT_TICKS), _HEARTBEAT_TICKS)
        )

        frames = self.blank_frames(lanes)
        peers.stamp(frames, lanes)
        frames["to"], frames["hears_you"] = peers.ids.take(links), hears
        frames["share"] = self.share[lanes]
        frames["given"], frames["taken"] = self._given.take(links), self._taken.take(links)
        return lanes, frames

    def _give(self, links: Array) -> None:
        difference = self.share[self._peers.lane_of(links)] - self._their_share.take(links)
        gift = difference * (self.weight / (self._peers.larger_degree(links) + 1.0))
        gift += self.momentum * self._last_gift.take(links)
        self._last_gift.put(links, gift)
        self._set_flows(links, (self._given.take(links) + gift).astype(np.complex64), self._taken.take(links))
        self._may_give.put(links, False)

    def _set_flows(self, links: Array, given: Array, taken: Array) -> None:
        # In double precision the sum follows the single-precision flows without rounding that could build up.
        change = given.astype(np.complex128) - self._given.take(links) - taken + self._taken.take(links)
        np.add.at(self._outflow, self._peers.lane_of(links), change)
        self._given.put(links, given)
        self._taken.put(links, taken)


RULE = RatioConsensus
