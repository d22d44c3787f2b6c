"""A roof whose rating is raised lifts its bus further than its guardians were told, also once its controller is dead.

So it tells them its rating. A frame has room for that while it has no low cap.
"""

import numpy as np

from fairvolt.control.reading import HIGH, LOW
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Heard, Lanes, View
from fairvolt.control.rules.corridor.caps import NO_DATE
from fairvolt.control.selection import which
from fairvolt.units import KVAR_SHARE, SOLAR, TICK_S, Array

_STEPS, _MOST_STEPS = 1000, 2**16 - 1  # to its first rating; in a frame, where 0 stands for no news
_ANNOUNCING_S = 3.0  # its next heartbeat may be 15 s away, or lost


class Raises(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        is_roof = lanes.own & (settings["kind"] == SOLAR) & (settings["kva"] > 0)
        self._step_kvar = np.where(is_roof, KVAR_SHARE * settings["kva"] / _STEPS, np.inf)
        self._steps, self._announcing_s = np.full(count, _STEPS, np.float32), np.zeros(count, np.float32)
        self._ward, self._ward_sun_pu = settings["ward"][:, HIGH].copy(), settings["ward_sun_pu"].copy()
        self.ward_pu = np.zeros(count, np.float32)  # what its high ward's raise adds in full sun

    @property
    def announcing(self) -> Array:
        return self._announcing_s > 0

    def step(self, view: View, heard: Heard) -> None:
        steps = np.rint(view.reach.kvar / self._step_kvar).clip(_STEPS, _MOST_STEPS)
        self._announcing_s -= TICK_S
        if len(at := which((steps != self._steps) & view.member)):
            self._steps[at], self._announcing_s[at] = steps[at], _ANNOUNCING_S

        told = which(self._ward[heard.lane] == heard.frames["sender"])
        steps, dates = heard.frames["caps"][told, LOW], heard.frames["cap_dates"][told, LOW]
        lane = heard.lane[told[news := (dates == NO_DATE) & (steps > 0)]]
        # Of several frames in one tick the highest counts, so that their order does not.
        self.ward_pu[lane] = 0
        np.maximum.at(self.ward_pu, lane, self._ward_sun_pu[lane] * (steps[news] / _STEPS - 1))

    def tell(self, view: View, senders: Array, frames: Array) -> None:
        steps = self._steps[senders] * view.member[senders]
        frames["caps"][:, LOW] = np.where(frames["cap_dates"][:, LOW] == NO_DATE, steps, frames["caps"][:, LOW])
