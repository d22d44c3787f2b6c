"""What a lane does differently behind a member regulator, whose taps work for it."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, DIRECTIONS, HIGH, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.brace import Brace
from fairvolt.control.rules.corridor.droop import EDGE_PU
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

GUARD_PU = 0.008  # over one tap, and under the 0.01 that member taps keep by themselves
_WAITING_PU, _WAIT_S = 0.045, 8.0  # member taps that leave a bus this near its limit for this long cannot help it
_TAPS_PU_S, _MOST_LEEWAY_PU = 0.003, 0.02  # the room that they can make while a push spreads
_BRACE_SHARE = 0.5  # of its own brace, how much the zone is taken to be doing


class BesideMembers(RowState):
    def __init__(self, lanes: Lanes) -> None:
        self.counts_on_taps = lanes.settings["behind_regulator"] & lanes.settings["has_members"]
        self._brace = Brace(lanes)
        self._waited_s = np.zeros(len(lanes.settings), np.float32)

    def step(self, at: Array, reading: Reading, reached: Array, crossing_s: Array) -> tuple[Array, Array]:
        """Returns the least strain that each lane aims for on each side, and the most ratio that it absorbs."""
        strain_pu, helped = reading.strain_pu[at], DIRECTIONS.T * reached[:, None]
        self._brace.step(at, reading, helped)
        # No reserve is spent before the brace has shown what the vars can do.
        most_absorbed = np.where(self._brace.is_arriving(at)[:, HIGH] & (reached >= -1), 1, RATIO_LIMIT)
        worst_pu = np.maximum(*(strain_pu + _BRACE_SHARE * self._brace.relief_pu(at)).T)
        waited_s = self._waited_s[at] + TICK_S * (worst_pu > _WAITING_PU) - TICK_S * (worst_pu < BAND_PU - GUARD_PU)
        self._waited_s[at], self.counts_on_taps[at] = waited_s.clip(0, 2 * _WAIT_S), waited_s < _WAIT_S
        # Its taps will step away from a push for another section, so it does not hold that push back.
        bearing = (helped < -SPARE_RATIO / 5) | ((helped < SPARE_RATIO / 5) & (strain_pu < BAND_PU - GUARD_PU))
        bearing &= (strain_pu < PRESSED_PU) & self.counts_on_taps[at, None]
        return bearing * (EDGE_PU + np.minimum(_TAPS_PU_S * crossing_s, _MOST_LEEWAY_PU))[:, None], most_absorbed

    def base(self, common: Array) -> Array:
        """The group's ratio with each lane's brace, which never reaches into the reserve."""
        low, high = self._brace.push.T
        return clip(common + low - high, np.minimum(common, -1), np.maximum(common, 1))

    def gain(self, at: Array, gain: Array | float) -> Array:
        """Member taps take half of a shortfall."""
        return np.where(self.counts_on_taps[at], 0.5, gain).astype(np.float32)

    def limit(self, most: Array, at: Array, side: int, reached: Array) -> None:
        """A claim for a shock that the brace and the taps are answering would land on top of them."""
        waiting = self.counts_on_taps[at] & (self._brace.left_s[at, side] > 0)
        most[waiting] = np.maximum(reached[waiting, None], 0)
