"""The first size at which a limit is passed: sizes double until one fails, and then the gap is halved.

A search is a pure function of the trials that are known, and raises `Untried` for the next that it needs. So trials
can run in any order, also ahead of need, and no answer depends on how many ran side by side.
"""

from collections import ChainMap
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

from fairvolt.launch.hosting.limits import LOADING, VOLTAGE, Limit

RUNGS = (0, 1 / 8, 1 / 4, 1 / 2, 1, 2, 4, 8)  # as multiples of the feeder's load
_FURTHER_RUNGS = tuple(2**power for power in range(4, 13))  # while no limit is met
RESOLUTION = 0.05  # of the answer
_FINEST = 1 / 400  # of the feeder's load
_GUESSES = (None, Limit(VOLTAGE, ""))


class Trial(NamedTuple):
    row: int
    case: int
    added_kw: float
    heeds_loading: bool


Known = Mapping[Trial, Any]  # a Limit for a trial that failed


class Untried(Exception):
    def __init__(self, trial: Trial) -> None:
        self.trial = trial


@dataclass(frozen=True)
class Capacity:
    kw: float | None  # the largest size within the limits; None if no size is
    binds: Limit | None  # at the next larger size; None if even the largest is within the limits
    from_kw: float = 0.0  # above 0 if the smaller sizes that were tried fail


@dataclass(frozen=True)
class Search:
    row: int
    cases: int
    load_kw: float
    heeds_loading: bool
    in_every_case: bool  # or else in any one

    def capacity(self, known: Known) -> Capacity:
        def limit_at(added_kw: float) -> Limit | None:
            limits = (self.outcome(known, case, added_kw) for case in range(self.cases))
            if self.in_every_case:
                return next((limit for limit in limits if isinstance(limit, Limit)), None)
            return self.outcome(known, 0, added_kw) if all(isinstance(limit, Limit) for limit in limits) else None

        if self.in_every_case and not self.heeds_loading:
            # The search with loading tries sizes that this one would step over, and may meet another limit there.
            smaller = replace(self, heeds_loading=True).capacity(known)
            if smaller.kw is not None and smaller.binds and smaller.binds.kind != LOADING:
                return smaller
        return _first_limit(limit_at, self.load_kw)

    def outcome(self, known: Known, case: int, added_kw: float) -> Any:
        """A trial that heeds loading serves a search that does not, unless loading ended it."""
        for heeds_loading in (True, False):
            if (trial := Trial(self.row, case, added_kw, heeds_loading)) not in known:
                raise Untried(trial)
            if self.heeds_loading or not (isinstance(known[trial], Limit) and known[trial].kind == LOADING):
                break
        return known[trial]

    def wanted(self, known: Known, guesses: int) -> Iterator[Trial]:
        """The trials that it would need after that many others, whichever way those end."""
        try:
            self.capacity(known)
        except Untried as untried:
            if not guesses:
                yield untried.trial
            for guess in _GUESSES * bool(guesses):
                yield from self.wanted(ChainMap({untried.trial: guess}, known), guesses - 1)  # type: ignore[arg-type]


def _first_limit(limit_at: Callable[[float], Limit | None], load_kw: float) -> Capacity:
    passing: list[float] = []
    for rung in (*RUNGS, *_FURTHER_RUNGS):
        if rung > RUNGS[-1] and not passing:
            return Capacity(None, limit_at(0))
        if not limit_at(bad_kw := rung * load_kw):
            passing.append(bad_kw)
        elif passing:
            break
    else:
        return Capacity(passing[-1], None, passing[0])
    good_kw = passing[-1]
    while bad_kw - good_kw > max(RESOLUTION * good_kw, _FINEST * load_kw):
        middle_kw = (good_kw + bad_kw) / 2
        good_kw, bad_kw = (good_kw, middle_kw) if limit_at(middle_kw) else (middle_kw, bad_kw)
    return Capacity(good_kw, limit_at(bad_kw), passing[0])
