"""Writes the sample in this folder. Run it with `src`, `tests` and `tests/cluster` of commit fac9a0b8 on the path."""

import shutil
import tempfile
from pathlib import Path

from changing_fleet import Hosts, cloudy_town, cut_all

SAMPLE = Path(__file__).with_name("cluster")


def write_cluster(work):
    """Ten hosts and two grid processes in their second edition, with cuts, installations, orders and a revocation."""
    town = cloudy_town(36, feeders=12, duration_s=100_000)
    with Hosts(work, town, hosts=10, grids=2) as fleet:
        fleet.await_controllers()
        fleet.install("early", town.buses.name[town.devices.bus[0]])
        fleet.prepare_again(town)
        fleet.restart(*fleet.names)
        fleet.ask("handover")
        fleet.install("late", town.buses.name[town.devices.bus[-1]])
        cut_all(fleet, 0.8)
        fleet.ask("retire", town.devices.name[1])
        fleet.ask("pause", "--zone", town.zones[0], "--id", "crew")
        fleet.ask("pause", "--zone", town.zones[-1], "--id", "over")
        fleet.ask("resume", "over", "--zone", town.zones[-1])
        fleet.ask("band", "0.96", "1.04", "--zone", town.zones[-1], "--id", "narrow")
        fleet.ask("token", "ann")
        fleet.ask("revoke", "ann")
        fleet.stop_together(*fleet.names)
    shutil.copytree(fleet.cluster, SAMPLE)


if __name__ == "__main__":
    shutil.rmtree(SAMPLE, ignore_errors=True)
    with tempfile.TemporaryDirectory() as folder:
        write_cluster(Path(folder))
