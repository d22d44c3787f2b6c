"""A grid process on an old disk may come back with the version before the last, or with one that was only proposed."""

import shutil
from dataclasses import replace

import numpy as np
from rigs.drills.grid_schedules import GRID, Schedule
from rigs.drills.hosts import Drill, settle, village

from fairvolt.control.registry.records import Request
from fairvolt.control.rules import find_rule


class Backlog(Schedule):
    def run(self):
        """One change is acknowledged. Two more are asked for, and the power fails before the host has noted either."""
        with self._started():
            name, device = next(iter(self.devices.items()))
            self.asking[name] = Request("first", device["id"], "capacity", 1.5)
            self._settle()
            host, self._hear, self.forgetting = self.machines[device["host"]], lambda answer: None, True
            host.full = True
            for id_ in ("second", "third"):
                host.node.submit(Request(id_, device["id"], "enroll"))
            while not host.node.core._registry._owners[device["id"]].committing:
                shutil.rmtree(self.folder / f"old-{GRID}", ignore_errors=True)
                self._back_up(GRID)
                self._step()
            for _ in range(9):
                self._step()
            for number in list(self.machines):
                self._crash(number, 1)
            self._spoil(GRID, "old", [])
            self._settle()
            return next(self._states())


def test_an_acknowledged_version_is_kept_until_its_host_has_noted_a_later_one(tmp_path):
    assert Backlog(1, tmp_path).run()["scale"] == 1.5


def test_a_version_that_only_its_own_disk_holds_is_not_acknowledged_before_it_is_copied():
    drill = Drill(village(12), placed=np.arange(12) % 3, rule=find_rule("none"))
    drill.run(1)
    settle(drill, "leave", "retire", device=0)
    for host in (1, 2):
        drill.kill(host, "lost")
    drill.kill(0, down_ticks=1)
    drill.run(1)
    answer = drill.ask(0, "retire", id="leave")
    assert (answer.status, answer.reason) == ("retry", "only 0 of 2 other hosts have a copy")
    for host in (1, 2):
        drill.start(host)
    assert settle(drill, "leave", "retire", device=0).status == "acknowledged"
    assert drill.copies(0) == {0, 1, 2}


def test_counting_the_copies_takes_one_round_of_the_radio():
    world = village(12)
    world = replace(world, radio=replace(world.radio, loss=0, delay_ms=(20, 20)))
    drill = Drill(world, placed=np.arange(12) % 3, rule=find_rule("none"))
    drill.run(1)
    settle(drill, "leave", "retire", device=0)
    drill.kill(0, down_ticks=1)
    drill.run(0.5)
    began_tick = drill.tick
    assert drill.ask(0, "retire", id="leave").status == "acknowledged"
    assert drill.tick - began_tick <= 5
