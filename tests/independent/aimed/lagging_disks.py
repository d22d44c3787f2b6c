"""Disks that are only seconds behind: slow ones, and snapshots from a moment ago."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from ..world import ticks
from .errands import COPIED_AGAIN_S, begin_installing, change_quiet_devices

SLOW_S = 14


def slow_disks(stage):
    """Each sync takes 6 s. Control goes on, and then those processes lose power with their writes under way."""
    cluster, expect, library = stage.cluster, stage.verdicts.expect, stage.cluster.work / "slow_sync.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_sync.c")], check=True)
    stage.cut_all_power()
    cluster.environment = os.environ | {"LD_PRELOAD": str(library.resolve())}
    stage.restart_all()
    stage.await_devices("before the disks were slow")
    for turn, nodes in enumerate([["grid"], [0], ["grid", 1], [*cluster.ports]]):
        change_quiet_devices(stage, f"quick {turn}")
        flags = [Path(f"{cluster.data(node)}.slow") for node in nodes]
        for flag in flags:
            flag.touch()
        host = next((node for node in nodes if node != "grid"), 0)
        changed, *_, watched = stage.quiet_devices(host)
        begin_installing(stage, f"slow {turn}", 3)
        answer = stage.ask(changed, f"slow {turn}", scale=0.9, patience_s=0)
        expect("durability", "no change is acknowledged before its sync", answer["status"] == "retry", f"{answer}")
        stage.begin(changed, f"slow {turn}", scale=0.9)
        first = stage.status(watched)
        time.sleep(SLOW_S)
        last = stage.status(watched)
        goes_on = "ratio" in last and last["tick"] - first["tick"] > ticks(SLOW_S - 1)
        expect("operation", "control goes on on a slow disk", goes_on, f"{nodes}: {first}, {last}")
        for node in nodes:
            cluster.cut_power(node)
        for node in nodes:
            cluster.restart(node)
        time.sleep(stage.chance.uniform(3, 9))
        for flag in flags:
            flag.unlink()
        stage.await_devices(f"after the slow disks of {nodes}")


def recent_snapshots(stage):
    """The grid process and a host go back by a few seconds, with changes in them, while another host is frozen.
    The hosts that ran on take such data for the latest."""
    cluster = stage.cluster
    for turn in range(6):
        host, frozen = stage.chance.sample(stage.hosts, 2)
        for node in "grid", host:
            cluster.back_up(node)
        if turn % 2:
            cluster.kill(host)
            cluster.restart(host)
        begin_installing(stage, f"turn {turn}", 2)
        for name in stage.quiet_devices(host):
            stage.begin(name, f"turn {turn}", scale=0.9)
        time.sleep(stage.chance.uniform(2, 4))
        cluster.freeze(frozen)
        for node in "grid", host:
            cluster.cut_power(node)
        shutil.rmtree(cluster.record)
        cluster.grid_options = ("--wait-s", 2)
        for node in "grid", host:
            cluster.restart(node, "old")
        time.sleep(8)
        cluster.thaw(frozen)
        stage.await_devices(f"after snapshot {turn}")
        time.sleep(COPIED_AGAIN_S)
