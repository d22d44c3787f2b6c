"""A lane speaks when it has news, to ask or call, and to a neighbor that asks or is behind."""

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.values import Action
from fairvolt.control.rules.corridor.agree.values import Agreed, Prior
from fairvolt.control.rules.corridor.frame import News, Speech, call_sign_of
from fairvolt.control.rules.corridor.sense.values import Sensed
from fairvolt.control.rules.corridor.speak.vouching import Vouching
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.selection import ALL, columns, which
from fairvolt.control.sending import Sending, SendingTuning
from fairvolt.control.settings import NOBODY
from fairvolt.units import Array

_SENDING = SendingTuning(urgent_gap_s=0.3, planned_gaps_s=27, two_frames_s=0.6, wide_s=15, reminders=2)


class Speak(RowState):
    def __init__(self, lanes: Lanes) -> None:
        self._sending, self._vouching = Sending(lanes, _SENDING), Vouching(lanes)
        self._call_sign = call_sign_of(lanes.settings["id"])

    def step(
        self, view: View, news: News, prior: Prior, sensed: Sensed, agreed: Agreed, action: Action
    ) -> tuple[Array, Speech | None]:
        """The lanes that send, and what they say."""
        self._reply(news, prior, sensed.age_ticks)
        if len(agreed.telling):
            self._sending.tell(agreed.telling, agreed.urgent)
        acting = agreed.acting | action.acting
        # An idle zone is quiet for seconds on end, so a lane asks before its curve would act.
        lonesome = (view.silent_s > _SENDING.ask_after_s) & (acting | action.at_edge)
        lonesome |= (view.silent_s > SILENCE_S) & action.curve_would_act
        curious = lonesome | sensed.doubted | view.resuming | sensed.asks_for_sun
        calls = (sensed.called != NOBODY) | self._vouching.busy | sensed.rerated
        senders, odds = self._sending.step(sensed.age_ticks, agreed.active, acting, curious, calls)
        return senders, self._speech(senders, odds, view, sensed, agreed) if len(senders) else None

    def _reply(self, news: News, prior: Prior, age_ticks: Array) -> None:
        sending, lane = self._sending, news.lane
        self._vouching.hear(news)
        sending.count_echoes(lane)
        if len(lane):
            odds = np.where(news.call_sign == self._call_sign[lane], 255, news.answer_odds)
            sending.answer(lane[asking := which(odds)], odds[asking], age_ticks)
            sending.keep_company(lane[news.answer_odds > 0], age_ticks)
        if len(prior.correcting):
            sending.correct(prior.correcting, prior.frame_age_ticks, age_ticks)

    def _speech(self, at: Array, odds: Array, view: View, sensed: Sensed, agreed: Agreed) -> Speech:
        called, named = self._vouching.tell(at, sensed.called[at], sensed.asks_around[at])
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
            called=called,
            resuming=np.broadcast_to(view.resuming, view.member.shape)[at],
            shocked=sensed.since_shock_s[at] < LAPSE_S,
            answer_odds=odds,
        )
