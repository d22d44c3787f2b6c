"""A control room with two gateways. It repeats each control, at either or both, until one of them confirms it."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from math import inf

from ..cluster import spare_port
from ..season.desk import UNEVEN
from ..season.town import ZONES
from . import dnp3

POINTS_PER_ZONE, HIGHEST_VOLTAGE = 16, 2
SETTINGS = """
cluster = "cluster"
key = "cluster/tokens/scada"
[dnp3]
listen = "127.0.0.1:{port}"
controls = true
"""


class Gateway:
    def __init__(self, cluster, name):
        self.cluster, self.name, self.port, self._one_master = cluster, name, spare_port(), threading.Lock()
        self.settings = cluster.work / f"{name}.toml"
        self.settings.write_text(SETTINGS.format(port=self.port))
        self.start()

    def start(self):
        self.process = self.cluster.spawn_beside(self.name, "gateway", self.settings)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def ask(self, how, *what):
        with self._one_master:
            return how(self.port, *what)


class ControlRoom:
    def __init__(self, desk):
        self.desk, self.gateways, self.controls, self.readings = desk, [], [], []

    def open(self):
        self.desk.run("token", "scada", "--may", "pause,resume,limit")
        self.gateways = [Gateway(self.desk.cluster, f"gateway-{number}") for number in range(2)]
        self.desk.operators.watch_in_background(self._keep_reading)

    def operate(self, zone, point, value, chance):
        """`point` is "limit", with a share, or "paused"."""
        how, sent = (dnp3.set_point, 100 * value) if point == "limit" else (dnp3.latch, value)
        control = {"zone": zone, "point": point, "value": value, "sent_s": time.monotonic(), "ended_s": inf}
        self.controls.append(control := control | {"statuses": []})
        while dnp3.SUCCESS not in control["statuses"]:
            if self.desk.operators.over.wait(0.5 * bool(control["statuses"])):
                return
            with ThreadPoolExecutor() as pool:
                chosen = chance.sample(self.gateways, chance.choice([1, 2]))
                control["statuses"] += pool.map(lambda each: each.ask(how, ZONES.index(zone), sent), chosen)
        control["ended_s"] = time.monotonic()
        self.desk.acknowledged.set()

    def pause_something(self, chance):
        (zone,) = chance.choices(ZONES, UNEVEN)
        for is_on in True, False:
            self.operate(zone, "paused", is_on, chance)
            self.desk.operators.no_new_work.wait(chance.uniform(1, 25))

    def _keep_reading(self):
        while not self.desk.operators.over.wait(1):
            for gateway, (number, zone) in ((gateway, each) for gateway in self.gateways for each in enumerate(ZONES)):
                sent_s = time.monotonic()
                if point := gateway.ask(dnp3.analog, POINTS_PER_ZONE * number + HIGHEST_VOLTAGE):
                    times = {"sent_s": sent_s, "answered_s": time.monotonic()}
                    self.readings.append({"zone": zone, "is_good": point[0] == dnp3.ONLINE} | times)
