"""An operator who changes, installs and orders all the time, while you cut the power of a cluster's machines.

    python benchmarks/busy_operator.py CLUSTER SECONDS CALLS.jsonl

Run it on a machine that stays up, and have the others back by the end. Each change multiplies a rating, so one that is
lost and one that counts twice both show. It exits with 1 if any answer contradicts an earlier acknowledgment.
"""

import argparse
import json
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from fairvolt.operator.client import Client, insist
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.folder import ClusterFolder

STREAMS, PATIENCE_S = 16, 300
SETTLED = ("enrolled", "retired", "absent")


class Operator:
    def __init__(self, cluster: Path) -> None:
        self.cluster, self.client, self.dice = cluster, Client(ClusterFolder(cluster)), random.Random()
        self.scenario = load_scenario(cluster / "scenario")
        self.changed: dict[str, dict] = {}  # each device's latest acknowledgment
        self.epochs: dict[str, int] = {}
        self.orders: list[tuple[int, str]] = []
        self.calls: list[dict] = []
        self.counts: Counter[str] = Counter()
        self.wrong: list[str] = []

    def call(self, send: Callable[[dict], dict], request: dict) -> dict:
        sent_s, answer = time.time(), send(request)
        self.calls.append({"sent_s": sent_s, "answered_s": time.time(), "request": request, "answer": answer})
        return answer

    def settle(self, send: Callable[[dict], dict], request: dict) -> dict:
        return insist(partial(self.call, send, request), time.monotonic() + PATIENCE_S)

    def expect(self, what: str, holds: bool, *evidence: object) -> bool:
        self.counts[what] += 1
        if not holds:
            self.wrong.append(f"{what}: {evidence}")
        return holds

    def new_id(self) -> str:
        return f"{self.dice.getrandbits(64):x}"

    def request(self, name: str, **terms: object) -> None:
        scale = self.changed.get(name, {}).get("new_scale", 1) * terms.get("scale", 1)
        answer = self.settle(self.client.attempt, {"id": self.new_id(), "device": name, **terms})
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
        answer = self.settle(lambda device: self.client.install([device])[0], roof)
        if self.expect("an installation is taken", answer["status"] == "installed", answer):
            self.request(roof["device"], kind="enroll")

    def order(self) -> None:
        def give(order: dict) -> dict:
            words = "reserve", "25%", "--zone", order["zone"], "--id", order["id"], "--json", "--cluster", self.cluster
            done = subprocess.run([sys.executable, "-m", "fairvolt", *words], capture_output=True, text=True)
            status = {0: "acknowledged", 3: "retry"}.get(done.returncode, done.stderr)
            return {"status": status, "orders": [] if done.returncode else json.loads(done.stdout)["orders"]}

        zone = self.dice.randrange(len(self.scenario.zones))
        answer = self.settle(give, {"zone": self.scenario.zones[zone], "id": self.new_id()})
        self.expect("an order is taken", answer["status"] == "acknowledged", answer)
        self.orders += [(zone, order["id"]) for order in answer["orders"]]

    def last_look(self) -> None:
        states = self.client.all_statuses(time.monotonic() + PATIENCE_S)
        for name in states.keys() | self.changed.keys():
            state, scale = states.get(name, {}), self.changed.get(name, {}).get("new_scale", 1)
            is_right = state.get("state") == "enrolled" and abs(state["scale"] - scale) < 1e-4
            self.expect("a device ends as it was acknowledged", is_right, scale, name, state)
            given = {order for zone, order in self.orders if zone == state.get("home_zone")}
            held = {order["id"] for order in state.get("orders", ())}
            self.expect("a device ends with its zone's orders", held == given, given, state)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path, help="one that nobody has changed yet")
    parser.add_argument("seconds", type=float)
    parser.add_argument("calls", type=Path, help="gets every call and its answer")
    args = parser.parse_args()
    operator, end_s = Operator(args.cluster), time.monotonic() + args.seconds
    names = operator.dice.sample(operator.client.names(), len(operator.client.names()))

    def keep_doing(action: Callable[[], None], gap_s: float) -> None:
        while time.monotonic() < end_s:
            action()
            time.sleep(gap_s)

    work = [(partial(operator.change, names[number::STREAMS]), 0) for number in range(STREAMS)]
    work += [(operator.install, 0.2), (operator.order, 1)]
    with ThreadPoolExecutor(len(work)) as pool:
        list(pool.map(keep_doing, *zip(*work, strict=True)))
    time.sleep(30)  # for the last order to cross its zone
    operator.last_look()
    args.calls.write_text("".join(f"{json.dumps(call)}\n" for call in operator.calls))
    print(*operator.wrong[:10], *(f"{count:>7} times: {what}" for what, count in operator.counts.items()), sep="\n")
    print(f"{len(operator.wrong)} wrong")
    return int(bool(operator.wrong))


if __name__ == "__main__":
    sys.exit(main())
