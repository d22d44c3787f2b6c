"""Which controllers may be under each order, and which must be, by the events and by who could hear whom."""

from typing import NamedTuple

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS, Groups
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import EXCUSE_TICKS
from fairvolt.grid.lasting import Memory
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.order_events import order_id, with_id
from fairvolt.units import TICKS_PER_S, Array

CLOCK_SLACK_TICKS = 2 * TICKS_PER_S
_FORGOTTEN_TICKS = 600 * TICKS_PER_S
_UNSHOWN = "band", "reserve", "limit"  # by a controller's reports


class Moment(NamedTuple):
    """Arrays have a value for each device."""

    tick: int
    groups: Groups  # of all running controllers, whatever their orders
    zone: Array
    hearing: Array
    shows_idle: Array  # by its own report, which only ever ends an excuse
    shows_work: Array  # the same
    radios: Array  # that are on, in an outage too
    rewired_at: int  # when the latest switching was reported
    has_operator: bool  # that of the scenario surely runs
    lag_ticks: int  # behind the clock by which controllers end a timed order


class _News:
    """Of one order, or of its end."""

    def __init__(self, event: Event, scenario: Scenario) -> None:
        self.tick, self._names = event.tick, scenario.devices.name
        self._sure_since = NEVER  # that it has been given, or is repeated until it has
        self.known_since = np.full(len(self._names), NEVER)
        self.may_know_since = np.full(len(self._names), NEVER)
        self._reached_at = np.full(len(self._names), NEVER)
        self._told, self._via, self._told_at = np.zeros(len(self._names), bool), event.fields.get("via"), event.tick
        self._is_scripted = "held_by" not in event.fields
        self.given_at, self._is_held_up = event.tick, False  # by the scenario's operator, who was absent
        self.confirm(event)

    @property
    def known(self) -> Array:
        return self.known_since < NEVER

    @property
    def is_sure(self) -> bool:
        return self._sure_since < NEVER

    def remembered(self) -> Array:
        return np.array(np.broadcast_arrays(self.known_since, self.may_know_since, self._sure_since))

    def recall(self, memory: Array, before_tick: int) -> None:
        """What an earlier audit had learned by the tick at which this one begins to read."""
        past = np.where(memory < before_tick, memory, NEVER)[:, : len(self._names)]
        self.known_since[: past.shape[1]], self.may_know_since[: past.shape[1]] = past[:2]
        self._sure_since = int(past[2].min(initial=NEVER))

    def take_as_delivered(self, to_all: bool) -> None:
        """It is older than all that is remembered."""
        self.may_know_since[:], self._via = self.tick, None
        if self._is_scripted or self.is_sure:
            self._sure_since = self.tick
            self.known_since[self.known | to_all] = self.tick

    def confirm(self, event: Event) -> None:
        named = np.isin(self._names, event.fields.get("held_by", ()))
        self.known_since[named & ~self.known] = event.tick
        if named.any():
            self._sure_since = min(self._sure_since, event.tick)

    def follow_operator(self, now: Moment) -> None:
        """Without that, an order that nobody is known to have is like one by hand that got no answer."""
        was_held_up = self._is_held_up
        self._is_held_up = self._is_scripted and not now.has_operator and not self.known.any()
        if was_held_up and not self._is_held_up:
            self.given_at, self._told[:] = now.tick, False

    @property
    def _is_repeated(self) -> bool:
        return self._is_scripted and not self._is_held_up

    def awaits_a_listener(self, radios: Array, tick: int) -> bool:
        """The scenario's operator repeats an order until a controller that it is addressed to runs."""
        if self._is_repeated and not self.is_sure:
            if (radios & (self._via is None or self._names == self._via)).any():
                self._sure_since = tick
            return not self.is_sure
        return False

    def follow_reach(self, now: Moment) -> None:
        """One that was given to a single controller gets only as far as the radio can carry it."""
        if not (self.may_know_since == NEVER).any():
            return
        may_know = (self.may_know_since < NEVER) | self.known | (self._via is None or self._names == self._via)
        if (may_know & now.radios & now.hearing & ~now.groups.member).any():  # as a radio in an outage is
            may_know |= now.hearing
        may_know |= now.groups.spread(now.groups.reduce(np.maximum, may_know), False)
        self.may_know_since[may_know & (self.may_know_since == NEVER)] = now.tick

    def spread(self, now: Moment, in_zone: Array) -> None:
        groups, tick = now.groups, now.tick
        if not (open_ := in_zone & groups.member & ~self.known).any():
            self._reached_at[:] = NEVER
            return
        if self._is_repeated and not self.known.any():
            self._told &= open_
            if not self._told.any():
                self._told, self._told_at = open_ & (self._via is None or self._names == self._via), tick
            if tick >= self._told_at + EXCUSE_TICKS:
                self.known_since[self._told] = tick
        reached = open_ & groups.spread(groups.reduce(np.maximum, self.known), False)
        reached &= tick >= now.rewired_at + EXCUSE_TICKS
        self._reached_at = np.where(reached, np.minimum(self._reached_at, np.where(now.hearing, tick, NEVER)), NEVER)
        if reached.any():
            is_the_last = groups.reduce(np.add, open_.astype(int)) == 1  # so any neighbor that it hears has it
            crossing_ticks = groups.spread(np.where(is_the_last, 0, groups.crossing_s), 0) * TICKS_PER_S
            self.known_since[tick >= self._reached_at + crossing_ticks + EXCUSE_TICKS] = tick


