"""How far the wires allow a device's voltage to lie from those of its radio neighbors. Control reckons its own."""

from functools import cached_property

import numpy as np

from fairvolt.audit.fairness.ratio_table import VAR_SHARE
from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Scenario
from fairvolt.units import BATTERY, SOLAR, Array

_LEAST_PU = 0.01
_PEAK_LOAD = 3
_NEIGHBORS = 3


class Allowance:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._known: dict[int, float] = {}

    def of(self, row: int) -> float:
        """The most that the branches can drop on the way to its third-nearest neighbor, or to the farthest of fewer."""
        if row not in self._known:
            devices, links = self._scenario.devices, self._scenario.links
            neighbors = links[links[:, ::-1] == row]
            own_path, neighbors = self._path(devices.bus[row]), neighbors[devices.zone[neighbors] == devices.zone[row]]
            apart_pu = sorted(self._drop_pu[[*own_path ^ self._path(bus)]].sum() for bus in devices.bus[neighbors])
            self._known[row] = max(apart_pu[:_NEIGHBORS][-1], _LEAST_PU) if apart_pu else np.inf
        return self._known[row]

    def _path(self, bus: int) -> set[int]:
        parent, path = self._scenario.buses.parent, set()
        while parent[bus] >= 0:
            path.add(bus)
            bus = parent[bus]
        return path

    @cached_property
    def _drop_pu(self) -> Array:
        """Over each bus's branch, with the devices below it at their ratings or the loads at their peak."""
        buses, devices, tree = self._scenario.buses, self._scenario.devices, Tree(self._scenario.buses.parent)
        kva = devices.kva * np.isin(devices.kind, (SOLAR, BATTERY))
        rated = [np.bincount(devices.bus, each, len(buses)) for each in (np.minimum(devices.kw, kva), VAR_SHARE * kva)]
        peak = _PEAK_LOAD * np.abs([buses.load_kw, buses.load_kvar])
        kw, kvar = tree.below(np.array([rated, peak])[..., tree.bus]).max(axis=0)[:, tree.place]
        return (abs(buses.r_ohm) * kw + abs(buses.x_ohm) * kvar) / (1000 * buses.kv**2)
