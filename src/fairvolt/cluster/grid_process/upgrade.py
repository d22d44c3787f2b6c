"""Takes over the installations of earlier releases, which kept them only in the record, or with fewer settings."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt.cluster.grid_process.newcomers import commissioned
from fairvolt.commissioning.installed_zone import BEHIND
from fairvolt.files import writing_to
from fairvolt.scenario.join import Join, bus_rows, with_device
from fairvolt.scenario.line_switches import last_switches
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array
from fairvolt.wire.amendments import amendment
from fairvolt.wire.ledger import write_ledger

LAST_OUT = "An earlier fairvolt kept installations only in its record. Start `fairvolt grid` with the --out it last had"
UNCONFIRMED = (
    "Its last request before the upgrade is now in force, since no disk shows whether that was acknowledged. "
    "Check it with `fairvolt status`"
)


def lacking_joins(own: Scenario, recorded: Sequence[Join]) -> list[Join]:
    """The recorded joins that attach to this process's devices, with settings. Several processes may share a record."""
    ids, names, joins = set(own.devices.id.tolist()), set(own.devices.name.tolist()), list[Join]()
    for join in recorded:
        if ids.issuperset(join.neighbors) and join.id > own.devices.id[-1] and join.name not in names:
            ids.add(join.id)
            joins.append(join)
    return commissioned(with_device(own, *joins), joins) if joins else []


def lacking_amendments(table: Scenario, lines: Sequence[bytes], joins: Sequence[Join]) -> list[bytes]:
    """0.2.0 did not note a new device's switch, so the device would follow a neighbor beyond it. These lines add it."""
    old = [join for join in joins if BEHIND not in join.settings]
    if not old or not len(table.line_switches):
        return []
    behind, known = last_switches(table, bus_rows(table, [join.bus for join in old])), set(lines)
    amended = (amendment(replace(join, settings={BEHIND: switch})) for join, switch in zip(old, behind, strict=True))
    return [line for line in amended if line not in known]


def take_over_joins(recorded: Sequence[Join], own: Scenario, saved_ids: Array, ledger: Path) -> None:
    """It takes them over at once if the earlier release's data and record are both there.

    Otherwise it asks the hosts.
    """
    if not ledger.exists():
        joins = lacking_joins(own, recorded)
        if np.isin(saved_ids, [*own.devices.id, *(join.id for join in joins)]).all():
            with writing_to(ledger):
                write_ledger(ledger, [join.encode() for join in joins])
