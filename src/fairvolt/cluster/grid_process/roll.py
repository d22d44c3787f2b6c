"""A grid process's devices by name: those of its tables, and those of its ledger."""

import threading
from typing import NamedTuple

import numpy as np

from fairvolt.cluster.grid_process.description import Description
from fairvolt.cluster.grid_process.names import digest
from fairvolt.scenario.join import Join
from fairvolt.scenario.model import DEVICE_DEFAULTS, DEVICE_LIMITS, Scenario
from fairvolt.scenario.tables import DEVICE_NUMBERS, OWNERS_WORDS
from fairvolt.units import Array
from fairvolt.wire.cell_names import CellNames
from fairvolt.wire.ledger import NO_JOIN, Ledger


class Known(NamedTuple):
    described: Description
    host: int
    neighbors: list[str]
    end: int  # the length of the ledger with it; 0 for a row of the table


class Roll:
    """For any thread. Ticks share the interpreter, so each call reads only the ledger's new lines."""

    def __init__(self, table: Scenario, hosts: Array, ledger: Ledger, first_id: int, names: CellNames) -> None:
        """The tables have taken in the installations before `first_id`. A tagged name is known by its plain one too."""
        self.ends: list[int] = []  # for each of `joins`, the length of the ledger with it
        self._table, self._hosts, self._ledger, self._first_id = table, hosts, ledger, first_id
        self._rows = {name: row for row, name in enumerate(table.devices.name.tolist())}
        self._rows, self._plain = {names.plain(name): row for name, row in self._rows.items()} | self._rows, names.plain
        self._joins: list[Join] = []
        self._numbers: dict[bytes, int] = {}  # a join's place in `_joins`, by the digest of its name
        self._names_and_zones: dict[int, tuple[str, str]] = {}  # of the joins, by id
        self._lines_read, self._reading = 0, threading.Lock()

    def __contains__(self, name: str) -> bool:
        return name in self._rows or self.end_of(digest(name)) is not None

    def joins(self) -> list[Join]:
        """The list only grows."""
        with self._reading:
            for line in self._ledger.lines[self._lines_read :]:
                self._lines_read += 1
                if not line.startswith(NO_JOIN) and (join := Join.decode(line)).id >= self._first_id:
                    self._names_and_zones[join.id] = join.name, self._name_and_zone(join.neighbors[0])[1]
                    self.ends.append(self._lines_read)
                    self._joins.append(join)
                    for name in {join.name, self._plain(join.name)}:
                        self._numbers[digest(name)] = len(self._joins) - 1
            return self._joins

    def end_of(self, name_digest: bytes) -> int | None:
        self.joins()
        return self.ends[self._numbers[name_digest]] if name_digest in self._numbers else None

    def find(self, name: str) -> Known | None:
        devices, links, joins = self._table.devices, self._table.links, self.joins()
        if (number := self._numbers.get(digest(name))) is not None:
            join = joins[number]
            zone, neighbors = self._name_and_zone(join.id)[1], [self._name_and_zone(id_)[0] for id_ in join.neighbors]
            described = Description(join.name, join.bus, zone, join.kind, DEVICE_DEFAULTS | join.ratings)
            return Known(described, join.host, neighbors, self.ends[number])
        if (row := self._rows.get(name)) is None:
            return None
        bus, zone = self._table.buses.name[devices.bus[row]], self._table.zones[devices.zone[row]]
        ratings = {key: float(getattr(devices, key)[row]) for key in (*DEVICE_NUMBERS, *DEVICE_LIMITS, *OWNERS_WORDS)}
        neighbors = devices.name[links[:, ::-1][links == row]].tolist()
        described = Description(str(devices.name[row]), bus, zone, int(devices.kind[row]), ratings)
        return Known(described, int(self._hosts[row]), neighbors, 0)

    def _name_and_zone(self, id_: int) -> tuple[str, str]:
        if id_ in self._names_and_zones:
            return self._names_and_zones[id_]
        devices = self._table.devices
        row = devices.id.searchsorted(np.array(id_, devices.id.dtype))
        return str(devices.name[row]), self._table.zones[devices.zone[row]]
