"""A jump in a lane's reading is a shock if a neighbor tells of one too. Otherwise it may be its sensor's."""

from math import inf

from fairvolt.compiled import F32, Flag, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.frame import Said
from fairvolt.control.rules.corridor.thresholds import LAPSE_S, SHOCK_PU
from fairvolt.control.sensing.reading import Reading
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S, Array

_JUMP_PU = 0.02  # a reading that jumps this far alone is doubted
_JUMP_FADE_PU = 1e-5  # a tick, since it may be a real load
_TELLING_S = 1.0  # for neighbors to tell of the same jump
_LATEST_NEWS_S = 60.0  # of a switching


class Jumps(LaneState):
    unshared_pu: F32
    bias_pu: F32  # what was unshared when a later shock came
    since_shock_s: F32
    since_told_s: F32
    _calm_pu: F32  # unshared, before its latest jumps
    _earlier_pu: F32  # the same, kept until its next jump
    _is_told: Flag  # in this tick
    _scale: F32
    _showing_s: F32  # from a new rating until its meter has shown that
    _explained_s: F32  # counts down: meanwhile a lone jump is its own inverter's
    _rewired_s: F32  # counts down, from the news of a switching until its meter has shown that

    def start(self, settings: Array) -> None:
        self._scale, self._showing_s = 1, LAPSE_S + settings["poll_s"] + settings["dead_s"]
        self.since_shock_s = self.since_told_s = inf

    @inlined
    def hear(self, said: Said) -> None:
        if said.shocked:
            self._is_told = True

    @inlined
    def note_rewired(self) -> None:
        self._rewired_s = self._showing_s - LAPSE_S + _TELLING_S

    @inlined
    def step(self, reading: Reading, view: LaneView) -> bool:
        """Whether it has just seen a shock."""
        step_pu = reading.step_pu
        shocked = abs(step_pu) > SHOCK_PU + reading.resolution_pu
        was_calm = minimum(self.since_shock_s, self.since_told_s) > LAPSE_S
        self._calm_pu = where(was_calm, self.unshared_pu, self._calm_pu)
        self._earlier_pu = where(shocked, self._calm_pu, self._earlier_pu)
        self.since_shock_s = where(shocked, 0.0, self.since_shock_s + TICK_S)
        self.since_told_s, self._is_told = where(self._is_told, 0.0, self.since_told_s + TICK_S), False
        self._explained_s = where(view.scale != self._scale, self._showing_s, maximum(self._explained_s - TICK_S, 0))
        self._scale = view.scale
        jump_pu = self.unshared_pu + step_pu * ((abs(step_pu) > _JUMP_PU) & (self._explained_s == 0))
        jump_pu = self._without_switching(jump_pu)
        jump_pu -= clip(jump_pu, -_JUMP_FADE_PU, _JUMP_FADE_PU)
        self.unshared_pu = jump_pu * ((self.since_told_s > LAPSE_S) & (view.silent_s < 2 * LAPSE_S))
        is_shared = self.since_told_s == 0
        bias_pu, self._calm_pu = self.bias_pu + self._calm_pu * is_shared, self._calm_pu * ~is_shared
        self.bias_pu = bias_pu - clip(bias_pu, -_JUMP_FADE_PU, _JUMP_FADE_PU)
        return shocked

    @inlined
    def _without_switching(self, jump_pu: float) -> float:
        """A switching explains its latest jump, which in a sparse zone it may be alone to see."""
        was_waiting, self._rewired_s = self._rewired_s > 0, maximum(self._rewired_s - TICK_S, 0)
        explained = was_waiting & (self._rewired_s == 0) & (self.since_shock_s < _LATEST_NEWS_S)
        return where(explained, clip(self._earlier_pu, -abs(jump_pu), abs(jump_pu)), jump_pu)
