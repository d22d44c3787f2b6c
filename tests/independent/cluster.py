"""Real clusters on loopback, started with the `fairvolt` command, and the faults done to their processes."""

import itertools
import json
import os
import resource
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from .damage import DAMAGE, damage
from .relay import LOOPBACK, Relay

FAIRVOLT = shutil.which("fairvolt", path=f"{Path(sys.executable).parent}{os.pathsep}{os.environ.get('PATH', '')}")
SPARE_PORTS = range(10_000, 32_000)  # below those that the kernel hands out, so a dead process's port stays free


def fairvolt(*arguments, check=True, timeout_s=None, **options):
    command = [FAIRVOLT, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=check, timeout=timeout_s, **options)


def started(pid):
    """When, or None if there is no such process. A busy machine gives a pid out again within a minute."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    return None


def limit_files(pid, size_bytes):
    """As a full disk: no file of this process, its log included, takes a write past that size."""
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))


def listed_ports(folder):
    lines = [
        line.replace("drained", "host").split()
        for line in (folder / "addresses.txt").read_text().splitlines()
        if line.startswith(("grid", "host", "drained"))
    ]
    grids, hosts = (
        [int(address.split(":")[1]) for role, address in lines if role == wanted] for wanted in ("grid", "host")
    )
    return dict(enumerate(hosts)) | {f"grid{number or ''}": port for number, port in enumerate(grids)}


def is_grid(node):
    return isinstance(node, str)


class Twin(NamedTuple):
    node: int
    process: subprocess.Popen
    port: int


class Cluster:
    """What both ways of starting have in common. A node is a host's number, or "grid", "grid1" and so on."""

    def __init__(self, work, scenario, hosts, options):
        self.work, self.scenario, self.hosts, self.options = work, scenario, hosts, options
        self.record = work / "record"
        self.outages, self.cuts, self.ports, self._down = [], [], {}, {}
        self.twins, self.gone = [], set()
        self.grid_options = ()  # for its starts from now on
        self.environment = None  # of the processes that start from now on

    def _read_folder(self, folder):
        self._token_file = folder / "token"
        self.placement = json.loads((folder / "placement.json").read_text())

    @property
    def token(self):
        """A rotation replaces it."""
        return self._token_file.read_text().strip()

    def _spawn(self, log, *arguments):
        with (self.work / f"{log}.log").open("ab") as output:
            command = [FAIRVOLT, *map(str, arguments)]
            return subprocess.Popen(command, stdout=output, stderr=output, env=self.environment, start_new_session=True)

    def _went_down(self, node):
        devices = [name for name, host in list(self.placement.items()) if host == node]
        self._down[node] = {"node": node, "devices": devices, "down_s": time.monotonic()}

    def _came_up(self, node, **how):
        self.outages.append(self._down.pop(node) | {"up_s": time.monotonic()} | how)

    def is_blind(self):
        return "grid" in self._down or len(self._down) == self.hosts

    def freeze(self, node):
        os.kill(self.pid(node), signal.SIGSTOP)
        self._went_down(node)

    def thaw(self, node):
        self._came_up(node, restarts=False)
        os.kill(self.pid(node), signal.SIGCONT)


