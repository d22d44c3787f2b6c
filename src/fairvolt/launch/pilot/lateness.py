"""Whether the rig kept real time. Agents do not wait for a late plant, so a busy machine can break a promise."""

import numpy as np

from fairvolt.units import TICK_S, Array

_LONGEST_LAG_S = 0.5
_MOST_LATE_SHARE = 0.05


def fell_behind(lag_s: Array, skipped_share: float) -> str:
    """How, or nothing. `lag_s` is the plant's in each tick; `skipped_share` is of the ticks of the worst agent."""
    late_share = float(np.mean(lag_s > TICK_S))
    findings = (
        (lag_s.max() > _LONGEST_LAG_S, f"the plant was up to {lag_s.max():.1f} s behind the clock"),
        (late_share > _MOST_LATE_SHARE, f"{late_share:.0%} of the plant's ticks were late"),
        (skipped_share > _MOST_LATE_SHARE, f"an agent skipped {skipped_share:.0%} of its ticks"),
    )
    return ", and ".join(text for found, text in findings if found)
