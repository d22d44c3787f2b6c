"""The export limit in force on each controller of a batch.

A zone gets one every few minutes, so a limit changes no setting, and a box neither marks it nor asks about it.
"""

import math
import statistics
from collections.abc import Callable, Collection, Sequence, Set
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.bounds import has_sound_terms
from fairvolt.control.orders.clock_vote import voted_lead_s
from fairvolt.control.orders.limited_roofs import LimitedRoofs, Timetable
from fairvolt.control.orders.order import Order, limits_in
from fairvolt.control.orders.superseding import CLOCK_ERROR_S, displaced, precedence
from fairvolt.control.settings import Fleet
from fairvolt.units import SOLAR, TICKS_PER_S, Array

_ON_ITS_WAY_S = 20.0  # a limit that seems older when it comes casts doubt on the clocks
_POLL_GAP_TICKS = 10 * TICKS_PER_S  # and twice as long each time that a poll has not settled it
_LONGEST_POLL_GAP_TICKS = 600 * TICKS_PER_S


class _Reading(NamedTuple):
    """What a timetable says, until a limit of it begins or lapses."""

    pending: list[Order]  # in force, or may yet be. The highest is first
    in_force: Collection[Order]  # one for each zone. A controller has two while it learns of the one that it is put in
    share: float
    least_share: float
    until_tick: float


