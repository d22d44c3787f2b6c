"""The operator's API and commands, on a cluster of their own: answers, limits and guards."""

import json
import shutil
import socket
import stat
import time
from contextlib import ExitStack, suppress
from functools import partial
from urllib.request import urlopen

from ..aimed.stage import until
from ..cluster import fairvolt
from ..operators import http
from ..relay import LOOPBACK
from ..service import RETRY_S

METRICS = ["grid_heard", "tick", "missing_peers", "controllers", "members", "waiting", "fenced", "step_seconds"]
METRICS += ["skipped_ticks_total", "datagrams_dropped_total", "disk_writes", "disk_failed_writes", "cpu_seconds_total"]
ROOF = {"kind": "solar", "kva": 6, "kw": 5, "ramp_kw_s": 2}
BAD_FIELDS = [
    {"id": ""}, {"id": "x" * 129}, {"id": "a\nb"}, {"id": 7}, {"kind": "Retire"}, {"kind": ["retire"]}, {"scale": -1},
    {"scale": "0.5"}, {"scale": True}, {"scale": float("nan")}, {"scale": 10**400}, {"scale": None}, {"kva": 3},
    {"kind": "retire"}, {"reseed": "yes"}, {"seen_version": -1}, {"sacle": 0.5}, {"device": None}, {"id": "\ud800"},
]  # fmt: skip
BAD_INSTALLATIONS = [
    {"kva": 6000, "kw": 5000}, {"kw": 5000}, {"ramp_kw_s": 2000}, {"kva": -1}, {"kind": "wind"}, {"kind": {}},
    {"device": "x" * 65}, {"zone": "nowhere"}, {"kind": "battery"}, {"kw": "5"}, {"kwatt": 5},
    {"kind": "battery", "kwh": 10, "soc": 45, "soc_min": 0.2, "soc_max": 0.9},
]  # fmt: skip


def code_of_raw(port, content):
    with socket.create_connection((LOOPBACK, port), timeout=8) as link, suppress(OSError, IndexError):
        link.sendall(content)
        return int(link.recv(100).split()[1])
    return 0


def metrics_of(port):
    with urlopen(f"http://{LOOPBACK}:{port}/metrics", timeout=8) as page:
        return page.read().decode()


