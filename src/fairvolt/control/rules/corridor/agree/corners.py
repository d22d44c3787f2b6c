"""A planned ratio rests where it crosses 0, and where it leaves the reserve.

Beyond those corners the table of a nearly empty or full battery is far flatter. An output that still lagged on the
steep part would there stand for a wholly different ratio. The rest lets it catch up first.
"""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, cells, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.model import hurried_lag_s, is_slow, settling_s, slowest
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.units import TICK_S, Array

_LONGEST_REST_S = 4.0
_TAIL_LAGS = 5.0  # of a nearly empty battery that leaves its reserve. A longer rest there costs no sun
_CATCH_UP_PER_S, _CATCH_UP_S = 0.015, 8.0


class Corners(LaneState):
    _rest_s: Annotated[Any, cells(np.float32, 2, 2)]
    _left_s: Annotated[Any, cells(np.float32, 2, 2)]  # for each sign, until it may come back past 0 and past 1
    behind: F32  # how far the ratio is behind the plan

    def start(self, settings: Array, terms: Terms) -> None:
        """Beside taps a plan moves too slowly to need any rest."""
        timing = slowest(settings)
        rest_s = np.tile(settling_s(timing).clip(max=_LONGEST_REST_S)[:, None, None], (2, 2))
        rest_s[:, 0, 1] = (_TAIL_LAGS * hurried_lag_s(timing) + timing["poll_s"]).clip(max=2 * _LONGEST_REST_S)
        self._rest_s = rest_s * (is_slow(timing) & terms.anticipates[:])[:, None, None]

    @inlined
    def step(self, planned: float) -> None:
        caught_up = maximum(abs(self.behind) / _CATCH_UP_S, _CATCH_UP_PER_S) * TICK_S
        ratio = planned - (self.behind - clip(self.behind, -caught_up, caught_up))
        for corner in range(2):
            ratio = where(self._left_s[0, corner] > 0, maximum(ratio, np.float32(corner)), ratio)
            ratio = where(self._left_s[1, corner] > 0, minimum(ratio, np.float32(-corner)), ratio)
        for corner in range(2):
            for sign in range(2):
                is_beyond, left_s = where(sign == 0, ratio, -ratio) > corner, self._left_s[sign, corner] - TICK_S
                self._left_s[sign, corner] = where(is_beyond, self._rest_s[sign, corner], left_s)
        self.behind = planned - ratio

    @inlined
    def hurry(self) -> None:
        """Voltage comes first."""
        self.behind = self._left_s[0, 0] = self._left_s[0, 1] = self._left_s[1, 0] = self._left_s[1, 1] = 0.0
