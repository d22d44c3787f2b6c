"""What a user may set, as in `corridor:guard_pu=0.008`. One set serves all zones."""

from dataclasses import dataclass
from math import inf

from fairvolt.control.custom.options import require_within


@dataclass(frozen=True)
class Options:
    guard_pu: float = 0.012  # headroom is spent this far inside the limit: more than any step that is not a shock
    guard_per_swing: float = 0.6  # the most ratio that the guard may cost
    raise_gain: float = 1.6  # a shortfall counts this many times, in case the swing is overrated
    release_share: float = 0.45  # of the slack, so that a swing of half the truth cannot make the zone ring
    period_s: float = 5.0  # between two knots, in a zone of usual width. Each knot costs a flood
    most_recharge: float = 0.5  # the ratio that may be spent on returning the batteries
    # What is left of the high guard in calm, full sun. At 0.004 it saved a quarter of a day's kvarh. It is off
    # because a small rise of the source then puts customers out for seconds. Set it where the source is steady.
    # See journal/decisions/wear.md.
    sunny_guard_pu: float = inf

    def __post_init__(self) -> None:
        require_within(self, 0.002, 0.03, "guard_pu")
        require_within(self, 0.05, 1, "guard_per_swing", "release_share")
        require_within(self, 1, 3, "raise_gain")
        require_within(self, 2, 20, "period_s")
        require_within(self, 0, 1, "most_recharge")
        if self.sunny_guard_pu != inf:
            require_within(self, 0.002, 0.03, "sunny_guard_pu")
