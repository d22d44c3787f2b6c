"""Real hosts under a supervisor, with an operator who keeps changing devices and notes what was acknowledged."""

import random
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow.dataset
from rigs.processes.real_cluster import FAIRVOLT, PATIENCE_S, fairvolt, logged, summary_of, until

from fairvolt.errors import InputError
from fairvolt.host.placements import HANDOVER_PATH
from fairvolt.operator.client import Client
from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.regions import take
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder

HAS_CONTROLLER = ("enrolled", "retired", "absent")
LONGEST_S = 10


def clouds():
    """The sun stays out for so long that only control can end a spell in time."""
    turns = [(at_s + after_s, to) for at_s in range(5, 860, 30) for after_s, to in ((0, 1.0), (21, 0.4))]
    return [{"at_s": at_s, "kind": "solar", "to": to, "over_s": 4} for at_s, to in turns]


def cloudy_town(devices, feeders=3, duration_s=900):
    noon = {"source_pu": 1.03, "solar": 0.4, "load": 0.25, "duration_s": duration_s}
    return with_events(replace(harrowmere(devices, feeders=feeders), **noon), clouds())


def rewired(scenario, name="new-home"):
    """Weaker wires, and a new bus with a roof whose row comes first, as in a table that was sorted anew."""
    buses, devices = scenario.buses, scenario.devices
    model = int(np.flatnonzero(devices.kind == 0)[-1])
    buses = take(replace(buses, r_ohm=buses.r_ohm * 1.05), np.r_[: len(buses), devices.bus[model]])
    devices = take(devices, np.r_[model, : len(devices)])
    buses.name[-1], devices.name[0], devices.bus[0] = f"{name}-bus", name, len(buses) - 1
    devices = replace(devices, id=np.arange(len(devices), dtype=np.uint32))
    near = [model, *scenario.links[:, ::-1][scenario.links == model]]
    links = np.r_[scenario.links + 1, [[0, row + 1] for row in near]]
    everywhere = {"buses": np.arange(len(buses)), "devices": np.arange(len(devices))}
    events = tuple(replace(event, **everywhere) for event in scenario.events)
    return replace(scenario, buses=buses, devices=devices, links=links, events=events)


def longest_of(times_out_s):
    """Of the spells in these lists of times. One ends after 2 s in band."""
    spells = (np.split(own, np.flatnonzero(np.diff(own) > 2) + 1) for own in map(np.unique, times_out_s))
    return max((each[-1] - each[0] + 0.1 for own in spells for each in own if len(each)), default=0)


def succeeds(*words):
    done = fairvolt(*words)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def cut_all(fleet, scale):
    names = fleet.await_controllers()
    fleet.ask("set-capacity", *names, "--scale", scale, "--timeout", 100)
    fleet.scales = dict.fromkeys(names, scale)


class Supervisor:
    """As systemd with the manual's unit: it starts again whatever is killed or exits with 1."""

    def __init__(self, path):
        self.path, self.exits = path, []
        self._wanted, self._running, self._lock = {}, {}, threading.RLock()
        self._over, self._threads, self._failures = threading.Event(), [], []
        self._held = ExitStack()

    def __enter__(self):
        self.keep_doing(self._tend, 0.1)
        return self

    def __exit__(self, *_):
        self._over.set()
        for thread in self._threads:
            thread.join()
        self._held.close()

    def log(self, name):
        return self.path / f"{name}.log"

    @property
    def names(self):
        return list(self._wanted)

    def start(self, name, command):
        with self._lock, self.log(name).open("ab") as log:
            self._wanted[name] = command
            self._running[name] = process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
            self._held.callback(process.wait)
            self._held.callback(process.kill)

    def stop(self, name, kills=False, by=signal.SIGTERM):
        with self._lock:
            command, process = self._wanted.pop(name), self._running.pop(name)
        process.send_signal(signal.SIGKILL if kills else by)
        process.wait(PATIENCE_S)
        return command

    def stop_together(self, *names):
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(self.stop, names))

    def kill(self, name, by=signal.SIGKILL):
        with self._lock, suppress(KeyError):
            self._running[name].send_signal(by)

    def keep_doing(self, action, gap_s, over=None):
        def repeat():
            try:
                while not self._over.wait(gap_s) and not (over and over.is_set()):
                    action()
            except Exception as failure:
                self._failures.append(failure)

        self._threads.append(thread := threading.Thread(target=repeat))
        thread.start()
        return thread

    def assert_sound(self):
        assert not self._failures
        assert not [path.name for path in self.path.glob("*.log") if b"Traceback" in path.read_bytes()]

    def _tend(self):
        with self._lock:
            for name, process in list(self._running.items()):
                if (code := process.poll()) is not None:
                    self.exits.append((name, code))
                    if code == 1 or code < 0:
                        self.start(name, self._wanted[name])
                    else:
                        del self._running[name], self._wanted[name]


