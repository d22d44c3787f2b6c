"""Times a pause, a resume and a band for all zones of a running fleet, and then a stream of changes of ratings.

Of the changes, 60% go to four zones. CLIENTS processes send them, each for a share of the hosts, at most RATE a second
in all; a RATE of 0 leaves them out. Each figure comes with the share of commands that were late.

python benchmarks/operator_load.py noon:150000 2500 4
"""

import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from arguments import arguments

from fairvolt.launch.bench.bursts import grid_counts
from fairvolt.operator.client import Client
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import read_zones

FAIRVOLT = [sys.executable, "-m", "fairvolt"]
BUSY_ZONES, BUSY_SHARE, STREAM_S, SCALE = 4, 0.6, 20, 0.999
PER_CALL, CALLS_PER_HOST = 30, 8


def with_lateness(out, work):
    before, began_s = grid_counts(out), time.monotonic()
    found = work()
    found["wall_s"] = round(time.monotonic() - began_s, 1)
    time.sleep(3)
    counts = grid_counts(out) - before
    return found | {"late_share": round(counts["late_commands"] / counts["commands"], 5)}


def order(out, *words):
    done = subprocess.run([*FAIRVOLT, *words, "--all-zones", "--json", "--cluster", out], capture_output=True)
    answers = [json.loads(line) for line in done.stdout.splitlines()]
    lists = {key: sum(len(each.get(key, ())) for each in answers) for key in ("in_force", "not_yet", "ramping_down")}
    return {"order": words[0], "exit": done.returncode, "zones": len(answers), **lists}


def stream(out, rate, clients, number):
    """Returns how often each device was changed, and the waits. A change is repeated until it is acknowledged."""
    client, by_host = Client(folder := ClusterFolder(out / "cluster")), defaultdict(lambda: ([], []))
    zones, placement = [zone.ids for zone in read_zones(folder.path).values() if zone.ids], folder.placement()
    busy = set().union(*zones[:: -(-len(zones) // BUSY_ZONES)])
    for name, host in placement.items():
        by_host[host][name in busy].append(name)
    changed, waits_s, began_s = Counter(), [], time.monotonic()

    def call_after_call(host, place):
        dice, (others, hot) = random.Random(), (names[place::CALLS_PER_HOST] for names in by_host[host])
        hot_per_s = rate * BUSY_SHARE * len(hot) / len(busy)
        per_s = hot_per_s + rate * (1 - BUSY_SHARE) * len(others) / (len(placement) - len(busy))
        waiting, numbers, sent = {}, itertools.count(), 0
        while (now_s := time.monotonic()) < began_s + STREAM_S or waiting:
            while now_s < began_s + STREAM_S and sent < per_s * (now_s - began_s) and len(waiting) < PER_CALL:
                free = [name for name in hot if name not in waiting] if dice.random() < hot_per_s / per_s else []
                if (name := dice.choice(free or others)) not in waiting:
                    request = {"id": f"{host}-{place}-{next(numbers)}", "device": name, "kind": "capacity"}
                    waiting[name], sent = (request | {"scale": SCALE}, now_s), sent + 1
            for answers in client.attempts([request for request, _ in waiting.values()]):
                for name in (name for name, answer in answers.items() if answer["status"] == "acknowledged"):
                    waits_s.append((time.monotonic() - waiting.pop(name)[1], time.monotonic() - began_s, name in busy))
                    changed[name] += 1
            time.sleep(0.02)

    calls = [*itertools.product(sorted(by_host)[number::clients], range(CALLS_PER_HOST))]
    with ThreadPoolExecutor(len(calls) or 1) as pool:
        list(pool.map(lambda each: call_after_call(*each), calls))
    return changed, waits_s


def changes(out, rate, clients):
    with ProcessPoolExecutor(clients) as pool:
        counts, waits = zip(*pool.map(partial(stream, out, rate, clients), range(clients)), strict=True)
    changed, (wait_s, at_s, is_busy) = sum(counts, Counter()), np.concatenate([each for each in waits if each]).T
    states = Client(ClusterFolder(out / "cluster")).all_statuses(time.monotonic() + 30)
    return {
        "changes_per_s": round(np.count_nonzero((at_s > STREAM_S / 4) & (at_s <= STREAM_S)) / (STREAM_S * 3 / 4)),
        "in_busy_zones": round(float(is_busy.mean()), 2),
        "median_and_p99_s": np.percentile(wait_s, [50, 99]).round(2).tolist(),
        "wrong": sum(not np.isclose(state.get("scale", 0), SCALE ** changed[name]) for name, state in states.items()),
    }


def main(folder):
    asked, out = arguments(__doc__, scenario="noon:15000", rate=500, clients=2), folder / "out"
    sunny = with_events(replace(load_scenario(asked.scenario), events=()), [{"at_s": 2, "kind": "solar", "to": 1.0}])
    write_scenario(replace(sunny, duration_s=300), folder / "scenario")
    with subprocess.Popen([*FAIRVOLT, "run", folder / "scenario", "--out", out, "--quiet"]) as run:
        try:
            while grid_counts(out)["tick"] < 120 and run.poll() is None:
                time.sleep(0.5)
            print(with_lateness(out, lambda: {"order": "none"}), flush=True)
            for words in (("pause", "--id", "p"), ("resume", "p"), ("band", "0.96", "1.04", "--id", "b")):
                print(with_lateness(out, partial(order, out, *words)), flush=True)
            if asked.rate:
                print(with_lateness(out, partial(changes, out, asked.rate, asked.clients)), flush=True)
        finally:
            run.terminate()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
