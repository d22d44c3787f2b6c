"""After a jump, a slow lane reckons the far end's from its own. If that is out, it gives far more than its share.

That needs no radio, and no count of who is alive. It then only lets go, so it cannot ring. It spills no sun.
"""

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import View
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.selection import which
from fairvolt.units import BATTERY, RATIO_LIMIT, TICK_S, Array

_FIRING_PU, _AIM_PU = 0.046, 0.038  # of the far end's strain
_NEAR_PU = 0.042  # a bus that its reflex leaves further out than this needs all of it
_GAIN = 4.0  # times its share: most of its zone may be dead, or dark
_PAST_PU = 0.02  # but if all are alive, the far end gets no further than this beyond 1.0 pu
_SURE_SHARE = 0.6  # of the vars that are on their way
_MOST_FAR_SHARE = 4.0
_LASTS_S, _FADES_S = 16.0, 10.0  # its output must have settled when fairness is due again
_EASE_S = 2.0
_TELLING_S = 2.5  # by then its neighbors have read a real shock too


class Reflex(RowState):
    def __init__(self, settings: Array) -> None:
        count = len(settings)
        self._far_share = clip(settings["zone_swing_pu"] / settings["swing_pu"][:, 2], 1, _MOST_FAR_SHARE)
        self._is_battery = settings["kind"] == BATTERY
        self._vain = np.zeros(count, bool)
        self._side = np.zeros(count, np.intp)
        self._push, self._most, self._left_s, self._before_pu = np.zeros((4, count), np.float32)

    def step(self, view: View, needs: Needs) -> Array | None:
        """The least ratio that each lane gives, or 0. None if no lane has any."""
        if np.count_nonzero(needs.jump_pu):
            for side in range(len(DIRECTION)):
                self._fire(needs, which(needs.jump_pu[:, side] > 0), side)
        if not len(at := which(self._push > 0)):
            return None
        self._let_go(view, needs, at)
        return np.take(DIRECTION, self._side).astype(np.float32) * self._push

    def in_vain(self) -> Array | None:
        return self._push * self._vain if np.count_nonzero(self._vain) else None

    def spares_sun(self, needs: Needs) -> Array:
        """The lanes whose bus may yet come back by the vars that are on their way."""
        at = which((self._push > 0) & (self._side == HIGH) & (_LASTS_S - self._left_s < 2 * needs.response_s))
        coming_pu = _SURE_SHARE * (1 - needs.helped(at, HIGH)) * needs.voltage.swing.inject[at]
        return at[needs.voltage.own_strain_pu[at, HIGH] - coming_pu < BAND_PU]

    def _fire(self, needs: Needs, at: Array, side: int) -> None:
        voltage, direction = needs.voltage, DIRECTION[side]
        self._push[at] *= self._side[at] == side
        anew = at[self._push[at] == 0]
        self._side[anew], self._before_pu[anew] = side, voltage.own_strain_pu[anew, side] - needs.thrown_pu[anew, side]
        at = at[self._far_pu(needs, at) > _FIRING_PU]
        far_pu = self._far_pu(needs, at)
        move_pu = np.minimum(_GAIN * (far_pu - _AIM_PU), far_pu + _PAST_PU) / self._far_share[at]
        # No further than its own buses could bear if the whole zone did the same.
        move_pu = np.minimum(move_pu, _AIM_PU - voltage.strain_pu[at, 1 - side])
        moved_pu = voltage.swing.voltage_pu(needs.prior.reached[at], at) + direction * move_pu
        # Batteries give double, since only they have power in the dark. Above, that would hide the need for a spill.
        self._most[at] = most = np.where(self._is_battery[at] & (side == LOW), RATIO_LIMIT, 1)
        push = direction * voltage.swing.ratio(moved_pu, at) * most
        self._push[at], self._left_s[at] = clip(push, self._push[at], self._most[at]), _LASTS_S

    def _far_pu(self, needs: Needs, at: Array) -> Array:
        voltage, side = needs.voltage, self._side[at]
        moved_pu = voltage.own_strain_pu[at, side] - self._before_pu[at]
        return voltage.strain_pu[at, side] + moved_pu * (self._far_share[at] - 1)

    def _let_go(self, view: View, needs: Needs, at: Array) -> None:
        self._left_s[at] -= TICK_S
        far_swing_pu, age_s = needs.voltage.swing.inject[at] * self._far_share[at], _LASTS_S - self._left_s[at]
        eased = np.maximum(_AIM_PU - self._far_pu(needs, at), 0) / far_swing_pu * (TICK_S / _EASE_S)
        shared = needs.sensed.since_told_s[at] < age_s + LAPSE_S
        false = ~shared & (age_s - view.silent_s[at] > _TELLING_S)
        bearable = needs.voltage.strain_pu[at, 1 - self._side[at]] < _AIM_PU
        most = self._most[at] * np.maximum(self._left_s[at], 0) / _FADES_S
        self._push[at] = clip(self._push[at] - eased, 0, most) * (bearable & ~false & view.member[at])
        near = (self._side[at] == LOW) & (needs.voltage.strain_pu[at, LOW] > _NEAR_PU) & (self._push[at] > 0)
        self._vain[at] = near & (age_s > 2 * needs.response_s[at] + 1) & shared
