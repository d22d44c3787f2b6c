"""A lane with leeway follows a sudden push toward its limit only as fast as it has room, and adds its brace."""

from fairvolt.compiled import F32, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.model import response_s
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.values import Leeway
from fairvolt.control.sensing.reading import HIGH, LOW, SMOOTHING_S, BySide, direction_of
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_WITHHOLDS_S, _CATCH_UP_S = 12.0, 4.0  # after a sudden push; it must be back before fairness is due


class Withholding(LaneState):
    voided_by = ("zone",)

    _rate: F32
    _withheld: BySide  # for the side that is being dragged
    _since_s: BySide
    _common: F32
    _shown: F32  # its ratio that readings show by now

    def start(self, settings: Array) -> None:
        self._rate = TICK_S / (1.5 * response_s(settings) + settings["poll_s"] / 2 + SMOOTHING_S)

    @inlined
    def step(self, common: float, leeway: Leeway) -> float:
        """The ratio that it starts from. A brace never reaches into the reserve."""
        borne = common + self._withhold(LOW, common, leeway) - self._withhold(HIGH, common, leeway)
        self._common = common
        self._shown += (borne - self._shown) * self._rate
        return clip(borne + leeway.brace[LOW] - leeway.brace[HIGH], minimum(borne, -1), maximum(borne, 1))

    @inlined
    def _withhold(self, side: int, common: float, leeway: Leeway) -> float:
        direction, withheld = direction_of(side), self._withheld[side]
        bearable = where(leeway.in_full[side], RATIO_LIMIT, maximum(leeway.room[side] - direction * self._shown, 0))
        # Room is made only for a bus at its limit, so it goes on slowly even without.
        per_s = leeway.least_per_s[side] + withheld / _CATCH_UP_S * (self._since_s[side] > _WITHHOLDS_S)
        still_withheld = maximum(withheld - per_s * TICK_S * leeway.in_band[side], 0)

        sudden = direction * (self._common - common)
        most = still_withheld + sudden * (sudden > SPARE_RATIO)
        self._since_s[side] = (self._since_s[side] + TICK_S) * (sudden <= SPARE_RATIO)
        self._withheld[side] = clip(-direction * common - bearable, 0, most)
        return self._withheld[side]