class Api:
    def __init__(self, stage):
        self.stage, self.cluster, self.expect = stage, stage.cluster, partial(stage.verdicts.expect, "operation")
        self.name, self.port = stage.quiet_devices(0)[0], stage.cluster.ports[0]

    def call(self, path, body=None, node=0, token=None):
        return http(self.cluster.ports[node], path, body, token or self.cluster.token, 8)

    def bad_requests(self):
        good = {"id": "bad", "device": self.name, "kind": "capacity", "scale": 0.5}
        for fields in BAD_FIELDS:
            code, answer = self.call("/v1/requests", good | fields)
            self.expect("a bad field gets 400", code == 400, f"{fields}: {code} {answer}"[:300])
        self.expect("a bad request changes nothing", self.stage.status(self.name)["version"] == 0)
        self.expect("a wrong host answers 307", self.call("/v1/requests", good, node=1)[0] == 307)
        self.expect("an unknown name gets 404", self.call("/v1/requests", good | {"device": "nobody"})[0] == 404)
        for node, path in (0, "/v1/devices"), (0, "/v1/requests"), ("grid", "/v1/installations/x"):
            self.expect("a request needs the token", self.call(path, None, node, "wrong")[0] == 401, path)

    def ratings(self):
        ask, name = self.stage.ask, self.stage.quiet_devices(0)[1]
        kva = self.stage.devices.kva[name]
        for number, fields in enumerate([{"scale": 21}, {"kva": round(4.1 * kva, 2)}]):
            self.expect("too large a rating is refused", ask(name, f"{number}", **fields)["status"] == "refused")
        ask(name, "retired", "retire")
        self.expect("a new rating leaves it retired", ask(name, "halved", scale=0.5).get("enrolled") is False)
        self.expect("an enrollment keeps the rating", ask(name, "back", "enroll").get("new_scale") == 0.5)
        self.expect("a late repeat is refused too", ask(name, "0", scale=21)["status"] == "refused")
        self.expect("an id serves one request", ask(name, "halved", scale=0.4)["status"] == "refused")
        self.expect("a rating of 0 is taken", ask(name, "nothing", scale=0).get("new_scale") == 0)
        self.expect("and can be raised again", ask(name, "whole", kva=kva).get("new_scale") == 1)

    def installations(self):
        new = ROOF | {"device": "grange à côté/1 %41", "bus": self.stage.devices.bus.iloc[0]}
        install = partial(self.call, "/v1/installations", node="grid")
        for fields in BAD_INSTALLATIONS:
            code, answer = install(new | fields)
            self.expect("a bad installation gets 400", code == 400, f"{fields}: {code} {answer}")
        self.expect("an unknown bus gets 404", install(new | {"bus": "nowhere"})[0] == 404)
        (code, first), began_s = install(new), time.monotonic()
        self.expect("an installation is repeatable", code == 200 and install(new) == (200, first), f"{first}")
        self.cluster.placement[new["device"]] = first["host"]
        self.stage.operators.installed.append(new)
        until(lambda: "version" in self.stage.status(new["device"]), 10)
        self.expect("its host soon knows it", time.monotonic() - began_s < 2.5, f"{time.monotonic() - began_s:.1f} s")
        for fields in {"kva": 7}, {"bus": self.stage.devices.bus.iloc[-1]}, {"zone": "F02"}, {"device": self.name}:
            self.expect("another device of that name gets 409", install(new | fields)[0] == 409, f"{fields}")
        self.stage.ask(new["device"], "first", "enroll")

    def limits(self):
        head = f"POST /v1/requests HTTP/1.1\r\nAuthorization: Bearer {self.cluster.token}\r\n"
        for rest, wanted in [
            ("\r\n", 411),
            ("Content-Length: 4097\r\n\r\n", 413),
            ("Content-Length: 3\r\n\r\n[1]", 400),
            ("Content-Length: 4000\r\n\r\n" + "[" * 4000, 400),
            (f"Padding: {'x' * 17000}\r\n\r\n", 0),
            ("Content-Length: 10\r\n\r\n{", 0),
        ]:
            began_s, code = time.monotonic(), code_of_raw(self.port, (head + rest).encode())
            right = (code == wanted or (not wanted and code >= 400)) and time.monotonic() - began_s < 4
            self.expect("a request is bounded in size and time", right, f"{rest[:30]!r}: {code}")
        with ExitStack() as idle:
            for _ in range(140):
                idle.enter_context(socket.create_connection((LOOPBACK, self.port)))
            self.expect("idle connections hold up nobody for long", self.call(f"/v1/devices/{self.name}")[0] == 200)

    def stray_datagrams(self):
        before = self.stage.status(self.name)
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for number in range(20_000):
                port = self.cluster.ports["grid" if number % 2 else 0]
                stranger.sendto(self.stage.chance.randbytes(self.stage.chance.randrange(1500)), (LOOPBACK, port))
        time.sleep(1)
        after, page = self.stage.status(self.name), metrics_of(self.port)
        goes_on = after.get("epoch") == before["epoch"] and after["tick"] > before["tick"]
        self.expect("stray datagrams disturb nothing", goes_on, f"{after}")
        dropped = [
            float(line.split()[1]) for line in page.splitlines() if line.startswith("fairvolt_datagrams_dropped")
        ]
        self.expect("stray datagrams are counted", sum(dropped) > 100, f"{dropped}")
        for name in METRICS:
            self.expect("/metrics has the listed figures", f"# HELP fairvolt_{name} " in page, name)

    def commands(self):
        def gives(wanted, command, *words):
            done = fairvolt(command, "--cluster", self.cluster.folder, *words, check=False)
            right = done.returncode == wanted and "Traceback" not in done.stderr
            self.expect(
                "operator commands exit as listed", right, f"{command} {words}: {done.returncode} {done.stderr}"
            )

        name, table = self.stage.quiet_devices(1)[0], self.cluster.work / "many.csv"
        self.stage.unordered.add(name)  # the commands' requests are in no record of calls
        for _ in range(2):
            gives(0, "set-capacity", name, "--scale", 0.5, "--id", "once")
        gives(1, "set-capacity", name, "--scale", 0.4, "--id", "once")
        gives(1, "retire", "nobody")
        gives(2, "set-capacity", name, "--scale", "nan")
        table.write_text(f"device,scale\n{name},0.5\n{self.name},half\n")
        gives(2, "set-capacity", "--csv", table)
        table.write_bytes(f"\ufeffDevice;Scale\r\n{name};0,5\r\n".encode())
        gives(0, "set-capacity", "--csv", table)
        self.cluster.freeze("grid")
        time.sleep(2)
        self.expect("status shows no old reading", "v_pu" not in self.stage.status(name))
        began_s, code = time.monotonic(), self.call("/v1/devices/nobody")[0]
        self.expect("only a grid process denies a name", code == 503 and time.monotonic() - began_s < RETRY_S, code)
        gives(3, "set-capacity", name, "--scale", 0.5, "--id", "late", "--timeout", 2)
        self.cluster.thaw("grid")
        gives(0, "set-capacity", name, "--scale", 0.5, "--id", "late")
        gives(0, "status", "--all", "--timeout", 10)
        self.expect("each command took effect once or not at all", self.stage.status(name).get("scale") == 0.125)

    def folders(self):
        cluster, other = self.cluster, self.cluster.work / "other"
        for secret in "credentials/host-0", "token":
            self.expect("secrets have mode 600", stat.S_IMODE((cluster.folder / secret).stat().st_mode) == 0o600)
        fairvolt("prepare", cluster.scenario, "--out", other, "--hosts", cluster.hosts)
        cluster.kill(0)
        cluster.kill(1)
        spare = shutil.copytree(cluster.data(0), cluster.work / "spare")
        for words in [
            ("host", other, "--index", 0, "--data", spare),
            ("host", cluster.folder, "--index", 1, "--data", spare),
            ("grid", other, "--out", cluster.work / "other-record", "--data", spare),
            ("host", cluster.folder, "--index", 2, "--data", cluster.data(2)),
            ("host", cluster.folder, "--index", 9),
        ]:
            done = fairvolt(*words, check=False, timeout_s=30)
            self.expect("another's data or number is refused", done.returncode == 2, f"{words}: {done.stderr}")
        cluster.restart(0)
        cluster.restart(1)

    def logs(self):
        for log in self.cluster.work.glob("node-*.log"):
            for line in log.read_text().splitlines():
                is_event = line.startswith("{") and {"time", "level", "event"} <= json.loads(line).keys()
                self.expect("a log has one JSON object a line", is_event, f"{log.name}: {line}")


def try_the_api(stage):
    api = Api(stage)
    for step in api.bad_requests, api.ratings, api.installations, api.limits, api.stray_datagrams, api.commands:
        step()
    api.folders()
    api.logs()
