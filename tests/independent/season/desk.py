"""People at a terminal: they give orders, tell of switches, send tables and keep the keys. All of it is noted."""

import json
import math
import random
import subprocess
import threading
import time
from itertools import count

import pandas as pd

from ..cluster import FAIRVOLT
from ..world import TICK_S
from .town import SPURS, ZONES

CODES = {"acknowledged": 200, "refused": 409, "retry": 503}
NOT_ACKNOWLEDGED = 3
UNEVEN = 6, 2, 1  # how often each zone, and each spur, is meant
NEW_DEVICE = {"kind": "solar", "kva": 1.0, "kw": 0.8, "ramp_kw_s": 1}


def plain(name):
    """Without the tag that an installation gets while another cell is dark."""
    return name.partition("@")[0]


class Desk:
    def __init__(self, operators, town):
        self.operators, self.cluster, self.town = operators, operators.cluster, town
        self.commands, self.new_buses = [], {}
        self.acknowledged = threading.Event()  # for a fault that waits for the worst moment
        self._numbers, self._jobs = count(1), count()

    def run(self, verb, *words, kill_after_s=1e4, folder=None, **about):
        """`lines` has what it printed, each with its time."""
        as_json = verb not in ("token", "revoke", "rotate-keys", "keys", "handover")
        line = [FAIRVOLT, verb, "--cluster", folder or self.cluster.folder, *words, *["--json"] * as_json]
        command = {"verb": verb, "words": [*map(str, words)], "sent_s": time.monotonic(), **about}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen([*map(str, line)], env=self.cluster.environment, **pipes) as process:
            (killer := threading.Timer(kill_after_s, process.kill)).start()
            lines = [(time.monotonic(), text) for text in process.stdout if text.endswith("\n")]
            command |= {"said": process.stderr.read(), "exit": process.wait(), "ended_s": time.monotonic()}
            killer.cancel()
        command["lines"] = [(at_s, json.loads(text) if as_json else text) for at_s, text in lines]
        self.commands.append(command)
        if command["exit"] == 0 and verb != "status":
            self.acknowledged.set()
        return command

    def insist(self, verb, *words, **about):
        while (command := self.run(verb, *words, "--timeout", 8, **about))["exit"] == NOT_ACKNOWLEDGED:
            if self.operators.over.wait(0.5):
                break
        return command

    def order(self, zone, verb, *terms, for_s=math.inf, via=None, once=False, **about):
        """Gives its id."""
        order = {"id": f"{next(self._numbers):08x}", "zone": zone, "kind": verb, "terms": terms, "for_s": for_s}
        words = *terms, "--zone", zone, "--id", order["id"], *("--via", via) * bool(via)
        words += ("--for", f"{for_s}s") * (for_s < math.inf) + ("--timeout", 4) * once
        (self.run if once else self.insist)(verb, *words, order=order, **about)
        return order["id"]

    def resume(self, zone, order_id, via=None):
        self.insist("resume", order_id, "--zone", zone, *("--via", via) * bool(via), ends=order_id)

    def tell(self, switch, state):
        self.insist("switch", switch, state)

    def send_table(self, verb, rows, chance):
        """The first try may be killed. Each answer counts as one of the clients' calls."""
        request_id = f"table {next(self._numbers)}"
        pd.DataFrame(rows).to_csv(table := self.cluster.work / f"{request_id}.csv", index=False)
        words, kill_after_s = ("--csv", table, "--id", request_id, "--timeout", 10), chance.choice([1.5, 2.5, 1e4, 1e4])
        while not self.operators.over.is_set():
            command, kill_after_s = self.run(verb, *words, kill_after_s=kill_after_s, rows=len(rows)), 1e4
            answers = {plain(answer["device"]): (at_s, answer) for at_s, answer in command["lines"]}
            for row in rows:
                at_s, answer = answers.get(row["device"], (command["ended_s"], {}))
                change = {"kind": "capacity", **row} if verb == "set-capacity" else {"kind": verb}
                call = {"request": {"id": request_id, "device": row["device"], **change}, "answer": answer}
                call |= {"code": CODES.get(answer.get("status"), 0), "sent_s": command["sent_s"], "answered_s": at_s}
                self.operators.calls.append(call | {"own_host": False, "wrong_token": False})
            if command["exit"] in (0, 1, 2):
                return

    def rerate(self, chance):
        """A fifth of the fleet, and those that the other clients fight over."""
        names = [*self.town.devices.index, *(new["device"] for new in self.operators.installed)]
        names = dict.fromkeys([*self.operators.kva, *chance.sample(names, len(names) // 5)])
        rows = [{"device": name, "scale": round(chance.uniform(0.9, 1.1), 3)} for name in names]
        self.send_table("set-capacity", rows, chance)

    def install(self, chance, buses=None, many=20):
        batch, buses = next(self._numbers), buses or list(self.town.devices.bus)
        new = {f"new {batch}.{number}": chance.choice(buses) for number in range(many)}
        self.new_buses |= new
        self.send_table("enroll", rows := [{"device": name, "bus": new[name], **NEW_DEVICE} for name in new], chance)
        self.operators.installed += rows

    def start(self, *jobs):
        for job, number in zip(jobs, self._jobs, strict=False):
            self.operators.in_background(self._repeat, job, random.Random(f"{self.operators.seed} desk {number}"))

    def _repeat(self, job, chance):
        while not self.operators.no_new_work.wait(chance.uniform(2, 12)):
            job(chance)

    def order_something(self, chance):
        (zone,) = chance.choices(ZONES, UNEVEN)
        names = list(self.town.devices.index[self.town.devices.zone == zone])
        kinds = ("pause",), ("pause",), ("reserve", "100%"), ("band", 0.96, 1.04), ("opt-out", chance.choice(names))
        for_s, vias = chance.choice([math.inf, 15]), [None, None, chance.choice(names)]
        order_id = self.order(zone, *chance.choice(kinds), for_s=for_s, via=chance.choice(vias))
        self.operators.no_new_work.wait(chance.uniform(1, 30))
        if for_s == math.inf:
            self.resume(zone, order_id, chance.choice(vias))

    def tell_something(self, chance):
        self.tell(chance.choices(SPURS, UNEVEN)[0], chance.choice(["open", "closed"]))

    def summarize(self, _=None):
        return self.run("status", "--summary")

    def report_the_transfer(self):
        while (self.operators.tick or 0) * TICK_S < self.town.transfers_s[0]:
            if self.operators.no_new_work.wait(TICK_S):
                return
        self.tell("tie", "closed")
        self.tell("cut", "open")

    def issue_token(self):
        name = f"visitor{next(self._numbers)}"
        command = self.run("token", name, "--read-only")
        command["token"] = (self.cluster.folder / "tokens" / name).read_text().strip()
        return name

    def lend_a_token(self, chance):
        """Until it is revoked, or all keys are rotated."""
        name = self.issue_token()
        self.operators.no_new_work.wait(chance.uniform(3, 20))
        self.insist(*chance.choice([("revoke", name), ("rotate-keys",)]), voids=name)
