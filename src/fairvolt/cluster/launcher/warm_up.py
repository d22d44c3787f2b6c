"""What all hosts of a run load, or all its grid processes. Each returns whether they start a helper."""

import importlib
from pathlib import Path

from fairvolt.compiled import load_kernels
from fairvolt.control.rules import find_rule, rule_names
from fairvolt.wire.folder import ClusterFolder


def hosts(cluster: Path) -> bool:
    for module in ("cli.host_command", "host.serve"):
        importlib.import_module(f"fairvolt.{module}")
    if (control := ClusterFolder(cluster).plan()["control"]) in rule_names():  # a user's own may not survive a fork
        find_rule(control)
    load_kernels()
    return False


def grids(cluster: Path) -> bool:
    from fairvolt.cluster.grid_process.whole_fleet import read_ahead

    for module in ("cli.grid_command", "cluster.grid_process.main", "cluster.grid_process.serve"):
        importlib.import_module(f"fairvolt.{module}")
    read_ahead(ClusterFolder(cluster))
    load_kernels()
    return True
