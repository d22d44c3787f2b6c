"""Operator clients that use the documented HTTP API side by side, and note every request and answer."""

import json
import random
import threading
import time
from http.client import HTTPConnection, HTTPException
from urllib.parse import quote

from .history import SETTLED
from .relay import LOOPBACK
from .world import TICK_S


def http(port, path, body, token, timeout_s):
    """The code and the answer; 0 if none came."""
    connection = HTTPConnection(LOOPBACK, port, timeout=timeout_s)
    try:
        headers = {"Authorization": f"Bearer {token}"}
        connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, HTTPException):
        return 0, {}
    finally:
        connection.close()


def started_thread(job, arguments):
    (thread := threading.Thread(target=job, args=arguments, daemon=True)).start()
    return thread


class Operators:
    def __init__(self, cluster, devices, seed):
        """`devices` is the part of devices.csv that the clients fight over."""
        self.cluster, self.seed, self.buses = cluster, seed, list(devices.bus)
        self.kva = dict(zip(devices.device, devices.kva, strict=True))
        self.calls, self.installed, self.acknowledged = [], [], []
        self.slips = []  # the codes of requests in the wrong unit
        self.extra_fields = {}  # of the clients' new requests
        self.no_new_work, self.over = threading.Event(), threading.Event()
        self.tick, self._threads, self._watchers = None, [], []

    def _http(self, port, path, body=None, token=None, timeout_s=6):
        return http(port, path, body, token or self.cluster.token, timeout_s)

    def call(self, request, port=None, **options):
        """One attempt: a change if the request has an id, and otherwise a look at the device."""
        name, sent_s = request["device"], time.monotonic()
        target = ("/v1/requests", request) if "id" in request else (f"/v1/devices/{quote(name, safe='')}",)
        host = self.cluster.placement[name]
        own_port = self.cluster.ports[host]
        code, answer = self._http(port or own_port, *target, **options)
        times = {"sent_s": sent_s, "answered_s": time.monotonic()}
        where = {"host": host, "port": port or own_port, "own_host": port in (None, own_port)}
        self.calls.append(
            {"request": request, "code": code, "answer": answer, "wrong_token": "token" in options} | times | where
        )
        if "tick" in answer:
            self.tick = max(self.tick or 0, answer["tick"])
        return code, answer

    def insist(self, request, chance):
        """Repeats a request until it is settled. Now and then it asks the wrong host, a twin, or hangs up at once."""
        while not self.over.is_set() and not self.is_gone(request["device"]):
            ports = [self.cluster.ports[host] for host in range(self.cluster.hosts)]
            ports += [twin.port for twin in self.cluster.twins]
            port, timeout_s = chance.choice(ports) if chance.random() < 0.1 else None, chance.choice([0.3, 6, 6, 6])
            code, _ = self.call(request, port, timeout_s=timeout_s)
            if code in SETTLED:
                return code
            time.sleep(chance.uniform(0.05, 0.3))
        return 0

    def is_gone(self, name):
        return self.cluster.placement[name] in self.cluster.gone

    def changed(self):
        return {*self.kva, *(request["device"] for request in self.acknowledged)}

    def in_background(self, job, *arguments):
        self._threads.append(started_thread(job, arguments))

    def watch_in_background(self, job, *arguments):
        """It is no work to wait for."""
        self._watchers.append(started_thread(job, arguments))

    def await_work(self, seconds):
        """Whether it all ended in that time."""
        end_s = time.monotonic() + seconds
        for thread in list(self._threads):
            thread.join(max(end_s - time.monotonic(), 0))
        return not any(thread.is_alive() for thread in self._threads)

    def start(self, clients):
        names = {host: name for name, host in self.cluster.placement.items() if name not in self.kva}
        for name in names.values():
            self.watch_in_background(self._watch, name)
        for number in range(clients):
            self.in_background(self._work, number)

    def stop(self):
        self.no_new_work.set()
        self.over.set()
        for thread in self._threads + self._watchers:
            thread.join()

    def _watch(self, name):
        """Looks at one device of each host, which ties the record's ticks to this machine's clock."""
        while not self.over.wait(2 * TICK_S):
            self.call({"device": name}, timeout_s=1)

    def _work(self, number):
        chance, count = random.Random(f"{self.seed}-{number}"), 0
        while self.tick is None and not self.over.wait(TICK_S):
            pass
        while not self.no_new_work.wait(chance.uniform(0, 0.3)):
            count += 1
            name, draw = self.some_device(chance), chance.random()
            request = {"id": f"client {number}, #{count}", "device": name} | self._some_change(name, chance)
            request |= self.extra_fields
            if draw < 0.15:
                self.call({"device": name})
            elif draw < 0.30 and self.acknowledged:
                self.insist(chance.choice(self.acknowledged), chance)
            elif draw < 0.34 and self.acknowledged:
                self.insist(self._other_request_with_the_id(chance.choice(self.acknowledged)), chance)
            elif draw < 0.36:
                self._insist_without_the_token(request)
            elif draw < 0.38 or (number == 0 and count == 1):
                self.install(f"new {number}/{count}", chance.choice(self.buses), chance)
            elif draw < 0.48:
                other = threading.Thread(target=self.insist, args=(request, random.Random(count)))
                other.start()
                self.change(request, chance)
                other.join()
            else:
                self.change(request, chance)

    def some_device(self, chance):
        return chance.choice(list(self.kva))

    def _some_change(self, name, chance):
        draw = chance.random()
        if draw < 0.4:
            return {"kind": "retire" if draw < 0.15 else "enroll"}
        if draw < 0.55:
            return {"kind": "capacity", "kva": round(self.kva[name] * chance.uniform(0.3, 1.2), 3)}
        return {"kind": "capacity", "scale": round(chance.uniform(0.5, 1.4), 4)}

    def change(self, request, chance):
        if self.insist(request, chance) == 200:
            self.acknowledged.append(request)

    @staticmethod
    def _other_request_with_the_id(request):
        return {"id": request["id"], "device": request["device"], "kind": "capacity", "scale": 0.123}

    def _insist_without_the_token(self, request):
        while self.call(request, token="not-the-token")[0] == 0:
            if self.over.wait(0.2) or self.is_gone(request["device"]):
                return

    def post_installation(self, new, grid="grid"):
        return self._http(self.cluster.ports[grid], "/v1/installations", new)

    def install(self, name, bus, chance, grid="grid"):
        battery = {
            "kind": "battery",
            "kwh": 10,
            "soc": chance.choice([0.2005, 0.5, 0.8995]),
            "soc_min": 0.2,
            "soc_max": 0.9,
        }
        new = {"device": name, "bus": bus, "kva": 6, "kw": 5, "ramp_kw_s": 2, "efficiency": 0.95}
        new |= chance.choice([battery, {"kind": "solar"}])
        while not self.over.wait(0.2):
            code, answer = self.post_installation(new, grid)
            if code in (400, 404, 409):
                return
            if code == 200:
                self.installed.append(new | {key: answer[key] for key in ("zone", "neighbors")})
                self.cluster.placement[name] = answer["host"]
                self.change({"id": "first", "device": name, "kind": "enroll"}, chance)
                self.kva[name] = new["kva"]
                return
