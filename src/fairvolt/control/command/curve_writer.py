"""Gives each inverter its standby curve. That lives in flash, so it is sent only while the inverter shows another."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import Flags, array_of, kernel, tiles, width
from fairvolt.control.batch.rows import RowState
from fairvolt.control.sensing.measured import Measured
from fairvolt.signals import CURVE, CURVE_STEP_PU, ON_STANDBY, TAKES_NO_CURVE, Action, carried_curves, curve_digest
from fairvolt.units import SENSOR, TICKS_PER_S, Array

_FIRST_WAIT_TICKS, _LONGEST_WAIT_TICKS = 5, 600  # for the echo
_FULL_STEP = 0.9  # of the ramp limit


class CurveWriter(RowState):
    def __init__(self, settings: Array, has_curves: bool) -> None:
        """Without `has_curves`, it takes off any curve that it finds."""
        self._curve = packed_curves(settings) * has_curves
        self._digest, self._is_inverter = curve_digest(self._curve), settings["kind"] < SENSOR
        self._ramp_step = _FULL_STEP * settings["ramp_kw_s"] / TICKS_PER_S
        self._waited_ticks, self._patience_ticks = np.zeros((2, len(settings)), np.int32)

    def step(
        self,
        commands: Array,
        measured: Array,
        seen: Measured,
        may_write: Array,
        idle: Array | None = None,
        urgent: Array | None = None,
    ) -> None:
        """In place. A curve takes the place of one tick's set-point, unless that is neutral. `idle` rows get none."""
        curve = self._curve if idle is None else self._curve * (idle == 0)
        digest = self._digest if idle is None else curve_digest(curve)
        differs = np.empty(len(digest), bool)
        if not _compare(seen, digest, self._is_inverter, self._patience_ticks, differs):
            return
        if not len(rows := np.flatnonzero(differs & may_write)):
            return
        self._waited_ticks[rows] += 1
        at = commands["device"].searchsorted(measured["device"][rows])
        # A set-point that ramps at its limit never makes up for that tick, but a pause is `urgent`.
        step = np.maximum(*(abs(commands[each][at] - measured[f"cmd_{each}"][rows]) for each in ("kw", "kvar")))
        has_time = ~(step > self._ramp_step[rows]) | (urgent is not None and urgent[rows] & (curve[rows] == 0))
        # Storing one ends the inverter's own volt-watt, so a command must first have taken that curtailment over.
        has_time &= (measured["position"][rows] < ON_STANDBY) | (measured["cmd_kw"][rows] >= 0) | (curve[rows] == 0)
        due = (self._waited_ticks[rows] >= self._patience_ticks[rows]) & has_time
        rows, at = rows[due], at[due]
        self._waited_ticks[rows] = 0
        self._patience_ticks[rows] = np.clip(2 * self._patience_ticks[rows], _FIRST_WAIT_TICKS, _LONGEST_WAIT_TICKS)
        neutral = (commands["kw"][at] == 0) & (commands["kvar"][at] == 0)
        commands["action"][at] = np.where(neutral, Action.CURVE_AND_NEUTRAL, Action.CURVE)
        carried_curves(commands)[at] = curve[rows]


@kernel
def _compare(
    seen: Measured,
    digest: Annotated[Array, array_of(np.uint16)],
    is_inverter: Flags,
    patience_ticks: Annotated[Array, array_of(np.int32)],
    differs: Flags,
) -> bool:
    """Whether any inverter shows another curve than its own."""
    any_differs = False
    for tile in range(tiles(seen)):
        for i in range(width(seen, tile)):
            row, shown = seen[tile, i].row, seen[tile, i].shown_curve()
            differs[row] = (shown != digest[row]) & (shown != TAKES_NO_CURVE) & is_inverter[row]
            patience_ticks[row] *= differs[row]
            any_differs |= differs[row]
    return any_differs


def packed_curves(settings: Array) -> Array:
    curves = np.zeros(len(settings), CURVE)
    curves["dead_band"] = np.rint(settings["curve_dead_band_pu"] / CURVE_STEP_PU)
    curves["slope"] = np.rint(settings["curve_slope_pu"] / CURVE_STEP_PU)
    curves["percent"] = np.rint(settings["curve_kva_share"] * 100)
    curves["response_ticks"] = np.rint(settings["curve_response_s"] * TICKS_PER_S)
    return curves.view(np.uint64)
