"""Disks that are replaced in turn, each as soon as the last host's devices are back, while there is more to lose."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.drills.hosts import Drill, settle, village

from fairvolt.control.registry.records import Request
from fairvolt.control.rules import find_rule

WORLD = village(12)


def replace_disk(drill, host, disk="lost"):
    drill.kill(host, disk, down_ticks=1)
    drill.step()
    drill.run_until(lambda: all("version" in drill.status(device) for device in range(12)), 10)
    drill.run(0.3)


@pytest.mark.parametrize("hosts", [2, 3])
@pytest.mark.parametrize("disk", ["lost", "old"])
def test_a_change_that_waits_for_its_ramp_gets_its_lost_copies_again(hosts, disk):
    slow = replace(WORLD, devices=replace(WORLD.devices, ramp_kw_s=WORLD.devices.ramp_kw_s / 10))
    drill = Drill(slow, placed=np.arange(12) % hosts)
    drill.run(4.5)
    drill.send(Request("leave", 0, "retire"))
    drill.run(1.5)
    for host in range(1, hosts):
        replace_disk(drill, host, disk)
    assert drill.status(0)["state"] == "enrolled"
    drill.run_until(lambda: drill.status(0)["state"] == "retired", 30)
    assert settle(drill, "leave", "retire", device=0).status == "acknowledged"
    assert len(drill.copies(0)) == hosts
    replace_disk(drill, 0)
    assert drill.status(0)["state"] == "retired"


def test_a_host_that_loses_its_disk_again_at_once_is_filled_again():
    drill = Drill(WORLD, placed=np.arange(12) % 2, rule=find_rule("none"))
    drill.run(1)
    settle(drill, "leave", "retire", device=0)
    drill.run(130)
    for _ in range(5):
        replace_disk(drill, 1)
        assert drill.copies(0) == {0, 1}


def test_pages_of_ids_come_back_as_soon_as_the_record():
    drill = Drill(WORLD, placed=np.arange(12) % 3, rule=find_rule("none"))
    drill.run(1)
    for number in range(40):
        settle(drill, str(number), device=0, scale=0.99)
    drill.run(130)
    for host in (1, 2, 0):
        replace_disk(drill, host)
    assert settle(drill, "0", device=0, scale=0.99).status == "acknowledged"
    assert drill.judge.commits[0] == 40


@pytest.mark.parametrize("hosts", [2, 3])
def test_copies_are_counted_again_after_a_slow_output_has_followed(hosts):
    """The cut is committed at once, and only its acknowledgment waits."""
    drill = Drill(replace(WORLD, inverters=replace(WORLD.inverters, lag_s=5.0)), placed=np.arange(12) % hosts)
    drill.run(4.5)
    for _ in range(2):
        assert drill.ask(0, "capacity", id="cut", scale=0.1).status == "retry"
    cut_kva = drill.status(0)["kva"]
    assert cut_kva == pytest.approx(0.1 * WORLD.devices.kva[0], rel=1e-3)
    for host in range(1, hosts):
        drill.kill(host, "old", down_ticks=1)
        drill.run(1)
    assert settle(drill, "cut", device=0, scale=0.1).status == "acknowledged"
    assert len(drill.copies(0)) == hosts
    replace_disk(drill, 0)
    assert drill.status(0)["kva"] == cut_kva
