"""Whether a lane's wards are alive, and the strain of their buses while they are not."""

import numpy as np

from fairvolt.control.airtime import is_crowded
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import View
from fairvolt.control.rules.corridor.frame import News, name_of
from fairvolt.control.rules.corridor.sense.reports import LEAD_PU
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.selection import which
from fairvolt.control.settings import MOST_WARD_MARGIN_PU, NOBODY
from fairvolt.units import TICK_S, Array

_APART_PU = (0.04, 0.015)  # a ward that is so much better off than its guardian has other weather, on another branch
_CALL_AFTER_S = 2.0  # of a ward's silence
_DEAD_S = (3.5, 7.5)  # the shorter just after urgent news, where everyone passes that on
_ALARMING_PU = 0.047
_CALLS = 7  # that go unanswered, before the longer of those counts
_HASTY_CALLS = (3, 5)  # and before the shorter does in a crowd. To err on the low side costs no sun
_CALLS_ALONE, _ASKING_CALLS = 4, 16  # between these it asks around, and from then on now and again


class Wards(RowState):
    """`Sensed` says what the public arrays mean."""

    voided_by = ("ward",)

    def __init__(self, settings: Array, guard_pu: Array) -> None:
        count = len(settings)
        self.called = np.full(count, NOBODY)
        self.covering, self.checking, self.alarmed, self.asks_around = np.zeros((4, count), bool)
        self.since_return_s = np.full(count, np.inf, np.float32)
        self._ward = settings["ward"].copy(order="F")
        self._name = name_of(self._ward)
        self._aim_pu = BAND_PU - guard_pu - LEAD_PU
        self._housemate_help_pu = settings["housemate_help_pu"].copy()
        self._is_housemate = np.c_[np.zeros(count, bool), self._housemate_help_pu[:, 0] > 0]
        self._all_speak = ~is_crowded(settings)
        self._calls = np.zeros((count, 2), np.int32, order="F")  # by anyone, since the ward was last heard of
        self._apart = np.zeros((count, 2), bool, order="F")  # when it was last heard, unless a shock came since
        self._silent_s = np.asfortranarray(np.where(self._ward == NOBODY, -np.inf, 0), np.float32)

    def hear(self, news: News, own_pu: Array, shocked: Array, called: Array) -> None:
        """`called` is whom each lane has just called itself."""
        self._count_calls(news, called)
        self._silent_s += TICK_S
        self.since_return_s += TICK_S
        for side, direction in enumerate(DIRECTION):
            at = news.lane[told := which((self._ward[:, side][news.lane] == news.sender) & (news.v_pu > 0))]
            if side == HIGH:
                self.since_return_s[at[self._silent_s[at, HIGH] > _DEAD_S[1]]] = 0
            self._silent_s[at, side] = self._calls[at, side] = 0
            self._apart[at, side] = direction * (news.v_pu[told] - own_pu[at]) > _APART_PU[side]
        self._apart[shocked] = False
        if len(retired := which(news.retired)):
            self._hear_of_retired(news.lane[retired], news.sender[retired])
        if len(naming := which(news.name)):
            vouching = naming[news.called[naming] == 0]
            self._hear_of_living(news.lane[naming], name_of(news.sender[naming]))
            self._hear_of_living(news.lane[vouching], news.name[vouching])

    def _count_calls(self, news: News, called: Array) -> None:
        heard, own = which(news.called), which(called != NOBODY)
        if len(lane := np.concatenate([news.lane[heard], own])):
            name = np.concatenate([news.called[heard], name_of(called[own])])
            row, side = np.nonzero(self._name[lane] == name[:, None])
            self._calls[lane[row], side] += 1

    def _hear_of_living(self, lane: Array, name: Array) -> None:
        row, side = np.nonzero(self._name[lane] == name[:, None])
        self._silent_s[lane[row], side] = self._calls[lane[row], side] = 0

    def _hear_of_retired(self, lane: Array, sender: Array) -> None:
        """A retired ward's sun lifts no bus any more. Its low buses still need a guardian. A housemate is missed."""
        at = lane[(self._ward[lane, HIGH] == sender) & ~self._is_housemate[lane, HIGH]]
        self._silent_s[at, HIGH] = self._calls[at, HIGH] = 0

    def cover(
        self, reading: Reading, view: View, applied: Array, calm_s: Array, blind_below: Array, raised_pu: Array
    ) -> Array:
        """The reading's strain with the buses of silent wards, but no low ones for lanes that are `blind_below`."""
        covered_pu = reading.strain_pu.copy(order="F")
        self.called[:] = NOBODY
        self.covering[:] = self.checking[:] = self.alarmed[:] = self.asks_around[:] = False
        for side in (LOW, HIGH):
            silent_s, aim_pu = self._silent_s[:, side], self._aim_pu[:, side]
            uncalled = silent_s > LAPSE_S
            near = reading.strain_pu[:, side] > aim_pu - MOST_WARD_MARGIN_PU[side]
            near &= ~self._apart[:, side]
            if side == LOW:
                near &= ~blind_below
            if len(at := which(near & (silent_s > _CALL_AFTER_S) & view.member & (view.silent_s < LAPSE_S))):
                ward_pu = reading.ward_strain_pu(at, side, view.sun, raised_pu)
                matters = np.where(self._is_housemate[at, side], reading.strain_pu[at, side], ward_pu) > aim_pu[at]
                at, ward_pu = at[matters], ward_pu[matters]
                self.called[at], uncalled[at] = self._ward[at, side], False
                calls = self._calls[at, side]
                dead = (silent_s[at] > _DEAD_S[1]) & (calls >= _CALLS)
                had_cause = (calm_s[at] < _DEAD_S[1]) & (self._all_speak[at] | (calls >= _HASTY_CALLS[side]))
                dead |= had_cause & (silent_s[at] > np.maximum(calm_s[at] * self._all_speak[at], _DEAD_S[0]))
                self.asks_around[at] = (calls >= _CALLS_ALONE) & ((calls < _ASKING_CALLS) | (calls % _CALLS_ALONE == 0))
                self.checking[at] = (calls > 0) & (~dead | (calls < _CALLS))
                self.alarmed[at] = (ward_pu > _ALARMING_PU) & (calls < _ASKING_CALLS)
                at, ward_pu = at[dead], ward_pu[dead]
                self.covering[at] = True
                unaided_pu = reading.strain_pu[at, side] - self._missed_pu(at, applied) * (side == HIGH)
                covered_pu[at, side] = np.maximum(unaided_pu, ward_pu)
            silent_s[uncalled] = LAPSE_S  # a longer silence counts only if it was called
        return covered_pu

    def _missed_pu(self, at: Array, applied: Array) -> Array:
        """By how much a lane's high margin overrates while its housemate gives no help."""
        per_head, per_reserve = self._housemate_help_pu[at].T
        return per_head * clip(-applied[at], -1, 1) + per_reserve * np.maximum(-applied[at] - 1, 0)
