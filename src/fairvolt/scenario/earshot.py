"""Which radios of a scenario share their air."""

from dataclasses import replace

import numpy as np
import scipy

from fairvolt.array_types import Int32s
from fairvolt.compiled import Doubles, kernel
from fairvolt.errors import InputError
from fairvolt.scenario.channels import CHANNELS, Channel
from fairvolt.scenario.graphs import neighbors
from fairvolt.scenario.model import Scenario, enrolled_later
from fairvolt.units import Array

MAX_PAIRS_IN_RANGE, MAX_PAIRS_PER_DEVICE = 20_000_000, 200  # whichever is more. The storm has 124 for each
_SQUARES_IN_REACH = 10


def with_channel(scenario: Scenario, name: str | None) -> Scenario:
    """None leaves the scenario's own channel, and "" or "none" takes it away."""
    if name is None:
        return scenario
    if name not in ("", "none", *CHANNELS):
        raise InputError(f"channel: must be one of none, {', '.join(CHANNELS)}, not {name!r}")
    scenario = replace(scenario, radio=replace(scenario.radio, channel="" if name == "none" else name))
    if channel := scenario.radio.shared:
        tree = scipy.spatial.KDTree(scenario.device_places_m)
        most = max(MAX_PAIRS_IN_RANGE, MAX_PAIRS_PER_DEVICE * tree.n)
        if tree.count_neighbors(tree, channel.range_m) - tree.n > 2 * most:
            raise InputError(
                f"{scenario.name}, channel: more than the limit of {most:,} pairs of radios lie within "
                f"{channel.range_m:g} m of each other; are x_m and y_m in metres?"
            )
    return scenario


def has_radio(scenario: Scenario) -> Array:
    return scenario.devices.takes_part | enrolled_later(scenario.events, len(scenario.devices))


def pairs_in_range(scenario: Scenario, range_m: float) -> Array:
    """Rows of devices, each pair once."""
    return scipy.spatial.KDTree(scenario.device_places_m).query_pairs(range_m, output_type="ndarray")


class Earshot:
    def __init__(self, scenario: Scenario, channel: Channel) -> None:
        own = np.arange(len(scenario.devices))
        pairs = np.r_[pairs_in_range(scenario, channel.range_m), np.c_[own, own]]
        self._channel, self._in_range = channel, neighbors(pairs, len(own))

    def summed(self, values: Array) -> Array:
        """At each device, over all in its range and itself."""
        _spread(*self._in_range, values.astype(float), sums := np.zeros(len(values)))
        return sums

    def asked_s(self, sent_bytes: Array, frames: Array) -> Array:
        """At each device, for how long all that was sent in its range would fill the channel, closed times included."""
        return self._channel.airtime_s(self.summed(sent_bytes), self.summed(frames)) / self._channel.open_share


@kernel
def _spread(first: Int32s, hearers: Int32s, values: Doubles, sums: Doubles) -> None:
    for sender, value in enumerate(values):
        if value:  # in any one second, most send nothing
            for hearer in hearers[first[sender] : first[sender + 1]]:
                sums[np.uint32(hearer)] += value


def ids_in_reach(scenario: Scenario, rows: Array) -> Array:
    """The radios that can disturb any of these. Without a channel there are none."""
    if not (channel := scenario.radio.shared):
        return scenario.devices.id[:0]
    places_m = scenario.device_places_m
    away_m, _ = scipy.spatial.KDTree(places_m[rows]).query(places_m, distance_upper_bound=channel.reach_m + 1)
    return scenario.devices.id[np.isfinite(away_m)]


def sources_in_reach(scenario: Scenario, source: Array) -> Array:
    """Pairs of sources whose radios may disturb each other. `source` has each bus's.

    It goes by the buses, so that a device which is installed later changes nothing.
    """
    if not (channel := scenario.radio.shared):
        return np.empty((0, 2), int)
    buses, side_m = scenario.buses, channel.reach_m / _SQUARES_IN_REACH
    peopled = np.isin(source, source[scenario.devices.bus])
    squares = np.c_[buses.x_m // side_m, buses.y_m // side_m, source][peopled]
    squares = np.unique(squares[np.diff(squares, axis=0, prepend=np.inf).any(axis=1)], axis=0)
    near = scipy.spatial.KDTree(squares[:, :2]).query_pairs(_SQUARES_IN_REACH + np.sqrt(2), output_type="ndarray")
    pairs = squares[:, 2].astype(int)[near]
    return pairs[pairs[:, 0] != pairs[:, 1]]
