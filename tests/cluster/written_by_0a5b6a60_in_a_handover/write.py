"""Wrote this sample, when 0a5b6a60 ran it with tests/ on its path. The secrets were removed afterwards."""

import math
from pathlib import Path

from rigs.processes.changing_fleet import Hosts, cloudy_town
from rigs.processes.real_cluster import logged, until

if __name__ == "__main__":
    town = cloudy_town(12, feeders=1, duration_s=math.inf)
    with Hosts(Path.cwd(), town) as fleet:
        fleet.await_controllers()
        fleet.ask("set-capacity", *town.devices.name, "--scale", 0.5)
        fleet.prepare_again(town)
        fleet.restart(*fleet.names)
        fleet.install("barn", town.buses.name[town.devices.bus[-1]])
        fleet.prepare_again(town, "--drain", 1, "--hosts", 3)
        fleet.restart(*fleet.names)
        fleet.start_missing()
        until(lambda: fleet.tell_to_move(0))
        until(lambda: logged(fleet.log("host-3"), "stepping"))
