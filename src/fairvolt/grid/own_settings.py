"""The volt-var and volt-watt curves that an inverter follows while neither a command nor a standby curve governs it."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.compiled import Doubles, Flags, Floats, Indices, array_of, clip, compiled, kernel
from fairvolt.grid.motion import Motion
from fairvolt.grid.terminals import SetPoints
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.own_curves import Points
from fairvolt.units import SOLAR, TICK_S, Array

_PointTable = Annotated[Array, array_of(np.float64, 3)]  # by curve and point: pu, and a share
_UNCAPPED = 0.9999  # a cap that is left to decay would never quite end


class Aims(NamedTuple):
    """Of each inverter that is on its own settings."""

    kva_share: Doubles  # the vars that its curve asks for
    response_share: Doubles  # how much of its way there the output is to go in a tick


class _Curves(NamedTuple):
    volt_var: _PointTable
    volt_watt: _PointTable
    curve: Indices  # this and the rest are for each device
    roof_kw: Doubles
    watt_response_share: Doubles
    power_share: Doubles  # the cap of volt-watt, as far as it has come


class OwnSettings:
    """Like a standby curve they move the set-point, so the record and a controller that takes over see what they do."""

    def __init__(self, scenario: Scenario) -> None:
        devices, curves, own = scenario.devices, scenario.curves, scenario.own_curve
        self.has_curve = own > 0
        self.any_has_curve = bool(self.has_curve.any())
        responses_s = np.array([(each.var_response_s, each.watt_response_s) for each in curves])
        var_share, watt_share = (1 - 0.1 ** (TICK_S / responses_s[own])).T.copy()
        self.aims = Aims(np.zeros(len(devices)), var_share)
        self._curves = _Curves(
            _table([each.volt_var or ((1.0, 0.0),) for each in curves]),
            _table([each.volt_watt or ((1.0, 1.0),) for each in curves]),
            own.astype(np.intp),
            np.where(devices.kind == SOLAR, devices.kw, 0.0),
            watt_share,
            np.ones(len(devices)),
        )

    @property
    def motion(self) -> Motion:
        return {"power_share": self._curves.power_share}

    def step(self, held: SetPoints, tick: int, v_pu: Array, sun_kw: Array, scale: Array, energized: Array) -> None:
        """After `Terminals.expire`. It moves the kW, and leaves the vars to `Standby`."""
        if self.any_has_curve:
            _follow(self._curves, self.aims, held, tick, v_pu, sun_kw, scale, energized)

    def carry_over(self, earlier: "OwnSettings") -> None:
        """From a fleet that had fewer devices at the end."""
        self._curves.power_share[: len(earlier.has_curve)] = earlier._curves.power_share


def _table(curves: list[Points]) -> Array:
    """Shorter curves repeat their last point."""
    longest = max(map(len, curves))
    return np.array([[*points, *[points[-1]] * (longest - len(points))] for points in curves])


@kernel
def _follow(
    own: _Curves,
    aims: Aims,
    held: SetPoints,
    tick: int,
    v_pu: Floats,
    sun_kw: Floats,
    scale: Floats,
    energized: Flags,
) -> None:
    for row in range(len(scale)):
        # As in OpenDER, its cap follows the voltage under a command too, so it does not begin afresh when that ends.
        wanted_share = _share_at(own.volt_watt, own.curve[row], v_pu[row])
        own.power_share[row] += own.watt_response_share[row] * (wanted_share - own.power_share[row])
        if not held.on_own_settings[row]:
            continue
        aims.kva_share[row] = _share_at(own.volt_var, own.curve[row], v_pu[row])
        is_capped = energized[row] and own.power_share[row] < _UNCAPPED
        wanted_kw = min(own.power_share[row] * own.roof_kw[row] * scale[row] - sun_kw[row], 0.0) * is_capped
        held_kw, step = held.set_point[0, row], held.ramp_step[row]
        held.set_point[0, row] = clip(wanted_kw, held_kw - step, held_kw + step) if np.isfinite(held_kw) else 0.0
        if held.set_point[0, row] != held_kw:
            held.echoed_since_tick[row] = tick


@compiled
def _share_at(table: Array, curve: int, v_pu: float) -> float:
    share = table[curve, 0, 1]
    for point in range(1, table.shape[1]):
        from_pu, to_pu = table[curve, point - 1, 0], table[curve, point, 0]
        if v_pu > from_pu and to_pu > from_pu:
            share += (table[curve, point, 1] - share) * min((v_pu - from_pu) / (to_pu - from_pu), 1.0)
    return share