class Limits:
    def __init__(self, leapt_ticks: Callable[[Order], int] = lambda limit: 0) -> None:
        self._leapt_ticks = leapt_ticks
        self.depth: Array | None = None  # for each row, as in `signals.COMMAND`; None if all are 0
        self.deepest: Array | None = None  # the same, for the deepest limit that is in force or may yet be
        self._timetables: dict[int, Timetable] = {}  # by device
        self._presumed: dict[int, float] = {}  # by device whose disk may lack a limit: the depth
        self._roofs, self._has_news = LimitedRoofs(), True
        self._readings: dict[Timetable, _Reading] = {}
        self._learned_ticks: dict[Timetable, dict[Order, int]] = {}  # when it learned of each limit
        self._tick, self._leads_s = 0, [0.0]
        self._doubts_clocks, self._polled_tick, self._poll_gap_ticks = False, -math.inf, _POLL_GAP_TICKS

    def __bool__(self) -> bool:
        return bool(self._timetables or self._presumed) or self.depth is not None or self.deepest is not None

    def assign(
        self, device: int, held: frozenset[Fact], zones: tuple[int, ...], presumed_depth: float = 0.0
    ) -> Set[int]:
        """Those of the `held` limits that are for these `zones`. Returns the zones that have any."""
        timetable, limiting_zones = _timetable_of(held, zones)
        if (before := self._timetables.pop(device, frozenset())) != timetable:
            self._roofs.move(device, before, timetable)
        self._has_news |= (before, self._presumed.pop(device, 0.0)) != (timetable, presumed_depth)
        if timetable:
            self._timetables[device] = timetable
        if presumed_depth:
            self._presumed[device] = presumed_depth
        return limiting_zones

    def step(self, tick: int, fleet: Fleet, leads_s: Sequence[float]) -> None:
        """`leads_s` says how far this machine's clock, and then each neighbor's, is ahead of the ticks."""
        if [*leads_s] != self._leads_s or tick < self._tick:
            self.time_anew()
        if abs(leads_s[0] - self._leads_s[0]) >= CLOCK_ERROR_S:  # its neighbors' clocks may have been set too
            self._poll_gap_ticks = _POLL_GAP_TICKS
        self._tick, self._leads_s = tick, [*leads_s]
        if self._has_news or tick % TICKS_PER_S == 0:
            self._find_depths(fleet)

    def needs_clocks(self) -> bool:
        """Whether a box is to poll its neighbors now. Their clocks may have been set since they last told them.

        A poll for each limit would fill the channel, so it takes a sign that some clock is wrong.
        """
        is_outvoted = abs(self._leads_s[0] - statistics.median_low(self._leads_s)) >= CLOCK_ERROR_S
        is_due = self._doubts_clocks or (is_outvoted and self._tick >= self._polled_tick + self._poll_gap_ticks)
        if not (is_due and any(limit.length_ticks or limit.delay_ticks for limit in self.held())):
            return False
        gap_ticks = _POLL_GAP_TICKS if self._doubts_clocks else min(2 * self._poll_gap_ticks, _LONGEST_POLL_GAP_TICKS)
        self._doubts_clocks, self._polled_tick, self._poll_gap_ticks = False, self._tick, gap_ticks
        return True

    def time_anew(self) -> None:
        self._readings = {}

    def lay_out(self, fleet: Fleet) -> None:
        """For a fleet that has other rows."""
        self._has_news = True
        self._find_depths(fleet)

    def timetable(self, device: int) -> Timetable | None:
        return self._timetables.get(device)

    def pending(self, device: int) -> list[Order]:
        """The limits that are in force, or may yet be."""
        return self._reading(self._timetables.get(device, frozenset())).pending

    def held(self) -> set[Order]:
        return set().union(*self._roofs.timetables)

    def share(self, device: int) -> float:
        return self._reading(self._timetables.get(device, frozenset())).share

    def described(self, device: int) -> list[dict[str, Any]]:
        reading = self._reading(timetable := self._timetables.get(device, frozenset()))
        times_s = {limit: self._now_s(limit, timetable) for limit in reading.pending}
        return [
            limit.described()
            | {"left_s": limit.until_s and round(limit.until_s - now_s, 1), "binds": limit in reading.in_force}
            | ({} if limit.has_begun(now_s) else {"in_s": round(limit.begins_s - now_s, 1)})
            for limit, now_s in times_s.items()
        ]

    def _find_depths(self, fleet: Fleet) -> None:
        if self._has_news:
            timetables, self._has_news = self._roofs.timetables, False
            self._readings = {each: self._readings[each] for each in timetables & self._readings.keys()}
            self._note_learned(timetables)
        depth, deepest = self._roofs.depths(fleet, self._shares)
        if self._presumed:
            rows = fleet.settings["id"].searchsorted(np.array([*self._presumed], np.uint32))
            depth[rows] = np.maximum(depth[rows], [*self._presumed.values()]) * (fleet.settings["kind"][rows] == SOLAR)
        self.depth, self.deepest = (each if each.any() else None for each in (depth, deepest))

    def _shares(self, timetable: Timetable) -> tuple[float, float]:
        return (reading := self._reading(timetable)).share, reading.least_share

    def _note_learned(self, timetables: Set[Timetable]) -> None:
        known, new = dict[Order, int](), timetables - self._learned_ticks.keys()
        for ticks in self._learned_ticks.values() if new else ():
            known |= ticks
        self._learned_ticks = {
            each: self._learned_ticks.get(each) or {limit: known.get(limit, self._tick) for limit in each}
            for each in timetables
        }
        self._doubts_clocks |= any(map(self._is_untimely, set().union(*new).difference(known)))

    def _is_untimely(self, news: Order) -> bool:
        lead_s = self._lead_s(news, self._tick)
        return lead_s is None or self._tick / TICKS_PER_S + lead_s > news.dated_s + _ON_ITS_WAY_S

    def _reading(self, timetable: Timetable) -> _Reading:
        if not (reading := self._readings.get(timetable)) or self._tick >= reading.until_tick:
            reading = self._readings[timetable] = self._read(timetable)
        return reading

    def _read(self, timetable: Timetable) -> _Reading:
        times_s = {limit: self._now_s(limit, timetable) for limit in timetable}
        kept = timetable - displaced(timetable, times_s.__getitem__)
        pending = sorted((limit for limit in kept if limit.stands(times_s[limit])), key=precedence, reverse=True)
        in_force = {limit.zone: limit for limit in reversed(pending) if limit.has_begun(times_s[limit])}.values()
        waits_s = [
            ((limit.until_s or math.inf) if limit.has_begun(times_s[limit]) else limit.begins_s) - times_s[limit]
            for limit in pending
        ]
        # A clock that is behind a limit's date gets a vote once it has come near it.
        dates_s = {limit.given_s + self._leapt_ticks(limit) / TICKS_PER_S - CLOCK_ERROR_S for limit in timetable}
        votes_s = (date_s - lead_s - self._tick / TICKS_PER_S for date_s in dates_s for lead_s in self._leads_s)
        wait_s = min([*waits_s, *(each for each in votes_s if each > 0)], default=math.inf)
        shares = (min((limit.share for limit in some), default=1.0) for some in (in_force, pending))
        return _Reading(pending, [*in_force], next(shares), next(shares), self._tick + wait_s * TICKS_PER_S - 0.5)

    def _now_s(self, limit: Order, timetable: Timetable) -> float:
        """If all clocks are before the limit's date, it counts from when it learned of the limit."""
        if (lead_s := self._lead_s(limit, tick := self._tick - self._leapt_ticks(limit))) is None:
            learned_tick = self._learned_ticks.get(timetable, {}).get(limit, self._tick)
            return limit.dated_s + (self._tick - learned_tick) / TICKS_PER_S
        return tick / TICKS_PER_S + lead_s

    def _lead_s(self, limit: Order, tick: int) -> float | None:
        """Its own clock's, unless its neighbors' outvote that."""
        own_s, lead_s = self._leads_s[0], voted_lead_s(self._leads_s, limit, tick)
        return own_s if lead_s is not None and abs(own_s - lead_s) < CLOCK_ERROR_S else lead_s


@lru_cache(maxsize=1024)  # most controllers of a zone hold the same
def _timetable_of(held: frozenset[Fact], zones: tuple[int, ...]) -> tuple[Timetable, frozenset[int]]:
    limits = filter(has_sound_terms, limits_in(held))
    timetable = frozenset(limit for limit in limits if limit.zone in zones and not limit.ended)
    return timetable, frozenset(limit.zone for limit in timetable)
