"""The limits that every command passes through, whatever the rule wants."""

import numpy as np

from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, Array

QUICK_LAG_S = 0.4
MOST_LAG_ERROR = 100  # how many times longer than recorded a lag may be

_NEAR_ENOUGH_KW = 1e-4
_HOLD_S = (COMMAND_LIFE_TICKS + 3) * TICK_S
_CHARGE_SLACK_KWH = 1e-5


def stoppable_kw(
    room_kwh: Array, flowing_kw: Array, ramp_kw_s: Array, lag_s: Array, delay_s: Array | float = 0
) -> Array:
    """The most power that fits in `room_kwh` if it is the last command: held until it expires, then ramped down.

    An inverter's lag also delivers `flowing_kw * lag_s` that was commanded earlier.
    """
    room_kws = np.maximum((room_kwh - _CHARGE_SLACK_KWH) * 3600 - np.maximum(flowing_kw, 0) * (lag_s + TICK_S), 0)
    held_kw = ramp_kw_s.astype(np.float64) * (_HOLD_S + delay_s)
    return np.sqrt(held_kw**2 + 2 * room_kws * ramp_kw_s) - held_kw


def hurried(
    wanted: Array, actual: Array, ramp_kw_s: Array, lag_s: Array, quick_s: Array | float = QUICK_LAG_S
) -> Array:
    """A command past what is wanted, so that a slow inverter follows as a quick one would, without overshooting."""
    short = wanted - actual
    size = np.maximum(abs(short) - _NEAR_ENOUGH_KW, 0)
    return wanted + np.sign(short) * np.minimum(size * (lag_s / quick_s - 1), np.sqrt(size * ramp_kw_s * lag_s))


def ramped(wanted: Array, in_force: Array, step: Array) -> Array:
    return np.minimum(np.maximum(wanted, in_force - step), in_force + step)


def resumed(
    wanted: Array, in_force: Array, actual: Array, step: Array, on_curve: Array | bool = False
) -> tuple[Array, Array]:
    """A start's first command, within a step of both the set-point and the actual output, and whether there is one.

    It must lie between what is wanted and what expiry would do, since only those two are known to be safe.
    But a set-point that is `on_curve` may never expire, and any vars between it and the output are as safe as it is.
    """
    wanted = np.where(on_curve, ramped(wanted, actual, step), wanted)
    expired = ramped(np.zeros_like(wanted), in_force, step)
    low = np.maximum(np.maximum(in_force, actual) - step, np.minimum(wanted, expired))
    high = np.minimum(np.minimum(in_force, actual) + step, np.maximum(wanted, expired))
    return np.minimum(np.maximum(wanted, low), high), low <= high
