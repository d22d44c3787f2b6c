"""A neutral command would hold an inverter's vars at 0 over its own curves. So an idle controller sends none."""

import numpy as np

from fairvolt.control.inverter.device import Standing
from fairvolt.control.orders.in_force import NO_CURVE
from fairvolt.signals import ON_STANDBY, TAKES_NO_CURVE, Action
from fairvolt.units import Array


def is_on_own_settings(measured: Array, settings: Array) -> Array:
    return _has_only_own_curve(measured, settings) & (measured["position"] >= ON_STANDBY)


def may_let_go(commands: Array, measured: Array, settings: Array, standing: Standing) -> Array:
    """Its command has come down to neutral or has lapsed, and no change of its rating needs another."""
    is_neutral = (measured["cmd_kw"] == 0) & (measured["cmd_kvar"] == 0)
    has_ended = _has_only_own_curve(measured, settings) & (is_neutral | (measured["position"] >= ON_STANDBY))
    is_routine = standing.member & (standing.scale >= standing.inverter_scale) & (commands["action"] == Action.SET)
    return has_ended & is_routine


def _has_only_own_curve(measured: Array, settings: Array) -> Array:
    return settings["has_own_curve"] & np.isin(measured["still_ticks"], (NO_CURVE, TAKES_NO_CURVE))
