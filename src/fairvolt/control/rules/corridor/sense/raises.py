"""A roof whose rating is raised lifts its bus further than its guardians were told, also once its controller is dead.

So it tells them its rating.
"""

import numpy as np

from fairvolt.control.reading import HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.selection import which
from fairvolt.units import KVAR_SHARE, SOLAR, TICK_S, Array

_FIRST_PERMILLE = 1000
_ANNOUNCING_S = 3.0  # its next heartbeat may be 15 s away, or lost


class Raises(RowState):
    voided_by = ("ward",)

    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        is_roof = lanes.own & (settings["kind"] == SOLAR) & (settings["kva"] > 0)
        self._step_kvar = np.where(is_roof, KVAR_SHARE * settings["kva"] / _FIRST_PERMILLE, np.inf)
        self.permille, self._announcing_s = np.full(count, _FIRST_PERMILLE, np.float32), np.zeros(count, np.float32)
        self._ward, self._ward_sun_pu = settings["ward"][:, HIGH].copy(), settings["ward_sun_pu"].copy()
        self.ward_pu = np.zeros(count, np.float32)  # what its high ward's raise adds in full sun

    @property
    def announcing(self) -> Array:
        return self._announcing_s > 0

    def step(self, view: View, news: News) -> None:
        permille = np.maximum(np.rint(view.reach.kvar / self._step_kvar), _FIRST_PERMILLE)
        self._announcing_s -= TICK_S
        if len(at := which((permille != self.permille) & view.member)):
            self.permille[at], self._announcing_s[at] = permille[at], _ANNOUNCING_S

        from_ward = which(self._ward[news.lane] == news.sender)
        told = news.rating_permille(from_ward)
        lane, told = news.lane[from_ward[told > 0]], told[told > 0]
        # Of several frames in one tick the highest counts, so that their order does not.
        self.ward_pu[lane] = 0
        np.maximum.at(self.ward_pu, lane, self._ward_sun_pu[lane] * (told / _FIRST_PERMILLE - 1))
