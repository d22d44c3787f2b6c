"""A battery has no panels, so the roofs around it tell it their sun. A frame has room for that while it has no cap.

A cloud can cover one roof alone, so a roof speaks for no other.
"""

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.reading import HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Heard, Lanes, View
from fairvolt.control.rules.corridor.caps import NO_DATE
from fairvolt.control.selection import which
from fairvolt.control.settings import NOBODY
from fairvolt.units import SOLAR, TICK_S, Array

_STEP, _MOST_SUN = 1e-3, 2.0
_LIFE_S = 16.0  # over the longest heartbeat
_MOVED_PU = 0.004


class SunNews(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings = lanes.settings
        self._roofs = np.where(lanes.own[:, None], settings["next_phase_roofs"], NOBODY)
        self._wanted, self._itself = (self._roofs != NOBODY).any(axis=1), self._roofs == settings["id"][:, None]
        self._full_kw = np.where((settings["kind"] == SOLAR) & (settings["kw"] > 0), settings["kw"], np.nan)
        self._heard = np.full(self._roofs.shape, np.nan, np.float32)
        self._then_pu, self._doubted_s = np.zeros((2, *self._roofs.shape), np.float32)
        self._left_s = np.float32(_LIFE_S) * ((self._roofs != NOBODY) & ~self._itself)
        self.asking = np.zeros(len(settings), bool)  # its voltage has moved since, and perhaps the sun

    def tell(self, view: View, senders: Array, frames: Array) -> None:
        """0 stands for no panels."""
        steps = np.fmax(np.rint(self._own_sun(view, senders).clip(0, _MOST_SUN) / _STEP) + 1, 0)
        frames["caps"][:, HIGH] = np.where(frames["cap_dates"][:, HIGH] == NO_DATE, steps, frames["caps"][:, HIGH])

    def step(self, view: View, heard: Heard) -> Array | None:
        """(lanes, roofs): the sun that each last told, or NaN if that may have changed. None if no lane needs it."""
        if not len(at := which(self._wanted)):
            return None
        steps, dates = heard.frames["caps"][:, HIGH], heard.frames["cap_dates"][:, HIGH]
        told = which(self._wanted[heard.lane] & (dates == NO_DATE) & (steps > 0))
        frame, roof = np.nonzero(self._roofs[heard.lane[told]] == heard.frames["sender"][told, None])
        news = (lane := heard.lane[told[frame]]), roof
        self._heard[news], self._then_pu[news] = (steps[told[frame]] - 1) * np.float32(_STEP), view.v_pu[lane]
        self._left_s[news], self._doubted_s[news] = _LIFE_S, 0

        self._left_s[at] -= TICK_S
        fresh = self._left_s[at] > 0
        moved = fresh & (abs(view.v_pu[at, None] - self._then_pu[at]) > _MOVED_PU)
        self._doubted_s[at] += TICK_S * moved
        self.asking[at] = moved.any(axis=1)
        trusted = fresh & (self._doubted_s[at] < SILENCE_S) & (view.silent_s[at, None] < SILENCE_S)
        sun = np.full_like(self._heard, np.nan)
        sun[at] = np.where(
            self._itself[at], self._own_sun(view, at)[:, None], np.where(trusted, self._heard[at], np.nan)
        )
        return sun

    def _own_sun(self, view: View, at: Array) -> Array:
        """What it could feed in now, as a share of its rating when it was commissioned."""
        return np.where(view.member[at], view.reach.absorb_limit_kw[at] / self._full_kw[at], np.nan)
