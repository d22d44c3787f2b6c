"""When a radio sends a section's frame on links that share no air: on news, to a laggard, and to ask or answer.

The shared channel's sender did worse here. journal/decisions/sections-on-the-channel.md
"""

import numpy as np

from fairvolt import chance
from fairvolt.compiled import F32, F64, I32, I64, Flag, Flags, Indices, clip, inlined, kernel, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.mesh.airtime import U64
from fairvolt.control.steppers.envelope import Envelope
from fairvolt.control.steppers.sending import ASKS, INSISTS, Arrivals, asking_flags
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


class LinkSending(LaneState):
    _dice: U64
    _repeats: I32
    _odds: F64
    _gap_ticks: I32
    _draws: I64
    _budget: F32
    _due_ticks: I32
    _repeats_left: I32
    _quiet_ticks: I32
    _ask_in_ticks: I32
    _unanswered: I32
    _heard_laggard: Flag  # these two for this tick
    _answer_odds: F64

    def __init__(self, names: Array, repeats: Array, links: Array, lanes: Array, hops: Array) -> None:
        """`links` and `lanes` count those of each lane's radio. `hops` is its zone's width."""
        super().__init__(len(names))
        self._dice = dice = chance.keys(0, "section frames", names)
        self._repeats, self._odds = repeats, np.minimum(_ANSWERS / np.maximum(links, 1), 1)
        self._gap_ticks = np.minimum(links * lanes // _MESSAGES_PER_TICK, _LONGEST_GAP_TICKS) * (hops <= _NARROW_HOPS)
        self._budget = 1 - chance.uniform(dice, 0) * _FIRST_FRAME_S * _FRAMES_PER_S
        self._draws, self._due_ticks, self._quiet_ticks = 1, _NEVER, _SETTLED_TICKS

    @kernel
    def step(
        self, heard: Arrivals, envelopes: Envelope, hearing: Flags, curious: Flags, at: Indices, flags: Indices
    ) -> int:
        """Writes the lanes that send now and their flags, and counts them."""
        for i, row in enumerate(heard.lane):
            self[row]._hear(heard.flags[i], heard.behind[i])
        count = 0
        for row in range(len(self)):
            own = self[row]
            own._answer()
            sends, asks = own._decide(envelopes[row].has_news, curious[row])
            at[count], flags[count] = row, asking_flags(asks)
            count += sends
        return count

    @inlined
    def _hear(self, flags: int, behind: bool) -> None:
        self._heard_laggard |= behind & (self._quiet_ticks >= _SETTLED_TICKS)
        if flags & ASKS and self._quiet_ticks > _REPEAT_TICKS:
            self._answer_odds = max(self._answer_odds, 1.0 if flags & INSISTS else self._odds)

    @inlined
    def _answer(self) -> None:
        if self._heard_laggard:
            odds, self._heard_laggard = 1.0 if self._repeats > 0 else self._odds, False
            self._perhaps(odds)
        if self._answer_odds > 0:
            odds, self._answer_odds = self._answer_odds, 0.0
            self._perhaps(odds)

    @inlined
    def _perhaps(self, odds: float) -> None:
        if chance.uniform_of(self._dice, self._draws) < odds:
            self._due_ticks = 0
        self._draws += 1

    @inlined
    def _decide(self, has_news: bool, curious: bool) -> tuple[bool, int]:
        """Whether it sends, and how often in a row it has then asked."""
        self._budget = minimum(self._budget + _FRAMES_PER_S / TICKS_PER_S, _BURST)
        self._unanswered *= curious
        self._ask_in_ticks = (self._ask_in_ticks - 1) * (self._unanswered > 0)
        asking = curious and self._ask_in_ticks <= 0 and (self._budget >= 1 or self._unanswered > 0)
        if asking:  # it backs off, so that a radio that is cut off, or has a bad sensor, does not fill the air
            self._ask_in_ticks = 4 << clip(self._unanswered - 2, 0, 5)
            self._unanswered += 1
        telling = has_news and self._budget >= 1 and self._quiet_ticks >= self._gap_ticks
        sends = telling or asking or self._due_ticks <= 0
        if sends:
            self._budget -= has_news
            self._repeats_left = self._repeats if has_news else max(self._repeats_left - 1, 0)
            self._due_ticks, self._quiet_ticks = _REPEAT_TICKS if self._repeats_left > 0 else _NEVER, 0
        self._due_ticks -= self._due_ticks < _NEVER
        self._quiet_ticks += self._quiet_ticks < _SETTLED_TICKS
        return sends, self._unanswered * asking
