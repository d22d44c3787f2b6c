"""A push for another section drags a lane toward its other limit, until its member regulator has stepped away.

To say what it can bear would hold the zone back for a whole horizon, and to reset the push would make it ring. So the
lane says nothing, and itself follows a sudden push only as fast as it has room.
"""

import numpy as np

from fairvolt.compiled import F32, clip, inlined, maximum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.regulators.terms import TAPS_PU_S
from fairvolt.control.rules.corridor.regulators.values import Leeway
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import BAND_PU, BySide
from fairvolt.units import TICK_S, Array

TAPS_AIM_PU = 0.042  # over one tap from the limit, and nearer than member taps keep a bus by themselves
NEAR_PU = 0.045
_BEARS_S, _BEARS_OUT_S = 20.0, 3.3  # near its limit, and past it
_ROOM_SHARE = 0.4  # that it takes at a time, since the swing may be underrated and lanes above take it all
_STALE_PU = 0.005  # by which its section's worst may have eased unheard


class Drag(LaneState):
    """A `side` is the one that is being dragged toward its limit."""

    _swing_pu: BySide
    _out_weight: F32
    _borne_s: BySide

    def start(self, settings: Array) -> None:
        self._swing_pu = settings["swing_pu"][:, [1, 2]].clip(1e-6)
        # A reset would come too late in a wide zone, and then land on top of the taps.
        self._out_weight = _BEARS_S / np.maximum(settings["hops"] * settings["hop_s"], _BEARS_OUT_S)

    @inlined
    def step(self, side: int, strain_pu: float) -> bool:
        """Returns whether it still expects its taps to make room."""
        weight = self._out_weight * (strain_pu > BAND_PU) + (strain_pu > NEAR_PU) - (strain_pu < TAPS_AIM_PU)
        borne_s = self._borne_s[side] + TICK_S * weight
        self._borne_s[side] = clip(borne_s, 0, 1.25 * _BEARS_S)
        return borne_s < _BEARS_S

    @inlined
    def allow(
        self, leeway: Leeway, side: int, voltage: Voltage, section_pu: float, resuming: bool, brace: float
    ) -> None:
        strain_pu, swing_pu = voltage.strain_pu[side], self._swing_pu[side]
        leeway.allow(
            side,
            brace,
            room=_ROOM_SHARE * (NEAR_PU - maximum(strain_pu, section_pu - _STALE_PU)) / swing_pu,
            # That is a push that it needs, or that it was following until a restart.
            in_full=(voltage.strain_pu[1 - side] > TAPS_AIM_PU) | resuming,
            in_band=~((strain_pu > BAND_PU) | (section_pu > BAND_PU)),
            least_per_s=TAPS_PU_S / swing_pu,
        )