class Operated(Supervisor):
    """Each change multiplies a rating, so one that is lost and one that is applied twice both show."""

    def __init__(self, path, seed=0):
        super().__init__(path)
        self.cluster, self.dice = path / "cluster", random.Random(seed)
        self.scales, self.acknowledged, self.gaps_s = {}, 0, Counter()
        self.succeeds = succeeds  # runs each of the operator's commands
        self.unwatched = set()  # devices that are not meant to have a controller just now
        self._seen_s, self._streams, self._enough = {}, [], threading.Event()

    def ask(self, *words):
        return self.succeeds(*words, "--cluster", self.cluster)

    def statuses(self):
        with suppress(InputError):  # while `prepare` replaces its files
            return Client(ClusterFolder(self.cluster)).all_statuses(0)
        return {}

    def is_whole(self, state):
        return state.get("state") in HAS_CONTROLLER

    def await_controllers(self):
        def whole():
            states = self.statuses()
            return all(self.is_whole(states[name]) for name in states.keys() - self.unwatched) and states

        return until(whole)

    def begin_changes(self, names, streams=3):
        self.keep_doing(self._watch, 0.25)
        self.scales |= dict.fromkeys(names, 1.0)
        for number in range(streams):
            self._streams.append(self.keep_doing(partial(self._change, names[number::streams]), 0.1, self._enough))

    def assert_nothing_lost(self):
        self._enough.set()
        for thread in self._streams:
            thread.join()
        states = self.await_controllers()
        self.assert_sound()
        wrong = {name: states[name] for name, scale in self.scales.items() if abs(states[name]["scale"] - scale) > 1e-4}
        assert not wrong, (wrong, self.scales)
        return states

    def pause_without(self, machine, zone, via):
        """That machine is killed first, and is started again once three others have the order, or all in the zone."""

        def machines(is_counted):
            return {state["host"] for state in self.statuses().values() if is_counted(state)}

        command = self.stop(machine, kills=True)
        home = self.statuses()[via]["home_zone"]
        needed = min(3, len(machines(lambda state: state.get("home_zone") == home)))
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(self.ask, "pause", "--zone", zone, "--id", "crew", "--via", via)
            until(lambda: len(machines(lambda state: state.get("orders"))) >= needed)
            self.start(machine, command)
            assert "acknowledged" in answer.result()

    def paused(self):
        states = self.await_controllers()
        return {name for name, state in states.items() if any(o["order"] == "pause" for o in state.get("orders", ()))}

    def _change(self, names):
        name = self.dice.choice(names)
        scale = 0.97 if self.scales[name] > 0.9 else 1.07
        request = {"id": f"{self.dice.getrandbits(64):x}", "device": name, "kind": "capacity", "scale": scale}
        while (answer := self._attempt(request))["status"] == "retry":
            if self._over.wait(0.1):
                return
        assert answer["status"] == "acknowledged", answer
        self.scales[name] *= scale
        self.acknowledged += 1

    def _attempt(self, request):
        """With the folder's latest token, as a command does."""
        with suppress(InputError):
            if "rotated out" not in (answer := Client(ClusterFolder(self.cluster)).attempt(request)).get("reason", ""):
                return answer
        return {"status": "retry"}

    def _watch(self):
        for name, state in self.statuses().items():
            if self.is_whole(state) or name in self.unwatched:
                now_s = time.monotonic()
                self.gaps_s[name] = max(self.gaps_s[name], now_s - self._seen_s.get(name, now_s))
                self._seen_s[name] = now_s


