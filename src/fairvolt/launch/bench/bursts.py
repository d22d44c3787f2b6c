"""A burst of `enroll --csv` of new devices, or of `set-capacity --csv`, on a running cluster as the sun breaks through.

A few devices are meanwhile changed by several clients each, as fast as they answer. Half of the new devices go to one
feeder's worth of buses. Every answer is held against what the devices show afterwards.
"""

import csv
import itertools
import json
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.cluster.launcher.processes import read_log
from fairvolt.errors import InputError
from fairvolt.files import append_lines
from fairvolt.operator.client import Client, insist
from fairvolt.operator.log import LOG_NAME, Json, log_line
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.units import TICKS_PER_S
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.service import Tail

_FAIRVOLT = [sys.executable, "-P", "-m", "fairvolt"]
_BEFORE_S, _AFTER_S, _PATIENCE_S = 6, 14, 30
_BUSY_DEVICES, _CLIENTS_OF_EACH, _BUSY_SCALE, _BUSY_ID = 4, 6, 0.999, "busy"
_BUSY_HOMES = 400
_LONGEST_BUSY_S = 300  # one that gave up could not tell whether its change counts


def measure(folder: Path, kind: str, scenario: str, count: int, most_s: int, control: str, audits: bool = True) -> Json:
    """`kind` is "install" or "capacity". The command is killed if it has not ended after `most_s`."""
    world, pick, out = load_scenario(scenario), np.random.default_rng(), folder / "out"
    sun = {"at_s": _BEFORE_S + most_s // 4, "kind": "solar", "to": 1.0}
    world = replace(with_events(replace(world, events=()), [sun]), duration_s=_BEFORE_S + most_s + _AFTER_S)
    write_scenario(world, folder / "scenario")
    busy, others = np.split(pick.permutation(len(world.devices)), [_BUSY_DEVICES])
    names = world.devices.name[np.sort(others[:count])]
    ratings = ({"device": name, "scale": round(pick.uniform(0.7, 1.1), 3)} for name in names)
    rows = list(_new_devices(world, count, pick) if kind == "install" else ratings)
    with open(folder / "changes.csv", "w") as file:
        (table := csv.DictWriter(file, list(rows[0]))).writeheader()
        table.writerows(rows)
    words = ["enroll" if kind == "install" else "set-capacity", "--csv", str(folder / "changes.csv")]
    running = ["run", str(folder / "scenario"), "--out", str(out), "--control", control, "--quiet"]
    with subprocess.Popen([*_FAIRVOLT, *running], stdout=subprocess.DEVNULL) as run:
        try:
            while grid_counts(out)["tick"] < _BEFORE_S * TICKS_PER_S:
                if run.poll() is not None:
                    raise InputError(f"the run failed with status {run.returncode}")
                time.sleep(0.2)
            found = _burst(out, words, most_s, rows, world.devices.name[busy].tolist())
            if audits:
                run.wait()
                found["summary"] = json.loads((out / "summary.json").read_bytes())
        finally:
            run.terminate()
    return found


def _new_devices(world: Scenario, count: int, pick: np.random.Generator) -> Iterator[Json]:
    homes = world.buses.name[np.flatnonzero(world.buses.load_kw > 0)]
    battery = {"kind": "battery", "kwh": 10, "soc": 0.5, "soc_min": 0.1, "soc_max": 0.9}
    for number in range(count):
        bus, kw = pick.choice(homes[: _BUSY_HOMES if number % 2 else None]), round(pick.uniform(1, 3), 1)
        row = {"device": f"new{number}", "bus": bus, "kva": kw, "kw": kw, "ramp_kw_s": 2}
        yield row | ({"kind": "solar"} if number % 3 else battery)


def grid_counts(out: Path) -> Counter[str]:
    """The grid processes' counts so far."""
    counts: Counter[str] = Counter()
    for path in (out / "cluster/logs").glob("grid-*.jsonl"):
        for entry in [entry for entry in read_log(path) if entry["event"] == "progress"][-1:]:
            counts.update({name: entry[name] for name in ("ticks", "late_ticks", "commands", "late_commands")})
            counts["tick"] = entry["tick"]
    return counts


def _burst(out: Path, words: list[str], most_s: int, rows: list[Json], busy: list[str]) -> Json:
    client, over = Client(ClusterFolder(out / "cluster")), threading.Event()
    clients = list(enumerate(busy * _CLIENTS_OF_EACH))
    with ThreadPoolExecutor(len(clients)) as pool:
        taken = pool.map(lambda each: _keep_busy(out, client, over, *each), clients)
        try:
            before, began_s = grid_counts(out), time.monotonic()
            command = subprocess.Popen([*_FAIRVOLT, *words, "--cluster", str(out)], stdout=subprocess.DEVNULL)
            answers = _watch(out, command, began_s + most_s)
            wall_s, counts = time.monotonic() - began_s, grid_counts(out) - before
        finally:
            over.set()
        busy_changes = Counter(itertools.chain.from_iterable(taken))
    done = {name: answer for name, answer in answers.items() if answer["status"] == "acknowledged"}
    wanted = {row["device"]: row | {"version": done[row["device"]]["version"]} for row in rows if row["device"] in done}
    wanted |= {name: {"scale": _BUSY_SCALE**changes} for name, changes in busy_changes.items()}
    states = client.all_statuses(time.monotonic() + _PATIENCE_S)
    waits_s = np.percentile([answer["wait_s"] for answer in done.values()] or [np.nan], [50, 99, 100]).round(2)
    return {
        "acknowledged": len(done),
        "per_s": round(len(done) / wall_s, 1),  # the command's start included
        **dict(zip(("median_s", "p99_s", "longest_s"), waits_s.tolist(), strict=True)),
        "not_acknowledged": dict(Counter(answers[name]["reason"] for name in answers.keys() - done.keys())),
        "busy_changes": busy_changes.total(),
        "late_share": counts["late_commands"] / max(counts["commands"], 1),
        "late_tick_share": counts["late_ticks"] / max(counts["ticks"], 1),
        "wrong": [(row, states.get(name)) for name, row in wanted.items() if not _shows(states.get(name, {}), row)],
    }


def _keep_busy(out: Path, client: Client, over: threading.Event, number: int, name: str) -> list[str]:
    """Returns its name once for each change that was acknowledged."""
    taken: list[str] = []
    for count in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
        request = {"id": f"{_BUSY_ID}-{number}-{count}", "device": name, "kind": "capacity", "scale": _BUSY_SCALE}
        tick = insist(partial(client.status, name), time.monotonic() + _PATIENCE_S).get("tick", 0)
        append_lines(out / LOG_NAME, [log_line(request, tick / TICKS_PER_S)])
        answer = insist(partial(client.attempt, request), time.monotonic() + _LONGEST_BUSY_S)
        append_lines(out / LOG_NAME, [log_line(request, (answer.get("tick") or tick) / TICKS_PER_S, answer)])
        taken += [name] * (answer["status"] == "acknowledged")
    return taken


def _watch(out: Path, command: "subprocess.Popen[bytes]", until_s: float) -> dict[str, Json]:
    """Each answer, with the time on the wall since its request was logged as sent."""
    log, sent_s, answers = Tail(out / LOG_NAME), dict[str, float](), dict[str, Json]()
    while True:
        has_ended, now_s = command.poll() is not None, time.monotonic()
        for line in (line for line in map(json.loads, log.lines()) if not line["id"].startswith(_BUSY_ID)):
            if line["status"] == "sent":
                sent_s[line["device"]] = now_s
            else:
                answers[line["device"]] = line | {"wait_s": now_s - sent_s[line["device"]]}
        if has_ended:
            return answers
        if now_s > until_s:
            command.kill()
        time.sleep(0.02)


def _shows(state: Json, wanted: dict[str, Any]) -> bool:
    keys = wanted.keys() & {"scale", "kva", "version"}
    return state.get("state") == "enrolled" and all(np.isclose(state[key], wanted[key]) for key in keys)
