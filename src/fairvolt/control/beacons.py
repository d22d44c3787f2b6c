"""Which radios are beacons: those of the survey, and volunteers wherever too few of those are really heard."""

import numpy as np

from fairvolt import chance
from fairvolt.control.airtime import is_crowded, voice_dice
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.selection import which
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_PERIOD_S = 1.0
_SOLE_PERIOD_S = 0.3  # for a neighbor's only link: six losses running must be rare
_RESTING_PERIOD_S = 2.5  # in a crowd, whose heartbeats are rare. Elsewhere an idle zone's beacons are silent
_MOST_LOAD, _SLOWEST = 0.15, 2.5
_JITTER = 0.25  # lest two that cannot hear each other collide every time
_SPELL_PERIODS = 3  # a beacon counts until it has been unheard for one or two such spells, so loss seldom hides it
_ENOUGH, _ENOUGH_IN_A_CROWD = 2, 3
_DOUBLING_S = 1.0
_BRIDGING_SPELLS = (10, 200)  # the longer where beacons have died: elsewhere the gap may have been bad luck
_USUALLY_DELIVERED, _LEAST_DELIVERED, _LEARNING = 1.0, 0.3, 0.5
_BEREFT_SHARE = 0.3


def name_bits(ids: Array) -> Array:
    """One of 64 for each radio, so that a set of a few is one number."""
    return np.uint64(1) << chance.bits(ids.astype(np.uint64), 1) % np.uint64(64)


def beacon_slowness(settings: Array) -> Array:
    """Where zones meet, their beacons share the air, and keep each other's radios company."""
    return (settings["beacons_round_s"] / (_MOST_LOAD * _PERIOD_S)).clip(1, _SLOWEST)


class Beacons(RowState):
    voided_by = ("zone",)

    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._crowded, self._dice = is_crowded(settings), voice_dice(settings, "volunteer")
        self._peers = np.maximum(settings["peers"], (lanes.neighbors != NOBODY).sum(axis=1)).clip(1)
        self._enough = np.minimum(np.where(self._crowded, _ENOUGH_IN_A_CROWD, _ENOUGH * lanes.own), self._peers)
        self._surveyed = settings["beacon"] & (lanes.own | self._crowded)
        self.serving = self._surveyed.copy()
        self.slowness = beacon_slowness(settings)
        self._usual_ticks = self.slowness * np.float32(_PERIOD_S * TICKS_PER_S)
        self._resting_ticks = np.where(self._crowded, self.slowness * _RESTING_PERIOD_S * TICKS_PER_S, np.inf)
        self._sole_share = np.where(settings["sole_link"], _SOLE_PERIOD_S / _PERIOD_S, 1).astype(np.float32)
        self._wait_share = self._sole_share.copy()  # of a period, until its next frame

        self._recent = np.zeros(count, np.uint64)  # a bit for each beacon that it has heard in this spell,
        self._earlier = ~self._recent  # and in the last. At first it trusts the survey
        self._spell = -chance.uniform(self._dice, 0).astype(np.float32)
        self._frames, self._bridging_spells, self._mourning_spells = np.zeros((3, count), np.int32)
        self._short_s = np.zeros(count, np.float32)
        self._known = self._recent.copy()  # all that it has heard, since it was last bereft
        self.bereft = np.zeros(count, bool)  # in a crowd: it has just found many of its beacons gone
        self.delivered = np.ones(count, np.float32)  # in a crowd: the share of their frames that reach it

    def hear(self, lane: Array, name_bit: Array) -> None:
        np.bitwise_or.at(self._recent, lane, name_bit)
        np.add.at(self._frames, lane, np.int32(1))

    def mourns(self, at: Array) -> Array:
        """It has lost beacons in the last minutes, so the survey no longer holds."""
        return self._mourning_spells[at] > 0

    def bridge(self, at: Array) -> None:
        """These lanes join radios that no beacon joins. They serve however many beacons they hear."""
        self.serving[at], self._bridging_spells[at] = True, np.take(_BRIDGING_SPELLS, self.mourns(at))

    def step(self, acting: Array, active: Array, hearing: Array, quiet_ticks: Array, age_ticks: Array) -> Array:
        """The beacons that are due to speak. A lane that is not `hearing` anything cannot tell that others are gone."""
        expected_ticks = (
            np.where(active & (acting | self._crowded), self._usual_ticks, self._resting_ticks) / self.delivered
        )
        self._spell += hearing / (_SPELL_PERIODS * expected_ticks)
        self.bereft[:] = False
        heard = np.bitwise_count(self._recent | self._earlier)
        short = (heard < self._enough) & ~self.serving & hearing
        self._short_s = (self._short_s + np.float32(TICK_S)) * short
        if len(at := which(short)):
            odds = TICK_S * np.exp2(self._short_s[at] / _DOUBLING_S) / self._peers[at] / (1.0 + heard[at]) ** 2
            self.serving[at] = chance.uniform(self._dice[at], age_ticks[at]) < odds
        if len(at := which(self._spell >= 1)):
            self._end_spell(at, heard[at], chance.uniform(self._dice[at], age_ticks[at]))
        # In a crowd the next frame is what repeats lost news, so a plan for later ends the rest too.
        period_ticks = np.where(acting | active & self._crowded, self._usual_ticks, self._resting_ticks)
        return self.serving & (quiet_ticks >= period_ticks * self._wait_share - 0.5)

    def note_sent(self, at: Array, luck: Array) -> None:
        jitter = _JITTER * (2 * luck - 1) * self._crowded[at]
        self._wait_share[at] = self._sole_share[at] * (1 + jitter)

    def _end_spell(self, at: Array, heard: Array, luck: Array) -> None:
        self._bridging_spells[at] = np.maximum(self._bridging_spells[at] - 1, 0)
        leaving = (heard > self._enough[at]) & (self._bridging_spells[at] == 0) & (luck < 0.5)
        self.serving[at] &= self._surveyed[at] | ~leaving
        recent, crowded = self._recent[at], self._crowded[at]
        expected = _USUALLY_DELIVERED * _SPELL_PERIODS / self.delivered[at] * np.maximum(np.bitwise_count(recent), 1)
        delivered = self._frames[at] / expected
        change = (delivered.clip(_LEAST_DELIVERED, 1) - self.delivered[at]) * _LEARNING
        self.delivered[at] += change * (crowded & (recent != 0))

        known, living = self._known[at] | recent, recent | self._earlier[at]
        bereft = crowded & (np.bitwise_count(known & ~living) > _BEREFT_SHARE * np.bitwise_count(known))
        self._known[at], self.bereft[at] = np.where(bereft, known & living, known), bereft
        self._mourning_spells[at] = np.where(bereft, _BRIDGING_SPELLS[1], self._mourning_spells[at] - self.mourns(at))
        self._earlier[at], self._recent[at], self._spell[at], self._frames[at] = self._recent[at], 0, 0, 0
