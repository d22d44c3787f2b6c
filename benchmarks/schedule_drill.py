"""Runs a utility's schedule on real hosts through two gateways, beside a person and a DNP3 master, while all fail.

The IEEE 2030.5 server adds, replaces, cancels and drops controls in three modes. The gateways have different keys, and
one polls seldom. Gateways, the server, hosts and the grid process are killed and frozen. All that is sent and answered,
and each PV system's orders, go into OUT/history.jsonl. tests/independent/schedules.py judges that.
"""

import itertools
import json
import random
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

sys.path.append(str(TESTS := Path(__file__).parents[1] / "tests"))
from rigs.processes.control_room import free_port, masters, personal_key, write_certificates
from rigs.processes.real_cluster import fairvolt, started, until
from rigs.processes.utility_server import percent, utility_server, watts
from rigs.runs.ordered_zones import NAMES, NOON, ZONE, sunny

from fairvolt.cluster.prepare import prepare
from fairvolt.operator.client import Client
from fairvolt.units import SOLAR

HOSTS, RATED_W, SET_POINT_S, CALM_S = 5, 5000, 25, 30
MODES = {
    "max": percent,
    "gen": lambda share: watts(round(share * RATED_W)),
    "exp": lambda share: watts(round(share * RATED_W)).replace("Gen", "Exp"),
}
SETTINGS = """cluster = "cluster"
key = "{key}"
[dnp3]
listen = "127.0.0.1:{port}"
controls = true
limit_for_s = {for_s}
[ieee2030_5]
url = "https://127.0.0.1:{server}/dcap"
ca = "ca.pem"
certificate = "gateway.pem"
controls = true
poll_s = {poll_s}
program = [{{ name = "export", zones = ["{zone}"], rated_kw = 5 }}]
"""


