"""When a controller sends: on news, as a beacon, and otherwise within its budget.

In a crowd only beacons pass news on. Whatever loss can prompt is paid from the budget, in place of later heartbeats.
"""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt import chance
from fairvolt.compiled import (
    F32,
    F64,
    I32,
    I64,
    U8,
    Flag,
    array_of,
    cells,
    compiled,
    double,
    inlined,
    integer,
    minimum,
    where,
)
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.mesh.airtime import U64, Budget, Turns, is_crowded, voice_dice
from fairvolt.control.mesh.beacons import Beacons, beacon_frames_per_s
from fairvolt.control.mesh.company import Company
from fairvolt.control.rule import Lanes
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_URGENT_GAP_S, _PLANNED_GAP_S = 0.3, (0.6, 1.2)  # between two frames with news of the present, or of the future
_PLANNED_GAPS_S = 27  # over all hops: news that meets other news may wait at each
_TWO_FRAMES_S, _WIDE_TWO_FRAMES_S = 0.6, 0.3  # at most two in this time, which bounds the burst that a shock causes
_WIDE_S = 15  # a zone that takes longer to cross has no time for gaps, and is never idle
_BEAT_S, _IDLE_BEAT_S = (8.0, 5.0, 1.0), 11.0  # by thinness, if the budget allows
_RETRY_S = 0.5
_ANSWERS = 2.5  # wanted for a first ask
_REMINDERS = 2  # of urgent news, in case deaths have left the mesh thinner than surveyed
_REMINDER_GAP_S = 1.0
_PACED_REMINDERS, _PACED_EXTRA = 4, 0.15  # a paced beacon pays for those, and earns this share of its usual frames
_LOAD, _ALARMED_LOAD = 0.03, 0.15  # see `Budget.earn`
_HAILING_LOAD = 1.0  # for the seconds in which a whole crowd finds out that it hears nothing
_PROBES, _PROBE_S = 7, 3.0  # where beacons have died, early heartbeats show who must bridge the gaps
_ODDS_PER_LAPSE, _LAPSE_FADE_S = 4.0, 8.0
_MOURNING_LAPSE = 2.5
_BRIDGING_LAPSES = 2.0
_COMPANY_ODDS = 0.4  # few are left to hear a stranded radio
_LONG_AGO_TICKS, _REST_TICKS = 120, 450

Links = Annotated[Array, array_of(np.uint32, 2)]  # as `Lanes.neighbors`


class Motives(NamedTuple):
    """Why a lane may want to speak, besides news and its neighbors' requests."""

    active: bool  # its zone has a plan,
    acting: bool  # and that matters now
    unsaid: bool  # it has claimed something that no frame has carried
    lonesome: bool  # any frame would help it
    curious: bool  # it needs its own neighbors' frames
    watching: bool  # it would like to call a neighbor,
    insisting: bool  # or has to go on calling,
    alarmed: bool  # and a bus would be out of band if that one were dead
    exposed: bool  # one more empty opening would make it drop its ratio, and the next is about to begin
    hearing: bool  # it has lately heard something, of any zone


class Voice(NamedTuple):
    sends: bool
    asks: int  # how often in a row it has now asked its neighbors to answer; 0 if it does not
    corrects: bool  # it has heard a neighbor that is behind
    beacon: bool
    stranded: bool  # it wants any frame, and has few links left, or in a crowd hears nothing


@inlined
def is_linked(links: Array, device: int) -> bool:
    """`links` are one lane's."""
    found = False
    for link in links:
        found |= link == device
    return found


