"""The agents' processes, and the faults done to them. A box is named by its row."""

import random
import re
import resource
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from ..cluster import FAIRVOLT, fairvolt, limit_files, spare_port
from ..relay import LOOPBACK

TRAP_S = 3
RARE_TRAP_S = 30  # for a write of one given point


@dataclass
class Start:
    number: int
    row: int
    port: int
    disk: str
    data: Path
    process: subprocess.Popen
    is_todays: bool
    started_s: float = field(default_factory=time.monotonic)
    killed: bool = False
    frozen: list = field(default_factory=list)  # [from_s, until_s]
    thawed: threading.Event = field(default_factory=threading.Event)

    def facts(self):
        names = ("number", "row", "port", "disk", "is_todays", "started_s", "killed", "frozen")
        return {name: getattr(self, name) for name in names} | {"exit": self.process.poll()}


class Boxes:
    def __init__(self, work, ports, plant, air, seed, environment):
        self.environment = environment  # of the agents that start from now on
        self.work, self.plant, self.air, self._chance = work, plant, air, random.Random(seed)
        self.starts, self.newest, self.displaced = [], {}, {}
        self._prepared_ports, self._backups = ports, {row: [] for row in range(len(ports))}
        for row, port in enumerate(ports):
            self._launch(row, port, work / f"data-{port}", "new")
        self.revert_s = tomllib.loads(self._prepared(0))["inverter"]["revert_s"]

    def _prepared(self, row):
        return (self.work / "pilot" / "agents" / f"agent-{row}.toml").read_text()

    def _launch(self, row, port, data, disk):
        """It is told where its neighbors are now. They are not told if it has moved."""
        number, text = len(self.starts), self._prepared(row)
        text = text.replace("no_export_limit = false", "no_export_limit = true")  # so that roofs spill
        ports = dict(zip(self._prepared_ports, self.air.ports if self.air else self._prepared_ports, strict=True))
        ports |= {} if self.air else {self._prepared_ports[other]: start.port for other, start in self.newest.items()}
        ports[self._prepared_ports[row]] = port
        ports[int(tomllib.loads(text)["inverter"]["address"].split(":")[1])] = self.plant.tap(row, number)
        settings = self.work / f"start-{number}.toml"
        settings.write_text(re.sub(rf"{LOOPBACK}:(\d+)", lambda found: f"{LOOPBACK}:{ports[int(found[1])]}", text))
        if self.air:
            self.air.rows[port] = row
        with (self.work / f"start-{number}.log").open("wb") as log:
            process = subprocess.Popen(
                [FAIRVOLT, "agent", settings, "--data", data], stdout=log, stderr=log, env=self.environment
            )
        self.starts.append(Start(number, row, port, disk, data, process, self.environment is None))
        self.newest[row] = self.starts[-1]

    def running(self, row):
        return [start for start in self.starts if start.row == row and start.process.poll() is None]

    def _stop(self, start):
        start.killed = start.killed or start.process.poll() is None
        start.process.kill()
        start.process.wait()
        start.thawed.set()

    def kill(self, row):
        start = self.newest[row]
        self._stop(start)
        if start.data.exists():
            self._backups[row].append(shutil.copytree(start.data, self.work / f"backup-{start.number}"))

    def restart(self, row, disk="kept"):
        """`disk` is kept, full, empty, or old: as it was at some earlier kill."""
        start = self.newest[row]
        if disk in ("empty", "old"):
            shutil.rmtree(start.data)
        if disk == "old":
            shutil.copytree(self._chance.choice(self._backups[row][:-1]), start.data)
        self._launch(row, start.port, start.data, disk)
        if disk == "full":
            self.fill_disk(row)

    def upgrade(self):
        self.environment = None

    def prepare_again(self):
        fairvolt("prepare", self.work / "street", "--agents", self.work / "boxes.csv", "--out", self.work / "pilot")

    def fill_disk(self, row):
        limit_files(self.newest[row].process.pid, 0)

    def free_disk(self, row):
        limit_files(self.newest[row].process.pid, resource.RLIM_INFINITY)

    def freeze(self, row, in_mid_write=False, point=None):
        """In mid-write, that write is held on its way until the thaw. A box that does not write is frozen anyway."""
        start, stopped = self.newest[row], threading.Event()
        start.thawed = threading.Event()

        def stop():
            start.process.send_signal(signal.SIGSTOP)
            start.frozen.append([time.monotonic(), None])
            stopped.set()
            return start.thawed

        if in_mid_write:
            self.plant.trapped_point, self.plant.traps[start.number] = point, stop
            stopped.wait(RARE_TRAP_S if point else TRAP_S)
        if not in_mid_write or self.plant.traps.pop(start.number, None):
            stop()
        stopped.wait()

    def thaw(self, row, twin=False):
        start = (self.displaced if twin else self.newest)[row]
        start.frozen[-1][1] = time.monotonic()
        start.process.send_signal(signal.SIGCONT)
        start.thawed.set()

    def start_twin(self, row, disk="empty"):
        """Beside the box, at a new port, on an empty disk or an old one."""
        self.displaced[row], port = self.newest[row], spare_port()
        if disk == "old":
            shutil.copytree(self._chance.choice(self._backups[row]), self.work / f"data-{port}")
        self._launch(row, port, self.work / f"data-{port}", disk)

    def restart_displaced(self, row):
        """As its supervisor would, once it has been fenced."""
        old, self.displaced[row] = self.displaced[row], self.newest[row]
        self._stop(old)
        self._launch(row, old.port, old.data, "old")

    def cut_off(self, *rows):
        """These boxes reach only each other. A twin that starts later is on the other side."""
        self.air.cut_off = {self.newest[row].port for row in rows}

    def close(self):
        for start in self.starts:
            self._stop(start)
