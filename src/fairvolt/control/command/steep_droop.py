"""The droop of `ratio` and `average` on top of the group's ratio. Alone, they do as `corridor` does."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import F32, Flag, Floats, array_of, clip, inlined, kernel, maximum, minimum, tiles, where, width
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU, SILENCE_S
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.droop import Conduct, slew
from fairvolt.control.rules.corridor.act.droop import Droop as Fallback
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.far_end import FarEnd
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, Reading
from fairvolt.control.view import LaneView
from fairvolt.signals import Why
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_RELIEVED_PU = 0.0482
_GONE_PU = 0.042
_FULL_PU = 0.0493
_DEEPEST_PU = 0.003
_DROOP_S = 1.0
_DROOP_PU_S = 0.02


class Droop(LaneState):
    reading: Reading
    applied: F32  # the ratio that the ramp limit has let it reach
    push: F32  # its own ratio less the group's
    deeper_pu: F32  # how much further inside the limit than usual it aims
    _common: F32
    _was_silent: Flag
    _slew: F32
    _ratio_per_pu: F32
    _fallback: Fallback
    _far_end: FarEnd
    _voltage: Voltage  # these two are for the fallback
    _conduct: Conduct

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(len(settings := lanes.settings))
        self.reading.start(settings)
        self._fallback.start(settings, terms := Terms(settings))
        self._far_end.start(settings, terms)
        self._conduct.start()
        self._slew, self._ratio_per_pu = slew(settings), 1 / settings["swing_pu"].max(axis=1)

    def step(self, view: View, common: Array) -> tuple[Array, Array]:
        """Each lane's ratio, and why."""
        self.read(view)
        return self.act(view, common)

    def read(self, view: View) -> None:
        self.reading.step(view.lanes, self.applied[:])

    def act(self, view: View, common: Array) -> tuple[Array, Array]:
        """`step` for a rule that has called `read` itself."""
        ratio, why = np.empty(len(self), np.float32), np.empty(len(self), np.uint8)
        self._act(view.lanes, np.ascontiguousarray(common, np.float32), ratio, why)
        return ratio, why

    @kernel
    def _act(self, view: LaneView, common: Floats, ratio: Floats, why: Annotated[Array, array_of(np.uint8)]) -> None:
        for tile in range(tiles(self)):
            for i in range(width(self, tile)):
                lane = self[tile, i]
                why[lane.row] = lane._follow(view[tile, i], clip(common[lane.row], -RATIO_LIMIT, RATIO_LIMIT))
            for i in range(width(self, tile)):
                self[tile, i]._stand_by(view[tile, i])
            self._fallback.step_tile(tile, self._voltage, view, self._conduct)
            for i in range(width(self, tile)):
                ratio[self[tile, i].row] = self[tile, i]._apply(view[tile, i])

    @inlined
    def _follow(self, view: LaneView, common: float) -> int:
        """Chooses the ratio that it takes while it hears, and returns why it has the one that it will take."""
        low, high, silent = self.reading.strain_pu[LOW], self.reading.strain_pu[HIGH], view.silent_s > SILENCE_S
        strain = maximum(low, high) * (silent | ~self.reading.stuck)  # with a stuck sensor, the group knows better
        # One that hears again hands over gradually, if its bus needs what it was doing alone.
        if self._was_silent and not silent and strain > _RELIEVED_PU:
            beyond = self._fallback.ratio - common
            self.push, self._common = beyond * (beyond * self._fallback.ratio > 0), common
        if strain > PRESSED_PU or self.push != 0:
            self._press(common, strain, np.sign(low - high))
        self._conduct.common, self._common, self._was_silent = common + self.push, common, silent
        if silent:
            return Why.FALLBACK.value
        return Why.DROOP.value if self.push != 0 else Why.FOLLOWING.value if common != 0 else Why.IDLE.value

    @inlined
    def _stand_by(self, view: LaneView) -> None:
        self._voltage.take(self.reading)
        low_pu = self.reading.strain_pu[LOW]
        self._voltage.strain_pu[LOW] = self._far_end.cover(low_pu, self.reading, view, self._common)
        self._fallback.stand_by(view)

    @inlined
    def _apply(self, view: LaneView) -> float:
        ratio = where(self._was_silent, self._fallback.ratio, self._conduct.common)
        self.push = where(self._was_silent, 0.0, self.push)
        self.applied += clip(ratio * view.member - self.applied, -self._slew, self._slew)
        return ratio

    @inlined
    def _press(self, common: float, strain: float, direction: float) -> None:
        # A bus that keeps crossing the limit is taken further inside it, so that its spell ends.
        deeper_pu = np.float64(self.deeper_pu) + where(strain > BAND_PU, 1e-4, -1e-5)
        self.deeper_pu = clip(deeper_pu, 0, _DEEPEST_PU) * (self.push != 0)
        strain += self.deeper_pu
        share = clip((strain - _RELIEVED_PU) / (_FULL_PU - _RELIEVED_PU), 0, 1)
        wanted = share * (1.1 * RATIO_LIMIT * direction - common)
        # What the group takes over, the droop need not do as well.
        push = clip(self.push - (common - self._common), minimum(self.push, 0), maximum(self.push, 0))
        # Many droop at once, so in a strong zone each must move slowly unless the voltage is far off.
        most = minimum(self._slew, (_DROOP_PU_S + 3 * abs(strain - _FULL_PU)) * self._ratio_per_pu * TICK_S)
        moved = np.float64(wanted - push) * where(strain < _GONE_PU, 1.0, TICK_S / _DROOP_S)
        push = clip(np.float32(push + clip(moved, -most, most)), -RATIO_LIMIT - common, RATIO_LIMIT - common)
        self.push = push * ((abs(push) > 0.01) | (share > 0))
