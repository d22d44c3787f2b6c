"""Real agents under a supervisor, with the operator of `changing_fleet`."""

from dataclasses import replace

import numpy as np
from rigs.processes.changing_fleet import Operated
from rigs.processes.real_cluster import FAIRVOLT, logged, until

from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import address_text, loopback_addresses


class Boxes(Operated):
    """The last home has no box at first."""

    def __init__(self, path, scenario, seed=0):
        super().__init__(path, seed)
        free, self.homes = loopback_addresses(len(scenario.devices), len(scenario.devices)), scenario.devices.name
        self.addresses, self.inverters, self.boxes = free.hosts, free.grids, len(self.homes) - 1
        self.prepare(scenario)

    def prepare(self, scenario, *options):
        has_box = np.arange(len(self.homes)) < self.boxes
        links = scenario.links[has_box[scenario.links].all(axis=1)]
        tables, boxes = self.path / "tables", self.path / "boxes.csv"
        write_scenario(replace(scenario, devices=replace(scenario.devices, takes_part=has_box), links=links), tables)
        rows = zip(
            self.homes[has_box], map(address_text, self.addresses), map(address_text, self.inverters), strict=False
        )
        boxes.write_text("\n".join(["device,agent,inverter", *map(",".join, rows)]))
        self.succeeds("prepare", tables, "--agents", boxes, "--out", self.cluster, *options)

    def run(self, row, *options):
        self.start(f"agent-{row}", [*FAIRVOLT, "agent", self.cluster / "agents" / f"agent-{row}.toml", *options])

    def restart(self, row, kills=False):
        readies = len(logged(log := self.log(f"agent-{row}"), "ready"))
        self.stop(f"agent-{row}", kills)
        self.run(row)
        until(lambda: len(logged(log, "ready")) > readies)
        self.await_controllers()

    def add_home(self, scenario):
        self.boxes += 1
        self.unwatched.add(self.homes[-1])
        self.prepare(scenario)
        self.run(self.boxes - 1)
        self.engage_new(self.homes[-1])
        self.unwatched.remove(self.homes[-1])
        self.await_controllers()

    def engage_new(self, *names):
        """These boxes only watch."""
