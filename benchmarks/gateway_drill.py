"""Runs a control room on real agents, through two gateways over TLS and one entry box, while all of them fail.

A DNP3 master gives export limits and pauses to one gateway or to both. Meanwhile a crew pauses and resumes with
personal keys that are revoked, and the office derates a PV system and sends new settings. Boxes and gateways are killed
and frozen, and boxes return on old or empty disks. All that is sent and answered, and what each inverter is told, goes
into OUT/history.jsonl. tests/independent/gateways.py judges that. With a `channel` of "none" the radio has no limit.
"""

import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from arguments import arguments

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from independent.gateways import CLAIMS, Judge
from rigs.boxes.inverter_bench import Quirks
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.control_room import free_port, masters, personal_key, write_certificates
from rigs.processes.credentials import plain_call, token_of
from rigs.processes.real_cluster import FAIRVOLT, started, until

from fairvolt.cluster.prepare_agents import agent_path

BOXES, TRIES, REFUSED, NOT_ACKNOWLEDGED = 6, 8, 1, 3
WITHOUT_JSON = "token", "revoke"
HIGH_PU, CALM_S = 1.045, 60
SETTINGS = """cluster = "office"
key = "{key}"
[dnp3]
listen = "127.0.0.1:{port}"
controls = true
confirm_s = {confirm_s}
ca = "ca.pem"
certificate = "gateway.pem"
masters = ["scada"]
"""


