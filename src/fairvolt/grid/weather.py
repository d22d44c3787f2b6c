"""Sun, load and source voltage over time, as the scenario's events move them."""

from bisect import bisect_right, insort
from dataclasses import replace
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np

from fairvolt.array_types import DoubleTable
from fairvolt.compiled import Doubles, Indices, inlined, kernel
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array


class _Line(NamedTuple):
    """A straight stretch of an event: its level is `first + slope * ((elapsed_s - from_s) / span_s)`."""

    event_tick: float
    from_s: float
    until_s: float
    first: float
    slope: float
    span_s: float = 1.0


_STILL = _Line(0, 0, np.inf, 0, 0)
_LEVEL, _SLOPING, _BENT = range(3)


def _line_at(event: Event, tick: int) -> _Line:
    """A profile's level is its value, and a ramp's is the share of it that is done. The last line never ends."""
    elapsed_s = (tick - event.tick) / TICKS_PER_S
    if event.fields.get("profile") is None:
        over_s = event.fields.get("over_s", 0)
        return _STILL._replace(first=1) if elapsed_s >= over_s else _Line(event.tick, 0, over_s, 0, 1, over_s)
    profile = event.fields["profile"]
    passed = bisect_right(profile, elapsed_s, key=itemgetter(0))
    if passed == len(profile):
        return _STILL._replace(first=profile[-1][1])
    if passed == 0:
        return _Line(event.tick, 0, profile[0][0], profile[0][1], 0)
    (from_s, first), (until_s, last) = profile[passed - 1], profile[passed]
    return _Line(event.tick, from_s, until_s, first, (last - first) / (until_s - from_s))


class _Quantity:
    """Each row is `base + gain * level`, with the level of the latest event that selected it.

    Events are looked at only where their lines bend, so a hundred profiles cost a tick no more than one.
    """

    def __init__(self, rows: int, value: float) -> None:
        self._base, self._gain = np.full(rows, value, np.float64), np.zeros(rows)
        self._event_of_row = np.full(rows, -1)
        self._events: list[Event] = []  # in progress
        self._lines = np.array([_STILL])  # one for each of them, and the last for rows that have none
        self._tick, self._values = 0, self._base.copy()
        self._values.flags.writeable = False

    def at(self, tick: int) -> Array:
        if not self._events:
            return self._values
        gone_back, self._tick = tick < self._tick, tick  # for an event that comes late
        course = _BENT if gone_back else _course(self._lines, tick)
        if course == _LEVEL:
            return self._values
        if course == _BENT:
            event_tick, _, until_s, *_ = self._lines[:-1].T
            self._bend(np.flatnonzero(_is_past(tick, event_tick, until_s) | gone_back), tick)
        self._values = np.empty(len(self._base))
        _values_at(self._lines, tick, self._event_of_row, self._base, self._gain, self._values)
        self._values.setflags(write=False)
        return self._values

    def begin(self, event: Event, rows: Array) -> None:
        if event.fields.get("profile") is None:
            present = self.at(event.tick)[rows]
            self._base[rows], self._gain[rows] = present, event.fields["to"] - present
        else:
            self._base[rows], self._gain[rows] = 0, 1
        self._event_of_row[rows] = len(self._events)
        self._events.append(event)
        self._lines = np.vstack([self._lines[:-1], _STILL._replace(until_s=-np.inf), _STILL])

    def _bend(self, bent: Array, tick: int) -> None:
        self._lines[bent] = [_line_at(self._events[number], tick) for number in bent]
        _, _, until_s, first, *_ = self._lines.T
        ended = bent[np.isinf(until_s[bent])]
        if not len(ended):
            return
        for number in ended:
            rows, fields = self._event_of_row == number, self._events[number].fields
            self._base[rows] = fields["to"] if fields.get("profile") is None else first[number]
            self._gain[rows], self._event_of_row[rows] = 0, -1
        going_on = np.flatnonzero(np.bincount(self._event_of_row + 1)[1:])
        self._event_of_row = np.where(self._event_of_row < 0, -1, np.searchsorted(going_on, self._event_of_row))
        self._events, self._lines = [self._events[number] for number in going_on], self._lines[[*going_on, -1]]


