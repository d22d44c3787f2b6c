"""Runs real agents from an office that reaches one of them, over a lossy shared channel, while boxes are killed.

It installs homes one by one, engages, cuts, pauses, adds a home, revokes a person, resumes and
releases. Meanwhile one box after another is killed, a third of the time the entry box, and some return on an old disk.
What the office cannot reach, the boxes' own APIs and their inverters, goes into OUT/history.jsonl with its answers.
tests/independent/office.py judges that. It takes about 12 minutes.
"""

import json
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from arguments import arguments

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from independent.office import CLAIMS, Judge
from rigs.boxes.inverter_bench import Quirks
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.credentials import plain_call, token_of
from rigs.processes.real_cluster import FAIRVOLT

from fairvolt.agent.settings import read_settings
from fairvolt.cluster.prepare_agents import agent_path

TRIES, REFUSED, NOT_ACKNOWLEDGED = 8, 1, 3
WITHOUT_JSON = "install", "token", "revoke"
HIGH_PU = 1.052


class Drill(ExitStack):
    def __init__(self, mesh, seed):
        super().__init__()
        self.mesh, self.names, self.undone = mesh, mesh.names, []
        self._dice, self._is_over, self._switching = random.Random(seed), threading.Event(), threading.Lock()
        self._history = self.enter_context((mesh.path / "history.jsonl").open("w", buffering=1))
        self._have_started, self._installed = set(), set()
        self._note_facts(range(len(self.names) - 1))
        for work in (self._watch_inverters, self._kill, *(partial(self._watch, row) for row in range(len(self.names)))):
            (thread := threading.Thread(target=work)).start()
            self.callback(thread.join)
        self.callback(self._is_over.set)

    def run(self):
        mesh, names, zone = self.mesh, self.names, ("--zone", self.mesh.world.zones[0])
        homes = range(len(names) - 1)
        for row in homes:
            self._install(row)
        self.do("engage", "--all")
        mesh.bench.source_pu = HIGH_PU
        self.do("token", "ann", "--may", "pause,set-capacity")
        self.do("set-capacity", names[-2], "--scale", 0.5, "--id", "cut", "--timeout", 60, by="ann")
        self.do("pause", *zone, "--id", "crew", "--reason", "pole 12", "--timeout", 60, by="ann")
        self.do("status", "--all", "--timeout", 30)

        self.do("revoke", "ann", "--timeout", 60)
        self.do("set-capacity", names[1], "--scale", 0.5, "--id", "late", by="ann", expected=1)
        self.do("resume", "crew", *zone, "--timeout", 60)
        time.sleep(30)

        self._add_home()
        self._install(len(names) - 1)
        self.do("engage", names[-1])
        self.do("set-capacity", names[-2], "--scale", 0.5, "--id", "deeper", "--timeout", 60)
        self.do("status", "--all", "--timeout", 30)
        self.do("release", "--all", "--timeout", 60)
        time.sleep(30)
        self.do("status", "--all", "--timeout", 30)

    def do(self, *words, by=None, expected=0):
        """As an operator would, it repeats what is not acknowledged, and a probe that a death has spoiled."""
        words, first_s, is_json = [*map(str, words)], time.time(), words[0] not in WITHOUT_JSON
        more = ["--cluster", self.mesh.office, *["--json"] * is_json]
        more += ["--token", self.mesh.office / "tokens" / by] if by else []
        for tries in range(1, TRIES + 1):  # noqa: B007
            began_s, done = time.time(), subprocess.run([*FAIRVOLT, *words, *more], capture_output=True, text=True)
            answers = [*map(json.loads, done.stdout.splitlines())] if is_json else []
            said = {"code": done.returncode, "answers": answers, "text": done.stdout * (not is_json) + done.stderr}
            self._note("command", began=began_s, words=words, by=by, **said)
            if done.returncode != NOT_ACKNOWLEDGED and (words[0], done.returncode) != ("engage", REFUSED):
                break
            time.sleep(3)
        print(f"{' '.join(words[:2])}: exit {done.returncode} after {time.time() - first_s:.0f} s, in {tries} tries")
        if done.returncode != expected:
            self.undone.append(words)
            print(f"  NOT DONE: {done.stdout} {done.stderr}")

    def _install(self, row):
        self._switch_on(row)
        self.do("install", self.names[row], "--timeout", 60)
        self._installed.add(row)

    def _switch_on(self, row):
        with self._switching:
            if row not in self.mesh.processes:
                self.mesh.switch_on(row)

    def _add_home(self):
        self.mesh.prepare(self.mesh.world, rows := range(len(self.names)))
        self._note_facts(rows)
        for row in rows[:-1]:
            shutil.copy(agent_path(self.mesh.office, row), agent_path(self.mesh.theirs.path, row))

    def _note_facts(self, rows):
        for row in rows:
            own = read_settings(agent_path(self.mesh.office, row))
            self._note("facts", device=own.name, kva=float(own.controller["kva"][0]))

    def _note(self, kind, **fields):
        self._history.write(json.dumps(fields | {"kind": kind, "t": time.time()}) + "\n")

    def _watch(self, row):
        token, path = token_of(self.mesh.theirs), f"/v1/devices/{self.names[row]}"
        while not self._is_over.wait(0.5):
            began_s, (code, state) = time.time(), plain_call(self.mesh.addresses[row], token, path, timeout_s=3)
            (self._have_started.add if "version" in state else self._have_started.discard)(row)
            if code == 200:
                self._note("box", began=began_s, **state)

    def _watch_inverters(self):
        while not self._is_over.wait(0.25):
            for name, server in zip(self.names, self.mesh.bench.servers, strict=True):
                self._note("inverter", device=name, w=server.der.w, var=server.der.var, writes=server.writes)

    def _kill(self):
        """One at a time, since a box at the end of the road has only two neighbors."""
        while not self._is_over.wait(self._dice.uniform(5, 35)):
            while not ((self._installed and self._installed <= self._have_started) or self._is_over.wait(0.5)):
                pass
            row = 0 if self._dice.random() < 1 / 3 else self._dice.choice(sorted(self._installed) or [0])
            data, image = self.mesh.theirs.path / f"agents/agent-{row}-data", self.mesh.path / f"image-{row}"
            with self._switching:
                self.mesh.switch_off(row)
                if is_old := image.exists() and self._dice.random() < 0.4:
                    shutil.rmtree(data)
                    shutil.copytree(image, data)
                elif not image.exists() and len(self._installed) >= len(self.names) - 1:
                    shutil.copytree(data, image)
                self._note("kill", device=self.names[row], is_old=is_old)
                print(f"  kills {self.names[row]}{', which gets an old disk' * is_old}")
                time.sleep(self._dice.uniform(1, 8))
                self.mesh.switch_on(row)


if __name__ == "__main__":
    asked = arguments(__doc__, boxes=6, loss_percent=20, seed=1, out=None)
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory() as scratch:
        (out := Path(asked.out or scratch)).mkdir(exist_ok=True)
        quirks = Quirks(curve_off=True)  # so that all vars are the agents'
        mesh = BoxMesh(out, asked.boxes, asked.loss_percent / 100, prepared=asked.boxes - 1, quirks=quirks)
        with mesh, Drill(mesh, asked.seed) as drill:
            drill.run()
        is_untrue = Judge.report(out / "history.jsonl", CLAIMS)
    print(f"{len(drill.undone)} commands were not done")
    sys.exit(bool(is_untrue or drill.undone))