class Drill(ExitStack):
    def __init__(self, mesh, seed):
        super().__init__()
        self.mesh, self.names, self._seed, self._zone = mesh, mesh.names, seed, ("--zone", mesh.world.zones[0])
        self._history = self.enter_context((mesh.path / "history.jsonl").open("w", buffering=1))
        self._is_calm, self._is_over, self._caught_up = threading.Event(), threading.Event(), set()
        self._start, self._gateways, self._masters = self.enter_context(started()), {}, []
        self._pool = self.enter_context(ThreadPoolExecutor(4 * BOXES))
        self.callback(self._is_over.set)
        self.callback(self._is_calm.set)

    def run(self, length_s):
        self._set_up()
        users = self._control_room, self._crew, self._office, self._fail_boxes, self._fail_gateways
        work = [self._pool.submit(each, random.Random(f"{self._seed} {each.__name__}")) for each in users]
        time.sleep(length_s)
        self._is_calm.set()
        for each in work:
            each.result()
        self._operate([0], "limit", 50)
        self._operate([1], "pause", False)
        time.sleep(CALM_S)
        self._do("revoke", "gateway0")
        self._operate([0], "limit", 0)
        self._operate([0], "pause", True)
        time.sleep(CALM_S / 2)

    def _set_up(self):
        mesh = self.mesh
        for row, name in enumerate(self.names):
            path = agent_path(mesh.theirs.path, row)
            path.write_text(path.read_text().replace("no_export_limit = false", "no_export_limit = true"))
            self._note(
                "facts", device=name, is_solar=row < BOXES - 1, kw=mesh.world.devices.kw[row], sun=mesh.bench.sun
            )
            self._pool.submit(self._watch_box, row)
        mesh.switch_on(*range(BOXES))
        until(lambda: len(self._caught_up) == BOXES)
        self._do("engage", "--all", "--at-once", BOXES)
        mesh.bench.source_pu = HIGH_PU
        write_certificates(mesh.path, "gateway", "scada")
        connect = self.enter_context(masters())
        for at, confirm_s in enumerate((30, 8)):
            key, port = personal_key(mesh.office, f"gateway{at}"), free_port()
            (mesh.path / f"gateway{at}.toml").write_text(SETTINGS.format(key=key, port=port, confirm_s=confirm_s))
            self._start_gateway(at)
            self._masters.append(connect(port, (mesh.path / "ca.pem", mesh.path / "scada.pem")))
        self._pool.submit(self._watch_the_rest)
        until(lambda: all(master.points for master in self._masters))

    def _control_room(self, dice):
        """It returns to earlier values, and does not always repeat a control that has failed."""
        while not self._is_calm.wait(dice.choice([1, 3, 10, 40, 50])):
            control = (
                ("pause", dice.random() < 0.5) if dice.random() < 0.45 else ("limit", dice.choice([0, 30, 60, 100]))
            )
            while "SUCCESS" not in self._operate(dice.choice([[0], [1], [0, 1]]), *control) and dice.random() < 0.5:
                time.sleep(1)

    def _crew(self, dice):
        for count in itertools.takewhile(lambda _: not self._is_calm.wait(dice.uniform(30, 90)), itertools.count()):
            self._do("token", person := f"ann{count}", "--may", "pause,resume,limit")
            self._do("pause", *self._zone, "--id", f"crew{count}", by=person)
            self._do("revoke", person)
            self._do("limit", "10%", *self._zone, "--id", f"late{count}", by=person)
            self._is_calm.wait(dice.uniform(5, 40))
            self._do("resume", f"crew{count}", *self._zone)

    def _office(self, dice):
        for count in itertools.takewhile(lambda _: not self._is_calm.wait(dice.uniform(60, 120)), itertools.count()):
            self._do("set-capacity", self.names[2], "--scale", 0.9, "--id", f"cut{count}")

    def _fail_boxes(self, dice):
        """One at a time, since a box at the end of the road has only two neighbors."""
        mesh = self.mesh
        while not self._is_calm.wait(dice.uniform(10, 40)):
            until(lambda: len(self._caught_up) == BOXES)
            row = 0 if dice.random() < 0.25 else dice.randrange(BOXES)
            data, image = mesh.theirs.path / f"agents/agent-{row}-data", mesh.path / f"image-{row}"
            how = dice.choice(["freeze", "kill", "empty disk", "old disk", "old disk"])
            began_s, down_s = time.time(), dice.choice([1, 4, 12, 30])
            if how == "freeze":
                _freeze(mesh.processes[row], down_s)
            else:
                mesh.switch_off(row)
                if not image.exists():
                    shutil.copytree(data, image)
                if how != "kill":
                    shutil.rmtree(data)
                if how == "old disk":
                    shutil.copytree(image, data)
                time.sleep(down_s)
                mesh.switch_on(row)
            self._note("fault", device=self.names[row], how=how, began=began_s)

    def _fail_gateways(self, dice):
        while not self._is_calm.wait(dice.uniform(15, 60)):
            at, how, began_s = dice.randrange(2), dice.choice(["kill", "freeze"]), time.time()
            if how == "freeze":
                _freeze(self._gateways[at], dice.uniform(2, 20))
            else:
                self._gateways[at].kill()
                self._gateways[at].wait()
                self._masters[at].points.clear()
                self._start_gateway(at)
            self._note("fault", device=f"gateway{at}", how=how, began=began_s)

    def _start_gateway(self, at):
        path = self.mesh.path / f"gateway{at}.toml"
        self._gateways[at] = self._start(path.with_suffix(".log"), "gateway", path)

    def _operate(self, gateways, control, value):
        def through(at):
            master = self._masters[at]
            until(lambda: master.is_open and master.points)
            began_s = time.time()
            status = master.limit(value) if control == "limit" else master.switch("LATCH_ON" if value else "LATCH_OFF")
            self._note("control", began=began_s, by=f"gateway{at}", control=control, value=value, status=status)
            print(f"gateway {at}, {control} {value}: {status} after {time.time() - began_s:.0f} s")
            return status

        return [*self._pool.map(through, gateways)]

    def _do(self, *words, by=None):
        """As an operator would, it repeats what is not acknowledged, and a probe that a busy radio has spoiled."""
        words, is_json = [*map(str, words)], words[0] not in WITHOUT_JSON
        more = ["--cluster", self.mesh.office, *["--json"] * is_json]
        more += ["--key", self.mesh.office / "tokens" / by] if by else []
        for _ in range(TRIES):
            began_s, done = time.time(), subprocess.run([*FAIRVOLT, *words, *more], capture_output=True, text=True)
            answers = [*map(json.loads, done.stdout.splitlines())] if is_json else []
            said = {"code": done.returncode, "answers": answers, "text": done.stdout * (not is_json) + done.stderr}
            self._note("command", began=began_s, words=words, by=by, **said)
            print(f"{' '.join(words)}: exit {done.returncode} after {time.time() - began_s:.0f} s")
            if done.returncode != NOT_ACKNOWLEDGED and (words[0], done.returncode) != ("engage", REFUSED):
                break

    def _watch_box(self, row):
        token, path = token_of(self.mesh.theirs), f"/v1/devices/{self.names[row]}"
        while not self._is_over.wait(0.5):
            began_s, (code, state) = time.time(), plain_call(self.mesh.addresses[row], token, path, timeout_s=3)
            (self._caught_up.add if "version" in state else self._caught_up.discard)(row)
            if code == 200:
                self._note("box", began=began_s, **state)

    def _watch_the_rest(self):
        while not self._is_over.wait(0.25):
            for name, server in zip(self.names, self.mesh.bench.servers, strict=True):
                told = {"told_var": server.get(704, "VarSet") if server.commands_vars else None}
                told["told_percent"] = server.get(704, "WMaxLimPct") if server.get(704, "WMaxLimPctEna") else None
                self._note("inverter", device=name, w=server.der.w, var=server.der.var, **told)
            for at, master in enumerate(self._masters):
                points = {f"{kind} {index}": value for (kind, index), value in master.points.copy().items()}
                self._note("points", device=f"gateway{at}", is_open=master.is_open, points=points)

    def _note(self, kind, **fields):
        self._history.write(json.dumps(fields | {"kind": kind, "t": time.time()}) + "\n")


def _freeze(process, length_s):
    process.send_signal(signal.SIGSTOP)
    time.sleep(length_s)
    process.send_signal(signal.SIGCONT)


if __name__ == "__main__":
    asked = arguments(__doc__, seed=1, length_s=600, loss_percent=20, channel="fsk150", out=None)
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory() as scratch:
        (out := Path(asked.out or scratch)).mkdir(exist_ok=True)
        quirks = Quirks(curve_off=True)  # so that all vars are the agents'
        mesh = BoxMesh(out, BOXES, asked.loss_percent / 100, asked.channel, quirks=quirks)
        with mesh, Drill(mesh, asked.seed) as drill:
            drill.run(asked.length_s)
        sys.exit(Judge.report(out / "history.jsonl", CLAIMS))
