"""Performs one drill of the territory, and judges it."""

import json
from collections.abc import Callable
from math import inf
from typing import NamedTuple

from ..cluster import Relayed, fairvolt
from ..releases import environment_of
from ..season.orders import judge_obedience
from ..season.rules import judge_season
from ..season.stage import SeasonStage, judge_calls, play, stretches_of
from ..season.town import THIRD, set_apart, write_town
from .cells import ZONES_OF, SeenOfGrid
from .control_room import ControlRoom
from .limits import judge_kept_limits
from .people import People
from .rules import judge_territory


class Territory(NamedTuple):
    script: Callable
    transfers_s: tuple
    hosts: int = 12
    cluster: type = Relayed
    duration_s: float = 1800
    release: str | None = None  # the commit that it begins on


class TerritoryStage(SeasonStage):
    def start(self):
        super().start()
        self.control_room = ControlRoom(self.desk)
        self.people = People(self.desk, self.control_room)
        self.cells = self.read_cells()

    def read_cells(self, edition=""):
        """The nodes of each."""
        layout = json.loads((self.cluster.folder / edition / "cluster.json").read_text())
        cell_of = dict(enumerate(layout.get("host_cells", [0] * layout["hosts"])))
        cell_of |= zip(ZONES_OF, layout.get("grid_cells", [0, 0]), strict=True)
        return [[node for node in cell_of if cell_of[node] == cell] for cell in sorted({*cell_of.values()})]

    def noted(self):
        timed = (call for call in self.operators.calls if "tick" in call["answer"])
        return super().noted() | {
            "ticks": [(call["answered_s"], call["answer"]["tick"], call["request"]["device"]) for call in timed],
            "cells": self.cells,
            "limits": self.people.limits,
            "controls": self.control_room.controls,
            "readings": self.control_room.readings,
        }


def perform_territory(territory, work, seed, options=()):
    work.mkdir(parents=True)
    town = write_town(work / "scenario", "noon:950", territory.transfers_s, territory.duration_s, seed)
    set_apart(work / "scenario", THIRD)
    cluster = territory.cluster(work, work / "scenario", territory.hosts, ("--grids", 2, *options))
    cluster.environment = environment_of(territory.release, work)
    if territory.release:  # it compiles first
        fairvolt("run", "small", "--out", work / "small", "--no-dashboard", env=cluster.environment, check=False)
    stage = TerritoryStage(cluster, town, seed)
    noted = play(territory.script, stage)
    views = [SeenOfGrid(noted, grid) for grid in ZONES_OF]
    judge_calls(stage, views)
    for seen in views:
        judge_season(seen, stage.verdicts)
        judge_territory(seen, stage.verdicts)
    for stretch in stretches_of(stage) if territory.duration_s < inf else ():
        (seen,) = (each for each in views if stretch.world.devices.index[0] in each.devices)
        judge_obedience(seen, stretch, stage.verdicts)
        judge_kept_limits(seen, stretch, stage.verdicts)
    return stage.verdicts
