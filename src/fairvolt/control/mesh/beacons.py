"""Which radios are beacons: those of the survey, and volunteers wherever too few of those are really heard."""

import numpy as np

from fairvolt import chance
from fairvolt.compiled import F32, I32, Flag, clip, compiled, inlined, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.mesh.airtime import U64, is_crowded, voice_dice
from fairvolt.control.mesh.names import EVERY_NAME, count_names
from fairvolt.control.rule import Lanes
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_PERIOD_S = 1.0
_SOLE_PERIOD_S = 0.3  # for a neighbor's only link: six losses running must be rare
_RESTING_PERIOD_S = 2.5  # in a crowd, whose heartbeats are rare. Elsewhere an idle zone's beacons are silent
_MOST_LOAD, _SLOWEST = 0.15, 2.5
_JITTER = 0.25  # lest two that cannot hear each other collide every time
_SPELL_PERIODS = 3  # a beacon counts until it has been unheard for one or two such spells, so loss seldom hides it
_ENOUGH, _ENOUGH_IN_A_CROWD = 2, 3
_JAMMED_S = 0.3  # of `beacons_round_s`: so many paced beacons leave no air for more volunteers than it must have
_DOUBLING_S = 1.0
_BRIDGING_SPELLS = (10, 200)  # the longer where beacons have died: elsewhere the gap may have been bad luck
_PACED_BRIDGING_SPELLS = 3  # collisions there pass for deaths, and lasting bridges would cause more of them
_USUALLY_DELIVERED, _LEAST_DELIVERED, _LEARNING = 1.0, 0.3, 0.5
_BEREFT_SHARE = 0.3


def beacon_slowness(settings: Array) -> Array:
    """Where zones meet, their beacons share the air, and keep each other's radios company."""
    return (settings["beacons_round_s"] / (_MOST_LOAD * _PERIOD_S)).clip(1, _SLOWEST)


def beacon_frames_per_s(settings: Array) -> Array:
    """Of each radio if it serves, while its zone acts and has no news."""
    usual_s = beacon_slowness(settings) * np.where(settings["sole_link"], _SOLE_PERIOD_S, _PERIOD_S)
    return 1 / np.where(settings["beacon_gap_s"] > 0, settings["beacon_gap_s"], usual_s)


