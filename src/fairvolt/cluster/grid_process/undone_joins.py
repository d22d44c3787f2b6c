"""Installations that a record holds and a restore from backup has undone. Their ids are given out again."""

import json
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from fairvolt.cluster.grid_process.record import recorded_joins
from fairvolt.cluster.grid_process.shelving import shelve_ticks
from fairvolt.errors import InputError
from fairvolt.record import layout, rolling
from fairvolt.record.read import Record
from fairvolt.saving import write_whole
from fairvolt.scenario.join import Join


class UndoneJoins:
    def __init__(self, out: Path, regions: Sequence[int]) -> None:
        self._out, self._regions, self._recorded = out, regions, dict[int, Join]()
        with suppress(InputError, OSError):  # the list is then written anew
            self._recorded = {join.id: join for join in recorded_joins(out)}

    def first_replaced_by(self, joins: Sequence[Join]) -> int | None:
        others = (join.id for join in joins if _device(join) != _device(self._recorded.get(join.id, join)))
        return min(others, default=None)

    def strike_from(self, first_id: int) -> None:
        """Their ticks cannot be read once they are off the list. So those ticks are first sealed, or shelved."""
        from fairvolt.audit.rolling.sealing import seal

        if first_id not in self._recorded:
            return
        if (record := Record(self._out)).rolls:
            seal(self._out, self._regions, record.last_tick)
        else:
            shelve_ticks(self._out, self._regions)
        undone = range(first_id, max(self._recorded) + 1, record.info["grids"])
        with rolling.locked(self._out):
            lines = [join.for_record() + b"\n" for join in recorded_joins(self._out) if join.id not in undone]
            write_whole(self._out / layout.JOINS, b"".join(lines))
        self._recorded = {id_: join for id_, join in self._recorded.items() if id_ not in undone}


def _device(join: Join) -> tuple:
    return join.name, join.bus, join.kind, json.dumps(join.ratings, sort_keys=True)  # in which NaN is NaN
