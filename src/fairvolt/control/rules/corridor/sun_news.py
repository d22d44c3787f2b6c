"""A battery has no panels, so the roofs around it tell it their sun. A frame has room for that while it has no cap."""

import numpy as np

from fairvolt.control.reading import HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Heard, Lanes, View
from fairvolt.control.rules.corridor.caps import NO_DATE
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_STEP, _MOST_SUN = 1e-3, 2.0
_LIFE_S = 15.0  # over the longest heartbeat
_MOVED_PU = 0.004


class SunNews(RowState):
    def __init__(self, lanes: Lanes) -> None:
        self._wanted = lanes.settings["next_phase_sun_pu"] != 0
        self._heard, self._left_s, self._then_pu = np.zeros((3, len(lanes.settings)), np.float32)
        self.asking = np.zeros(len(lanes.settings), bool)  # its voltage has moved since, and perhaps the sun

    def tell(self, sun: Array, frames: Array) -> None:
        """0 stands for no panels."""
        steps = np.fmax(np.rint(sun.clip(0, _MOST_SUN) / _STEP) + 1, 0)
        frames["caps"][:, HIGH] = np.where(frames["cap_dates"][:, HIGH] == NO_DATE, steps, frames["caps"][:, HIGH])

    def step(self, view: View, heard: Heard) -> Array | None:
        """Each lane's own sun, or the last that it has heard of, or NaN. None if no lane needs it."""
        if not np.count_nonzero(self._wanted):
            return None
        self._left_s -= TICK_S
        steps, dates = heard.frames["caps"][:, HIGH], heard.frames["cap_dates"][:, HIGH]
        lane = heard.lane[told := which(self._wanted[heard.lane] & (dates == NO_DATE) & (steps > 0))]
        self._heard[lane], self._left_s[lane], self._then_pu[lane] = 0, _LIFE_S, view.v_pu[lane]
        np.maximum.at(self._heard, lane, (steps[told] - 1) * np.float32(_STEP))
        by_hearsay = np.isnan(view.sun) & (self._left_s > 0)
        self.asking = by_hearsay & (abs(view.v_pu - self._then_pu) > _MOVED_PU)
        return np.where(by_hearsay, self._heard, view.sun)