class GivenOrder:
    def __init__(self, event: Event, scenario: Scenario) -> None:
        self.fields, self.kind = event.fields, event.fields["order"]
        self.zone = scenario.zones.index(event.fields["zone"])
        self.may_bind = np.zeros(len(scenario.devices), bool)
        self.bound_since = np.full(len(scenario.devices), NEVER)
        self.slack_since = np.full(len(scenario.devices), NEVER)  # outside the band that it orders, with vars left
        self._scenario, self._news = scenario, _News(event, scenario)
        self._id = order_id(with_id(event)["id"])
        self._end: _News | None = None
        self.given_at, self.begins_at = event.tick, event.tick + round(event.fields.get("in_s", 0) * TICKS_PER_S)
        self.until = self.begins_at + round(event.fields["for_s"] * TICKS_PER_S) if "for_s" in event.fields else NEVER
        self.is_standing = bool(event.fields.get("standing"))
        self._member = scenario.devices.name == event.fields["member"] if self.kind == "opt_out" else None
        self._heirs = np.isin(scenario.devices.name, event.fields.get("inherited_by", ()))

    @property
    def title(self) -> str:
        return f"the {self.kind.replace('_', '-')} of {self._news.tick / TICKS_PER_S:g} s"

    @property
    def known(self) -> Array:
        """Its end tells of it too."""
        return self._news.known | self._end.known if self._end else self._news.known

    def zones(self, zone_of_device: Array) -> list[int]:
        """Its own, and those into which devices have taken it."""
        return sorted({self.zone, *zone_of_device[self._heirs].tolist()})

    def has_begun_for_good(self, tick: int) -> bool:
        """By that tick, or by the time of its resume."""
        return self._news.is_sure and self.begins_at <= (self._end.tick if self._end else tick)

    def changed_at(self, tick: int) -> int:
        """When it last began or ended."""
        return max(at for at in (self._news.given_at, self.until, (self._end or self._news).given_at) if at <= tick)

    def is_changing(self, tick: int) -> bool:
        return tick <= self.changed_at(tick) + DEADLINE_TICKS or tick >= self.until - CLOCK_SLACK_TICKS

    def may_change_within(self, first_tick: int, last_tick: int) -> Array:
        """For each device."""
        begins = self._news.may_know_since
        ends = np.minimum(self._end.may_know_since if self._end else NEVER, self.until)
        is_given = any(
            first_tick <= each.given_at <= last_tick and each.given_at > each.tick
            for each in (self._news, self._end)
            if each
        )
        return (begins <= last_tick) & (is_given | (begins >= first_tick) | (ends >= first_tick) & (ends <= last_tick))

    def is_hearsay(self, tick: int) -> bool:
        return not self._news.is_sure and tick > self._news.tick + DEADLINE_TICKS

    def stands(self, tick: int) -> bool:
        return self._news.is_sure and not self._end and tick < self.until

    def is_long_over(self, tick: int) -> bool:
        """An order with its id is then a new one, after a sweep."""
        return tick > min(self.until, self._end.tick if self._end else self.until) + _FORGOTTEN_TICKS

    def note(self, event: Event) -> None:
        """A repeat or an acknowledgment of it, or of a resume that names it."""
        if "ends" in event.fields:
            self._end = self._end or _News(event, self._scenario)
            self._end.confirm(event)
        else:
            self._news.confirm(event)

    def remembered(self) -> Memory:
        return {key: news.remembered() for key, news in self._keyed_news().items()}

    def recall(self, memory: Memory, before_tick: int) -> None:
        for key, news in self._keyed_news().items():
            if key in memory:
                news.recall(memory[key], before_tick)
            elif news.tick < before_tick:
                news.take_as_delivered(to_all=news is self._end)

    def _keyed_news(self) -> dict[str, _News]:
        both = ("begins", self._news), ("ends", self._end)
        return {f"orders.{self.zone}.{self._id}.{what}.{news.tick}": news for what, news in both if news}

    def follow(self, now: Moment) -> bool:
        """Returns whether it still matters."""
        tick, news, end, in_zone = now.tick, self._news, self._end, now.zone == self.zone
        addressed = in_zone | self._heirs if self._member is None else self._member
        may_bind = addressed | (self.may_bind & (tick < now.rewired_at + DEADLINE_TICKS))
        for each in filter(None, (news, end)):
            each.follow_operator(now)
            each.follow_reach(now)
        may_bind &= news.may_know_since < NEVER
        if news.awaits_a_listener(listening := now.radios & (in_zone | addressed), tick):
            return tick < self.until
        if not (latest := end or news).awaits_a_listener(listening, tick) and end and end.is_sure:
            # Hosts hand an end to all that they can reach, and the record names only a few of those.
            may_bind &= ~now.shows_work | (self.kind in _UNSHOWN or tick <= end.tick + EXCUSE_TICKS)
        if not latest.is_sure and tick > latest.tick + DEADLINE_TICKS and not latest.awaits_a_listener(listening, tick):
            may_bind &= now.shows_idle | (self.kind in _UNSHOWN)
        latest.spread(now, in_zone | addressed)
        news.known_since[~(in_zone | addressed)] = NEVER
        self.may_bind = may_bind & ~end.known if end else may_bind
        binds = not end and tick + now.lag_ticks < self.until - CLOCK_SLACK_TICKS
        self.bound_since = np.where(addressed & binds, news.known_since, NEVER)
        is_forgotten = end and tick > end.tick + _FORGOTTEN_TICKS and not (self.may_bind & now.shows_idle).any()
        return tick < self.until + CLOCK_SLACK_TICKS and not is_forgotten and not (end and not self.may_bind.any())
