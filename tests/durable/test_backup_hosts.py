"""Where the radio reaches too few hosts, copies take the hosts' network."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.drills.hosts import Drill, story, with_small_zone

from fairvolt.commissioning.placement import place
from fairvolt.scenario.generate import harrowmere
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

TWO_TEAMS = harrowmere(36, seed=1, feeders=2)
TEAM_HOSTS = np.arange(36) % 3 + 3 * TWO_TEAMS.devices.zone


def test_third_copies_return_when_a_host_is_gone_for_good_and_its_team_mates_take_changes():
    team = np.flatnonzero(TEAM_HOSTS < 2).tolist()
    drill = Drill(story(TWO_TEAMS, (1, "capacity", team, {"scale": 0.5})), placed=TEAM_HOSTS)
    drill.run(60)
    drill.kill(2, "lost")
    drill.run_until(lambda: all(len(drill.copies(device)) >= 3 for device in team), 100)
    for device in team:
        assert drill.ask(device, "capacity", scale=1.5).status == "acknowledged"
    for host in (0, 1):
        drill.kill(host, "lost", down_ticks=1)
    drill.run(5)
    assert [drill.status(device)["scale"] for device in team] == [0.75] * len(team)


@pytest.mark.parametrize("holders_restart", [False, True])
def test_the_records_of_a_host_that_is_gone_for_good_get_other_copies(holders_restart):
    own = np.flatnonzero(TEAM_HOSTS == 2).tolist()
    drill = Drill(story(TWO_TEAMS, (1, "capacity", own, {"scale": 0.5})), placed=TEAM_HOSTS)
    drill.run(10)
    drill.kill(2, "lost")
    for host in (0, 1) * holders_restart:
        drill.kill(host, down_ticks=1)
    drill.run_until(lambda: all(len(drill.copies(device)) >= 3 for device in own), 100)
    for host in (0, 1, 3, 4):
        drill.kill(host, "lost", down_ticks=1)
    drill.run_until(lambda: all(len(drill.copies(device)) >= 3 for device in own), 100)
    drill.start(2)
    drill.run(5)
    assert [drill.status(device)["scale"] for device in own] == [0.5] * len(own)


@pytest.mark.parametrize("size", [1, 2])
def test_a_device_of_a_tiny_zone_retires_and_stays_retired_while_every_disk_is_lost_in_turn(size):
    drill = Drill(with_small_zone(size), placed=np.arange(12) % 3)
    drill.run(1)
    assert drill.ask(0, "retire").status == "acknowledged"
    for host in (1, 2, 0, 2, 1, 0):
        assert len(drill.copies(0)) == 3
        drill.kill(host, "lost", down_ticks=1)
        drill.run(20)
    assert drill.status(0)["state"] == "retired"


def test_a_silenced_device_reaches_no_backup_host():
    world = story(with_small_zone(1), (0, "silence", [0], {}), (6, "heal", None, {}))
    drill = Drill(world, placed=np.arange(12) % 3)
    drill.run(1)
    assert drill.ask(0, "retire").status == "retry"
    drill.run(2)
    assert drill.ask(0, "retire").status == "acknowledged"


@pytest.mark.parametrize(("wiped", "state"), [([0, 1], "retired"), ([0, 1, 2], "recovering")])
def test_in_virtual_time_backup_hosts_die_and_lose_their_disks_too(wiped, state):
    events = (0, "kill", None, {"hosts": [2], "down_s": 8}), (1, "retire", [0], {})
    world = story(with_small_zone(1), *events, (15, "wipe", None, {"hosts": wiped, "down_s": 1}))
    cluster = VirtualCluster(replace(world, duration_s=25.0), "none", place(world, 3), 3)
    RegionRun(replace(world, duration_s=25.0), cluster, lambda block: None).run()
    (acknowledged,) = [line for line in cluster.requests() if line["status"] == "acknowledged"]
    assert 8 < acknowledged["t_s"] < 12
    assert cluster.node.status(0)["state"] == state
