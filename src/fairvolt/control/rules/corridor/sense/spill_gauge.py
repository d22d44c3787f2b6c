"""The share of its commissioned swing that a spill can have, by how a lane's bus has answered its zone's push.

An overrated swing makes a spill come too slowly, and seem needed when it is not.
"""

from fairvolt.compiled import F32, Flag, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import LEAST_SWING_SHARE, SHOCK_PU, SLIDE_POLL_S
from fairvolt.control.sensing.reading import HIGH, Reading
from fairvolt.units import TICK_S

_FAR_OUT_PU, _WATCHED_S = 0.06, 30.0
_REBOUND_S = 12.0  # a peak so soon after a reset is its zone's own doing, and droop has cut it short
_SUN_CHANGE = 0.02
_TELLING_PU = 0.015  # by its swing
_SURELY_LESS = 0.8


class SpillGauge(LaneState):
    voided_by = ("zone", "swing_pu")

    _allowed: Flag
    _share: F32
    _left_s: F32  # of watching since its bus was furthest out,
    _peak_pu: F32  # its strain then,
    _helped_pu: F32  # its zone's help,
    _sun: F32  # and its sun

    def start(self, terms: Terms) -> None:
        self._share, self._allowed = 1, terms.judges_spill[:]

    @inlined
    def share(self, reading: Reading, sun: float, prior: Prior) -> float:
        """Droop and a relief only add to the fall from a peak, so that is the most that the push can have done."""
        strain_pu, watching = reading.own_strain_pu[HIGH], self._left_s > 0
        stirred = (reading.step_pu > SHOCK_PU) | (abs(sun - self._sun) > _SUN_CHANGE) | (strain_pu > self._peak_pu)
        stirred |= prior.trial > 0  # which finds its size by itself
        anew = (strain_pu > _FAR_OUT_PU) & (stirred | ~watching)
        anew &= prior.since_reset_s[HIGH] > _REBOUND_S
        self._left_s = where(anew, _WATCHED_S, where(stirred, 0.0, self._left_s - TICK_S))
        self._peak_pu, self._sun = where(anew, strain_pu, self._peak_pu), where(anew, sun, self._sun)
        self._helped_pu = where(anew, -reading.swing.voltage_pu(prior.reached), self._helped_pu)
        pushed_pu = -reading.swing.voltage_pu(maximum(prior.reached, prior.lasting)) - self._helped_pu
        share = (self._peak_pu - strain_pu + reading.resolution_pu) / maximum(pushed_pu, _TELLING_PU)
        is_telling = self._allowed & (self._left_s > 0) & (pushed_pu > _TELLING_PU) & (share < _SURELY_LESS)
        known = where(anew | (prior.reached >= 0), 1.0, self._share)
        self._share = where(is_telling, minimum(share, known), known)
        return where(reading.poll_s < SLIDE_POLL_S, maximum(self._share, LEAST_SWING_SHARE), 1.0)
