"""When a controller sends: on news, to a neighbor that is behind or asks, and at a heartbeat."""

from dataclasses import dataclass

import numpy as np

from fairvolt import chance
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.selection import which
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICKS_PER_S, Array

_LONGEST_WAIT_TICKS = 120
_WIDE_TWO_FRAMES_S = 0.3  # which keeps a burst under the naive rate
_ASKED_AGAIN_TICKS, _COMPANY_TICKS = 100, 600


@dataclass(frozen=True)
class SendingTuning:
    urgent_gap_s: float = 0.6  # between two frames with news of the present
    planned_gap_s: float = 1.2  # or of the future
    # `planned_gaps_s`, `wide_s` and `reminders` are off here because they cost messages, and were tuned only for
    # `corridor`, which turns all three on. Do that in a rule whose news must cross wide or thinned zones in time.
    # Shorter gaps left 1 run unfair in place of 11, for 9.3% of naive in place of 9.0 (journal/late-news.md). The other
    # two were not measured alone (journal/wide-zones.md, journal/wards.md).
    planned_gaps_s: float = np.inf  # over all hops: news that meets other news may wait at each
    two_frames_s: float = 1.0  # at most two in this time, which bounds the burst that a shock causes
    wide_s: float = np.inf  # a zone that takes longer to cross has no time for gaps, and is never idle
    beat_s: tuple[float, float, float] = (8.0, 5.0, 1.0)  # by thinness
    idle_beat_s: float = 11.0
    beacon_s: float = 1.0
    sole_beacon_s: float = 0.3  # for a neighbor's only link: six losses running must be rare
    call_s: float = 0.5  # between two calls for one neighbor
    ask_after_s: float = 1.3
    answers: float = 2.5  # wanted for a first ask
    echo_share: float = 0.6
    reminders: int = 0  # of urgent news, a second apart, in case deaths have left the mesh thinner than surveyed