class ByHand(Cluster):
    """`fairvolt prepare`, then `host` and `grid`, which talk to each other's real addresses."""

    def start(self):
        self.folder, self.processes, self._all = self.work / "cluster", {}, []
        options = "--out", self.folder, "--hosts", self.hosts, *self.options
        fairvolt("prepare", self.scenario, *options, env=self.environment)
        self._read_folder(self.folder)
        self.prepared_ports = listed_ports(self.folder)
        for node, port in self.prepared_ports.items():
            self._launch(node, port)

    def upgrade(self):
        self.environment = None
        fairvolt("split-key", "--cluster", self.folder)

    def data(self, node):
        return self.work / f"data-{node}-{self.ports[node]}"

    def record_of(self, grid):
        return self.record

    def pid(self, node):
        return self.processes[node].pid

    def _ports_told_to(self, node, port):
        """Nobody is told that another has moved."""
        return self.prepared_ports | {node: port}

    def _address_options(self, node, port):
        addresses, ports = self.work / f"addresses-{port}.txt", self._ports_told_to(node, port)
        lines = (f"{'grid' if is_grid(other) else 'host'} {LOOPBACK}:{ports[other]}\n" for other in ports)
        addresses.write_text("".join(lines))
        return "--addresses", addresses

    def _launch(self, node, port):
        self.ports[node] = port
        role = ("host", self.folder, "--index", node)
        if is_grid(node):
            role = ("grid", self.folder, "--index", node.removeprefix("grid") or 0, "--out", self.record_of(node))
            role += self.grid_options
        role += "--data", self.data(node), *self._address_options(node, port)
        self.processes[node] = self.spawn_beside(f"node-{node}", *role)

    def spawn_beside(self, log, *arguments):
        """It ends with the cluster."""
        self._all.append(process := self._spawn(log, *arguments))
        return process

    def kill(self, node, how=signal.SIGKILL):
        self.processes[node].send_signal(how)
        self.processes[node].wait()
        self._went_down(node)

    def cut_power(self, node):
        """A grid process's recorder dies with it."""
        with suppress(ProcessLookupError):
            os.killpg(self.pid(node), signal.SIGKILL)
        self.kill(node)

    def fill_disk(self, node, size_bytes=0):
        limit_files(self.pid(node), size_bytes)

    def free_disk(self, node):
        limit_files(self.pid(node), resource.RLIM_INFINITY)

    def lose_for_good(self, node):
        self.gone.add(node)
        self.kill(node)

    def restart(self, node, disk="kept"):
        """`disk` is kept, lost, old, full, or one of the kinds of damage."""
        if disk in ("lost", "old"):
            shutil.rmtree(self.data(node))
        if disk == "old":
            shutil.copytree(self.work / f"backup-{node}", self.data(node))
        if disk in DAMAGE:
            damage(self.data(node) / "records.sqlite", disk)
        self._came_up(node, restarts=True, disk=disk)
        self._launch(node, self.ports[node])
        if disk == "full":
            self.fill_disk(node)

    def move(self, node):
        """Replaces a dead host's machine: a new port and an empty disk."""
        self._came_up(node, restarts=True, disk="lost")
        self._launch(node, spare_port())

    def _is_frozen(self, node):
        return Path(f"/proc/{self.pid(node)}/stat").read_text().rpartition(")")[2].split()[0] == "T"

    def _copy_frozen(self, node, source, target):
        while not self._is_frozen(node):
            time.sleep(0.005)
        shutil.copytree(source, target)

    def back_up(self, node):
        self.freeze(node)
        shutil.rmtree(self.work / f"backup-{node}", ignore_errors=True)
        self._copy_frozen(node, self.data(node), self.work / f"backup-{node}")
        self.thaw(node)

    def start_twin(self, node, disk="kept"):
        """Starts a frozen host again beside itself at a new port, on a copy of its disk or on an empty one."""
        self.twins.append(Twin(node, self.processes[node], self.ports[node]))
        port = spare_port()
        if disk == "kept":
            self._copy_frozen(node, self.data(node), self.work / f"data-{node}-{port}")
        self._came_up(node, restarts=True, disk=disk, twin=True)
        self._launch(node, port)

    def wake_twin(self):
        self.twins[-1].process.send_signal(signal.SIGCONT)

    def return_to_twin(self):
        """Wakes it in the place of its dead successor."""
        node, self.processes[node], self.ports[node] = self.twins.pop()
        if self._is_frozen(node):  # it may have taken requests just before
            self._down[node]["down_s"] = next(o["down_s"] for o in reversed(self.outages) if o.get("twin"))
        self.processes[node].send_signal(signal.SIGCONT)
        self._came_up(node, restarts=False)

    def finish(self, verdicts, timeout_s):
        for node in set(range(self.hosts)) - self.gone:
            code = self.processes[node].poll()
            verdicts.expect("operation", "a host runs until it is stopped", code is None, f"host {node} exited {code}")
        self.processes["grid"].wait(timeout_s)
        for twin in self.twins:
            words = f"that of host {twin.node} still runs"
            verdicts.expect("epochs", "a twin that wakes exits", twin.process.poll() is not None, words)
        for node in self.gone:
            self._came_up(node, restarts=False)

    def close(self):
        for process in self._all:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()


