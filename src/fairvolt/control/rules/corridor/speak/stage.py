"""A lane speaks when it has news, to ask or call, and to a neighbor that asks or is behind."""

import numpy as np

from fairvolt.control.airtime import is_crowded
from fairvolt.control.droop import SILENCE_S
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.values import Action
from fairvolt.control.rules.corridor.agree.values import Agreed, Prior
from fairvolt.control.rules.corridor.frame import News, Speech, name_of
from fairvolt.control.rules.corridor.sense.values import Sensed
from fairvolt.control.rules.corridor.speak.unsaid import Unsaid
from fairvolt.control.rules.corridor.speak.vouching import Vouching
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.selection import ALL, columns, which
from fairvolt.control.sending import Motives, Sending, Voices
from fairvolt.control.settings import NOBODY
from fairvolt.units import Array

_ASK_AFTER_S = 1.3


class Speak(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings = lanes.settings
        self._sending, self._vouching, self._unsaid = Sending(lanes), Vouching(lanes), Unsaid(len(settings))
        self._name, self._links, self._crowded = name_of(settings["id"]), lanes.neighbors.copy(), is_crowded(settings)
        self.called = np.full(len(settings), NOBODY)  # in the last tick

    def step(
        self, view: View, news: News, prior: Prior, sensed: Sensed, agreed: Agreed, action: Action
    ) -> tuple[Array, Speech | None]:
        """The lanes that send, and what they say."""
        self._vouching.hear(news, self._sending.beacons.serving & self._crowded)
        if len(news.lane):
            self._reply(news, prior, sensed.age_ticks)
        if len(agreed.telling):
            self._sending.tell(agreed.telling, agreed.urgent, sensed.age_ticks)
        if agreed.raised is not None:
            self._unsaid.roll(prior.rolled)
            if prior.lacking is not None:
                self._unsaid.hear(news.lane, prior.lacking)
            self._unsaid.add(agreed.telling, agreed.raised * self._crowded[agreed.telling])
        voices = self._sending.step(
            sensed.age_ticks, view.silent_s < LAPSE_S, self._motives(view, sensed, agreed, action)
        )
        self.called[:] = NOBODY
        return voices.lane, self._speech(voices, view, sensed, agreed) if len(voices.lane) else None

    def _reply(self, news: News, prior: Prior, age_ticks: Array) -> None:
        sending, lane = self._sending, news.lane
        sending.hear(lane, news.sender, news.beacon)
        asks, calls = which(news.asks), which(news.called == self._name[lane])
        if len(asks) or len(calls):
            asks = asks[(self._links[lane[asks]] == news.sender[asks, None]).any(axis=1)]  # all others only overhear it
            sending.company.keep(lane[asks[news.stranded[asks]]], age_ticks)
            sending.answer(lane[asks], lane[np.concatenate([calls, asks[news.insists[asks]]])], age_ticks)
        sending.correct(prior.correcting, prior.frame_age_ticks, lane[news.corrects], age_ticks)

    def _motives(self, view: View, sensed: Sensed, agreed: Agreed, action: Action) -> Motives:
        acting = agreed.acting | action.acting
        # An idle zone is quiet for seconds on end, so a lane asks before its curve would act.
        lonesome = (view.silent_s > _ASK_AFTER_S) & (acting | action.at_edge)
        lonesome |= (view.silent_s > SILENCE_S) & action.curve_would_act
        pending = sensed.checking | sensed.rerated | self._vouching.busy
        return Motives(
            active=agreed.active,
            acting=acting | action.curve_would_act & self._crowded,  # a crowd does not ask, so its beacons stay awake
            unsaid=self._unsaid.any,
            lonesome=lonesome | view.resuming,
            curious=sensed.doubted | sensed.asks_for_sun,
            watching=(sensed.called != NOBODY) | sensed.rerated,
            insisting=np.where(self._crowded, sensed.checking & sensed.alarmed, pending),
            alarmed=sensed.alarmed,
        )

    def _speech(self, voices: Voices, view: View, sensed: Sensed, agreed: Agreed) -> Speech:
        at = voices.lane
        self.called[at], named = self._vouching.tell(at, sensed.called[at], sensed.asks_around[at])
        self._unsaid.clear(at)
        return Speech(
            stamp_s=agreed.time_s[at],
            levels=agreed.levels.take(at, axis=0),
            marks=None if agreed.marks is None else columns(agreed.marks, ALL, at).T,
            caps=None if agreed.caps is None else agreed.caps[at],
            rating_permille=sensed.rating_permille[at] * view.member[at],
            sun=sensed.own_sun[at],
            v_pu=sensed.measured.smooth_pu[at],
            measuring=sensed.measured.seeing[at] & ~sensed.measured.stuck[at],
            named=named,
            retired=np.broadcast_to(view.retired, view.member.shape)[at],
            called=self.called[at],
            resuming=np.broadcast_to(view.resuming, view.member.shape)[at],
            shocked=sensed.since_shock_s[at] < LAPSE_S,
            asks=voices.asks,
            corrects=voices.corrects,
            stranded=voices.stranded,
            beacon=voices.beacon,
        )
