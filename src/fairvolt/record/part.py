"""One grid process's regions of a record that rolls, for an audit that reads no table of the other regions."""

from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fairvolt.record.read import Record
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.units import Array


class Tables(NamedTuple):
    scenario: Scenario
    host: Array
    bus_rows: list[Array]  # of each region of the fleet, and empty for those of the others
    prefixes: list[str]  # the same
    selective_events: list[int]  # the numbers of those that leave out some device of the fleet


class PartOfRecord(Record):
    """Its regions have the numbers of the whole record's. Those of other grid processes are empty."""

    def __init__(self, folder: Path, tables: Tables) -> None:
        super().__init__(folder, part=tables.scenario)
        self._tables = tables

    def region_numbers(self) -> list[int]:
        return [number for number, rows in enumerate(self._tables.bus_rows) if len(rows)]

    def prefixes(self) -> list[str]:
        return self._tables.prefixes

    def end_tick_of(self, number: int) -> int:
        return max((piece.end_tick for piece in self.detail[self._tables.prefixes[number]]), default=0)

    def hosts(self) -> Array:
        joined = {join.id: join.host for join in self.joins()}
        return np.array([*self._tables.host.tolist(), *(joined.get(id_, -1) for id_ in self.scenario.installed_ids)])

    def _with_joins(self, scenario: Scenario, joins: list[Join]) -> Scenario:
        return with_device(scenario, *joins, selective=set(self._tables.selective_events))

    @cached_property
    def _regions(self) -> list[Scenario]:
        return list(Regions(self.scenario, self._tables.bus_rows))


def record_in(folder: Path, tables: Tables | None) -> Record:
    return PartOfRecord(folder, tables) if tables else Record(folder)
