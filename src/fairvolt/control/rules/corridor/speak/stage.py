"""A lane speaks when it has news, to ask or call, and to a neighbor that asks or is behind."""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.compiled import F32, TILE, Flag, Indices, cells, compiled, inlined, kernel, tiles, where, width
from fairvolt.control.batch.few import NONE, lane_if, next_of
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.mesh.sending import Links, Motives, Sending, is_linked
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.act.values import Action
from fairvolt.control.rules.corridor.agree.values import Agreed, Prior, Settled
from fairvolt.control.rules.corridor.frame import News, Said, Speech, name_of
from fairvolt.control.rules.corridor.sense.values import Sensed
from fairvolt.control.rules.corridor.speak.unsaid import Unsaid
from fairvolt.control.rules.corridor.speak.values import Spoken
from fairvolt.control.rules.corridor.speak.vouching import Vouching
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.settings import NOBODY
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S, Array

_ASK_AFTER_S = (1.05, 1.3)  # the sooner on a channel that is slow to carry the ask and its answer
_SECOND_OPENING_S = 1.8  # on Wi-SUN, from the end of one opening to the start of the next but one
_HARMLESS_RATIO = 0.1  # a real inverter that drops less for a second stays fair


class _Known(NamedTuple):
    """What the earlier stages have handed on, for a batch or for one lane."""

    seen: LaneView
    sensed: Sensed
    agreed: Agreed
    action: Action

    @inlined
    def at(self, tile: int, i: int) -> "_Known":
        return _Known(self.seen[tile, i], self.sensed[tile, i], self.agreed[tile, i], self.action[tile, i])


