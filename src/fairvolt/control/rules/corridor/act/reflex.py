"""After a jump, a slow lane reckons the far end's from its own. If that is out, it gives far more than its share.

That needs no radio, and no count of who is alive. It then only lets go, so it cannot ring. It spills sun only
while its zone is far out and it hears few others.
"""

from fairvolt.compiled import F32, U8, Flag, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, direction_of
from fairvolt.control.view import LaneView
from fairvolt.units import BATTERY, RATIO_LIMIT, TICK_S, Array

_FIRING_PU, _AIM_PU = 0.046, 0.038  # of the far end's strain
_NEAR_PU = 0.042  # a bus that its reflex leaves further out than this needs all of it
_GAIN = 4.0  # times its share: most of its zone may be dead, or dark
_PAST_PU = 0.02  # but if all are alive, the far end gets no further than this beyond 1.0 pu
_SURE_SHARE = 0.6  # of the vars that are on their way
_MOST_FAR_SHARE = 4.0
_LASTS_S, _FADES_S = 16.0, 10.0  # its output must have settled when fairness is due again
_EASE_S = 2.0
_OPPOSED = 0.5  # of a push the other way
_HEARING_S, _FAR_OUT_PU = 0.45, 0.058
_TELLING_S = 2.5  # by then its neighbors have read a real shock too


class Reflex(LaneState):
    _far_share: F32
    _is_battery: Flag
    _vain: Flag
    _side: U8
    _push: F32
    _most: F32
    _left_s: F32
    _before_pu: F32
    _swing_pu: F32  # by which its push was sized

    def start(self, settings: Array) -> None:
        self._far_share = clip(settings["zone_swing_pu"] / settings["swing_pu"][:, 2], 1, _MOST_FAR_SHARE)
        self._is_battery = settings["kind"] == BATTERY

    @inlined
    def is_stirred(self, needs: Needs) -> bool:
        """If not, it need not be stepped."""
        return (self._push > 0) | (needs.own.jump_pu[LOW] > 0) | (needs.own.jump_pu[HIGH] > 0)

    @inlined
    def step(self, view: LaneView, needs: Needs) -> float:
        """The least ratio that it gives, or 0."""
        if self._push > 0 and self._swing_pu != needs.voltage.swing.inject:  # the jump was a switching
            self._push = 0.0
            self._size(needs, self._side)
        for side in range(2):
            # Alone, no plan takes over as it fades, and it hides the need from its curve. So it only ends a wrong push.
            is_opposed = direction_of(side) * needs.effort.applied < -_OPPOSED
            if needs.own.jump_pu[side] > 0 and (view.silent_s <= LAPSE_S or is_opposed):
                self._fire(needs, side)
        if self._push > 0:
            self._let_go(view, needs)
        return direction_of(self._side) * where(self._stands_in(needs), RATIO_LIMIT, self._push)

    @inlined
    def _stands_in(self, needs: Needs) -> bool:
        """Its neighbors seem dead, and their standby curves will be seconds later than they would have been."""
        is_spent = (self._side == HIGH) & (self._push >= 1) & (_LASTS_S - self._left_s > _HEARING_S)
        is_far_out = (needs.voltage.own_strain_pu[HIGH] > _NEAR_PU) & (self._far_pu(needs.voltage) > _FAR_OUT_PU)
        return is_spent & is_far_out & needs.sensed.deserted

    @inlined
    def in_vain(self) -> float:
        return self._push * self._vain

    @inlined
    def spares_sun(self, needs: Needs) -> bool:
        """Its bus may yet come back by the vars that are on their way."""
        coming_pu = _SURE_SHARE * (1 - needs.helped(HIGH)) * needs.voltage.swing.inject
        is_young = (self._push > 0) & (self._side == HIGH) & (_LASTS_S - self._left_s < 2 * needs.own.response_s)
        return is_young & (needs.voltage.own_strain_pu[HIGH] - coming_pu < BAND_PU)

    @inlined
    def _fire(self, needs: Needs, side: int) -> None:
        voltage = needs.voltage
        if self._push == 0 or self._side != side:
            self._push, self._side, self._before_pu = 0.0, side, voltage.own_strain_pu[side] - needs.own.thrown_pu[side]
        self._size(needs, side)

    @inlined
    def _size(self, needs: Needs, side: int) -> None:
        voltage, direction = needs.voltage, direction_of(side)
        far_pu, self._swing_pu = self._far_pu(voltage), voltage.swing.inject
        if far_pu <= _FIRING_PU:
            return
        move_pu = minimum(_GAIN * (far_pu - _AIM_PU), far_pu + _PAST_PU) / self._far_share
        # No further than its own buses could bear if the whole zone did the same.
        move_pu = minimum(move_pu, _AIM_PU - voltage.strain_pu[1 - side])
        moved_pu = voltage.swing.voltage_pu(needs.prior.reached) + direction * move_pu
        # Batteries give double, since only they have power in the dark. Above, that would hide the need for a spill.
        self._most = where(self._is_battery & (side == LOW), RATIO_LIMIT, 1.0)
        push = direction * voltage.swing.ratio(moved_pu) * self._most
        self._push, self._left_s = clip(push, self._push, self._most), _LASTS_S

    @inlined
    def _far_pu(self, voltage: Voltage) -> float:
        moved_pu = voltage.own_strain_pu[self._side] - self._before_pu
        return voltage.strain_pu[self._side] + moved_pu * (self._far_share - 1)

    @inlined
    def _let_go(self, view: LaneView, needs: Needs) -> None:
        self._left_s -= TICK_S
        voltage, age_s = needs.voltage, _LASTS_S - self._left_s
        far_swing_pu = voltage.swing.inject * self._far_share
        eased = maximum(_AIM_PU - self._far_pu(voltage), 0) / far_swing_pu * (TICK_S / _EASE_S)
        shared = needs.sensed.since_told_s < age_s + LAPSE_S
        false = ~shared & (age_s - view.silent_s > _TELLING_S)
        bearable = voltage.strain_pu[where(self._side == LOW, HIGH, LOW)] < _AIM_PU
        most = self._most * maximum(self._left_s, 0) / _FADES_S
        self._push = clip(self._push - eased, 0, most) * (bearable & ~false & view.member)
        near = (self._side == LOW) & (voltage.strain_pu[LOW] > _NEAR_PU) & (self._push > 0)
        self._vain = near & (age_s > 2 * needs.own.response_s + 1) & shared
