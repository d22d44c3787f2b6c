"""A battery has no panels, so the roofs around it tell it their sun.

A cloud can cover one roof alone, so a roof speaks for no other.
"""

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.selection import which
from fairvolt.control.settings import NOBODY
from fairvolt.units import SOLAR, TICK_S, Array

_LIFE_S = 16.0  # over the longest heartbeat
_MOVED_PU = 0.004


class SunNews(RowState):
    voided_by = ("next_phase_roofs",)

    def __init__(self, lanes: Lanes) -> None:
        settings = lanes.settings
        self._roofs = np.where(lanes.own[:, None], settings["next_phase_roofs"], NOBODY)
        self._wanted, self._itself = (self._roofs != NOBODY).any(axis=1), self._roofs == settings["id"][:, None]
        self._full_kw = np.where((settings["kind"] == SOLAR) & (settings["kw"] > 0), settings["kw"], np.nan)
        self._heard = np.full(self._roofs.shape, np.nan, np.float32)
        self._then_pu, self._doubted_s = np.zeros((2, *self._roofs.shape), np.float32)
        self._left_s = np.float32(_LIFE_S) * ((self._roofs != NOBODY) & ~self._itself)
        self.asking = np.zeros(len(settings), bool)  # its voltage has moved since, and perhaps the sun

    def step(self, view: View, news: News, own_sun: Array) -> Array | None:
        """(lanes, roofs): the sun that each last told, or NaN if that may have changed. None if no lane needs it."""
        if not len(at := which(self._wanted)):
            return None
        rows = which(self._wanted[news.lane])
        told = news.sun(rows)
        row, roof = np.nonzero((self._roofs[news.lane[rows]] == news.sender[rows, None]) & ~np.isnan(told[:, None]))
        lane = news.lane[rows[row]]
        self._heard[lane, roof], self._then_pu[lane, roof] = told[row], view.v_pu[lane]
        self._left_s[lane, roof], self._doubted_s[lane, roof] = _LIFE_S, 0

        self._left_s[at] -= TICK_S
        fresh = self._left_s[at] > 0
        moved = fresh & (abs(view.v_pu[at, None] - self._then_pu[at]) > _MOVED_PU)
        self._doubted_s[at] += TICK_S * moved
        self.asking[at] = moved.any(axis=1)
        trusted = fresh & (self._doubted_s[at] < SILENCE_S) & (view.silent_s[at, None] < SILENCE_S)
        sun = np.full_like(self._heard, np.nan)
        sun[at] = np.where(self._itself[at], own_sun[at, None], np.where(trusted, self._heard[at], np.nan))
        return sun

    def own_sun(self, view: View) -> Array:
        """What it could feed in now, as a share of its rating when it was commissioned."""
        return np.where(view.member, view.reach.absorb_limit_kw / self._full_kw, np.nan)
