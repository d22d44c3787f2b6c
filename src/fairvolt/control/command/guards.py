"""The limits that every command passes through, whatever the rule wants."""

from typing import Any

import numpy as np

from fairvolt.compiled import clip, inlined, maximum, minimum, where
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S

QUICK_LAG_S = 0.4
MOST_LAG_ERROR = 100  # how many times longer than recorded a lag may be

_NEAR_ENOUGH_KW = 1e-4
_HOLD_S = (COMMAND_LIFE_TICKS + 3) * TICK_S
_CHARGE_SLACK_KWH = 1e-5


@inlined
def stoppable_kw(room_kwh: Any, flowing_kw: Any, ramp_kw_s: Any, lag_s: Any, delay_s: Any = 0) -> Any:
    """The most power that fits in `room_kwh` if it is the last command: held until it expires, then ramped down.

    An inverter's lag also delivers `flowing_kw * lag_s` that was commanded earlier.
    """
    room_kws = maximum((room_kwh - _CHARGE_SLACK_KWH) * 3600 - maximum(flowing_kw, 0) * (lag_s + TICK_S), 0)
    held_kw = np.float64(ramp_kw_s) * (_HOLD_S + delay_s)
    return np.sqrt(held_kw**2 + 2 * room_kws * ramp_kw_s) - held_kw


@inlined
def hurried(wanted: Any, actual: Any, ramp_kw_s: Any, lag_s: Any, quick_s: Any = QUICK_LAG_S) -> Any:
    """A command past what is wanted, so that a slow inverter follows as a quick one would, without overshooting."""
    short = wanted - actual
    size = maximum(abs(short) - _NEAR_ENOUGH_KW, 0)
    past = minimum(size * (lag_s / quick_s - 1), np.sqrt(size * ramp_kw_s * lag_s))
    return wanted + where(short < 0, -past, past)


@inlined
def ramped(wanted: Any, in_force: Any, step: Any) -> Any:
    return clip(wanted, in_force - step, in_force + step)


@inlined
def expiring(in_force: Any, step: Any) -> Any:
    """Where the next tick takes a set-point that has expired."""
    return clip(0, in_force - step, in_force + step)


@inlined
def eased(wanted: Any, in_force: Any, actual: Any, step: Any) -> Any:
    """From what is wanted back toward the set-point, as far as it takes to be within a step of the output."""
    return clip(ramped(wanted, actual, step), minimum(wanted, in_force), maximum(wanted, in_force))


@inlined
def resumed(wanted: Any, in_force: Any, actual: Any, step: Any, on_curve: Any = False) -> tuple[Any, Any]:
    """A start's first command, within a step of both the set-point and the actual output, and whether there is one.

    It must lie between what is wanted and what expiry would do, since only those two are known to be safe.
    But a set-point that is `on_curve` may never expire, and any vars between it and the output are as safe as it is.
    """
    wanted, expired = where(on_curve, ramped(wanted, actual, step), wanted), expiring(in_force, step)
    low = maximum(maximum(in_force, actual) - step, minimum(wanted, expired))
    high = minimum(minimum(in_force, actual) + step, maximum(wanted, expired))
    return clip(wanted, low, high), low <= high
