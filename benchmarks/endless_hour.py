"""Runs Harrowmere with no end in real time, under clouds and a stream of changes, and follows its memory and disk.

It exits with 1 if any of them is over 5% larger in the last quarter than in the second, and else as `run` does.
"""

import argparse
import math
import re
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from functools import reduce
from operator import or_
from pathlib import Path

from fairvolt.record.rolling import size_bytes
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario

_FAIRVOLT = [sys.executable, "-m", "fairvolt"]
_ROLES = {
    "roller": "audit",
    "recording": "recorder",
    "fairvolt host": "hosts",
    "fairvolt grid": "grid",
    "fairvolt run": "launcher",
}
_FLAT = 1.05
_ROW_S = 240  # a roll
_CHANGES_EVERY_S, _CHANGED = 60, 20


def resident_mb(pid: int) -> Counter[str]:
    """Of this process and all below it, by role."""
    found = Counter[str]()
    with suppress(OSError):
        words = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
        if size := re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()):
            found[next((role for mark, role in _ROLES.items() if mark in words), "")] = int(size[1]) // 1000
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                found += resident_mb(int(child))
    return found


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--minutes", type=float, default=68, help="the dashboard begins afresh after 60")
    parser.add_argument("--scenario", default="cloud")
    parser.add_argument("--record-gb", default="1.8", help="near the least, so that it fills in half an hour")
    args = parser.parse_args()
    scenario, record = load_scenario(args.scenario), args.out / "record"
    clouds = [
        {"at_s": at_s, "kind": "solar", "to": (0.3, 1.0)[number % 2], "over_s": 120}
        for number, at_s in enumerate(range(30, round(60 * args.minutes), 170))
    ]
    write_scenario(replace(with_events(scenario, clouds), duration_s=math.inf), args.out / "scenario")
    run = subprocess.Popen(
        [*_FAIRVOLT, "run", args.out / "scenario", "--out", record, "--record-gb", args.record_gb, "--quiet"]
    )
    columns, began_s, most, rows, changes = ["disk", *_ROLES.values()], time.monotonic(), Counter[str](), [], []
    print("The most of each 4 minutes, in MB:\nminute", *(f"{name:>9}" for name in columns), flush=True)
    try:
        while (now_s := time.monotonic() - began_s) < 60 * args.minutes + 5 and run.poll() is None:
            time.sleep(2)
            most |= resident_mb(run.pid) + Counter(disk=sum(map(size_bytes, record.rglob("*"))) // 10**6)
            if now_s // _CHANGES_EVERY_S > len(changes):
                names = scenario.devices.name[:: len(scenario.devices) // _CHANGED]
                words = ["set-capacity", "--cluster", record, *names, "--scale", ("0.8", "1.25")[len(changes) % 2]]
                changes.append(
                    subprocess.Popen([*_FAIRVOLT, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                )
            if now_s // _ROW_S > len(rows):
                print(f"{now_s / 60:6.0f}", *(f"{most[name]:9}" for name in columns), flush=True)
                most, rows = Counter(), [*rows, most]
    finally:
        run.terminate()
    code, quarter = run.wait(), max(len(rows) // 4, 1)
    second, last = (reduce(or_, some, Counter[str]()) for some in (rows[: 2 * quarter][-quarter:], rows[-quarter:]))
    grown = [name for name in columns if last[name] > _FLAT * second[name]]
    done = sum(change.wait() == 0 for change in changes[:-1])
    print(f"{done} of {len(changes[:-1])} rounds of changes were acknowledged. Grown: {', '.join(grown) or 'nothing'}")
    return 1 if grown else code


if __name__ == "__main__":
    sys.exit(main())
