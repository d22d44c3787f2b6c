"""When a controller sends: on news, as a beacon, and otherwise within its budget.

In a crowd only beacons pass news on. Whatever loss can prompt is paid from the budget, in place of later heartbeats.
"""

from dataclasses import dataclass

import numpy as np

from fairvolt import chance
from fairvolt.control.airtime import Budget, Turns, is_crowded, voice_dice
from fairvolt.control.beacons import Beacons, name_bits
from fairvolt.control.company import Company
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.selection import which
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_URGENT_GAP_S, _PLANNED_GAP_S = 0.3, (0.6, 1.2)  # between two frames with news of the present, or of the future
_PLANNED_GAPS_S = 27  # over all hops: news that meets other news may wait at each
_TWO_FRAMES_S, _WIDE_TWO_FRAMES_S = 0.6, 0.3  # at most two in this time, which bounds the burst that a shock causes
_WIDE_S = 15  # a zone that takes longer to cross has no time for gaps, and is never idle
_BEAT_S, _IDLE_BEAT_S = (8.0, 5.0, 1.0), 11.0  # by thinness, if the budget allows
_RETRY_S = 0.5
_ANSWERS = 2.5  # wanted for a first ask
_REMINDERS = 2  # of urgent news, a second apart, in case deaths have left the mesh thinner than surveyed
_LOAD, _ALARMED_LOAD = 0.03, 0.15  # see `Budget.earn`
_PROBES, _PROBE_S = 7, 3.0  # where beacons have died, early heartbeats show who must bridge the gaps
_ODDS_PER_LAPSE, _LAPSE_FADE_S = 4.0, 8.0
_MOURNING_LAPSE = 2.5
_BRIDGING_LAPSES = 2.0
_LONG_AGO_TICKS, _REST_TICKS = 120, 450


@dataclass(frozen=True)
class Motives:
    """Why each lane may want to speak, besides news and its neighbors' requests."""

    active: Array  # its zone has a plan,
    acting: Array  # and that matters now
    unsaid: Array  # it has claimed something that no frame has carried
    lonesome: Array  # any frame would help it
    curious: Array  # it needs its own neighbors' frames
    watching: Array  # it would like to call a neighbor,
    insisting: Array  # or has to go on calling,
    alarmed: Array  # and a bus would be out of band if that one were dead


@dataclass(frozen=True)
class Voices:
    """A row for each frame."""

    lane: Array
    asks: Array  # how often in a row it has now asked its neighbors to answer; 0 if it does not
    corrects: Array  # it has heard a neighbor that is behind
    beacon: Array
    stranded: Array  # it asks for want of any frame, and has few links left


