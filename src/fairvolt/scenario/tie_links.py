"""The radios on each side of a line switch, and the links across ties by which moved devices reach their new zone."""

from dataclasses import replace
from functools import cached_property

import numpy as np

from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.graphs import each_once
from fairvolt.scenario.line_switches import named_feeder_heads, segment_heads
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_BESIDE = 8
_LINKS_EACH = 2


class RadiosBeside:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario

    def rows(self, bus: int) -> Array:
        """A few of its feeder: first those that no switch can part from it, and of those the nearest."""
        buses, (rows, sites) = self._scenario.buses, self._radios
        head, segment = self._labels
        rows, sites = rows[on_feeder := head[sites] == head[bus]], sites[on_feeder]
        apart_m = np.hypot(buses.x_m[sites] - buses.x_m[bus], buses.y_m[sites] - buses.y_m[bus])
        return rows[np.lexsort((apart_m, segment[sites] != segment[bus]))[:_BESIDE]]

    @cached_property
    def _radios(self) -> tuple[Array, Array]:
        rows = np.flatnonzero(has_radio(self._scenario))
        return rows, self._scenario.devices.bus[rows]

    @cached_property
    def _labels(self) -> tuple[Array, Array]:
        return named_feeder_heads(self._scenario), segment_heads(self._scenario)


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
