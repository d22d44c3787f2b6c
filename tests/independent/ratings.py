"""Lines and transformers: which ones control overloads, and which devices they hold back."""

import numpy as np

from .recording import ticks_since
from .world import ticks

OVERLOAD_S, STRIDE_S = 150, 5
FULL, ABOVE_NO_CONTROL = 101, 2  # percent of an element's normal rating


def overloads_s(s):
    """By element, its longest overload. One with a meter must be relieved whatever fills it."""
    rows = range(0, len(s.tick), ticks(STRIDE_S))
    names, loading = s.wires.loading(rows, s.p_kw, s.q_kvar)
    _, uncontrolled = s.wires.loading(rows, s.neutral_kw, np.zeros_like(s.q_kvar))
    is_metered = np.isin(names, s.world.devices.get("meters", []))
    is_over = (loading > FULL) & (is_metered | (loading > uncontrolled + ABOVE_NO_CONTROL))
    return dict(zip(names, STRIDE_S * ticks_since(~is_over).max(axis=0), strict=True))


def judge_overloads(s, verdicts):
    """Returns how long they lasted."""
    lasted_s = overloads_s(s)
    for name, its_s in lasted_s.items():
        verdicts.expect("harm", "no overload lasts", its_s < OVERLOAD_S, f"{name} for {its_s} s")
    return np.array([*lasted_s.values()])
