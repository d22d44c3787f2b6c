"""The order in which inverters get a box: each time the one that takes most off the breaches, with its radio path."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from fairvolt.launch.sites.breaches import Breaches
from fairvolt.scenario.earshot import pairs_in_range
from fairvolt.scenario.model import Scenario
from fairvolt.units import SENSOR, Array

_NEAR_PU = 0.002  # a breach this shallow counts for much less, so that ending some beats easing all a little


class Site(NamedTuple):
    row: int  # of the devices
    is_relay: bool  # it was chosen to carry the radio to a later one


def ranked_sites(feeder: Scenario, breaches: Breaches, count: int, range_m: float) -> list[Site]:
    """A zone's boxes reach each other wherever its homes allow. A relay counts against the box that needs it."""
    devices = feeder.devices
    pairs = pairs_in_range(feeder, range_m)
    pairs = pairs[devices.zone[pairs[:, 0]] == devices.zone[pairs[:, 1]]]
    hears = csr_array((np.ones(len(pairs)), tuple(pairs.T.astype(np.int32))), (len(devices), len(devices)))
    is_free, depth_pu = devices.kind < SENSOR, breaches.depth_pu.astype(np.float32)
    sites: list[Site] = []
    while len(sites) < count:
        hops, toward = _paths(hears, np.flatnonzero(~is_free))
        if (depth_pu > 0).any():
            gain = (_harm(depth_pu) - _harm(depth_pu - breaches.relief_pu)) @ breaches.hours
        else:  # the boxes that would have done the most alone are the spares
            gain = breaches.relief_pu @ (breaches.hours * (breaches.depth_pu > 0))
        fits = is_free & (hops <= count - len(sites))
        row = int(np.where(fits, gain / np.maximum(hops, 1), -np.inf).argmax())
        path = [row]
        while toward[path[-1]] >= 0 and is_free[toward[path[-1]]]:
            path.append(int(toward[path[-1]]))
        sites += [Site(each, each != row) for each in reversed(path)]
        is_free[path] = False
        depth_pu -= breaches.relief_pu[path].sum(axis=0)
    return sites


def _paths(hears: csr_array, boxed: Array) -> tuple[Array, Array]:
    """For each device, how many new boxes it takes, and the next one toward those that are there; negative for none."""
    if not len(boxed):
        return np.ones(hears.shape[0]), np.full(hears.shape[0], -1)
    hops, toward, _ = dijkstra(hears, False, boxed, return_predecessors=True, unweighted=True, min_only=True)
    return np.where(np.isfinite(hops), hops, 1), toward


def _harm(depth_pu: Array) -> Array:
    return np.log1p(depth_pu.clip(min=0) / np.float32(_NEAR_PU))
