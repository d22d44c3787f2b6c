"""Operators of a street of agents. They use the documented HTTP API, and note every request and answer."""

import random
import threading
import time
from itertools import count

from ..history import SETTLED
from ..operators import http

ENGAGEMENTS = ("engage", "release")
PATIENCE_S = 200  # a Fronius is probed for 90 s


class Clients:
    def __init__(self, boxes, homes, token_file, seed):
        self.boxes, self.homes, self.token_file, self.seed = boxes, homes, token_file, seed
        self.calls, self.acknowledged = [], [[] for _ in homes]
        self.no_new_work, self.over = threading.Event(), threading.Event()
        self._engaging, self._numbers, self._workers, self._watchers = set(), count(), [], []

    def call(self, row, request, start, timeout_s=6):
        kind, name, sent_s = request.get("kind"), self.homes[row].name, time.monotonic()
        request = request | {"device": name}
        if kind in ENGAGEMENTS:  # probes overlap here, so a voltage is no witness
            target = f"/v1/{kind}", {"id": request["id"], "device": name, "alone": False}
        else:
            target = ("/v1/requests", request) if kind else (f"/v1/devices/{name}", None)
        code, answer = http(start.port, *target, self.token_file.read_text().strip(), timeout_s)
        times = {"sent_s": sent_s, "answered_s": time.monotonic()}
        self.calls.append({"row": row, "port": start.port, "request": request, "code": code, "answer": answer} | times)
        return code, answer

    def insist(self, row, request, chance):
        """Repeats a request until it is settled. Now and then it asks a twin, or hangs up at once."""
        until_s = time.monotonic() + PATIENCE_S
        while time.monotonic() < until_s and not self.over.is_set():
            start = self.boxes.newest[row]
            if chance.random() < 0.2:
                start = chance.choice([start, *self.boxes.running(row)])
            code, answer = self.call(row, request, start, chance.choice([0.3, 6, 6, 6]))
            if code in SETTLED:
                if code == 200 and request not in self.acknowledged[row]:
                    self.acknowledged[row].append(request)
                return code, answer
            time.sleep(chance.uniform(0.05, 0.3))
        return 0, {}

    def ask(self, row, kind, **fields):
        number = next(self._numbers)
        return self.insist(row, {"id": f"#{number}", "kind": kind} | fields, random.Random(number))

    def engage(self, row, tries=3):
        """The other clients leave it alone meanwhile, for a change would end the probe."""
        self._engaging.add(row)
        for _ in range(tries):
            self.ask(row, "enroll")
            self.ask(row, "capacity", kva=round(self.homes[row].kva * 0.9, 3))
            if self.ask(row, "engage")[0] != 409 or self.no_new_work.is_set():
                break
        self._engaging.discard(row)

    def repeat_old(self, row, *kinds):
        """The first and the last few of these kinds."""
        old = [request for request in self.acknowledged[row] if request["kind"] in kinds]
        for request in old[:3] + old[3:][-3:]:
            self.insist(row, request, random.Random(self.seed))

    def in_background(self, job, *arguments):
        self._workers.append(threading.Thread(target=job, args=arguments, daemon=True))
        self._workers[-1].start()

    def watch(self):
        self._watchers = [threading.Thread(target=self._watch, args=[row], daemon=True) for row in self.rows]
        for thread in self._watchers:
            thread.start()

    @property
    def rows(self):
        return range(len(self.homes))

    def _watch(self, row):
        while not self.over.wait(0.2):
            for start in self.boxes.running(row):
                self.call(row, {}, start, timeout_s=0.5)

    def keep_changing(self, row, number):
        chance, home = random.Random(f"{self.seed}-{row}-{number}"), self.homes[row]
        while not self.no_new_work.wait(chance.uniform(0, 5)):
            draw, request = chance.random(), {"id": f"#{next(self._numbers)}"} | self._some_change(home, chance)
            if row in self._engaging:
                continue
            if draw < 0.25 and self.acknowledged[row]:
                request = chance.choice(self.acknowledged[row])
            elif draw < 0.35:
                self.in_background(self.insist, row, request, random.Random(draw))
            self.insist(row, request, chance)

    @staticmethod
    def _some_change(home, chance):
        draw = chance.random()
        if draw < 0.3:
            return {"kind": "retire" if draw < 0.07 else "enroll"}
        if draw < 0.55:
            size = 500 if draw < 0.33 else chance.uniform(0.2, 1.3)
            return {"kind": "capacity", "kva": round(home.kva * size, 3)}
        return {"kind": "capacity", "scale": round(chance.uniform(0.5, 1.4), 4)}

    def keep_releasing(self, row):
        chance = random.Random(f"{self.seed}-{row}")
        while not self.no_new_work.wait(chance.uniform(15, 60)):
            self.ask(row, "release")
            self.repeat_old(row, "engage")
            if not self.no_new_work.wait(chance.uniform(3, 15)):
                self.engage(row)
                self.repeat_old(row, "release")

    def finish_work(self):
        while self._workers:
            self._workers.pop().join()

    def close(self):
        self.no_new_work.set()
        self.over.set()
        self.finish_work()
        for thread in self._watchers:
            thread.join()