class Sending(RowState):
    def __init__(self, lanes: Lanes, tuning: SendingTuning) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._tuning = tuning
        self._dice = chance.keys(0, "voice", settings["id"].astype(np.uint64) << np.uint64(16) | settings["zone"])
        self._thinness = settings["thinness"].astype(np.int32)
        gap_s = tuning.planned_gaps_s / np.maximum(settings["hops"], 1)
        self._wide = (settings["hops"] * settings["hop_s"] > tuning.wide_s) & ~settings["regulated"]
        self._planned_gap_s = gap_s.clip(tuning.planned_gap_s / 2, tuning.planned_gap_s)
        self._two_frames_ticks = np.rint(np.where(self._wide, _WIDE_TWO_FRAMES_S, tuning.two_frames_s) * TICKS_PER_S)
        self._flight_ticks = np.ceil(1.5 * settings["hop_s"] * TICKS_PER_S).astype(np.int32)
        links = np.maximum((lanes.neighbors != NOBODY).sum(axis=1), 1)
        self._answer_odds = (255 * np.minimum(tuning.answers / links, 1)).astype(np.uint8)
        self._echoes_wanted = tuning.echo_share * links
        self._echoes, self._echo_ticks = np.zeros(count, np.int32), np.zeros(count, np.int32)
        self._wait_ticks = (chance.uniform(self._dice, 0) * tuning.idle_beat_s * TICKS_PER_S).astype(np.int32)
        self._quiet_ticks = np.full(count, _LONGEST_WAIT_TICKS, np.int32)
        self._since_news_ticks = self._quiet_ticks.copy()
        self._last_gap_ticks = self._quiet_ticks.copy()
        self._has_news, self._lately_thin = np.zeros((2, count), bool)
        beacon_s = np.where(settings["sole_link"], tuning.sole_beacon_s, tuning.beacon_s)
        self._beacon_ticks = np.where(settings["beacon"] & lanes.own, beacon_s * TICKS_PER_S, np.inf).astype(np.float32)
        self._repeats, self._reminders = np.zeros((2, count), np.int32)
        self._unanswered = np.zeros(count, np.int32)
        self._asked_tick, self._company_until = np.full((2, count), -_ASKED_AGAIN_TICKS, np.int64)
        self._ask_wait_ticks = np.zeros(count, np.int32)

    def _send_within(self, at: Array, ticks: Array | int) -> None:
        np.minimum.at(self._wait_ticks, at, ticks)

    def tell(self, at: Array, urgent: Array) -> None:
        gap_ticks = np.where(urgent, self._tuning.urgent_gap_s, self._planned_gap_s[at]) * TICKS_PER_S * ~self._wide[at]
        self._send_within(at, np.maximum(np.rint(gap_ticks).astype(np.int32) - self._since_news_ticks[at], 0))
        self._has_news[at] = True
        self._echo_ticks[at] = self._wait_ticks[at] + 2 * self._flight_ticks[at] + 2
        self._echoes[at] = 1
        self._repeats[at] = np.maximum(self._thinness[at], self._lately_thin[at] * (self._tuning.reminders > 0))
        self._reminders[at[urgent]] = self._tuning.reminders

    def count_echoes(self, lane: Array) -> None:
        """Every neighbor passes news on. If few were heard to, the mesh is thinner than surveyed: say it again."""
        waiting = self._echo_ticks > 0
        if not np.count_nonzero(waiting):
            return
        np.add.at(self._echoes, lane[waiting[lane]], np.int32(1))
        at = which(self._echo_ticks == 1)
        self._lately_thin[at] = self._echoes[at] < self._echoes_wanted[at]
        self._send_within(at[self._lately_thin[at]], 0)
        self._echo_ticks -= waiting

    def correct(self, at: Array, frame_age_ticks: Array, age_ticks: Array) -> None:
        """A neighbor is behind. That counts only if our last frame had time to reach it before it spoke."""
        at = at[self._quiet_ticks[at] > frame_age_ticks + self._flight_ticks[at]]
        if not len(at):
            return
        luck = chance.uniform(self._dice[at], age_ticks[at])
        self._send_within(at, (luck * np.where(self._thinness[at] > 0, 1, 6)).astype(np.int32))

    def answer(self, at: Array, odds: Array, age_ticks: Array) -> None:
        if not len(at):
            return
        chosen = chance.uniform(self._dice[at], age_ticks[at]) * 255 < odds
        self._send_within(at[chosen & (self._quiet_ticks[at] > 3)], 0)

    def keep_company(self, at: Array, age_ticks: Array) -> None:
        """These lanes have been asked to speak. If that recurs where few are left, the survey's beacons are gone."""
        since_ticks = age_ticks[at] - self._asked_tick[at]
        again = at[(since_ticks > TICKS_PER_S) & (since_ticks < _ASKED_AGAIN_TICKS) & self._lately_thin[at]]
        self._asked_tick[at], self._company_until[again] = age_ticks[at], age_ticks[again] + _COMPANY_TICKS

    def step(
        self, age_ticks: Array, active: Array, acting: Array, curious: Array, calls: Array | bool = False
    ) -> tuple[Array, Array]:
        """The lanes that send now, and for each the odds, out of 255, with which its neighbors should answer."""
        self._unanswered *= curious
        self._ask_wait_ticks = self._ask_wait_ticks - (self._ask_wait_ticks > 0)
        asking = curious & (self._ask_wait_ticks == 0) & ~self._has_news
        # Far off in a wide zone, others may have been acting for a long time.
        calling = (acting | self._wide) & (self._quiet_ticks >= self._beacon_ticks)
        calls = calls | (acting & (age_ticks < self._company_until))
        calling |= calls & (self._quiet_ticks >= self._tuning.call_s * TICKS_PER_S)
        at = which((self._wait_ticks <= 0) | asking | calling)
        rested = self._quiet_ticks[at] + self._last_gap_ticks[at] >= self._two_frames_ticks[at]
        at = at[rested | (self._thinness[at] == 2)]  # a bridge has no other way across
        odds = self._send(at, age_ticks, active, asking) if len(at) else at
        self._since_news_ticks += 1
        self._wait_ticks -= 1
        self._quiet_ticks += 1
        return at, odds

    def _send(self, at: Array, age_ticks: Array, active: Array, asking: Array) -> Array:
        asks = at[asking[at]]
        # Asking backs off, so that a controller that is cut off, or has a bad sensor, does not fill the air.
        self._ask_wait_ticks[asks] = 5 << np.minimum(self._unanswered[asks] // 3, 3)
        self._unanswered[asks] += 1
        odds = np.where(self._unanswered[at] > 1, 255, self._answer_odds[at]) * asking[at]

        tuning = self._tuning
        beat_s = np.where(active[at], np.take(tuning.beat_s, self._thinness[at]), tuning.idle_beat_s)
        beat_ticks = beat_s * TICKS_PER_S * (0.6 + 0.8 * chance.uniform(self._dice[at], age_ticks[at] + 2**30))
        self._wait_ticks[at] = np.select([self._repeats[at] > 0, self._reminders[at] > 0], [2, TICKS_PER_S], beat_ticks)
        self._reminders[at] = np.maximum(self._reminders[at] - 1, 0)
        self._repeats[at] = np.maximum(self._repeats[at] - 1, 0)
        self._last_gap_ticks[at], self._quiet_ticks[at] = self._quiet_ticks[at], 0
        self._since_news_ticks[at] *= ~self._has_news[at]
        self._has_news[at] = False
        return odds

    def has_given_up(self, at: Array) -> Array:
        return self._unanswered[at] > 4
