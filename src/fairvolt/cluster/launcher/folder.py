"""The cluster of a run on one machine, whose files lie inside the record."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from fairvolt import files
from fairvolt.cluster.grid_process.record import run_info
from fairvolt.cluster.prepare import write_cluster
from fairvolt.commissioning.placement import place
from fairvolt.record import layout
from fairvolt.record.write import starting_record
from fairvolt.scenario.model import Scenario
from fairvolt.wire.folder import ClusterFolder

_SECRETS = ("key", "token")
_GROWING = [f"{layout.CLUSTER}/{name}" for name in ("logs/*.jsonl", "data/*", "host-events.jsonl")]


@contextmanager
def launched_cluster(
    claim: files.Claim, scenario: Scenario, control: str, hosts: int, grids: int
) -> Iterator[ClusterFolder]:
    """Starts the record. People share records, so the cluster's secrets last only as long as it runs."""
    info: dict[str, Any] = {"mode": "run"}
    with starting_record(claim, scenario, "full", place(scenario, hosts), info) as draft:
        plan = write_cluster(scenario, draft / layout.CLUSTER, control, hosts, grids, None).plan()
        info |= run_info(plan)
    folder = ClusterFolder(claim.folder / layout.CLUSTER)
    # This waits until its input closes, so the secrets also go if the launcher is killed.
    words = ["sh", "-c", 'read _; rm -f -- "$@"', "sh", *(str(folder.path / name) for name in _SECRETS)]
    remover = subprocess.Popen(words, stdin=subprocess.PIPE, process_group=0)
    try:
        files.start_growing(claim.folder, _GROWING)
        yield folder
    finally:
        remover.communicate()
        with suppress(OSError):
            files.stop_growing(claim.folder, [*_GROWING, *layout.GROWING])
