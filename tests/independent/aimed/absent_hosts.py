"""A grid process starts while hosts are away: some were replaced behind its back, and some are given up."""

import shutil
import time

from ..cluster import fairvolt
from ..service import BACK_S
from .errands import COPIED_AGAIN_S, begin_installing, change_quiet_devices
from .stage import until


def successor_lost(frozen):
    """A host is frozen or unplugged, and replaced. Its successor takes changes and is lost, along with the grid
    process's data and record or with all of them since the cut. The old host, which never restarted, comes back."""

    def script(stage):
        cluster, old_record = stage.cluster, stage.cluster.work / "old-record"
        for host, disk in enumerate(["old", "lost", "old"]):
            change_quiet_devices(stage, f"before {host}", host)
            cluster.relay.unplugged = {cluster.ports[host]}
            cluster.back_up("grid")
            cluster.freeze("grid")
            shutil.copytree(cluster.record, old_record, ignore=shutil.ignore_patterns("*.parquet"))
            cluster.thaw("grid")
            cluster.freeze(host)
            cluster.start_twin(host, "lost")
            if not frozen:
                cluster.wake_twin()
            stage.await_devices(f"after host {host} was replaced")
            begin_installing(stage, f"beside the successor {host}", 3)
            change_quiet_devices(stage, f"on the successor {host}", host)
            others = set(stage.hosts) - {host} if host == 2 else set()
            for node in "grid", host, *others:
                cluster.cut_power(node)
            shutil.rmtree(cluster.record)
            old_record.rename(cluster.record) if disk == "old" else shutil.rmtree(old_record)
            cluster.relay.unplugged = set()
            cluster.return_to_twin()
            cluster.restart("grid", disk)
            time.sleep(8)
            for node in others:
                cluster.restart(node)
            if until(lambda host=host: cluster.processes[host].poll() is not None, BACK_S["kept"]):
                stage.verdicts.sums["old hosts that exited"] += 1
                cluster.kill(host)
                cluster.restart(host)
            stage.await_devices(f"after the old host {host} came back")
            change_quiet_devices(stage, f"after {host}", host)

    return script


def given_up(disk):
    """Each power cut leaves another two hosts dead, and they are given up. The grid process has such a disk."""

    def script(stage):
        cluster, dead = stage.cluster, ()
        change_quiet_devices(stage, "before")
        for turn, next_dead in enumerate([(0, 1), (2, 3), (0, 4)]):
            cluster.back_up("grid")
            begin_installing(stage, f"turn {turn}", 4)
            change_quiet_devices(stage, f"turn {turn}", *set(stage.hosts).difference(dead))
            for node in cluster.ports.keys() - dead:
                cluster.cut_power(node)
            if disk != "kept":
                shutil.rmtree(cluster.record)
            dead, cluster.grid_options = next_dead, ("--wait-s", 2)
            stage.restart_all(but={"grid", *dead})
            cluster.restart("grid", disk)
            time.sleep(BACK_S["kept"])
            alive = stage.quiet_devices(*set(stage.hosts).difference(dead))
            waiting = [name for name in alive if "version" not in stage.status(name)]
            if waiting:
                shown = fairvolt("status", "--cluster", cluster.folder, waiting[0], check=False).stdout
                says = "--give-up" in shown or "version" in stage.status(waiting[0])
                stage.verdicts.expect("operation", "`status` says how to end a wait", says, shown)
            cluster.cut_power("grid")
            cluster.grid_options = ("--give-up", *dead)
            cluster.restart("grid")
            stage.await_devices(f"once hosts {dead} were given up", but=dead)
        cluster.grid_options = ()
        for host in dead:
            cluster.restart(host)
        stage.await_devices("once all were back")
        time.sleep(COPIED_AGAIN_S)

    return script


def minority_dead(count):
    """A power cut leaves so many hosts dead, and the rest take changes. At the next those return and others are dead,
    and the disk that the grid process shares with a host is old or lost."""

    def script(stage):
        cluster = stage.cluster
        cluster.grid_options = ("--wait-s", 2)
        for turn, disk in enumerate(["old", "lost", "old"]):
            shared, *others = stage.chance.sample(stage.hosts, 1 + 2 * count)
            first, second = others[:count], others[count:]
            for node in "grid", shared:
                cluster.back_up(node)
            stage.cut_all_power()
            stage.restart_all(but=first)
            stage.await_devices(f"without hosts {first}", but=first)
            begin_installing(stage, f"turn {turn}", 4)
            change_quiet_devices(stage, f"turn {turn}", shared, *second)
            for node in cluster.ports.keys() - first:
                cluster.cut_power(node)
            shutil.rmtree(cluster.record)
            for node in cluster.ports.keys() - second:
                cluster.restart(node, disk if node in ("grid", shared) else "kept")
            time.sleep(BACK_S["kept"] + 5)
            for host in second:
                cluster.restart(host)
            stage.await_devices(f"after turn {turn}")
            time.sleep(COPIED_AGAIN_S)

    return script
