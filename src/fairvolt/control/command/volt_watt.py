"""A command ends an inverter's own volt-watt curve. So where `most_spill` allows less, the controller follows it."""

import numpy as np

from fairvolt.control.batch.rows import RowState
from fairvolt.units import TICK_S, Array

_UNCAPPED = 0.9999  # a cap that is left to decay would never quite end


class VoltWatt(RowState):
    def __init__(self, settings: Array) -> None:
        response_s = settings["volt_watt_response_s"]
        self._follows = (response_s > 0) & settings["has_own_curve"]
        self._response_share = 1 - 0.1 ** (TICK_S / np.maximum(response_s, TICK_S))
        first_pu, first_share = settings["volt_watt"][:, 0].T
        self._from_pu = first_pu * (first_share == 1)
        self._power_share = np.full(len(settings), np.nan, np.float32)  # of its kw, once it has measured

    def floor_kw(self, settings: Array, measured: Array, scale: Array, is_member: Array) -> Array:
        """For each row, the curtailment that its curve asks for, as a command would put it."""
        floor_kw = np.zeros(len(scale), np.float32)
        if not self._follows.any():
            return floor_kw
        is_at_rest = (measured["v_pu"] <= self._from_pu) & (self._power_share >= _UNCAPPED)
        if len(rows := np.flatnonzero(self._follows & is_member & ~is_at_rest & np.isfinite(measured["v_pu"]))):
            wanted, last = _shares_at(settings["volt_watt"][rows], measured["v_pu"][rows]), self._power_share[rows]
            share = np.where(np.isnan(last), wanted, last + self._response_share[rows] * (wanted - last))
            self._power_share[rows] = share
            capped_kw = share * settings["kw"][rows] * scale[rows] - measured["sun_kw"][rows]
            floor_kw[rows] = np.fmin(capped_kw, 0) * (share < _UNCAPPED)
        return floor_kw


def _shares_at(points: Array, v_pu: Array) -> Array:
    pu, share = points[..., 0], points[..., 1]
    passed = (v_pu[:, None] - pu[:, :-1]) / np.maximum(np.diff(pu), 1e-9)
    return share[:, 0] + (passed.clip(0, 1) * np.diff(share)).sum(axis=1)
