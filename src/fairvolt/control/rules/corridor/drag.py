"""A push for another section drags a lane toward its other limit, until its member regulator has stepped away.

To say what it can bear would hold the zone back for a whole horizon, and to reset the push would make it ring. So the
lane says nothing, and itself follows a sudden push only as fast as it has room.
"""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, DIRECTIONS, HIGH, LOW, SMOOTHING_S, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

TAPS_PU_S = 0.003  # a tap every two seconds
TAPS_AIM_PU = 0.042  # over one tap from the limit, and nearer than member taps keep a bus by themselves
NEAR_PU = 0.045
_BEARS_S, _BEARS_OUT_S = 20.0, 3.3  # near its limit, and past it
_WITHHOLDS_S, _CATCH_UP_S = 12.0, 4.0  # after a sudden push; it must be back before fairness is due
_ROOM_SHARE = 0.4  # that it takes at a time, since the swing may be underrated and lanes above take it all
_STALE_PU = 0.005  # by which its section's worst may have eased unheard


class Drag(RowState):
    """Arrays are (lanes, side), for the side that is being dragged toward its limit."""

    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._swing_pu = settings["swing_pu"][:, [1, 2]].clip(1e-6)
        self._rate = TICK_S / (1.5 * response_s(settings) + settings["poll_s"] / 2 + SMOOTHING_S)
        # A reset would come too late in a wide zone, and then land on top of the taps.
        self._out_weight = _BEARS_S / np.maximum(settings["hops"] * settings["hop_s"], _BEARS_OUT_S)[:, None]
        self._borne_s, self._withheld, self._bearable, self._since_s = np.zeros((4, count, 2), np.float32)
        self._common, self._shown = np.zeros((2, count), np.float32)  # the latter: its ratio that readings show by now

    def step(self, at: Array, strain_pu: Array, section_pu: Array, resuming: Array) -> Array:
        """Returns whether it still expects its taps to make room."""
        out, swing_pu = strain_pu > BAND_PU, self._swing_pu[at]
        borne_s = self._borne_s[at] + TICK_S * (
            self._out_weight[at] * out + (strain_pu > NEAR_PU) - (strain_pu < TAPS_AIM_PU)
        )
        self._borne_s[at] = borne_s.clip(0, 1.25 * _BEARS_S)
        room_pu = NEAR_PU - np.maximum(strain_pu, section_pu - _STALE_PU)
        bearable = np.maximum(_ROOM_SHARE * room_pu / swing_pu - DIRECTIONS.T * self._shown[at, None], 0)
        # It follows in full a push that it needs, or that it was following until a restart.
        self._bearable[at] = np.where((strain_pu[:, ::-1] > TAPS_AIM_PU) | resuming[:, None], RATIO_LIMIT, bearable)
        # Taps step only for a bus at its limit, so it goes on at their pace even without room.
        withheld = self._withheld[at]
        per_s = TAPS_PU_S / swing_pu + withheld / _CATCH_UP_S * (self._since_s[at] > _WITHHOLDS_S)
        self._withheld[at] = np.maximum(withheld - per_s * TICK_S * ~(out | (section_pu > BAND_PU)), 0)
        return borne_s < _BEARS_S

    def borne(self, at: Array, common: Array) -> Array:
        """The part of the group's ratio that it follows now."""
        sudden = DIRECTIONS.T * (self._common[at] - common)[:, None]
        most = self._withheld[at] + sudden * (sudden > SPARE_RATIO)
        self._since_s[at] = (self._since_s[at] + TICK_S) * (sudden <= SPARE_RATIO)
        withheld = self._withheld[at] = clip(-DIRECTIONS.T * common[:, None] - self._bearable[at], 0, most)
        ratio, self._common[at] = common + withheld[:, LOW] - withheld[:, HIGH], common
        self._shown[at] += (ratio - self._shown[at]) * self._rate[at]
        return ratio
