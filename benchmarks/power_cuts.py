"""Cuts the power of a whole cell of real processes again and again, and drops every write that was not synced.

Each machine has an ext4 file system of its own in a file, which is shut down with no flush. So it needs root:

unshare --mount python benchmarks/power_cuts.py OUT 20

Under a stream of changes, each cut follows the acknowledgment of an order, a revocation or an installation. Every third
also empties one machine's disk. It exits with 1 if anything acknowledged is lost.
"""

import fcntl
import math
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

from arguments import arguments

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from rigs.processes.changing_fleet import Hosts, cloudy_town
from rigs.processes.real_cluster import fairvolt, until

from fairvolt.host.last_save import note_path
from fairvolt.operator.client import Client
from fairvolt.wire.folder import ClusterFolder

TOWN, PATIENTLY = cloudy_town(60, duration_s=math.inf), ("--timeout", 100)
SHUT_DOWN, WITH_NO_FLUSH = 0x8004587D, struct.pack("I", 2)  # EXT4_IOC_SHUTDOWN
ORDERS = ("pause",), ("reserve", "60%"), ("band", 0.96, 1.04), ("limit", "40%")


def kill_with_children(pid):
    with suppress(OSError):
        os.kill(pid, signal.SIGSTOP)
        children = [
            child for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()
        ]
        for child in children:
            kill_with_children(int(child))
    with suppress(OSError):
        os.kill(pid, signal.SIGKILL)


class Disk:
    def __init__(self, image, path):
        self.image, self.path = image, path
        path.mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", image, "4G"], check=True, capture_output=True)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop,commit=600", self.image, self.path], check=True)

    def unmount(self):
        until(lambda: not subprocess.run(["umount", self.path], capture_output=True).returncode)

    def lose_power(self):
        assert self.path.is_mount()
        (self.path / "unsynced").write_text("a write that must be lost")
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN, WITH_NO_FLUSH)
        os.close(folder)

    def come_back(self):
        self.unmount()
        self.mount()
        assert not (self.path / "unsynced").exists() or not (self.path / "unsynced").read_text()


class Cell(Hosts):
    def __init__(self, out, hosts, seed):
        super().__init__(out, TOWN, hosts, seed=seed)
        self.folder, self.counts, self.waits_s = ClusterFolder(self.cluster), Counter(), []
        self.in_force, self.revoked = {}, []  # the id of each zone's order of each kind; names of tokens
        self.record = self.folder.data_path("grid", 0) / "record"

    def cut_power(self, disks, emptied):
        with self._lock:
            for process in self._running.values():
                kill_with_children(process.pid)
            for disk in disks.values():
                disk.lose_power()
            for name in self.names:
                self.stop(name, kills=True)
        note_path(self.folder.plan()["cluster"], 0).unlink(missing_ok=True)  # as a boot voids it
        for disk in disks.values():
            disk.come_back()
        for path in [*disks[emptied].path.iterdir()] if emptied else ():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        began_s = time.monotonic()
        self.start_missing()
        self.await_controllers()
        self.waits_s.append(round(time.monotonic() - began_s, 1))

    def acknowledge_something(self, name):
        zone, order = self.dice.choice(TOWN.zones), self.dice.choice(ORDERS)
        kind = self.dice.choice(["order"] * 4 + ["revocation", "installation"])
        if kind == "order" and self.in_force and self.dice.random() < 0.4:
            zone, order = key = self.dice.choice(sorted(self.in_force))
            self.ask("resume", self.in_force.pop(key), "--zone", zone, *PATIENTLY)
            kind = "resume"
        elif kind == "order":
            self.ask(*order, "--zone", zone, "--id", self.in_force.setdefault((zone, order[0]), name), *PATIENTLY)
        elif kind == "revocation":
            self.ask("token", name)
            shutil.copy(self.cluster / "tokens" / name, self.path / name)
            self.ask("revoke", name, *PATIENTLY)
            self.revoked.append(name)
        else:
            self.install(name, TOWN.buses.name[self.dice.choice(TOWN.devices.bus)])
        self.counts[kind] += 1

    def has_all_orders(self):
        return all(
            {each["order"] for each in state.get("orders", ())}
            == {kind for zone, kind in self.in_force if zone == TOWN.zones[state["home_zone"]]}
            for state in self.await_controllers().values()
        )

    def refuses_all_revoked(self):
        clients = [Client(self.folder, self.path / name) for name in self.revoked]
        answers = (client.tell(host, "/v1/orders", {"zone": 0}) for client in clients for host in client.hosts)
        return all("revoked" in answer.get("reason", "") for answer in answers)


def main():
    asked = arguments(__doc__, out=..., cuts=20, hosts=5, seed=1)
    (out := Path(asked.out)).mkdir()
    cell, machines = Cell(out, asked.hosts, asked.seed), [("grid", 0), *(("host", n) for n in range(asked.hosts))]
    with ExitStack() as held:
        disks = {each: Disk(out / "{}-{}.ext4".format(*each), cell.folder.data_path(*each)) for each in machines}
        for disk in disks.values():
            held.callback(disk.unmount)
        held.enter_context(cell)
        cell.begin_changes([*cell.await_controllers()], streams=6)
        for cut in range(asked.cuts):
            cell.acknowledge_something(f"number-{cut}")
            cell.cut_power(disks, cell.dice.choice(machines) if cut % 3 == 2 else None)
            until(cell.has_all_orders)
            until(cell.refuses_all_revoked)
        cell.assert_nothing_lost()
        cell.stop_together(*cell.names)
        print(dict(cell.counts), f"and {cell.acknowledged} changes held. Seconds until all had a controller:")
        print(*cell.waits_s)
        print(fairvolt("check", cell.record).stdout)


if __name__ == "__main__":
    main()