class Sending(LaneState):
    """A lane's tick ends with `watch`, `review` if that says so, `prepare`, `decide` if that says so, and `age`."""

    beacons: Beacons
    company: Company
    _budget: Budget
    _claiming: Turns
    _asking: Turns

    crowded: Flag
    _dice: U64
    _thinness: U8
    _wide: Flag
    _gap_ticks: Annotated[Any, cells(np.float32, 2)]  # for planned news, and for urgent
    _two_frames_ticks: I32
    _flight_ticks: I32
    _retry_ticks: I32
    _answer_odds: F64
    _probe_odds: F32
    _hail_odds: F32
    _peers: F32
    _paced_load: F32

    _beat_ticks: I32  # until each of these four is due
    _ask_ticks: I64
    _news_ticks: F32
    _correction_ticks: F32
    _quiet_ticks: I64
    _last_gap_ticks: I64
    _since_news_ticks: I64
    _has_news: Flag
    _answering: Flag
    _repeats: U8
    _reminders: U8
    _probes: U8
    _unanswered: I32
    _lapses: F32  # frames that were behind, since anyone was heard to correct one

    def start(self, lanes: Lanes) -> None:
        settings = lanes.settings
        self.beacons.start(lanes)
        self.company.start(lanes)
        self._budget.start(settings)
        self._claiming.start(settings, "claim")
        self._asking.start(settings, "ask")
        self.crowded = crowded = is_crowded(settings)
        self._dice, self._thinness = voice_dice(settings, "voice"), settings["thinness"]
        self._wide = wide = (settings["hops"] * settings["hop_s"] > _WIDE_S) & ~settings["regulated"] & ~crowded
        planned_s = (_PLANNED_GAPS_S / np.maximum(settings["hops"], 1) * ~crowded).clip(*_PLANNED_GAP_S)
        gaps_s = np.c_[planned_s, np.full(len(self), _URGENT_GAP_S)] * (self.beacons.slowness[:] * ~wide)[:, None]
        self._gap_ticks = np.rint(gaps_s * TICKS_PER_S)
        self._two_frames_ticks = np.rint(np.where(wide, _WIDE_TWO_FRAMES_S, _TWO_FRAMES_S) * TICKS_PER_S)
        self._flight_ticks = np.ceil(1.5 * settings["hop_s"] * TICKS_PER_S)
        retry_s = np.maximum(_RETRY_S, 2 * settings["hop_s"] * crowded)  # sooner, it would replace the last try
        self._retry_ticks = np.rint(retry_s * TICKS_PER_S)
        self._answer_odds = _ANSWERS / np.maximum((lanes.neighbors != NOBODY).sum(axis=1), 1)
        self._probe_odds = TICK_S / np.maximum(settings["round_s"] / _ALARMED_LOAD, _PROBE_S)
        self._hail_odds = _HAILING_LOAD * TICK_S / np.maximum(settings["round_s"], TICK_S)
        self._peers = np.maximum(settings["peers"], 1)
        self._paced_load = _PACED_EXTRA * settings["round_s"] * beacon_frames_per_s(settings)

        self._beat_ticks = chance.uniform(self._dice[:], 0) * _IDLE_BEAT_S * TICKS_PER_S
        self._news_ticks = self._correction_ticks = np.inf
        self._quiet_ticks = self._last_gap_ticks = self._since_news_ticks = _LONG_AGO_TICKS

    @inlined
    def _passes_on(self) -> bool:
        return ~self.crowded | self.beacons.serving

    @inlined
    def hear(self, name_bit: int, is_beacon: bool) -> None:
        self.company.hear(name_bit)
        self.beacons.hear(name_bit, is_beacon)

    @inlined
    def tell(self, urgent: bool, age_ticks: int) -> None:
        """It has news."""
        self.company.note_news(age_ticks)
        if not self._passes_on():
            self._since_news_ticks = 0
            return
        self._has_news = True
        if self.beacons.paced:
            self._reminders = _PACED_REMINDERS if urgent else self._reminders
            return
        self._news_ticks = minimum(self._news_ticks, self._gap_ticks[urgent] - self._since_news_ticks)
        self._repeats = self._thinness
        if urgent and not self.crowded:
            self._reminders = _REMINDERS

    @compiled
    def correct(self, frame_age_ticks: float, age_ticks: int) -> None:
        """Once a tick, for the youngest frame that is behind. It counts if the news had time to reach its sender."""
        passing = self._passes_on()
        told_ticks = self._quiet_ticks if passing else self._since_news_ticks - self._flight_ticks
        if told_ticks > frame_age_ticks + self._flight_ticks:
            luck = chance.uniform_of(self._dice, age_ticks)
            if passing:
                spread_ticks = 1 if self._thinness > 0 or self.crowded else 6
                self._correction_ticks = minimum(self._correction_ticks, np.floor(luck * spread_ticks))
            else:
                self._stand_in(luck)

    @compiled
    def hear_stranded(self, age_ticks: int) -> None:
        """In a crowd, that radio's last neighbors may hear beacons enough themselves, so none would volunteer."""
        if self.crowded and self.beacons.are_thinned() and chance.uniform_of(self._dice, age_ticks) < _COMPANY_ODDS:
            self.beacons.bridge()

    @inlined
    def note_correction(self) -> None:
        """After `correct`: it has heard a frame that puts another right."""
        self._lapses = 0.0

    @inlined
    def _stand_in(self, luck: float) -> None:
        """For beacons that do not reach the laggard. A lane that has waited for all others is one of few that do."""
        odds = _ODDS_PER_LAPSE ** (self._lapses - 0.5) / self._peers
        self._lapses += double(_MOURNING_LAPSE if self.beacons.mourns() else 1.0) * self.beacons.delivered
        if luck < odds:
            if self._lapses > _BRIDGING_LAPSES:
                self.beacons.bridge()
            self._correction_ticks = self._lapses = 0.0

    @inlined
    def answer(self, surely: bool, age_ticks: int) -> None:
        self._answering |= self.would_answer(surely, age_ticks)

    @inlined
    def would_answer(self, surely: bool, age_ticks: int) -> bool:
        """Some of the lanes that are asked do, and `surely` all that are called."""
        return self._quiet_ticks > 3 and (surely or chance.uniform_of(self._dice, age_ticks) < self._answer_odds)

    @inlined
    def watch(self, motives: Motives) -> bool:
        return self.beacons.watch(self._is_acting(motives), motives.active, motives.hearing)

    @inlined
    def review(self, age_ticks: int) -> None:
        self.beacons.review(age_ticks)
        if self.beacons.bereft:
            self._probes = _PROBES

    @inlined
    def prepare(self, motives: Motives, age_ticks: int) -> bool:
        """False for the many lanes that have no cause to speak."""
        usual_load = _LOAD * (self.beacons.delivered * self.beacons.delivered) / self.beacons.slowness
        load = where(motives.alarmed, _ALARMED_LOAD, usual_load)
        self._budget.earn(where(self.beacons.paced & self.beacons.serving, self._paced_load, load))
        self._unanswered = where(motives.lonesome | motives.curious, self._unanswered, 0)
        wondering, claiming = self._wonders(motives), self._has_claim(motives)
        self._asking.note(wondering)
        self._claiming.note(claiming)
        by_chance = wondering | claiming | (self._probes > 0) | self._would_hail(motives) | self._cries(motives)
        paying = self._would_pay(motives, age_ticks) & self._budget.solvent()
        return by_chance | paying | self._is_due(motives) | self._answering

    @compiled
    def decide(self, motives: Motives, age_ticks: int) -> Voice:
        claiming = self._has_claim(motives) and self._claiming.draw()
        asking = self._wonders(motives) and self._asking.draw()
        asking |= self._would_hail(motives) and chance.uniform_of(self._dice, age_ticks + 2**28) < self._hail_odds
        asking |= self._cries(motives)
        probing = self._probes > 0 and chance.uniform_of(self._dice, age_ticks + 2**29) < self._probe_odds
        free = claiming or self._is_due(motives)
        paid = (asking or probing or self._would_pay(motives, age_ticks)) and self._budget.solvent()
        # A bridge has no other way across.
        rested = self._quiet_ticks + self._last_gap_ticks >= self._two_frames_ticks or self._thinness == 2
        if not (rested and (free or paid or self._answering)):
            return Voice(False, integer(0), False, False, False)
        if not free:
            self._budget.spend()
        asks = self._ask() if asking else 0
        has_few_left = self.beacons.are_thinned() if self.crowded else self.company.is_stranded()
        stranded = motives.lonesome and ((asking and has_few_left) or (self.crowded and not motives.hearing))
        voice = Voice(True, asks, self._correction_ticks < np.inf, self.beacons.serving, stranded)
        self._note_sent(age_ticks, motives.active)
        return voice

    @inlined
    def age(self) -> None:
        self._lapses *= 1 - TICK_S / _LAPSE_FADE_S
        self._since_news_ticks += 1
        self._quiet_ticks += 1
        self._news_ticks -= 1
        self._correction_ticks -= 1
        self._beat_ticks -= 1
        self._ask_ticks -= 1

    @inlined
    def _is_due(self, motives: Motives) -> bool:
        """With a frame that costs nothing."""
        beaconing = self.beacons.is_due(self._is_acting(motives), motives.active, self._quiet_ticks)
        return beaconing | (self._news_ticks <= 0)

    @inlined
    def _is_acting(self, motives: Motives) -> bool:
        """Far off in a wide zone, others may have been acting for a long time."""
        return motives.acting | self._wide

    @inlined
    def _has_claim(self, motives: Motives) -> bool:
        return motives.unsaid & ~self.beacons.serving & (self._quiet_ticks >= self._flight_ticks)

    @inlined
    def _wonders(self, motives: Motives) -> bool:
        """In a crowd the beacons will speak soon enough, and a silence would set all asking at once."""
        wondering = where(self.crowded, motives.curious & motives.hearing, motives.curious | motives.lonesome)
        return wondering & (self._ask_ticks <= 0) & ~self._has_news

    @inlined
    def _would_hail(self, motives: Motives) -> bool:
        """At a crowd's fringe a lapse may be its own. It asks once, and the less often the more radios could.

        Among paced beacons an answer to so many would come too late, so it asks only if many of them are gone.
        """
        affordable = self._budget.ample() & ~self.beacons.paced | self.beacons.are_thinned()
        return self.crowded & motives.lonesome & motives.hearing & (self._unanswered == 0) & affordable

    @inlined
    def _cries(self, motives: Motives) -> bool:
        """So early in an opening, it has its answer in the same one. Few have to, and none can do so for long."""
        return motives.exposed & self.beacons.paced & self._budget.has_spare()

    @inlined
    def _would_pay(self, motives: Motives, age_ticks: int) -> bool:
        """For a call, a heartbeat, a correction or a paced beacon's urgent news."""
        at_rest = (self._since_news_ticks > _REST_TICKS) & ~motives.active & ~motives.alarmed  # heartbeats call too
        watching = motives.watching & self._budget.full() & ~at_rest
        calling = motives.insisting | watching | motives.acting & self.company.is_kept(age_ticks)
        beating = (self._beat_ticks <= 0) & self._budget.full()
        gap_ticks = where(self._reminders == _PACED_REMINDERS, _URGENT_GAP_S, _REMINDER_GAP_S) * TICKS_PER_S
        urging = self.beacons.paced & (self._reminders > 0) & (self._quiet_ticks >= gap_ticks)
        return calling & (self._quiet_ticks >= self._retry_ticks) | beating | urging | (self._correction_ticks <= 0)

    @inlined
    def _ask(self) -> int:
        """Asking backs off, so that a controller that is cut off, or has a bad sensor, keeps some of its budget."""
        self._ask_ticks = self._retry_ticks << min(self._unanswered // 3, 3)
        self._unanswered += 1
        return integer(self._unanswered)

    @inlined
    def _note_sent(self, age_ticks: int, active: bool) -> None:
        luck = chance.uniform_of(self._dice, age_ticks + 2**30)
        beat_s = _BEAT_S[self._thinness] if active else _IDLE_BEAT_S
        self._beat_ticks = int(beat_s * TICKS_PER_S * (0.6 + 0.8 * luck))
        self.beacons.note_sent(luck)
        if self._repeats:
            self._news_ticks = self._retry_ticks if self.crowded else 2
        else:
            self._news_ticks = _REMINDER_GAP_S * TICKS_PER_S if self._reminders and not self.crowded else np.inf
        self._reminders, self._repeats = max(self._reminders - 1, 0), max(self._repeats - 1, 0)
        self._probes = max(self._probes - 1, 0)
        self._last_gap_ticks, self._quiet_ticks, self._correction_ticks = self._quiet_ticks, 0, np.inf
        if self._has_news:
            self._since_news_ticks = 0
        self._has_news = self._answering = False
