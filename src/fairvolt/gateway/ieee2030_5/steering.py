"""Looks at one zone whenever something may have changed, and gives what its follower decides on."""

import time
from collections.abc import Callable, Hashable

from fairvolt.gateway.desk import Desk, Outcome
from fairvolt.gateway.ieee2030_5.following import SOON_S, Agreement, Follower
from fairvolt.gateway.ieee2030_5.schedule import MOST_AHEAD, Schedule
from fairvolt.gateway.ownership import Source
from fairvolt.gateway.readings import Quality, Reading

_LOOK_AGAIN_S, _RETRY_S, _MESH_RETRY_S = 60.0, 1.0, 10.0
_MOST_IN_A_ROW = 2 * MOST_AHEAD  # turns with orders. A zone that needs more does not keep what it is given
_BATCH_S = SOON_S / 2  # after that, something else may be due soon


class Steering:
    def __init__(self, desk: Desk, zone: str, source: Source, schedule: Callable[[], Schedule]) -> None:
        self._desk, self._zone, self._source, self._schedule = desk, zone, source, schedule
        self._follower = Follower(zone)
        self.agreement: Agreement | None = None
        self._doubted: Schedule | None = None
        self._in_a_row, self._seen = 0, tuple[bool, float | None]((False, None))
        self._reading = Reading.unread()  # the last
        self._due_s, self._grounds = 0.0, tuple[Hashable, ...]()

    @property
    def needs_a_poll(self) -> bool:
        return self._doubted is self._schedule()

    def is_due(self, reading: Reading) -> bool:
        """Its figures show, at no cost, that somebody has changed the limit or that the zone has come back."""
        schedule, seen = self._schedule(), (reading.quality == Quality.UNREAD, reading.figures["limit"])
        if self._desk.is_through_a_box:  # where a look takes airtime, and figures often come late or in part
            is_telling = reading.quality == Quality.GOOD or _has_only_the_limit_changed(self._reading, reading)
            seen = self._seen = seen if is_telling else self._seen
            self._reading = reading
        if self._grounds and seen != self._grounds[-1]:
            self._follower.ask_again()
        wanted = schedule.wanted(self._zone, time.time() + schedule.lead_s)
        grounds = wanted, schedule.is_whole, round(schedule.lead_s), seen
        if grounds != self._grounds or self._doubted not in (None, schedule):
            self._due_s, self._grounds = 0.0, grounds
        return time.monotonic() >= self._due_s

    def take_turn(self, do_others_wait: Callable[[], bool] = bool) -> None:
        """It ends after one order if other zones wait, since theirs may be due sooner than its next."""
        wait_s, self._doubted = self._retry_s, None
        try:
            wait_s = self._turn(do_others_wait)
        finally:
            self._due_s = time.monotonic() + wait_s

    @property
    def _retry_s(self) -> float:
        return _MESH_RETRY_S if self._desk.is_through_a_box else _RETRY_S

    def _turn(self, do_others_wait: Callable[[], bool]) -> float:
        """Returns how long the next may wait."""
        listing = self._desk.look(self._zone)
        looked_s, schedule = time.monotonic(), self._schedule()
        # Hosts that are too few to list their orders are too few to acknowledge one. Boxes may not be.
        if listing.is_blind or (listing.why_partial and not self._desk.client.has_agents):
            self.agreement = None
            return self._retry_s
        turn = self._follower.decide(schedule, listing, self._desk.owner(self._source), looked_s)
        self.agreement, self._doubted = turn.agreement, schedule if turn.is_in_doubt else None
        for order in turn.orders:
            outcome = self._desk.give(self._source, self._zone, order, listing if turn.is_pressing else None)
            is_acknowledged = outcome in (Outcome.ACKNOWLEDGED, Outcome.NOT_EVERYWHERE)
            if outcome == Outcome.OVERTAKEN:
                break
            self._follower.note(order, is_acknowledged, outcome == Outcome.ACKNOWLEDGED, schedule)
            if not is_acknowledged:
                return self._retry_s
            latest, now_s = self._schedule(), time.time() + schedule.lead_s
            is_over = time.monotonic() > looked_s + _BATCH_S or do_others_wait()
            if is_over or latest.wanted(self._zone, now_s) != turn.agreement.wanted:
                break
        self._in_a_row = (self._in_a_row + 1) * bool(turn.orders)
        if turn.orders:
            return _BATCH_S * (self._in_a_row > _MOST_IN_A_ROW)
        is_waiting = listing.why_partial and not self._desk.is_through_a_box  # where a look costs no airtime
        # The figures do not show a limit that is renewed, or equals the one in force, and a late order would end it.
        good_for_s = min(turn.good_for_s, max(turn.late_in_s - SOON_S, self._retry_s))
        return min(good_for_s - (time.time() - listing.now_s), _BATCH_S if is_waiting else _LOOK_AGAIN_S)


def _has_only_the_limit_changed(before: Reading, after: Reading) -> bool:
    """A zone with a dead box is `partial` for good."""
    if not before.quality == after.quality == Quality.PARTIAL:
        return False
    return before.figures["measured"] == after.figures["measured"] and before.figures["limit"] != after.figures["limit"]
