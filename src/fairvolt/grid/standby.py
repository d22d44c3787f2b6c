"""The volt-var curve that an inverter follows by itself while no command is in force."""

from functools import cache
from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.compiled import Doubles, Flags, Floats, Indices, array_of, clip, compiled, kernel
from fairvolt.grid import hardware
from fairvolt.grid.motion import Motion
from fairvolt.grid.own_settings import Aims
from fairvolt.grid.terminals import SetPoints, Terminals
from fairvolt.scenario.model import Scenario
from fairvolt.signals import CURVE, CURVE_STEP_PU
from fairvolt.units import KVAR_SHARE, TICK_S, Array

_Curves = Annotated[Array, array_of(CURVE)]


class _Followers(NamedTuple):
    kva: Doubles
    ramp_step: Doubles
    lag_share: Doubles
    standby_ticks: Indices
    was_on_own: Flags
    lagged_kvar: Doubles  # where its set-points so far take the output


class Standby:
    """It moves the kvar set-point within the ramp limit, so the record and a returning controller see what it does.

    Every array has a device on its last axis.
    """

    def __init__(self, scenario: Scenario) -> None:
        devices, count = scenario.devices, len(scenario.devices)
        lag_share = -np.expm1(-TICK_S / np.maximum(hardware.lag_s(scenario), 1e-9))
        ratings = devices.kva.astype(float), devices.ramp_kw_s * TICK_S, lag_share
        self._followers = _Followers(*ratings, np.zeros(count, np.intp), np.zeros(count, bool), np.zeros(count))
        mode_change_s = scenario.inverters.mode_change_s
        self._pace = 0.9 * TICK_S / mode_change_s if mode_change_s else np.inf  # of a change of mode
        self._seen_pu = np.ones(count, np.float32)

    @property
    def motion(self) -> Motion:
        own = self._followers
        state = {name: getattr(own, name) for name in ("standby_ticks", "was_on_own", "lagged_kvar")}
        return state | {"seen_pu": self._seen_pu}

    @property
    def seen_pu(self) -> Array:
        return self._seen_pu

    def see(self, v_pu: Array) -> None:
        self._seen_pu = v_pu

    def step(self, terminals: Terminals, own_aims: Aims, scale: Array, energized: Array) -> None:
        """After `OwnSettings.step`."""
        inputs = terminals.curve.view(CURVE), scale, terminals.committed.scale, energized, self._seen_pu
        _follow(self._followers, terminals.held, own_aims, *inputs, _response_shares(), self._pace)


@cache
def _response_shares() -> Array:
    """For each `response_ticks`, how much of its way the output is to go in a tick."""
    return 1 - 0.1 ** (1 / np.maximum(np.arange(2**16), 1))


@kernel
def _follow(
    own: _Followers,
    held: SetPoints,
    own_aims: Aims,
    curves: _Curves,
    scale: Floats,
    committed_scale: Floats,
    energized: Flags,
    v_pu: Floats,
    response_shares: Doubles,
    pace: float,
) -> None:
    any_on_standby = False
    for row in range(len(scale)):
        same_curve, own.was_on_own[row] = own.was_on_own[row] == held.on_own_settings[row], held.on_own_settings[row]
        own.standby_ticks[row] = (own.standby_ticks[row] * same_curve + 1) * held.on_standby[row]
        any_on_standby |= held.on_standby[row]
    for row in range(len(scale) if any_on_standby else 0):
        if not held.on_standby[row]:
            continue
        kva = own.kva[row] * min(committed_scale[row], scale[row])  # a derate that waits for the disk counts already
        most_kvar, lag_share = KVAR_SHARE * own.kva[row] * scale[row], own.lag_share[row]
        held_kvar = clip(_or_zero(np.float64(held.set_point[1, row])), -most_kvar, most_kvar)
        lagged = held_kvar if own.standby_ticks[row] == 1 else clip(own.lagged_kvar[row], -most_kvar, most_kvar)
        if held.on_own_settings[row]:
            kva_share, response_share = own_aims.kva_share[row], own_aims.response_share[row]
        else:
            curve, over_pu = curves[row], np.float64(v_pu[row] - 1.0)
            kva_share = _share_of_kva(curve, 0, -over_pu) - _share_of_kva(curve, 1, over_pu)
            response_share = response_shares[curve["response_ticks"]]
        move_kvar = min(response_share, lag_share) * (kva_share * kva - lagged)
        if own.standby_ticks[row] * pace <= 1:  # as in OpenDER, a change of mode is a straight ramp
            move_kvar = clip(move_kvar, -pace * most_kvar, pace * most_kvar)
        # The response time is that of the output, so the set-point leads by the inverter's own lag.
        aim = (lagged + move_kvar / lag_share) * energized[row]
        kvar = clip(aim, held_kvar - own.ramp_step[row], held_kvar + own.ramp_step[row])
        kvar *= abs(kvar) > 1e-6 * kva  # or it would never be neutral
        own.lagged_kvar[row] = lagged + lag_share * (kvar - lagged)
        held.set_point[1, row] = kvar


@compiled
def _share_of_kva(curve: Any, side: int, away_pu: float) -> float:
    used = (away_pu / CURVE_STEP_PU - curve["dead_band"][side]) / max(curve["slope"][side], 1)
    return clip(_or_zero(used), 0.0, 1.0) * curve["percent"][side] / 100


@compiled
def _or_zero(value: float) -> float:
    return 0.0 if np.isnan(value) else value
