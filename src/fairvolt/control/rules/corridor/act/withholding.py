"""A lane with leeway follows a sudden push toward its limit only as fast as it has room, and adds its brace."""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import DIRECTIONS, HIGH, LOW, SMOOTHING_S, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.values import Leeway
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_WITHHOLDS_S, _CATCH_UP_S = 12.0, 4.0  # after a sudden push; it must be back before fairness is due


class Withholding(RowState):
    voided_by = ("zone",)

    def __init__(self, settings: Array) -> None:
        count = len(settings)
        self._rate = TICK_S / (1.5 * response_s(settings) + settings["poll_s"] / 2 + SMOOTHING_S)
        self._withheld, self._since_s = np.zeros((2, count, 2), np.float32)  # for the side that is being dragged
        self._common, self._shown = np.zeros((2, count), np.float32)  # the latter: its ratio that readings show by now

    def step(self, common: Array, leeway: Leeway) -> Array:
        """The ratio that each lane starts from. A brace never reaches into the reserve."""
        base, borne, (low, high) = common.copy(), self._borne(common[leeway.at], leeway), leeway.brace.T
        base[leeway.at] = clip(borne + low - high, np.minimum(borne, -1), np.maximum(borne, 1))
        return base

    def _borne(self, common: Array, leeway: Leeway) -> Array:
        at = leeway.at
        bearable = np.maximum(leeway.room - DIRECTIONS.T * self._shown[at, None], 0)
        bearable[leeway.in_full] = RATIO_LIMIT
        # Room is made only for a bus at its limit, so it goes on slowly even without.
        per_s = leeway.least_per_s + self._withheld[at] / _CATCH_UP_S * (self._since_s[at] > _WITHHOLDS_S)
        still_withheld = np.maximum(self._withheld[at] - per_s * TICK_S * leeway.in_band, 0)

        sudden = DIRECTIONS.T * (self._common[at] - common)[:, None]
        most = still_withheld + sudden * (sudden > SPARE_RATIO)
        self._since_s[at] = (self._since_s[at] + TICK_S) * (sudden <= SPARE_RATIO)
        withheld = self._withheld[at] = clip(-DIRECTIONS.T * common[:, None] - bearable, 0, most)
        ratio, self._common[at] = common + withheld[:, LOW] - withheld[:, HIGH], common
        self._shown[at] += (ratio - self._shown[at]) * self._rate[at]
        return ratio
