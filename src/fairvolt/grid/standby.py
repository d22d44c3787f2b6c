"""The volt-var curve that an inverter follows by itself while no command is in force."""

import numpy as np

from fairvolt.grid import hardware
from fairvolt.grid.terminals import Terminals
from fairvolt.scenario.model import Scenario
from fairvolt.signals import CURVE, CURVE_STEP_PU, ON_STANDBY, ON_STANDBY_SINCE_START, curve_digest
from fairvolt.units import KVAR_SHARE, TICK_S, Array


class Standby:
    """It moves the kvar set-point within the ramp limit, so the record and a returning controller see what it does.

    Every array has a device on its last axis.
    """

    def __init__(self, scenario: Scenario) -> None:
        devices, count = scenario.devices, len(scenario.devices)
        self._kva, self._ramp_step = devices.kva.copy(), devices.ramp_kw_s * TICK_S
        self._lag_share = -np.expm1(-TICK_S / np.maximum(hardware.lag_s(scenario), 1e-9))
        self._mode_change_s = scenario.inverters.mode_change_s
        self._seen_pu = np.ones(count, np.float32)
        self._standby_ticks = np.zeros(count, np.int64)
        self._lagged_kvar = np.zeros(count)  # where its set-points so far take the output

    def see(self, v_pu: Array) -> None:
        self._seen_pu = v_pu

    def step(self, terminals: Terminals, energized: Array) -> None:
        """After `Terminals.expire`."""
        self._standby_ticks = (self._standby_ticks + 1) * terminals.on_standby
        if not len(rows := np.flatnonzero(terminals.on_standby)):
            return
        # A cut that waits for the disk counts already.
        kva = self._kva[rows] * np.minimum(terminals.scale[rows], terminals.in_force("scale")[rows])
        most_kvar = KVAR_SHARE * self._kva[rows] * terminals.in_force("scale")[rows]
        curve, held = terminals.curve[rows].view(CURVE), terminals.set_point[1, rows]
        held = np.nan_to_num(held).clip(-most_kvar, most_kvar)
        lagged = np.where(self._standby_ticks[rows] == 1, held, self._lagged_kvar[rows].clip(-most_kvar, most_kvar))
        wanted = _share_of_kva(curve, self._seen_pu[rows]) * kva
        # The response time is that of the output, so the set-point leads by the inverter's own lag.
        aim = lagged + self._move_kvar(rows, curve, wanted - lagged, most_kvar) / self._lag_share[rows]
        kvar = np.clip(aim * energized[rows], held - self._ramp_step[rows], held + self._ramp_step[rows])
        kvar *= abs(kvar) > 1e-6 * kva  # or it would never be neutral
        self._lagged_kvar[rows] = lagged + self._lag_share[rows] * (kvar - lagged)
        terminals.set_point[1, rows] = kvar

    def show(self, terminals: Terminals, measured: Array) -> None:
        """Adds to the measurements which curve each inverter holds, and whether it follows it."""
        measured["position"][terminals.on_standby] = ON_STANDBY
        measured["position"][terminals.on_standby & (terminals.epoch != terminals.set_epoch)] = ON_STANDBY_SINCE_START
        measured["still_ticks"] = curve_digest(terminals.curve) * terminals.takes_curve

    def _move_kvar(self, rows: Array, curve: Array, way_kvar: Array, most_kvar: Array) -> Array:
        """How much of its way the output is to go in this tick."""
        share = np.minimum(1 - 0.1 ** (1 / np.maximum(curve["response_ticks"], 1)), self._lag_share[rows])
        move_kvar = share * way_kvar
        if not self._mode_change_s:
            return move_kvar
        # As in OpenDER, a change of mode is a straight ramp.
        pace = 0.9 * TICK_S / self._mode_change_s
        changing = self._standby_ticks[rows] * pace <= 1
        return np.where(changing, move_kvar.clip(-pace * most_kvar, pace * most_kvar), move_kvar)


def _share_of_kva(curve: Array, v_pu: Array) -> Array:
    away = (v_pu[:, None] - 1.0) * np.array([-1, 1]) / CURVE_STEP_PU
    used = np.nan_to_num((away - curve["dead_band"]) / np.maximum(curve["slope"], 1)).clip(0, 1)
    injected, absorbed = (used * curve["percent"] / 100).T
    return injected - absorbed