class InTheFolder(ByHand):
    """Each process goes by the folder's own list of addresses, which `prepare` may lengthen."""

    def _address_options(self, node, port):
        return ()

    def add_host(self):
        self.hosts += 1
        self._launch(self.hosts - 1, listed_ports(self.folder)[self.hosts - 1])


class Relayed(ByHand):
    """With a relay between the processes, which can cut hosts off. Twins then share one address."""

    def start(self):
        self.relay = Relay([*range(self.hosts), "grid", "grid1"])
        super().start()

    def _ports_told_to(self, node, port):
        if port not in self.relay.private[node]:
            self.relay.private[node].append(port)
        return {other: self.relay.public_port(other) for other in self.prepared_ports} | {node: port}

    def cut_off(self, *hosts):
        self.relay.cut_off = set(hosts)
        devices = [name for name, host in list(self.placement.items()) if host in hosts]
        self.cuts.append((time.monotonic(), {"kind": "partition", "devices": devices} if hosts else {"kind": "heal"}))

    def close(self):
        super().close()
        self.relay.close()


class Launched(Cluster):
    """`fairvolt run`, which restarts a dead host by itself."""

    def start(self):
        options = ("--out", self.record, "--hosts", self.hosts, "--grids", 1, "--no-dashboard", *self.options)
        self.launcher, self._seen = self._spawn("run", "run", self.scenario, *options), set()
        while not all(map(self._find, range(self.hosts))):
            if self.launcher.poll() is not None:
                raise RuntimeError((self.work / "run.log").read_text())
            time.sleep(0.1)
        self._read_folder(self.record / "cluster")
        self.ports = listed_ports(self.record / "cluster")

    def _find(self, node):
        for children in Path(f"/proc/{self.launcher.pid}/task").glob("*/children"):
            with suppress(OSError):
                for pid in map(int, children.read_text().split()):
                    self._seen.add((pid, started(pid)))
                    words = Path(f"/proc/{pid}/cmdline").read_text()
                    if "\0host\0" in words and f"\0--index\0{node}\0" in words:
                        return pid
        return None

    def pid(self, node):
        return self._find(node)

    def kill(self, *nodes):
        pids, deadline_s = {node: self.pid(node) for node in nodes}, time.monotonic() + 20
        for node, pid in pids.items():
            os.kill(pid, signal.SIGKILL)
            self._went_down(node)
        for node, pid in pids.items():
            while self._find(node) in (None, pid) and time.monotonic() < deadline_s:
                time.sleep(0.02)
            self._came_up(node, restarts=True)

    def finish(self, verdicts, timeout_s):
        self._find(None)
        self.launcher.wait(timeout_s + 120)
        left = [pid for pid, start in self._seen if start and started(pid) == start]
        verdicts.expect("operation", "`run` leaves no process behind", not left, f"processes {left}")

    def close(self):
        if self.launcher.poll() is None:
            self.launcher.send_signal(signal.SIGINT)
            self.launcher.wait(120)


def spare_port():
    """Free for TCP and for UDP. Tests that run side by side each have a share to take first."""
    own = range(*map(int, os.environ.get("FAIRVOLT_TEST_PORTS", "0").split(":")))
    for tries in itertools.count():
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp, suppress(OSError):
            tcp.bind((LOOPBACK, secrets.choice(own if tries < len(own) else SPARE_PORTS)))
            udp.bind(tcp.getsockname())
            # This leaves it in TIME_WAIT, so that no other search takes it for a minute. A server still can.
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            tcp.listen()
            with socket.create_connection(tcp.getsockname()):
                tcp.accept()[0].close()
            return tcp.getsockname()[1]