class Sending(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.beacons, self.company, self._budget = Beacons(lanes), Company(lanes), Budget(settings)
        self._claiming, self._asking = Turns(settings, "claim"), Turns(settings, "ask")
        self._crowded, self._dice = is_crowded(settings), voice_dice(settings, "voice")
        self._thinness = settings["thinness"].astype(np.int32)
        self._wide = (settings["hops"] * settings["hop_s"] > _WIDE_S) & ~settings["regulated"] & ~self._crowded
        planned_s = (_PLANNED_GAPS_S / np.maximum(settings["hops"], 1) * ~self._crowded).clip(*_PLANNED_GAP_S)
        gaps_s = np.c_[planned_s, np.full(count, _URGENT_GAP_S)] * (self.beacons.slowness * ~self._wide)[:, None]
        self._gap_ticks = np.rint(gaps_s * TICKS_PER_S).astype(np.float32)
        self._two_frames_ticks = np.rint(np.where(self._wide, _WIDE_TWO_FRAMES_S, _TWO_FRAMES_S) * TICKS_PER_S)
        self._flight_ticks = np.ceil(1.5 * settings["hop_s"] * TICKS_PER_S).astype(np.int32)
        retry_s = np.maximum(_RETRY_S, 2 * settings["hop_s"] * self._crowded)  # sooner, it would replace the last try
        self._retry_ticks = np.rint(retry_s * TICKS_PER_S).astype(np.int32)
        self._answer_odds = _ANSWERS / np.maximum((lanes.neighbors != NOBODY).sum(axis=1), 1)
        self._probe_odds = TICK_S / np.maximum(settings["round_s"] / _ALARMED_LOAD, _PROBE_S)
        self._peers = np.maximum(settings["peers"], 1)

        self._beat_ticks = (chance.uniform(self._dice, 0) * _IDLE_BEAT_S * TICKS_PER_S).astype(np.int32)
        self._news_ticks, self._correction_ticks = np.full((2, count), np.inf, np.float32)  # until each is due
        self._quiet_ticks, self._last_gap_ticks, self._since_news_ticks = np.full((3, count), _LONG_AGO_TICKS, np.int64)
        self._has_news, self._answering = np.zeros((2, count), bool)
        self._repeats, self._reminders, self._unanswered, self._ask_ticks, self._probes = np.zeros((5, count), np.int64)
        self._lapses = np.zeros(count, np.float32)  # frames that were behind, since anyone was heard to correct one

    def _passes_on(self, at: Array) -> Array:
        return ~self._crowded[at] | self.beacons.serving[at]

    def hear(self, lane: Array, sender: Array, is_beacon: Array) -> None:
        self.company.hear(lane, name_bit := name_bits(sender))
        self.beacons.hear(lane[is_beacon], name_bit[is_beacon])

    def tell(self, at: Array, urgent: Array, age_ticks: Array) -> None:
        """These lanes have news."""
        self.company.note_news(at, age_ticks)
        passing = self._passes_on(at)
        self._since_news_ticks[at[~passing]] = 0
        at, urgent = at[passing], urgent[passing]
        wait_ticks = self._gap_ticks[at, urgent.view(np.uint8)] - self._since_news_ticks[at]
        self._news_ticks[at] = np.minimum(self._news_ticks[at], wait_ticks)
        self._has_news[at], self._repeats[at] = True, self._thinness[at]
        self._reminders[at[urgent & ~self._crowded[at]]] = _REMINDERS

    def correct(self, at: Array, frame_age_ticks: Array, corrected: Array, age_ticks: Array) -> None:
        """Each lane `at` has heard a frame that is behind, and each lane `corrected` one that puts another right.

        The first counts only if the news had time to reach its sender.
        """
        passing = self._passes_on(at)
        told_ticks = np.where(passing, self._quiet_ticks[at], self._since_news_ticks[at] - self._flight_ticks[at])
        due = told_ticks > frame_age_ticks + self._flight_ticks[at]
        if len(lanes := at[due & passing]):
            spread_ticks = np.where((self._thinness[lanes] > 0) | self._crowded[lanes], 1, 6)
            wait_ticks = np.floor(chance.uniform(self._dice[lanes], age_ticks[lanes]) * spread_ticks)
            self._correction_ticks[lanes] = np.minimum(self._correction_ticks[lanes], wait_ticks)
        if len(lanes := at[due & ~passing]):
            self._stand_in(lanes, age_ticks)
        self._lapses[corrected] = 0

    def _stand_in(self, at: Array, age_ticks: Array) -> None:
        """For beacons that do not reach the laggard. A lane that has waited for all others is one of few that do."""
        odds = _ODDS_PER_LAPSE ** (self._lapses[at] - 0.5) / self._peers[at]
        self._lapses[at] += np.where(self.beacons.mourns(at), _MOURNING_LAPSE, 1) * self.beacons.delivered[at]
        at = at[chance.uniform(self._dice[at], age_ticks[at]) < odds]
        self.beacons.bridge(at[self._lapses[at] > _BRIDGING_LAPSES])
        self._correction_ticks[at], self._lapses[at] = 0, 0

    def answer(self, asked: Array, called: Array, age_ticks: Array) -> None:
        """Some of the lanes that were `asked` do, and all that were `called`."""
        at = np.r_[asked[chance.uniform(self._dice[asked], age_ticks[asked]) < self._answer_odds[asked]], called]
        self._answering[at[self._quiet_ticks[at] > 3]] = True

    def step(self, age_ticks: Array, hearing: Array, motives: Motives) -> Voices:
        """`hearing` is True for lanes that have lately heard anything, of any zone."""
        budget, beacons, quiet_ticks = self._budget, self.beacons, self._quiet_ticks
        # Far off in a wide zone, others may have been acting for a long time.
        beaconing = beacons.step(motives.acting | self._wide, motives.active, hearing, quiet_ticks, age_ticks)
        claiming = self._claiming.step(motives.unsaid & ~beacons.serving & (quiet_ticks >= self._flight_ticks))
        free = (self._news_ticks <= 0) | beaconing | claiming

        usual_load = _LOAD * beacons.delivered**2 / beacons.slowness
        budget.earn(np.where(motives.alarmed, np.float32(_ALARMED_LOAD), usual_load))
        self._unanswered *= motives.lonesome | motives.curious
        may_ask = (self._ask_ticks <= 0) & ~self._has_news
        # In a crowd the beacons will speak soon enough, and a silence would set all asking at once.
        wondering = np.where(self._crowded, motives.curious & hearing, motives.curious | motives.lonesome)
        asking = self._asking.step(may_ask & wondering)
        at_rest = (self._since_news_ticks > _REST_TICKS) & ~motives.active & ~motives.alarmed  # heartbeats call too
        watching = motives.watching & budget.full & ~at_rest
        calling = motives.insisting | watching | motives.acting & self.company.is_kept(age_ticks)
        calling &= quiet_ticks >= self._retry_ticks
        beating = (self._beat_ticks <= 0) & budget.full
        self._probes[beacons.bereft] = _PROBES
        if len(at := which(self._probes)):
            beating[at] |= chance.uniform(self._dice[at], age_ticks[at] + 2**29) < self._probe_odds[at]
        paid = (asking | calling | beating | (self._correction_ticks <= 0)) & budget.solvent

        at = which(free | paid | self._answering)
        rested = quiet_ticks[at] + self._last_gap_ticks[at] >= self._two_frames_ticks[at]
        at = at[rested | (self._thinness[at] == 2)]  # a bridge has no other way across
        budget.spend(at[~free[at]])
        stranded = asking[at] & motives.lonesome[at] & self.company.is_stranded(at)
        voices = Voices(
            at, self._ask(at, asking[at]), self._correction_ticks[at] < np.inf, beacons.serving[at], stranded
        )
        if len(at):
            self._note_sent(at, age_ticks, motives.active)
        self._lapses *= np.float32(1 - TICK_S / _LAPSE_FADE_S)
        for ticks in (self._since_news_ticks, self._quiet_ticks):
            ticks += 1
        for due_ticks in (self._news_ticks, self._correction_ticks, self._beat_ticks, self._ask_ticks):
            due_ticks -= 1
        return voices

    def _ask(self, at: Array, asking: Array) -> Array:
        """Asking backs off, so that a controller that is cut off, or has a bad sensor, keeps some of its budget."""
        if len(asks := at[asking]):
            self._ask_ticks[asks] = self._retry_ticks[asks] << np.minimum(self._unanswered[asks] // 3, 3)
            self._unanswered[asks] += 1
        return self._unanswered[at] * asking

    def _note_sent(self, at: Array, age_ticks: Array, active: Array) -> None:
        luck = chance.uniform(self._dice[at], age_ticks[at] + 2**30)
        beat_s = np.where(active[at], np.take(_BEAT_S, self._thinness[at]), _IDLE_BEAT_S)
        self._beat_ticks[at] = beat_s * TICKS_PER_S * (0.6 + 0.8 * luck)
        self.beacons.note_sent(at, luck)
        self._news_ticks[at] = np.select(
            [self._repeats[at] > 0, self._reminders[at] > 0],
            [np.where(self._crowded[at], self._retry_ticks[at], 2), TICKS_PER_S],
            np.inf,
        )
        for left in (self._reminders, self._repeats, self._probes):
            left[at] = np.maximum(left[at] - 1, 0)
        self._last_gap_ticks[at], self._quiet_ticks[at], self._correction_ticks[at] = self._quiet_ticks[at], 0, np.inf
        self._since_news_ticks[at] *= ~self._has_news[at]
        self._has_news[at] = self._answering[at] = False
