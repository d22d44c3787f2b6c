"""Regulators and switched capacitors: where they are, and every move that they made."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from fairvolt.grid.block import Block
from fairvolt.scenario.members import source_side_buses, stepper_rows
from fairvolt.scenario.model import Scenario
from fairvolt.signals import Why
from fairvolt.units import TICKS_PER_S, Array

_WHY_NAMES = {why.value: why.name for why in Why}

Move = tuple[float, int, str]  # t_s, the new position, and why: OWN, DOWN or a name of `Why`


class Moves:
    """Of one region. Each stepper's first position counts as a move."""

    def __init__(self, region: Scenario) -> None:
        self.made: list[list[Move]] = [[] for _ in _names(region)]
        self._member_rows = stepper_rows(region)
        self._last: Array | None = None

    def note(self, block: Block) -> None:
        """Blocks in which nothing moves may be left out."""
        for at, stepper in _changes(block.steppers, self._last).tolist():
            t_s = (block.first_tick + at) / TICKS_PER_S
            self.made[stepper].append((t_s, int(block.steppers[at, stepper]), self._why(block, at, stepper)))
        self._last = block.steppers[-1:].copy()

    def forget_before(self, t_s: float) -> None:
        self.made = [own[max(sum(move[0] < t_s for move in own) - 1, 0) :] for own in self.made]

    def _why(self, block: Block, at: int, stepper: int) -> str:
        if not len(self._member_rows):
            return "OWN"
        row = self._member_rows[stepper]
        if not block.enrolled[at, row]:
            return Why.RETIRED.name
        return _WHY_NAMES.get(int(block.why[at, row]), "") if block.running[at, row] else "DOWN"


def ticks_of_moves(stretches: Iterable[tuple[Array, Array]]) -> Array:
    """From ticks, and the positions in them."""
    found, last = [np.empty(0, int)], None
    for ticks, positions in stretches:
        found.append(ticks[_changes(positions, last)[:, 0]])
        last = positions[-1:]
    return np.unique(np.concatenate(found))


def _changes(positions: Array, last: Array | None) -> Array:
    return np.argwhere(np.diff(positions, axis=0, prepend=positions[:1] + 1 if last is None else last))


def steppers_for_page(regions: Sequence[Scenario]) -> list[dict[str, Any]]:
    steppers, first_bus = [], 0
    for region in regions:
        if names := _names(region):
            assert region.circuit is not None
            capacitors = region.circuit["capacitors"]["switch"].tolist()
            places = zip(names, source_side_buses(region.buses, region.circuit).tolist(), strict=True)
            steppers += [
                {"name": name, "bus": first_bus + bus, "kind": "capacitor" if stepper in capacitors else "regulator"}
                for stepper, (name, bus) in enumerate(places)
            ]
        first_bus += len(region.buses)
    return steppers


def moves_for_page(moves: Iterable[list[list[Move]]]) -> list[list[Move]]:
    """From what each region's `Moves` has `made`."""
    return [[*own] for made in moves for own in made]


def _names(region: Scenario) -> list[str]:
    return [] if region.circuit is None else region.circuit["switch_name"].tolist()
