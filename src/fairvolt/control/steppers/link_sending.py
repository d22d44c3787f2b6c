"""When a radio sends a section's frame on links that share no air: on news, to a laggard, and to ask or answer.

The shared channel's sender did worse here. journal/sections-on-the-channel.md
"""

import numpy as np

from fairvolt import chance
from fairvolt.control.rows import RowState
from fairvolt.control.steppers.envelope import Envelope
from fairvolt.control.steppers.sending import ASKS, INSISTS, asking_flags
from fairvolt.units import TICKS_PER_S, Array

_NEVER = 2**30
_BURST = 3.0
_FRAMES_PER_S = 0.7  # in the long run
_SETTLED_TICKS = 15  # since its own last frame; an earlier frame of a neighbor may simply have crossed it
_FIRST_FRAME_S = 2.0
_REPEAT_TICKS = 2
# A radio with many links and sections gathers its news into fewer frames, or a shock would make a storm.
_MESSAGES_PER_TICK, _LONGEST_GAP_TICKS = 2, 15
_NARROW_HOPS = 17  # across its zone. In a wider one the waits add up, and taps would answer old news
_ANSWERS = 2.5  # that an asker hopes for


class LinkSending(RowState):
    def __init__(self, names: Array, repeats: Array, links: Array, lanes: Array, hops: Array) -> None:
        """`links` and `lanes` count those of each lane's radio. `hops` is its zone's width."""
        count = len(names)
        self._dice = chance.keys(0, "section frames", names)
        self._repeats = repeats.astype(np.int32)
        self._odds = np.minimum(_ANSWERS / np.maximum(links, 1), 1)
        self._gap_ticks = np.minimum(links * lanes // _MESSAGES_PER_TICK, _LONGEST_GAP_TICKS)
        self._gap_ticks *= hops <= _NARROW_HOPS
        self._draws = np.ones(count, np.int64)
        self._budget = (1 - chance.uniform(self._dice, 0) * _FIRST_FRAME_S * _FRAMES_PER_S).astype(np.float32)
        self._due_ticks = np.full(count, _NEVER, np.int32)
        self._repeats_left = np.zeros(count, np.int32)
        self._quiet_ticks = np.full(count, _SETTLED_TICKS, np.int32)
        self._ask_in_ticks, self._unanswered = np.zeros((2, count), np.int32)

    def hear(self, lane: Array, frames: Array, flight_s: Array, behind: Array) -> None:
        at = lane[behind & (self._quiet_ticks[lane] >= _SETTLED_TICKS)]
        self._perhaps(at, np.where(self._repeats[at] > 0, 1, self._odds[at]))
        asked = (frames["flags"] & ASKS > 0) & (self._quiet_ticks[lane] > _REPEAT_TICKS)
        self._perhaps(lane[asked], np.where(frames["flags"][asked] & INSISTS, 1, self._odds[lane[asked]]))

    def step(self, envelope: Envelope, hearing: Array, curious: Array) -> tuple[Array, Array]:
        """The lanes that send now, and their flags."""
        has_news = envelope.has_news
        self._budget = np.minimum(self._budget + np.float32(_FRAMES_PER_S / TICKS_PER_S), np.float32(_BURST))
        self._unanswered *= curious
        self._ask_in_ticks = (self._ask_in_ticks - 1) * (self._unanswered > 0)
        asking = curious & (self._ask_in_ticks <= 0) & ((self._budget >= 1) | (self._unanswered > 0))
        telling = has_news & (self._budget >= 1) & (self._quiet_ticks >= self._gap_ticks)
        at = np.flatnonzero(telling | asking | (self._due_ticks <= 0))
        asks = at[asking[at]]
        # Asking backs off, so that a radio that is cut off, or has a bad sensor, does not fill the air.
        self._ask_in_ticks[asks] = 4 << (self._unanswered[asks] - 2).clip(0, 5)
        self._unanswered[asks] += 1
        self._budget[at] -= has_news[at]
        self._repeats_left[at] = np.where(has_news[at], self._repeats[at], np.maximum(self._repeats_left[at] - 1, 0))
        self._due_ticks[at] = np.where(self._repeats_left[at] > 0, _REPEAT_TICKS, _NEVER)
        self._quiet_ticks[at] = 0
        self._due_ticks -= self._due_ticks < _NEVER
        self._quiet_ticks += self._quiet_ticks < _SETTLED_TICKS
        return at, asking_flags(self._unanswered[at] * asking[at])

    def _perhaps(self, at: Array, odds: Array) -> None:
        self._due_ticks[at[chance.uniform(self._dice[at], self._draws[at]) < odds]] = 0
        self._draws[at] += 1
