"""The cluster of a run on one machine, whose files lie inside the record."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from fairvolt import files
from fairvolt.cluster.grid_process.record import run_info
from fairvolt.cluster.prepare import Placed, write_cluster
from fairvolt.grid import nameplates
from fairvolt.host import counters
from fairvolt.host.grid_copy import SITE_FILES
from fairvolt.host.store_file import FILE_NAME, PARTS
from fairvolt.keys.store import REVOCATIONS
from fairvolt.record import layout, run_secrets
from fairvolt.record.write import starting_record
from fairvolt.scenario.model import Scenario
from fairvolt.wire.folder import ClusterFolder

_STORED = (*(FILE_NAME + part for part in PARTS), nameplates.FILE_NAME, counters.FILE_NAME, layout.JOINS)


@contextmanager
def launched_cluster(
    claim: files.Claim, scenario: Scenario, control: str, placed: Placed, grids: int, budget_bytes: int | None = None
) -> Iterator[ClusterFolder]:
    """Starts the record. People share records, so the cluster's secrets last only as long as it runs."""
    info: dict[str, Any] = {"mode": "run", "budget_bytes": budget_bytes} if budget_bytes else {"mode": "run"}
    hosts = int(placed.host.max()) + 1
    with starting_record(claim, scenario, "light" if budget_bytes else "full", placed.host, info) as draft:
        plan = write_cluster(scenario, draft / layout.CLUSTER, control, hosts, grids, None, placed).plan()
        info |= run_info(plan, budget_bytes)
        run_secrets.mark_as_passing(draft / layout.CLUSTER)
    del placed  # only the hosts need its settings
    folder = ClusterFolder(claim.folder / layout.CLUSTER)
    growing = _written_by_processes(hosts, grids)
    try:
        with run_secrets.removed_afterwards(folder.path):
            files.start_growing(claim.folder, growing)
            yield folder
    finally:
        with suppress(OSError):
            files.stop_growing(claim.folder, [*growing, *layout.GROWING])


def _written_by_processes(hosts: int, grids: int) -> list[str]:
    """Name by name, so that a backup that an operator makes there meanwhile stays the operator's."""

    def numbered(prefix: str, count: int) -> list[str]:
        """A pattern for each ten."""
        return [f"{prefix}{first // 10 or ''}[0-{min(count - 1 - first, 9)}]" for first in range(0, count, 10)]

    processes = numbered("host-", hosts) + numbered("grid-", grids)
    ledgers = [name.format(each) for name in SITE_FILES for each in numbered("", grids)]
    names = [
        f"data/{each}/{name}" for each in processes for name in (*_STORED, *ledgers, "*.owner", "*.spare", "damaged-*")
    ]
    names += [f"logs/{each}.jsonl" for each in processes]
    return [f"{layout.CLUSTER}/{name}" for name in (*names, "host-events.jsonl", REVOCATIONS)]
