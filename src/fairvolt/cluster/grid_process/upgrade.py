"""Takes over the installations of a grid process that kept them only in its record, as earlier releases did."""

from contextlib import suppress
from functools import reduce
from pathlib import Path

import numpy as np

from fairvolt.cluster.grid_process.newcomers import commissioned
from fairvolt.cluster.grid_process.record import recorded_joins
from fairvolt.errors import InputError
from fairvolt.files import writing_to
from fairvolt.grid.nameplates import Saved
from fairvolt.record import layout
from fairvolt.record.read import Record
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.model import Scenario
from fairvolt.wire.ledger import write_ledger


def take_over_joins(out: Path, cluster: str, own: Scenario, saved: Saved, ledger: Path) -> None:
    if ledger.exists():
        return
    ids, joins = set(own.devices.id.tolist()), list[Join]()
    for join in [] if _is_of_another(out, cluster) else recorded_joins(out):
        if join.neighbors[0] in ids:  # several processes may share a record
            ids.add(join.id)
            joins.append(join)
    if unknown := len(np.setdiff1d(saved.nameplates["device"], list(ids))):
        raise InputError(
            f"{out / layout.JOINS}: lacks {unknown} installed device(s) of this grid process, and an earlier fairvolt "
            "kept them only there. Give the --out that it last ran with"
        )
    lines = [join.encode() for join in commissioned(reduce(with_device, joins, own), joins)]
    with writing_to(ledger):
        write_ledger(ledger, lines)


def _is_of_another(out: Path, cluster: str) -> bool:
    with suppress(InputError):
        return Record(out).info.get("cluster") != cluster
    return False
