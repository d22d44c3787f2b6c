"""What a battery would take and give, but for the rising cap on its power after a trip. Its lag counts from there."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.units import TICK_S, Array

_WAYS = np.array([-1, 1], np.float32)  # taking and giving


class UncappedFlow(RowState):
    """An output that falls is under no cap. Any other may be, so the commands say what lies behind it."""

    def __init__(self, settings: Array) -> None:
        self._flow_kw = np.stack([settings["kw"]] * len(_WAYS), axis=1)
        self._read_kw = np.zeros(len(settings), np.float32)

    def step(self, measured: Array, at: Array, lag_s: Array, longest_lag_s: Array) -> Array:
        """For the rows `at`, with a column for each way."""
        read_kw, flow_kw = measured["p_kw"][at], self._flow_kw[at]
        shown_kw, gap_kw = read_kw[:, None] * _WAYS, measured["cmd_kw"][at, None] * _WAYS - flow_kw
        lag_s = np.maximum(np.where(gap_kw > 0, lag_s[:, None], longest_lag_s[:, None]), 1e-3)
        may_be_capped = (abs(read_kw) >= abs(self._read_kw[at]))[:, None] & (shown_kw > 0)
        flow_kw = np.where(may_be_capped, np.maximum(flow_kw - gap_kw * np.expm1(-TICK_S / lag_s), shown_kw), shown_kw)
        self._flow_kw[at], self._read_kw[at] = flow_kw, read_kw
        return flow_kw
