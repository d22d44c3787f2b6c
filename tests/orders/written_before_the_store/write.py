"""Writes one of the samples in this folder: `write.py COMMIT`, with that commit's `src` and `tests` on the path."""

import shutil
import sys
import tempfile
import time
from pathlib import Path

try:
    from rigs.grids.switched_grids import two_feeders
    from rigs.processes.changing_fleet import Hosts
except ImportError:  # 0.3.0 had them in other folders
    from changing_fleet import Hosts
    from switched_grids import two_feeders


def write_cluster(work, sample):
    """Three hosts with a transfer, and with orders of each kind in force and one that has ended."""
    tables = two_feeders(duration_s=100_000)
    first, second = tables.zones
    with Hosts(work, tables, hosts=3) as fleet:
        fleet.await_controllers()
        fleet.ask("switch", "S1", "open")
        fleet.ask("switch", "tie", "close")
        fleet.ask("pause", "--zone", first, "--id", "crew")
        fleet.ask("pause", "--zone", second, "--id", "over")
        fleet.ask("resume", "over", "--zone", second)
        fleet.ask("reserve", "0.8", "--zone", second, "--id", "storm", "--for", "1d")
        fleet.ask("opt-out", "d5", "--id", "home")
        time.sleep(3)
        fleet.stop_together(*fleet.names)
    shutil.copytree(fleet.cluster, sample)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        write_cluster(Path(folder), Path(__file__).with_name(sys.argv[1]))