class Beacons(LaneState):
    """A tick is `watch`, then `review` if that says so, then `is_due`."""

    voided_by = ("zone",)

    _crowded: Flag
    _dice: U64
    _peers: I32
    _enough: I32
    _surveyed: Flag
    slowness: F32
    _usual_ticks: F32
    _resting_ticks: F32
    _own_share: F32  # of that period
    paced: Flag  # the survey has set the gap between its frames, and only urgent news comes sooner

    serving: Flag
    _wait_share: F32  # of a period, until its next frame
    _recent: U64  # a bit for each beacon that it has heard in this spell,
    _earlier: U64  # and in the last. At first it trusts the survey
    _older: U64  # and in the one before that
    _twice: U64  # those that it has heard so often in this spell
    _thrice: U64
    _spell: F32
    _frames: I32
    _bridging_spells: I32
    _mourning_spells: I32
    _short_s: F32
    _known: U64  # all that it has heard, since it was last bereft
    bereft: Flag  # in a crowd: it has just found many of its beacons gone
    delivered: F32  # in a crowd: the share of their frames that reach it

    def start(self, lanes: Lanes) -> None:
        settings = lanes.settings
        self._crowded = crowded = is_crowded(settings)
        self._dice = dice = voice_dice(settings, "volunteer")
        self._peers = peers = np.maximum(settings["peers"], (lanes.neighbors != NOBODY).sum(axis=1)).clip(1)
        self.paced = paced = settings["beacon_gap_s"] > 0
        in_a_crowd = np.where(paced & (settings["beacons_round_s"] > _JAMMED_S), _ENOUGH, _ENOUGH_IN_A_CROWD)
        self._enough = np.minimum(np.where(crowded, in_a_crowd, _ENOUGH * lanes.own), peers)
        self._surveyed = self.serving = settings["beacon"] & (lanes.own | crowded)
        self.slowness = slowness = beacon_slowness(settings)
        self._usual_ticks = slowness * np.float32(_PERIOD_S * TICKS_PER_S)
        self._resting_ticks = np.where(crowded, slowness * _RESTING_PERIOD_S * TICKS_PER_S, np.inf)
        share = np.where(settings["sole_link"], _SOLE_PERIOD_S / _PERIOD_S, 1)
        self._own_share = self._wait_share = np.where(paced, settings["beacon_gap_s"] / (slowness * _PERIOD_S), share)
        self._earlier, self._spell, self.delivered = EVERY_NAME, -chance.uniform(dice, 0), 1

    @inlined
    def hear(self, name_bit: int, is_beacon: bool) -> None:
        self._thrice |= self._twice & name_bit * is_beacon
        self._twice |= self._recent & name_bit * is_beacon
        self._recent |= name_bit * is_beacon
        self._frames += is_beacon

    @inlined
    def mourns(self) -> bool:
        """It has lost beacons in the last minutes, so the survey no longer holds."""
        return self._mourning_spells > 0

    @inlined
    def are_thinned(self) -> bool:
        return self.mourns() & (count_names(self._recent | self._earlier) <= self._enough + 1)

    @inlined
    def bridge(self) -> None:
        """It joins radios that no beacon joins, and serves however many beacons it hears."""
        spells = _BRIDGING_SPELLS[1] if self.mourns() else _BRIDGING_SPELLS[0]
        self.serving, self._bridging_spells = True, _PACED_BRIDGING_SPELLS if self.paced else spells

    @inlined
    def watch(self, acting: bool, active: bool, hearing: bool) -> bool:
        """Whether to `review`. A lane that is not `hearing` anything cannot tell that others are gone."""
        period_ticks = where(active & (acting | self._crowded), self._usual_ticks, self._resting_ticks)
        self._spell += where(hearing, 1 / (_SPELL_PERIODS * (period_ticks / self.delivered)), 0.0)
        self.bereft = False
        short = (count_names(self._recent | self._earlier) < self._enough) & ~self.serving & hearing
        self._short_s = where(short, self._short_s + TICK_S, 0.0)
        return short | (self._spell >= 1)

    @compiled
    def review(self, age_ticks: int) -> None:
        heard, luck = count_names(self._recent | self._earlier), chance.uniform_of(self._dice, age_ticks)
        if self._short_s > 0:
            self.serving = luck < TICK_S * np.exp2(self._short_s / _DOUBLING_S) / self._peers / (1 + heard) ** 2
        if self._spell >= 1:
            self._end_spell(heard, luck)

    @inlined
    def is_due(self, acting: bool, active: bool, quiet_ticks: int) -> bool:
        # In a crowd the next frame is what repeats lost news, so a plan for later ends the rest too.
        period_ticks = where(acting | active & self._crowded, self._usual_ticks, self._resting_ticks)
        return self.serving & (quiet_ticks >= period_ticks * self._wait_share - 0.5)

    @inlined
    def note_sent(self, luck: float) -> None:
        jitter = _JITTER * (2 * luck - 1) if self._crowded else 0.0
        if self.paced:  # the channel spreads its frames, so this only rounds its gap to ticks without a bias
            jitter = (luck - 0.5) / (self._usual_ticks * self._own_share)
        self._wait_share = self._own_share * (1 + jitter)

    @inlined
    def _end_spell(self, heard: int, luck: float) -> None:
        self._bridging_spells = max(self._bridging_spells - 1, 0)
        if heard > self._enough and self._bridging_spells == 0 and luck < 0.5:
            self.serving &= self._surveyed
        recent = self._recent
        if self._crowded and recent:
            expected = _USUALLY_DELIVERED * _SPELL_PERIODS / self.delivered * np.float32(count_names(recent))
            self.delivered += (clip(self._frames / expected, _LEAST_DELIVERED, 1) - self.delivered) * _LEARNING

        known, living = self._known | (self._thrice if self.paced else recent), recent | self._earlier
        gone = count_names(known & ~living)
        self.bereft = self._crowded and gone > _BEREFT_SHARE * count_names(known)
        if self.paced:
            # Far beacons come and go, and loss makes all fainter. Deaths leave the others as they were.
            self.bereft &= gone > count_names(known & living & ~self._thrice) + 1
            known &= living | self._older
        self._known = known & living if self.bereft else known
        self._older, self._twice, self._thrice = self._earlier, 0, 0
        self._mourning_spells = _BRIDGING_SPELLS[1] if self.bereft else max(self._mourning_spells - 1, 0)
        self._earlier, self._recent, self._spell, self._frames = recent, 0, 0.0, 0