class Drill(ExitStack):
    def __init__(self, path, seed):
        super().__init__()
        self._path, self._dice, self._numbers = path, random.Random(seed), itertools.count(1)
        self._history = self.enter_context((path / "history.jsonl").open("w", buffering=1))
        self._start, self._processes, self._masters = self.enter_context(started()), {}, []
        self._is_over, self._pool = threading.Event(), self.enter_context(ThreadPoolExecutor(8 + HOSTS))
        self._persons, self._polls_s = [], (2, 40)
        self.callback(self._is_over.set)

    def run(self, length_s):
        """In bursts, most of which meet a fault. The calm after each shows whether all has come right."""
        watching, dice, end_s = self._set_up(), self._dice, time.time() + length_s
        acts = [self._add] * 3 + [self._replace, self._cancel, self._default, self._person, self._person, self._master]
        while time.time() < end_s:
            work = [self._pool.submit(self._fail, *self._fault()) for _ in range(dice.random() < 0.75)]
            for act in dice.choices(acts, k=dice.randint(1, 3)):
                time.sleep(dice.uniform(0, 2))
                act(random.Random(dice.random()))
            for each in work:
                each.result()
            time.sleep(dice.choice([3, 18, 22]))
        time.sleep(CALM_S)
        self._is_over.set()
        for each in watching:
            each.result()

    def _set_up(self):
        path = self._path
        self._folder = prepare(sunny(7200), path / "cluster", "corridor", hosts=HOSTS)
        write_certificates(path, "utility", "gateway")
        self._utility, server = self.enter_context(utility_server(path, lead_s=self._dice.choice([0, 500])))
        self._utility.on_response = lambda number, status, at_s: self._note(
            "response", control=number, status=status, at=at_s
        )
        self._commands = {"grid": ("grid", self._folder.path, "--out", path / "out")}
        self._commands |= {f"host{at}": ("host", self._folder.path, "--index", at) for at in range(HOSTS)}
        self._key, ports = personal_key(self._folder.path, "ann"), (free_port(), free_port())
        for at, port in enumerate(ports):
            terms = {"port": port, "server": server, "poll_s": self._polls_s[at], "zone": ZONE, "for_s": SET_POINT_S}
            text = SETTINGS.format(key=personal_key(self._folder.path, f"gateway{at}"), **terms)
            (settings := path / f"gateway{at}.toml").write_text(text)
            self._commands[f"gateway{at}"] = "gateway", settings
        self._note("facts", polls_s={f"gateway{at}": poll_s for at, poll_s in enumerate(self._polls_s)})
        for name in self._commands:
            self._launch(name)
        connect = self.enter_context(masters())
        self._masters = [*map(connect, ports)]
        self._await_all()
        return [self._pool.submit(self._watch, address) for address in self._folder.addresses().hosts]

    def _launch(self, name):
        self._processes[name] = self._start(self._path / f"{name}.log", *self._commands[name])

    def _await_all(self):
        client = Client(self._folder)
        until(lambda: all("version" in state for state in client.all_statuses(0).values()))
        until(lambda: all(master.is_open and master.points for master in self._masters))

    def _add(self, dice, in_s=None):
        shares = {mode: dice.randrange(10) / 10 for mode in dice.sample([*MODES], dice.choice([1, 1, 2]))}
        base = "".join(MODES[mode](shares[mode]) for mode in MODES if mode in shares)
        in_s, for_s = dice.choice([0, 0, 5, 20]) if in_s is None else in_s, dice.choice([25, 25, 50, 90, 2**32 - 1])
        start_s = self._utility.add(number := next(self._numbers), base, in_s, for_s)
        created_s = start_s - in_s
        self._note("control", control=number, shares=shares, start=start_s, end=start_s + for_s, created=created_s)

    def _cancel(self, dice, chance=0.6):
        for number in [number for number in self._utility.controls if dice.random() < chance]:
            self._note("cancel", control=number)
            if dice.random() < 0.5:
                self._utility.controls[number]["status"] = 2
            else:
                del self._utility.controls[number]

    def _replace(self, dice):
        self._cancel(dice, 1)
        for in_s in range(0, 100, 25):
            self._add(dice, in_s)

    def _default(self, dice):
        mode, share = dice.choice([*MODES]), dice.choice([0.36, 0.76])
        self._utility.default = MODES[mode](share)
        self._note("default", shares={mode: share})

    def _person(self, dice):
        more = "--zone", ZONE, "--cluster", self._folder.path, "--key", self._key, "--timeout", 40
        began_s = time.time()
        if self._persons:
            code = fairvolt("resume", name := self._persons.pop(), *more).returncode
            self._note("resume", began=began_s, name=name, is_sure=code == 0)
            return
        name, share = f"gateway:sep-{next(self._numbers):08x}", dice.choice([0.05, 0.05, 0.95])
        in_s, for_s = dice.choice([0, 0, 8]), dice.choice([40, 3600])
        times = "--for", f"{for_s}s", *("--in", f"{in_s}s") * bool(in_s)
        code = fairvolt("limit", f"{share:.0%}", "--id", name, *times, *more).returncode
        self._note("limit", began=began_s, name=name, share=share, in_s=in_s, for_s=for_s, is_sure=code == 0)
        self._persons.append(name)

    def _master(self, dice):
        master, began_s = dice.choice([each for each in self._masters if each.is_open] or self._masters), time.time()
        if dice.random() < 0.5:
            status = master.limit(100 * (share := dice.choice([0.15, 0.85])))
            terms = {"name": "", "share": share, "in_s": 0, "for_s": SET_POINT_S}
            self._note("limit", began=began_s, **terms, is_sure=status == "SUCCESS", status=status)
        else:
            status = master.switch("LATCH_ON" if (is_on := dice.random() < 0.5) else "LATCH_OFF")
            self._note("latch", began=began_s, is_on=is_on, is_sure=status == "SUCCESS", status=status)

    def _fault(self):
        host = f"host{self._dice.randrange(HOSTS)}"
        names = self._dice.choice([["gateway0"], ["gateway1"], ["gateway0", "gateway1"], ["server"], ["grid"], [host]])
        return names, self._dice.choice(["kill", "freeze"]), self._dice.choice([3, 8, 20])

    def _fail(self, names, how, length_s):
        began_s, processes = time.time(), [self._processes[name] for name in names if name != "server"]
        if not processes:
            self._utility.is_down = how == "kill"
            self._utility.after_page = lambda _: time.sleep(max(began_s + length_s - time.time(), 0) * (how != "kill"))
        for process in processes:
            process.send_signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        time.sleep(length_s)
        self._utility.is_down = False
        for name, process in zip(names, processes, strict=False):
            if how == "kill":
                process.wait()
                self._launch(name)
            else:
                process.send_signal(signal.SIGCONT)
        self._await_all()
        for name in names:
            self._note("fault", began=began_s, device=name, how=how)

    def _watch(self, address):
        """Each host by itself, so that a frozen one does not put off the looks at the others."""
        client, roofs = Client(self._folder), {*itertools.compress(NAMES, NOON.devices.kind == SOLAR)}
        while not self._is_over.wait(0.5):
            began_s = time.time()
            states = {state["device"]: state for state in client._statuses_on(address).get("devices", ())}
            seen = {
                name: (
                    next((each["share"] for each in state.get("orders", ()) if each.get("binds")), None),
                    any(each["order"] == "pause" for each in state.get("orders", ())),
                )
                for name, state in states.items()
                if name in roofs and "version" in state
            }
            self._note("roofs", began=began_s, seen=seen)

    def _note(self, kind, **fields):
        self._history.write(json.dumps(fields | {"kind": kind, "t": time.time()}) + "\n")


if __name__ == "__main__":
    asked = arguments(__doc__, seed=1, length_s=240, out=None)
    with tempfile.TemporaryDirectory() as scratch:
        (out := Path(asked.out or scratch)).mkdir(exist_ok=True)
        with Drill(out, asked.seed) as drill:
            drill.run(asked.length_s)
        sys.exit(subprocess.run([sys.executable, TESTS / "independent/schedules.py", out / "history.jsonl"]).returncode)
