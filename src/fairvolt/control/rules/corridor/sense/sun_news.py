"""A battery has no panels, so the roofs around it tell it their sun.

A cloud can cover one roof alone, so a roof speaks for no other.
"""

from math import nan
from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Flag, cells, clip, fmax, inlined, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.frame import Said
from fairvolt.control.rules.corridor.sense.raises import FIRST_PERMILLE
from fairvolt.control.settings import NOBODY, TELLING_ROOFS
from fairvolt.control.view import LaneView
from fairvolt.units import SOLAR, TICK_S, Array

_LIFE_S = 16.0  # over the longest heartbeat
_MOVED_PU = 0.004

_ByRoof = Annotated[Any, cells(np.float32, TELLING_ROOFS)]


class SunNews(LaneState):
    voided_by = ("next_phase_roofs",)

    wanted: Flag
    asking: Flag  # its voltage has moved since, and perhaps the sun
    _roofs: Annotated[Any, cells(np.uint32, TELLING_ROOFS, together=True)]
    _itself: Annotated[Any, cells(bool, TELLING_ROOFS)]
    _full_kw: F32
    _heard: _ByRoof
    _added: _ByRoof  # to its commissioned vars, as a share of them
    _then_pu: _ByRoof
    _doubted_s: _ByRoof
    _left_s: _ByRoof

    def start(self, lanes: Lanes) -> None:
        settings = lanes.settings
        self._roofs = roofs = np.where(lanes.own[:, None], settings["next_phase_roofs"], NOBODY)
        self._itself = itself = roofs == settings["id"][:, None]
        self.wanted = (roofs != NOBODY).any(axis=1)
        self._full_kw = np.where((settings["kind"] == SOLAR) & (settings["kw"] > 0), settings["kw"], nan)
        self._heard, self._left_s = nan, _LIFE_S * ((roofs != NOBODY) & ~itself)
        self.roofs_sun = np.full((len(roofs), 2 * TELLING_ROOFS), nan, np.float32)  # see `Decision.sun`

    @inlined
    def hear(self, said: Said, view: LaneView) -> None:
        if self.wanted and not np.isnan(said.sun):
            for roof in range(TELLING_ROOFS):
                if self._roofs[roof] == said.sender:
                    self._heard[roof], self._then_pu[roof] = said.sun, view.v_pu
                    self._left_s[roof], self._doubted_s[roof] = _LIFE_S, 0.0
                    if said.rating_permille > 0:
                        self._added[roof] = said.rating_permille / FIRST_PERMILLE - 1

    @inlined
    def step(self, view: LaneView, roofs_sun: Array) -> None:
        """Fills its row with the sun that each roof last told, or NaN if that may have changed."""
        self.asking = False
        for roof in range(TELLING_ROOFS):
            self._left_s[roof] -= TICK_S
            fresh = self._left_s[roof] > 0
            if fresh and abs(view.v_pu - self._then_pu[roof]) > _MOVED_PU:
                self._doubted_s[roof], self.asking = np.float64(self._doubted_s[roof]) + TICK_S, True
            trusted = fresh & (self._doubted_s[roof] < SILENCE_S) & (view.silent_s < SILENCE_S)
            told = where(trusted, self._heard[roof], nan)
            roofs_sun[self.row, roof] = where(self._itself[roof], self.own_sun(view), told)
            # A cut may have ended unheard.
            roofs_sun[self.row, TELLING_ROOFS + roof] = self._added[roof] * (trusted | (self._added[roof] > 0))

    @inlined
    def own_sun(self, view: LaneView) -> float:
        """What it could feed in now, as a share of its rating when it was commissioned."""
        idle_kw = clip(fmax(view.sun, 0), 0, 1) * view.scale * self._full_kw  # an order leaves it no reach
        return where(view.member, where(view.idle, idle_kw, view.reach.absorb_limit_kw) / self._full_kw, nan)