class Hosts(Operated):
    def __init__(self, path, scenario=None, hosts=3, grids=1, seed=0, program=FAIRVOLT):
        """Without a scenario, the cluster's folder is there already."""
        super().__init__(path, seed)
        self.record, self.program = path / "record", program
        self.shares_a_record = True
        if scenario:
            write_scenario(scenario, path / "tables")
            words = "prepare", path / "tables", "--out", self.cluster, "--hosts", hosts, "--grids", grids
            subprocess.run([*program, *map(str, words)], check=True, capture_output=True)

    def __enter__(self):
        super().__enter__()
        self.start_missing()
        return self

    def start_missing(self):
        folder = ClusterFolder(self.cluster)
        plan = (folder.following() or folder).plan()
        hosts = (f"host-{index}" for index in range(plan["hosts"]) if index not in plan["spare"])
        for name in {*hosts, *(f"grid-{index}" for index in range(plan["grids"]))}.difference(self.names):
            self.run(name)

    def run(self, name):
        role, index = name.split("-")
        record = ("--out", self.record if self.shares_a_record else self.path / name) * (role == "grid")
        self.start(name, [*self.program, role, self.cluster, "--index", index, *record])

    def restart(self, *names):
        self.stop_together(*names)
        readies = {name: len(logged(self.log(name), "ready")) for name in names}
        for name in names:
            self.run(name)
        until(lambda: all(len(logged(self.log(name), "ready")) > count for name, count in readies.items()))
        self.await_controllers()

    def restart_in_turn(self):
        """Grid processes go together, since they share a record."""
        turns = [[name] for name in self.names if "host" in name] + [[name for name in self.names if "grid" in name]]
        for names in self.dice.sample(turns, len(turns)):
            self.restart(*names)

    def prepare_again(self, scenario, *options):
        write_scenario(scenario, self.path / "tables")
        return self.succeeds("prepare", self.path / "tables", "--out", self.cluster, *options)

    def tell_to_move(self, host):
        folder = ClusterFolder(self.cluster)
        message = {"move_to": folder.following().plan()["placement"]}
        return "placement" in Client(folder).tell(host, HANDOVER_PATH, message)

    def install(self, name, bus):
        roof = "--kind", "solar", "--kva", 5, "--kw", 5, "--ramp-kw-s", 5
        self.ask("enroll", name, "--bus", bus, *roof, "--timeout", 100)
        self.ask("set-capacity", name, "--scale", 0.5, "--id", "halve")
        self.scales[name] = 0.5

    @property
    def records(self):
        return [*sorted(self.record.glob("earlier-records/*")), self.record]

    def longest_spell_s(self, is_excused):
        """At any device, by the records' true voltages."""
        ticks = {}
        for record in self.records:
            table = pyarrow.dataset.dataset(record / "devices.parquet").to_table(["t_s", "device", "v_pu"])
            for t_s, name, v_pu in zip(*table.to_pydict().values(), strict=True):
                if not 0.95 <= v_pu <= 1.05 and not is_excused(name, t_s):
                    ticks.setdefault(name, []).append(t_s)
        return longest_of(ticks.values())

    def summaries(self):
        for record in self.records:
            assert fairvolt("check", record, "--jobs", 1).returncode in (0, 1, 2)
            yield summary_of(record)
