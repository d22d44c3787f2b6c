"""The one set of gains, for every zone. The switches exist so that a benchmark can show what each part buys."""

from dataclasses import dataclass, field

from fairvolt.control.sending import SendingTuning


@dataclass(frozen=True)
class Tuning:
    # Planning
    period_s: tuple[float, float] = (3.0, 5.0)  # in a narrow zone, and in a usual one
    pivot_pu: float = 0.035
    guard_pu: float = 0.005  # headroom is spent this far inside the limit,
    guard_pu_per_s: float = 0.0003  # and this much further for each second that the zone takes to cross
    regulated_guard_pu: float = 0.003
    reserve_guard_pu: float = 0.0025
    trend_share: float = 1.0
    release_share: float = 0.5
    split_release_share: float = 1.5  # in a split group one side's ratio moves its voltage less than a swing
    hold_pu: float = 0.0012  # slack smaller than this is kept
    spare_ratio: float = 0.02
    rescue: bool = True
    # Shocks
    patience_s: float = 6.0
    urgent_extra: float = 0.1
    droop_share: float = 0.5  # of a pressed controller's own push, how much its zone is taken to be doing too
    regulated_droop_share: float = 0.1  # there an overshoot takes the far end out of band
    resets: bool = True
    corroborate: bool = True
    recharge: bool = True
    # Talking
    rank_s_per_ratio: float = 50.0
    sending: SendingTuning = field(default_factory=SendingTuning)
