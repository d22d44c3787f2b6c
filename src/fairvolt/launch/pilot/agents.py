"""The agents' processes, and the kills and freezes that a scenario aims at them."""

import contextlib
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple
from urllib.request import ProxyHandler, build_opener

from fairvolt.cluster.prepare_agents import agent_path
from fairvolt.errors import CutShort
from fairvolt.scenario.model import Event
from fairvolt.units import TICKS_PER_S
from fairvolt.wire.addresses import url
from fairvolt.wire.folder import ClusterFolder

_USAGE = ("cpu_seconds_total", "peak_memory_bytes", "ticks_total")


class Usage(NamedTuple):
    process_id: int
    at_s: float
    cpu_s: float
    peak_bytes: float
    ticks: float


class Agents:
    def __init__(self, folder: ClusterFolder, devices: Sequence[int], trace_port: int) -> None:
        self._folder, self._devices, self._trace_port = folder, devices, trace_port
        self._frozen: set[int] = set()
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._back_at_tick: dict[int, int] = {}

    def start(self, device: int) -> None:
        options = [str(agent_path(self._folder.path, device)), "--trace-port", str(self._trace_port)]
        with self.log_path(device).open("ab") as log:
            self._processes[device] = subprocess.Popen(
                [sys.executable, "-m", "fairvolt", "agent", *options, "--die-with-parent"],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def log_path(self, device: int) -> Path:
        return agent_path(self._folder.path, device).with_suffix(".jsonl")

    def suffer(self, event: Event) -> None:
        for device in self._processes.keys() & event.devices.tolist():
            self._back_at_tick[device] = event.tick + round(event.fields["down_s"] * TICKS_PER_S)
            if event.kind == "pause":
                self.signal(device, signal.SIGSTOP)
                self._frozen.add(device)
            else:
                self.kill(device)

    def signal(self, device: int, number: int) -> None:
        self._processes[device].send_signal(number)

    def kill(self, device: int) -> None:
        with self._processes.pop(device) as process:
            process.kill()

    def tend(self, tick: int) -> None:
        for device in [device for device, back in self._back_at_tick.items() if back <= tick]:
            del self._back_at_tick[device]
            self.signal(device, signal.SIGCONT) if device in self._processes else self.start(device)
        for device, process in self._processes.items():
            if process.poll() is not None:
                last_words = self.log_path(device).read_text(errors="replace")[-1000:]
                raise CutShort(f"agent {device} has exited with {process.returncode}:\n{last_words}")

    def usage(self) -> dict[int, Usage]:
        """Of each that answers, and was never frozen."""
        found, direct = {}, build_opener(ProxyHandler({}))
        for device, address in zip(self._devices, self._folder.addresses().hosts, strict=True):
            with contextlib.suppress(OSError, KeyError), direct.open(f"{url(address)}/metrics", timeout=2) as page:
                numbers = dict(line.split() for line in page.read().decode().splitlines() if line[:1] != "#")
                used = (float(numbers[f"fairvolt_{name}"]) for name in _USAGE)
                found[device] = Usage(self._processes[device].pid, time.monotonic(), *used)
        return {device: used for device, used in found.items() if device not in self._frozen}

    def close(self) -> None:
        for device in [*self._processes]:
            self.kill(device)
