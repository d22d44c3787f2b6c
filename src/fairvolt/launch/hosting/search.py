"""The first size at which a limit is passed: sizes double until one fails, and then the gap is halved."""

from collections.abc import Callable
from dataclasses import dataclass

from fairvolt.launch.hosting.trial import Limit, Trial

RUNGS = (0, 1 / 8, 1 / 4, 1 / 2, 1, 2, 4, 8)  # as multiples of the feeder's load
RESOLUTION = 0.03  # of the answer
_FINEST = 1 / 400  # of the feeder's load


@dataclass(frozen=True)
class Capacity:
    trial: Trial | None  # the largest that is within the limits; None if no size is
    binds: Limit | None  # in the next larger trial; None if even the largest size is within the limits
    from_kw: float = 0.0  # above 0 if the smaller sizes that were tried fail


def search(try_size: Callable[[float], Trial], passed: Callable[[Trial], Limit | None], load_kw: float) -> Capacity:
    good: Trial | None = None
    from_kw = 0.0
    for rung in RUNGS:
        trial = try_size(rung * load_kw)
        if not passed(trial):
            good, from_kw = trial, from_kw if good else trial.added_kw
        elif good:
            break
    else:
        return Capacity(good, None if good else passed(try_size(0)), from_kw)
    bad = trial
    while bad.added_kw - good.added_kw > max(RESOLUTION * good.added_kw, _FINEST * load_kw):
        trial = try_size((good.added_kw + bad.added_kw) / 2)
        good, bad = (good, trial) if passed(trial) else (trial, bad)
    return Capacity(good, passed(bad), from_kw)
