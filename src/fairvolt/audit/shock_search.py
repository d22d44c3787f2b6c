"""The search of each bus's last 10 s for a shock. It is compiled, and loaded only by a run that may have one."""

import numpy as np

from fairvolt.compiled import allocating
from fairvolt.units import Array


@allocating
def find_shocks(
    history_pu: Array, buses: Array, first_tick: int, ticks: int, window: int, shock_pu: float, measured_from: Array
) -> Array:
    """(ticks, buses): whether each has a shock. `history_pu` is a ring of ticks; `measured_from` is kept up."""
    kept, shocked = len(history_pu), np.zeros((ticks, len(buses)), np.bool_)
    oldest = first_tick - window
    series = np.empty(window + ticks, np.float32)
    for column, bus in enumerate(buses):
        start = max(measured_from[bus] + 1 - oldest, 0)
        slot, least, most = (oldest + start) % kept, np.inf, -np.inf
        for now in range(start, window + ticks):
            series[now] = v_pu = history_pu[slot, bus]
            slot = slot + 1 if slot + 1 < kept else 0
            # The extremes may lie too far back, so they only say when a search is needless.
            if now >= window and max(v_pu - least, most - v_pu) > shock_pu and v_pu != series[now - 1]:
                least, most = np.inf, -np.inf
                for then in range(now - 1, max(now - window, start) - 1, -1):
                    if abs(series[then] - v_pu) > shock_pu:
                        shocked[now - window, column], measured_from[bus], start = True, oldest + then, then + 1
                        break
                    least, most = min(least, series[then]), max(most, series[then])
            least, most = min(least, v_pu), max(most, v_pu)
    return shocked