class Speak(LaneState):
    spoken: Spoken
    _sending: Sending
    _vouching: Vouching
    _unsaid: Unsaid
    _corrected: Flag  # in this tick it has heard a frame that puts another right
    _ask_after_s: F32
    _name: Annotated[Any, cells(np.uint16)]

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(len(lanes.settings))
        self._sending.start(lanes)
        self._vouching.start()
        self._ask_after_s = (SILENCE_S - 2 * lanes.settings["hop_s"] * self._sending.crowded[:]).clip(*_ASK_AFTER_S)
        self._name, self._links = name_of(lanes.settings["id"]), lanes.neighbors.copy()
        self.spoken.called, self._speech = NOBODY, Speech(len(self))

    def step(
        self, view: LaneView, news: News, prior: Prior, sensed: Sensed, agreed: Agreed, settled: Settled, action: Action
    ) -> tuple[Array, Speech]:
        """The lanes that send, and a row of speech for each."""
        senders, known = np.empty(len(self), np.intp), _Known(view, sensed, agreed, action)
        return senders[: self._step(known, news, prior, settled, self._links, senders, self._speech)], self._speech

    @kernel
    def _step(
        self, known: _Known, news: News, prior: Prior, settled: Settled, links: Links, senders: Indices, speech: Speech
    ) -> int:
        count = 0
        for tile in range(tiles(self)):
            self._take_in(tile, known, news, prior, links)
            few = self._prepare_all(tile, known, prior)
            while few:
                i, few = next_of(few)
                senders[count] = self[tile, i].row
                count += self[tile, i]._speak(known.at(tile, i), speech[count])
            for i in range(width(self, tile)):
                self[tile, i]._sending.age()
        for frame in range(count):
            draft = settled[senders[frame]]
            speech[frame].plan.take(draft.plan, draft.caps.key)
            speech[frame].stamp_s = draft.timetable.clock.time_s
        return count

    @inlined
    def _take_in(self, tile: int, known: _Known, news: News, prior: Prior, links: Links) -> None:
        """Their neighbors' frames, and their own news."""
        seeking = moved = NONE
        for i in range(width(self, tile)):
            seeking |= lane_if(self[tile, i]._vouching.is_busy(), i)
            moved |= lane_if((prior[tile, i].laggard_age_ticks < np.inf) | known.agreed[tile, i].telling, i)
        while seeking:
            i, seeking = next_of(seeking)
            self[tile, i]._vouching.search(news)
        for delivery in news.in_tile(tile):
            i = news.lane[delivery] % TILE
            self[tile, i]._hear(news.told(delivery), links, known.sensed[tile, i])
        while moved:
            i, moved = next_of(moved)
            self[tile, i]._note_news(known.at(tile, i), prior[tile, i])

    @inlined
    def _prepare_all(self, tile: int, known: _Known, prior: Prior) -> int:
        """Returns the few that may speak."""
        reviewing = deciding = NONE
        for i in range(width(self, tile)):
            reviewing |= lane_if(self[tile, i]._watch(known.at(tile, i), prior[tile, i]), i)
        while reviewing:
            i, reviewing = next_of(reviewing)
            self[tile, i]._sending.review(known.sensed[tile, i].age_ticks)
        for i in range(width(self, tile)):
            deciding |= lane_if(self[tile, i]._prepare(known.at(tile, i)), i)
        return deciding

    @inlined
    def _hear(self, said: Said, links: Links, sensed: Sensed) -> None:
        self._sending.hear(said.sender_bit, said.beacon)
        self._corrected |= said.corrects
        if said.stranded:
            self._sending.hear_stranded(sensed.age_ticks)
        if (said.called != 0) | said.asks:
            self._hear_request(said, links, sensed)

    @inlined
    def _hear_request(self, said: Said, links: Links, sensed: Sensed) -> None:
        sending = self._sending
        self._vouching.hear(said, links[self.row], sending.beacons.serving & sending.crowded)
        if said.called == self._name:
            sending.answer(True, sensed.age_ticks)
        may_matter = said.asks and (said.stranded or sending.would_answer(said.insists, sensed.age_ticks))
        if may_matter and is_linked(links[self.row], said.sender):  # all others only overhear it
            sending.answer(said.insists, sensed.age_ticks)
            if said.stranded:
                sending.company.keep(sensed.age_ticks)

    @inlined
    def _note_news(self, known: _Known, prior: Prior) -> None:
        if prior.laggard_age_ticks < np.inf:
            self._sending.correct(prior.laggard_age_ticks, known.sensed.age_ticks)
        if known.agreed.telling:
            self._sending.tell(known.agreed.urgent, known.sensed.age_ticks)

    @inlined
    def _watch(self, known: _Known, prior: Prior) -> bool:
        if self._corrected:
            self._sending.note_correction()
        self._corrected = False
        if prior.rolled:
            self._unsaid.roll()
        self._unsaid.hear(prior.lacking)
        if known.agreed.telling & self._sending.crowded:
            self._unsaid.add(known.agreed.raised)
        return self._sending.watch(self._motives(known))

    @inlined
    def _motives(self, known: _Known) -> Motives:
        view, sensed, agreed, action = known
        acting, crowded = agreed.acting | action.acting, self._sending.crowded
        # An idle zone is quiet for seconds on end, so a lane asks before its curve would act.
        lonesome = (view.silent_s > self._ask_after_s) & (acting | action.at_edge)
        lonesome |= (view.silent_s > SILENCE_S) & action.curve_would_act
        pushes_away = (agreed.ratio * (view.v_pu - 1) > 0) & (abs(agreed.ratio) > _HARMLESS_RATIO)
        pending = sensed.checking | sensed.rerated | self._vouching.is_busy()
        return Motives(
            active=agreed.active,
            acting=acting | action.curve_would_act & crowded,  # a crowd does not ask, so its beacons stay awake
            unsaid=self._unsaid.any(),
            lonesome=lonesome | view.resuming,
            curious=sensed.doubted | sensed.asks_for_sun,
            watching=(sensed.called != NOBODY) | sensed.rerated,
            insisting=where(crowded, sensed.checking & sensed.alarmed, pending),
            alarmed=sensed.alarmed,
            exposed=pushes_away & (abs(view.silent_s - _SECOND_OPENING_S) < TICK_S / 2),
            hearing=view.silent_s < LAPSE_S,
        )

    @inlined
    def _prepare(self, known: _Known) -> bool:
        self.spoken.called, self.spoken.unsaid = NOBODY, self._unsaid.any()
        return self._sending.prepare(self._motives(known), known.sensed.age_ticks)

    @compiled
    def _speak(self, known: _Known, speech: Speech) -> bool:
        """If it decides to."""
        view, sensed, voltage = known.seen, known.sensed, known.sensed.measured
        voice = self._sending.decide(self._motives(known), sensed.age_ticks)
        if not voice.sends:
            return False
        self._unsaid.clear()
        self.spoken.called, speech.named = self._vouching.tell(sensed.called, sensed.asks_around)
        speech.called = self.spoken.called
        speech.rating_permille, speech.sun = sensed.rating_permille * view.member, sensed.own_sun
        speech.v_pu, speech.measuring = voltage.smooth_pu, view.member and not voltage.stuck
        speech.retired, speech.resuming, speech.shocked = view.retired, view.resuming, sensed.since_shock_s < LAPSE_S
        _, speech.asks, speech.corrects, speech.beacon, speech.stranded = voice
        return True
