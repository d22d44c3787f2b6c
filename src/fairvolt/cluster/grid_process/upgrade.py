"""Takes over the installations of a grid process that kept them only in its record, as earlier releases did."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from fairvolt.cluster.grid_process.newcomers import commissioned
from fairvolt.files import writing_to
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array
from fairvolt.wire.ledger import write_ledger

LAST_OUT = "An earlier fairvolt kept installations only in its record. Start `fairvolt grid` with the --out it last had"
UNCONFIRMED = (
    "Its last request before the upgrade is now in force, since no disk shows whether that was acknowledged. "
    "Check it with `fairvolt status`"
)


def lacking_joins(own: Scenario, recorded: Sequence[Join]) -> list[Join]:
    """Those that go on from this process's devices, commissioned. Several processes may share a record."""
    ids, names, joins = set(own.devices.id.tolist()), set(own.devices.name.tolist()), list[Join]()
    for join in recorded:
        if ids.issuperset(join.neighbors) and join.id > own.devices.id[-1] and join.name not in names:
            ids.add(join.id)
            joins.append(join)
    return commissioned(with_device(own, *joins), joins) if joins else []


def take_over_joins(recorded: Sequence[Join], own: Scenario, saved_ids: Array, ledger: Path) -> None:
    """At once, if the earlier release's data and record are both there. Otherwise the hosts are asked first."""
    if not ledger.exists():
        joins = lacking_joins(own, recorded)
        if np.isin(saved_ids, [*own.devices.id, *(join.id for join in joins)]).all():
            with writing_to(ledger):
                write_ledger(ledger, [join.encode() for join in joins])