@inlined
def _is_past(tick: int, event_tick: Any, until_s: Any) -> Any:
    return (tick - event_tick) / TICKS_PER_S >= until_s


@kernel
def _course(lines: DoubleTable, tick: int) -> int:
    course = _LEVEL
    for line in range(len(lines) - 1):
        event_tick, _, until_s, _, slope, _ = lines[line]
        if _is_past(tick, event_tick, until_s):
            return _BENT
        course = _SLOPING if slope else course
    return course


@kernel
def _values_at(lines: DoubleTable, tick: int, line_of_row: Indices, base: Doubles, gain: Doubles, out: Doubles) -> None:
    line, level = len(lines), np.float64(0)
    for row in range(len(out)):
        if line_of_row[row] != line:  # neighbors mostly share one
            line = line_of_row[row]
            event_tick, from_s, _, first, slope, span_s = lines[line]
            level = first + slope * (((tick - event_tick) / TICKS_PER_S - from_s) / span_s)
        out[row] = base[row] + gain[row] * level


class Weather:
    def __init__(self, scenario: Scenario) -> None:
        self._quantities = {
            "solar": _Quantity(len(scenario.devices), scenario.solar),
            "load": _Quantity(len(scenario.buses), scenario.load),
            "source": _Quantity(len(scenario.buses), scenario.source_pu),
        }
        self._parent = scenario.buses.parent
        self._coming: list[Event] = []
        for event in scenario.events:
            self.add(event)

    def add(self, event: Event) -> None:
        """Events of other kinds are ignored. One that is already due acts as if it had begun on time."""
        if event.kind in self._quantities:
            insort(self._coming, event, key=lambda queued: queued.tick)

    def at(self, tick: int) -> tuple[Array, Array, Array]:
        """The sun's share for each device, and the load multiplier and `source_pu` for each bus.

        Ticks must not fall. The arrays are read-only, and each stays the same object until it changes.
        """
        while self._coming and self._coming[0].tick <= tick:
            event = self._coming.pop(0)
            self._quantities[event.kind].begin(event, self._rows(event))
        sun, load, source_pu = self._quantities.values()
        return sun.at(tick), load.at(tick), source_pu.at(tick)

    def _rows(self, event: Event) -> Array:
        if event.kind != "source":
            return event.devices if event.kind == "solar" else event.buses
        # Only a source has a `source_pu`, so the event moves the sources that feed the selected buses, whole.
        source = np.where(self._parent < 0, np.arange(len(self._parent)), self._parent)
        for _ in range(len(source).bit_length()):
            source = source[source]
        return np.flatnonzero(np.isin(source, source[event.buses]))


def is_frozen(values: Array) -> bool:
    """As the weather's are, so that what is worked out from them can be kept."""
    return values.flags.owndata and not values.flags.writeable


class Schedules:
    """What events of kind `program` ask of the batteries."""

    def __init__(self, scenario: Scenario) -> None:
        self._share, self._scheduled = (_Quantity(len(scenario.devices), 0) for _ in range(2))
        self._coming = sorted((each for each in scenario.events if each.kind == "program"), key=lambda each: each.tick)

    def at(self, tick: int) -> tuple[Array, Array]:
        """For each device: the share of its kW, and how far a schedule has taken over from its program, from 0 to 1."""
        while self._coming and self._coming[0].tick <= tick:
            event = self._coming.pop(0)
            self._share.begin(event, event.devices)
            takeover = replace(event, fields={"to": 1.0, "over_s": event.fields.get("over_s", 0)})
            self._scheduled.begin(takeover, event.devices)
        return self._share.at(tick), self._scheduled.at(tick)


def opening_weather(scenario: Scenario) -> tuple[Array, Array, Array]:
    """As `Weather.at`."""
    return Weather(with_only_profiles(scenario)).at(0)


def with_only_profiles(scenario: Scenario) -> Scenario:
    """A profile from the start has gone on before it too, while any other event is a change."""
    return replace(scenario, events=tuple(each for each in scenario.events if each.fields.get("profile") is not None))
