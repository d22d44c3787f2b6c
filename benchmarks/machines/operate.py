"""Plays a hard operator beside `run_cells.py`, and prints what each piece of work took, as lines of JSON.

First come single requests, then RATE changes a second through the step of the sun, most of them in four zones, and
then a pause, a resume and a band for every zone.

python benchmarks/machines/operate.py WORK 2000 4
"""

import json
import random
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1]))

import operator_load
from arguments import arguments

from fairvolt.operator.client import Client, insist
from fairvolt.units import TICKS_PER_S
from fairvolt.wire.folder import ClusterFolder

SINGLE_FROM_S, SINGLE_S, BURST_AT_S, ORDERS_AT_S, REST_S, PATIENCE_S = 4, 7, 20, 50, 3, 300


def one_by_one(ask, names):
    waits_s, failed, until_s = [], 0, time.monotonic() + SINGLE_S
    while (began_s := time.monotonic()) < until_s:
        failed += insist(partial(ask, random.choice(names)), until_s + SINGLE_S).get("status") in ("retry", "refused")
        waits_s.append(time.monotonic() - began_s)
        time.sleep(random.uniform(0, 0.1))  # or each would begin at the same point of a tick
    return waits_s, failed


def single_requests(ask, names, callers=16):
    with operator_load.ThreadPoolExecutor(callers) as pool:
        waits_s, failed = zip(*pool.map(partial(one_by_one, ask), [names] * callers), strict=True)
    waits_s = np.concatenate(waits_s)
    return {"count": len(waits_s), "failed": sum(failed), "median_and_p99_s": np.percentile(waits_s, [50, 99]).tolist()}


def main():
    asked = arguments(__doc__, work=..., rate=2000, clients=4)
    client = Client(ClusterFolder((work := Path(asked.work)) / "cluster"))
    names, until_s = client.names(), time.monotonic() + PATIENCE_S
    while (tick := client.status(names[0]).get("tick") or 0) < 1 and time.monotonic() < until_s:
        time.sleep(0.1)
    origin_s = time.time() - tick / TICKS_PER_S

    def at(at_s, what, work):
        time.sleep(max(origin_s + at_s - time.time(), 0))
        began_s, found = time.time(), work()
        times = {"at_s": round(began_s - origin_s, 1), "unix_s": began_s, "wall_s": round(time.time() - began_s, 1)}
        print(json.dumps({"what": what} | times | found), flush=True)

    def change(name):
        return client.attempt({"id": f"single-{name}", "device": name, "kind": "capacity", "scale": 1.0})

    at(SINGLE_FROM_S, "a status", partial(single_requests, client.status, names))
    at(0, "a change", partial(single_requests, change, names))
    if asked.rate:
        at(BURST_AT_S, "a burst", partial(operator_load.changes, work, asked.rate, asked.clients))
    for words in (("pause", "--id", "p"), ("resume", "p"), ("band", "0.96", "1.04", "--id", "b")):
        at(ORDERS_AT_S, words[0], partial(operator_load.order, work, *words))
        time.sleep(REST_S)


if __name__ == "__main__":
    main()
