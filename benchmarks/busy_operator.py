"""An operator who changes, installs and orders all the time, while you cut the power of a cluster's machines.

    python benchmarks/busy_operator.py CLUSTER SECONDS CALLS.jsonl
    python benchmarks/busy_operator.py CLUSTER 120 CALLS.jsonl --rate 100 --limit-every 30 --readers 3 --pause-at 45

Run it on a machine that stays up, and have the others back by the end. Each change multiplies a rating, so one that is
lost and one that counts twice both show. It prints what each kind of work took, and exits with 1 if any answer
contradicts an earlier acknowledgment.
"""

import argparse
import json
import math
import random
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from fairvolt.operator.client import Client, insist
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.service import allow_many_sockets

HOT_DEVICES, PATIENCE_S, PAUSED_S = 4, 300, 5
GAP_S = 2  # between the changes of one stream, which each take about a second
SETTLED = ("enrolled", "retired", "absent")


class Operator:
    def __init__(self, cluster: Path) -> None:
        self.cluster, self.client, self.dice = cluster, Client(ClusterFolder(cluster)), random.Random()
        self.scenario = load_scenario(cluster / "scenario")
        self.changed: dict[str, dict] = {}  # each device's latest acknowledgment
        self.times_s = defaultdict[str, list[float]](list)
        self.epochs: dict[str, int] = {}
        self.orders = defaultdict[int, set[str]](set)  # by zone, without limits
        self.limits: dict[int, str] = {}  # the latest
        self.calls: list[dict] = []
        self.counts: Counter[str] = Counter()
        self.wrong: list[str] = []

    def call(self, send: Callable[[dict], dict], request: dict) -> dict:
        sent_s, answer = time.time(), send(request)
        self.calls.append({"sent_s": sent_s, "answered_s": time.time(), "request": request, "answer": answer})
        return answer

    def settle(self, what: str, send: Callable[[dict], dict], request: dict) -> dict:
        began_s = time.monotonic()
        answer = insist(partial(self.call, send, request), began_s + PATIENCE_S)
        self.times_s[what].append(time.monotonic() - began_s)
        return answer

    def expect(self, what: str, holds: bool, *evidence: object) -> bool:
        self.counts[what] += 1
        if not holds:
            self.wrong.append(f"{what}: {evidence}")
        return holds

    def new_id(self) -> str:
        return f"{self.dice.getrandbits(64):x}"

    def request(self, name: str, **terms: object) -> None:
        scale = self.changed.get(name, {}).get("new_scale", 1) * terms.get("scale", 1)
        answer = self.settle("a change", self.client.attempt, {"id": self.new_id(), "device": name, **terms})
        if self.expect("a change counts once", abs(answer.get("new_scale", 0) - scale) < 1e-4, scale, answer):
            self.changed[name] = answer

    def change(self, names: list[str]) -> None:
        name = names[int(self.dice.paretovariate(0.3) - 1) % len(names)]  # the first few get most
        self.look_at(name)
        is_high = self.changed.get(name, {}).get("new_scale", 1) > 0.9
        self.request(name, kind="capacity", scale=0.97 if is_high else 1.07)

    def look_at(self, name: str) -> None:
        known, epoch = self.changed.get(name, {}).get("version", 0), self.epochs.get(name, 0)
        state = self.call(lambda request: self.client.status(request["device"]), {"device": name})
        if state.get("state") in SETTLED:
            self.expect("a status is not older than an acknowledgment", state["version"] >= known, known, state)
            self.expect("an epoch never falls", state["epoch"] >= epoch, epoch, state)
            self.epochs[name] = state["epoch"]

    def install(self) -> None:
        bus = str(self.scenario.buses.name[self.dice.choice(self.scenario.devices.bus.tolist())])
        roof = {"device": self.new_id(), "bus": bus, "kind": "solar", "kva": 3, "kw": 2.5, "ramp_kw_s": 2}
        answer = self.settle("an installation", lambda device: self.client.install([device])[0], roof)
        if self.expect("an installation is taken", answer["status"] == "installed", answer):
            self.request(roof["device"], kind="enroll")

    def command(self, *words: str, **streams: int) -> subprocess.CompletedProcess:
        words = sys.executable, "-m", "fairvolt", *words, "--json", "--cluster", str(self.cluster)
        return subprocess.run(words, **{"stdout": subprocess.PIPE} | streams, stderr=subprocess.PIPE, text=True)

    def give(self, request: dict) -> dict:
        done = self.command(*request["words"])
        answers = [*map(json.loads, done.stdout.splitlines())]
        ids = {each["zone"]: each["orders"][0]["id"] for each in answers if each["status"] == "acknowledged"}
        keys = "in_force", "not_yet", "no_answer", "ramping_down"
        counts = {key: sum(len(each.get(key, ())) for each in answers) for key in keys}
        return {"status": {0: "acknowledged", 3: "retry"}.get(done.returncode, done.stderr), "ids": ids, **counts}

    def order(self, *words: str) -> dict[int, str]:
        """Returns its id in each zone that has acknowledged it. The time counts any repeats of the command."""
        answer = self.settle(what := f"a {words[0]}", self.give, {"words": words})
        self.expect("an order is taken", answer["status"] == "acknowledged", words, answer)
        if "--all-zones" in words:
            told = {key: value for key, value in answer.items() if key != "ids"} | {"zones": len(answer["ids"])}
            print(json.dumps({"what": what, "ended_unix_s": time.time(), "wall_s": self.times_s[what][-1]} | told))
        return {number: answer["ids"][name] for number, name in enumerate(self.scenario.zones) if name in answer["ids"]}

    def reserve(self) -> None:
        words = "reserve", "25%", "--zone", self.dice.choice(self.scenario.zones), "--id", self.new_id()
        for zone, order in self.order(*words).items():
            self.orders[zone].add(order)

    def limit(self) -> None:
        self.limits |= self.order("limit", f"{self.dice.randrange(80, 100)}%", "--all-zones", "--id", self.new_id())

    def pause(self, after_s: float) -> None:
        time.sleep(after_s)
        self.order("pause", "--all-zones", "--id", name := self.new_id())
        time.sleep(PAUSED_S)
        self.order("resume", name, "--all-zones")

    def read_all(self) -> None:
        began_s, done = time.monotonic(), self.command("status", "--all", stdout=subprocess.DEVNULL)
        self.times_s[f"`status --all` that exits with {done.returncode}"].append(time.monotonic() - began_s)

    def first_look(self) -> None:
        def look() -> dict:  # a controller that is still starting has no rating to tell
            states = self.client.all_statuses(deadline_s)
            return {"states": states, "status": "ok" if all("scale" in each for each in states.values()) else "retry"}

        deadline_s = time.monotonic() + PATIENCE_S
        for name, state in insist(look, deadline_s)["states"].items():
            if "scale" not in state:
                sys.exit(f"{name} has no status to begin from: {state}")
            self.changed[name] = {"new_scale": state["scale"]}
            for order in state.get("orders", ()):
                if order["order"] == "limit":
                    self.limits[state["home_zone"]] = order["id"]
                else:
                    self.orders[state["home_zone"]].add(order["id"])

    def last_look(self) -> None:
        states = self.client.all_statuses(time.monotonic() + PATIENCE_S)
        for name in states.keys() | self.changed.keys():
            state, scale = states.get(name, {}), self.changed.get(name, {}).get("new_scale", 1)
            is_right = state.get("state") == "enrolled" and abs(state["scale"] - scale) < 1e-4
            self.expect("a device ends as it was acknowledged", is_right, scale, name, state)
            given = self.orders[zone := state.get("home_zone")] | {self.limits.get(zone)} - {None}
            held = {order["id"] for order in state.get("orders", ())}
            self.expect("a device ends with its zone's orders", held == given, given, state)

    def report(self, seconds: float) -> None:
        print(*self.wrong[:10], *(f"{count:>7} times: {what}" for what, count in self.counts.items()), sep="\n")
        for what, times_s in sorted(self.times_s.items()):
            figures = "median {:.2f} s, 99% {:.2f}, longest {:.2f}".format(*np.percentile(times_s, [50, 99, 100]))
            print(f"{what}: {len(times_s)} times, {len(times_s) / seconds:.1f} a second; {figures}")
        print(f"{len(self.wrong)} wrong")


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path, help="one in which every device is enrolled, and no order has an end")
    parser.add_argument("seconds", type=float)
    parser.add_argument("calls", type=Path, help="gets every call and its answer")
    parser.add_argument("--rate", type=float, default=16, help=f"changes a second, beside {HOT_DEVICES} hot devices")
    parser.add_argument("--install-every", type=float, default=0.2, metavar="S", help="0 for never")
    parser.add_argument("--reserve-every", type=float, default=1, metavar="S", help="an order to one zone; 0 for never")
    parser.add_argument("--limit-every", type=float, default=0, metavar="S", help="to every zone")
    parser.add_argument("--readers", type=int, default=0, help="loops of `status --all`")
    parser.add_argument("--pause-at", type=float, metavar="S", help=f"of every zone, for {PAUSED_S} s")
    parser.add_argument("--settling", type=float, default=30, metavar="S", help="for the last order to cross its zone")
    return parser.parse_args()


