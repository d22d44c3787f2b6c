"""The radios on each side of a line switch, and the links across ties by which moved devices reach their new zone."""

from dataclasses import replace
from functools import cached_property

import numpy as np

from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.graphs import each_once
from fairvolt.scenario.line_switches import named_feeder_heads, segment_heads
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.supplies import supplies
from fairvolt.units import STEPPER, Array

_BESIDE = 8
_LINKS_EACH = 2


class RadiosBeside:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario

    def rows(self, bus: int) -> Array:
        """A few of its feeder: first those that no switch can part from it, and of those the nearest."""
        return self._nearest(bus, self._feeder[self._radios[1]] == self._feeder[bus])

    def hearers(self, bus: int) -> Array:
        """Of a switch there. On an imported feeder each phase has a mesh of its own, and all must know."""
        if self._scenario.circuit is None:
            return self.rows(bus)
        (rows, sites), supply = self._radios, self._supply
        zone = self._scenario.devices.zone[rows]
        zones = np.unique(zone[supply[sites] == supply[bus]])
        return np.concatenate([rows[:0], *(self._nearest(bus, zone == each) for each in zones)])

    def _nearest(self, bus: int, among: Array) -> Array:
        buses, segment, (rows, sites) = self._scenario.buses, self._segment, (each[among] for each in self._radios)
        apart_m = np.hypot(buses.x_m[sites] - buses.x_m[bus], buses.y_m[sites] - buses.y_m[bus])
        return rows[np.lexsort((apart_m, segment[sites] != segment[bus]))[:_BESIDE]]

    @cached_property
    def _radios(self) -> tuple[Array, Array]:
        rows = np.flatnonzero(has_radio(self._scenario) & (self._scenario.devices.kind != STEPPER))
        return rows, self._scenario.devices.bus[rows]

    @cached_property
    def _feeder(self) -> Array:
        if self._scenario.circuit is None:
            return named_feeder_heads(self._scenario)
        phases, phase = np.unique(self._scenario.buses.feeder, return_inverse=True)
        return self._supply * len(phases) + phase

    @cached_property
    def _supply(self) -> Array:
        return supplies(self._scenario.buses, self._scenario.devices, self._scenario.circuit)

    @cached_property
    def _segment(self) -> Array:
        return segment_heads(self._scenario)


def with_tie_links(scenario: Scenario) -> Scenario:
    """Each radio beside a tie gets links to the other side, as far as its range allows."""
    switches, beside, found = scenario.line_switches, RadiosBeside(scenario), []
    for ends in switches.ends[~switches.normally_closed] if scenario.radio.neighbors else ():
        few, many = sorted(map(beside.rows, ends), key=len)
        found += [np.c_[many, np.resize(np.roll(few, -turn), len(many))] for turn in range(_LINKS_EACH) if len(few)]
    if not found:
        return scenario
    pairs = np.concatenate(found)
    length_m = np.linalg.norm(np.subtract(*scenario.device_places_m[pairs.T]), axis=1)
    range_m = (scenario.radio.shared or scenario.radio).range_m or np.inf
    return replace(scenario, links=each_once(np.r_[scenario.links, pairs[length_m <= range_m]]))
