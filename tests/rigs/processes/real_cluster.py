"""Starting fairvolt's real processes from a test, and waiting on what they say rather than on the clock."""

import json
import os
import subprocess
import sys
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from pathlib import Path

from rigs.waiting import PATIENCE_S
from rigs.waiting import until as until

from fairvolt.cluster.launcher.processes import read_log
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import url

BUSY_MACHINE = "the machine was too busy to keep real time, so only what needs none was checked"
QUIET_CORES = "QUIET_CORES" in os.environ  # as `make test` gives to tests marked `real_time`: then none may be late
NOT_ACKNOWLEDGED = 3
FAIRVOLT = [sys.executable, "-m", "fairvolt"]


def scenario_folder(path, duration_s, events=(), name="noon:60"):
    scenario = load_scenario(name)
    tables = events(scenario.devices.name.tolist()) if callable(events) else events
    write_scenario(replace(with_events(scenario, tables), duration_s=duration_s), path)
    return path


def fairvolt(*words):
    return subprocess.run([*FAIRVOLT, *map(str, words)], capture_output=True, text=True, timeout=PATIENCE_S)


def held_up(*words, by):
    """A command that must not be acknowledged, and must say why. On a slow machine it may first give other reasons."""

    def said():
        done = fairvolt(*words)
        assert done.returncode == NOT_ACKNOWLEDGED, done.stdout + done.stderr
        return done.stdout + done.stderr

    until(lambda: by in said())


def settled(*words):
    """A command, repeated only while it says that it has no answer yet."""
    return until(lambda: (done := fairvolt(*words)).returncode != NOT_ACKNOWLEDGED and done)


@contextmanager
def started():
    """Gives a function that starts a command, with its output appended to a file. All are killed at the end."""
    with ExitStack() as held:

        def start(log, *words, program=FAIRVOLT):
            with log.open("ab") as output:
                process = subprocess.Popen([*program, *map(str, words)], stdout=output, stderr=output)
            held.callback(process.wait)
            held.callback(process.kill)
            return process

        yield start


def logged(path, event):
    return [entry for entry in read_log(path) if entry["event"] == event] if path.exists() else []


def metrics_page(address):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{url(address)}/metrics") as page:
        return page.read().decode()


def metrics(address):
    lines = [line.rsplit(" ", 1) for line in metrics_page(address).splitlines() if not line.startswith("#")]
    return {name.removeprefix("fairvolt_"): float(value) for name, value in lines}


def pids(logs):
    """Of every process that has logged in this folder."""
    return {entry["pid"] for path in logs.glob("*.jsonl") for entry in read_log(path) if "pid" in entry}


def is_alive(pid):
    with suppress(OSError):
        if Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z":
            return False
    try:
        os.kill(pid, 0)
    except ProcessLookupError:
        return False
    return True


def summary_of(out):
    return json.loads((out / "summary.json").read_text())


def exit_without_breach(out):
    """Busy cores may not keep real time, and the promises about time are then unproven."""
    return 0 if QUIET_CORES or summary_of(out)["real_time"]["kept"] else 2
