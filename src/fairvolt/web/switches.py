"""Regulators and switched capacitors: where they are, and every move that they made."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from fairvolt.scenario.members import source_side_buses
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array


class Moves:
    """Of one region. Each switch's first position counts as a move."""

    def __init__(self) -> None:
        self.made: list[tuple[float, int, int]] = []  # t_s, switch, position
        self._last: Array | None = None

    def note(self, ticks: Array, positions: Array) -> None:
        before = positions[:1] + 1 if self._last is None else self._last
        for at, switch in np.argwhere(np.diff(positions, axis=0, prepend=before)).tolist():
            self.made.append((int(ticks[at]) / TICKS_PER_S, switch, int(positions[at, switch])))
        self._last = positions[-1:].copy()


def switches_for_page(regions: Sequence[Scenario]) -> list[dict[str, Any]]:
    switches, first_bus = [], 0
    for region in regions:
        if names := _names(region):
            assert region.circuit is not None
            capacitors = region.circuit["capacitors"]["switch"].tolist()
            places = zip(names, source_side_buses(region.buses, region.circuit).tolist(), strict=True)
            switches += [
                {"name": name, "bus": first_bus + bus, "kind": "capacitor" if switch in capacitors else "regulator"}
                for switch, (name, bus) in enumerate(places)
            ]
        first_bus += len(region.buses)
    return switches


def moves_for_page(regions: Sequence[Scenario], moves: Sequence[Moves]) -> list[list[tuple[float, int]]]:
    """For each switch, the times and the positions that it took."""
    told: list[list[tuple[float, int]]] = []
    for region, own in zip(regions, moves, strict=True):
        first = len(told)
        told += [[] for _ in _names(region)]
        for t_s, switch, position in own.made:
            told[first + switch].append((t_s, position))
    return told


def _names(region: Scenario) -> list[str]:
    return [] if region.circuit is None else region.circuit["switch_name"].tolist()