def main() -> int:
    allow_many_sockets()
    sys.stdout.reconfigure(line_buffering=True)
    operator = Operator((args := arguments()).cluster)
    operator.first_look()
    names = operator.dice.sample([*operator.changed], len(operator.changed))
    hot, others, streams = names[:HOT_DEVICES], names[HOT_DEVICES:], math.ceil(args.rate * GAP_S)
    end_s = time.monotonic() + args.seconds
    print(json.dumps({"what": "the start", "unix_s": time.time()}))

    def keep_doing(action: Callable[[], None], gap_s: float, after_s: float = 0) -> None:
        due_s = time.monotonic() + after_s
        while (due_s := max(due_s, time.monotonic())) < end_s:
            time.sleep(max(due_s - time.monotonic(), 0))
            action()
            due_s += gap_s

    changes = [(others[at::streams], GAP_S, GAP_S * at / streams) for at in range(streams)]
    changes += [([name], 0, 0) for name in hot]
    work = [partial(keep_doing, partial(operator.change, own), *timing) for own, *timing in changes]
    gaps_s = {operator.install: args.install_every, operator.reserve: args.reserve_every}
    gaps_s |= {operator.limit: args.limit_every}
    work += [partial(keep_doing, action, gap_s) for action, gap_s in gaps_s.items() if gap_s]
    work += [partial(keep_doing, operator.read_all, 0)] * args.readers
    work += [partial(operator.pause, args.pause_at)] * (args.pause_at is not None)
    with ThreadPoolExecutor(len(work)) as pool:
        list(pool.map(lambda each: each(), work))
    time.sleep(args.settling)
    operator.last_look()
    args.calls.write_text("".join(f"{json.dumps(call)}\n" for call in operator.calls))
    operator.report(args.seconds)
    return int(bool(operator.wrong))


if __name__ == "__main__":
    sys.exit(main())
