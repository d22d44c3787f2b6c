"""Sun, load and source voltage over time, as the scenario's events move them."""

from bisect import insort
from dataclasses import dataclass

import numpy as np

from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array


@dataclass
class _Move:
    """An event in progress, on the rows that no later event has taken over."""

    event: Event
    rows: Array
    start: Array

    def at(self, tick: int) -> tuple[Array | float, bool]:
        """The rows' values, and whether they are final."""
        fields, elapsed_s = self.event.fields, (tick - self.event.tick) / TICKS_PER_S
        if fields.get("profile") is not None:
            times_s, values = np.asarray(fields["profile"]).T
            return float(np.interp(elapsed_s, times_s, values)), elapsed_s >= times_s[-1]
        over_s = fields.get("over_s", 0)
        if elapsed_s >= over_s:
            return fields["to"], True
        return self.start + (fields["to"] - self.start) * (elapsed_s / over_s), False


class _Quantity:
    def __init__(self, rows: int, value: float) -> None:
        self._values = np.full(rows, value, np.float64)
        self._values.flags.writeable = False
        self._moves: list[_Move] = []

    def at(self, tick: int) -> Array:
        if self._moves:
            values, unfinished = self._values.copy(), []
            for move in self._moves:
                values[move.rows], final = move.at(tick)
                if not final:
                    unfinished.append(move)
            values.flags.writeable = False
            self._values, self._moves = values, unfinished
        return self._values

    def begin(self, event: Event, rows: Array) -> None:
        present = self.at(event.tick)
        untouched = np.ones(len(present), bool)
        untouched[rows] = False
        for move in self._moves:
            kept = untouched[move.rows]
            move.rows, move.start = move.rows[kept], move.start[kept]
        self._moves = [move for move in [*self._moves, _Move(event, rows, present[rows])] if len(move.rows)]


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
        sun, load, source_pu = (quantity.at(tick) for quantity in self._quantities.values())
        return sun, load, source_pu

    def _rows(self, event: Event) -> Array:
        if event.kind != "source":
            return event.devices if event.kind == "solar" else event.buses
        # Only a source has a `source_pu`, so the event moves the sources that feed the selected buses, whole.
        source = np.where(self._parent < 0, np.arange(len(self._parent)), self._parent)
        for _ in range(len(source).bit_length()):
            source = source[source]
        return np.flatnonzero(np.isin(source, source[event.buses]))
