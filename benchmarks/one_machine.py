"""A cluster's processes on the loopback of a network namespace of their own, where the kernel can cut them apart.

It needs Linux, iproute2 and root. Nothing outside the namespace is changed.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

FAIRVOLT = Path(sys.executable).with_name("fairvolt")
START_S = 120


class Machine:
    def __init__(self, folder: Path) -> None:
        self.folder, self.namespace = folder, f"fairvolt-{os.getpid()}"
        self.processes: dict[tuple[str, int], subprocess.Popen] = {}

    def ip(self, command: str) -> None:
        subprocess.run(["ip", "-netns", self.namespace, *command.split()], check=True)

    def start(self, role: str, index: int, *options: object) -> None:
        words = ["ip", "netns", "exec", self.namespace, FAIRVOLT, role, self.folder / "cluster", "--index", index]
        with (self.folder / "logs" / f"{role}-{index}.jsonl").open("ab") as log:
            self.processes[role, index] = subprocess.Popen([*map(str, (*words, *options))], stdout=log, stderr=log)

    def route(self, change: str, these: list[str], those: list[str]) -> None:
        """`add` cuts two lists of subnets from each other, and `del` heals that."""
        for one in these:
            for other in those:
                self.ip(f"rule {change} priority 1 from {one} to {other} prohibit")
                self.ip(f"rule {change} priority 1 from {other} to {one} prohibit")

    def origin_s(self) -> float:
        """When the scenario began, on the monotonic clock."""
        log, end_s = self.folder / "logs" / "grid-0.jsonl", time.monotonic() + START_S
        while time.monotonic() < end_s and self.processes["grid", 0].poll() is None:
            for line in log.read_text().split("\n")[:-1]:
                if "origin_monotonic_s" in line:
                    return json.loads(line)["origin_monotonic_s"]
            time.sleep(0.5)
        raise SystemExit(f"the cluster did not start: see {log}")


@contextmanager
def one_machine(folder: Path) -> Iterator[Machine]:
    machine = Machine(folder)
    (folder / "logs").mkdir()
    subprocess.run(["ip", "netns", "add", machine.namespace], check=True)
    try:
        # The rule that delivers local packets comes first, and would leave no room for a cut before it.
        for command in "link set lo up", "rule add priority 2 lookup local", "rule del priority 0":
            machine.ip(command)
        yield machine
    finally:
        for process in machine.processes.values():
            process.terminate()
        for process in machine.processes.values():
            process.wait()
        subprocess.run(["ip", "netns", "del", machine.namespace], check=True)
