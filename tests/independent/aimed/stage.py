"""What an aimed drill works with: a cluster, its operators, and ways to wait for them."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from ..cluster import ByHand, is_grid
from ..drills import NOON, SUN
from ..history import SETTLED
from ..operators import Operators
from ..perform import START_TIMEOUT_S, save_lines
from ..releases import environment_of
from ..scenarios import write_scenario
from ..service import BACK_S, SETTLE_S
from ..verdicts import Verdicts
from ..world import read_table
from .answers import judge_answers_alone


@dataclass
class Aimed:
    script: Callable
    hosts: int
    cluster: type = ByHand
    clients: int = 6
    contested: int = 12
    settings: dict = field(default_factory=dict)
    release: str | None = None  # the commit that it begins on
    edit: Callable | None = None  # changes the scenario's folder
    options: tuple = ()  # of `prepare`


class Abandoned(Exception):
    """The cluster did not come back, so the rest of the drill would show nothing."""


def until(test, seconds):
    """Its first true value, or its last false one."""
    end_s = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end_s:
        time.sleep(0.1)
    return found


class Stage:
    def __init__(self, cluster, devices, operators, settings, seed):
        self.settings = settings
        self.cluster, self.devices, self.operators = cluster, devices.set_index("device"), operators
        self.chance, self.verdicts, self.hosts = random.Random(seed), Verdicts(), range(cluster.hosts)
        self.unordered = set()  # devices whose calls do not tell their whole history

    def quiet_devices(self, *hosts):
        """Those that no client fights over."""
        names = (name for name in self.devices.index if name not in self.operators.kva)
        return [name for name in names if self.cluster.placement[name] in (hosts or self.hosts)]

    def status(self, name):
        return self.operators.call({"device": name})[1]

    def ask(self, name, request_id, kind="capacity", patience_s=SETTLE_S + BACK_S["other"], **fields):
        """The answer that settles it, or the last "retry"."""
        request, answers = {"id": request_id, "device": name, "kind": kind} | fields, []

        def is_settled():
            answers.append(self.operators.call(request)[1])
            return answers[-1].get("status") in ("acknowledged", "refused") or self.operators.over.is_set()

        until(is_settled, patience_s)
        if answers[-1].get("status") == "acknowledged":
            self.operators.acknowledged.append(request)
        return answers[-1]

    def begin(self, name, request_id, kind="capacity", **fields):
        self.operators.in_background(lambda: self.ask(name, request_id, kind, 4 * SETTLE_S, **fields))

    @staticmethod
    def for_each(names, job):
        with ThreadPoolExecutor(32) as pool:
            return list(pool.map(job, names))

    def await_devices(self, when, seconds=BACK_S["other"], but=()):
        """Every device that was ever changed or installed shows its record, `but` those of these hosts."""
        names = [name for name in self.operators.changed() if self.cluster.placement[name] not in but]
        end_s = time.monotonic() + seconds
        back = self.for_each(
            names, lambda name: until(lambda: "version" in self.status(name), end_s - time.monotonic())
        )
        away = [name for name, is_back in zip(names, back, strict=True) if not is_back]
        words = away and f"{len(away)} not {when}, such as {away[0]}: {self.status(away[0])}"
        self.verdicts.expect("operation", "every device has its record again in 30 s", not away, words)
        if away:
            raise Abandoned

    @property
    def nodes(self):
        return {*self.hosts, *filter(is_grid, self.cluster.ports)}

    def cut_all_power(self):
        for node in self.nodes:
            self.cluster.cut_power(node)

    def restart_all(self, but=()):
        for node in self.nodes.difference(but):
            self.cluster.restart(node)

    def finish(self):
        """Whatever the drill did, all that was acknowledged outlasts a power cut that takes one host's disk."""
        self.await_devices("after the faults")
        self.operators.no_new_work.set()
        settled = self.operators.await_work(SETTLE_S)
        waiting = [call for call in self.operators.calls[-300:] if call["code"] == 503][-1:]
        self.verdicts.expect("operation", "every request is settled", settled, f"{waiting}")
        self.cut_all_power()
        lost = {self.chance.choice(self.hosts)} if len(self.hosts) > 1 else set()
        self.restart_all(but=lost)
        for host in lost:
            self.cluster.restart(host, "lost")
        self.await_devices("after the last power cut")
        old = {(request["device"], request["id"]): request for request in self.operators.acknowledged}
        for_repeats = [request for request in old.values() if request["device"] not in self.unordered]
        repeats = self.chance.sample(for_repeats, min(len(for_repeats), 40))
        self.for_each(repeats, self._repeat)

    def _repeat(self, request):
        until(lambda: self.operators.call(request)[0] in SETTLED, SETTLE_S)
        code, answer = self.operators.call(request)
        self.verdicts.expect("durability", "no id is lost", code != 409, f"{request}: {answer}")


def perform_aimed(drill, work, seed, options=()):
    work.mkdir(parents=True)
    write_scenario(
        work / "scenario",
        "",
        NOON | {"duration_s": 1800, "seed": seed} | drill.settings,
        [SUN] * ("solar" not in drill.settings),
    )
    if drill.edit:
        drill.edit(work / "scenario")
    cluster = drill.cluster(work, work / "scenario", drill.hosts, (*drill.options, *options))
    cluster.environment = environment_of(drill.release, work)
    devices = read_table(work / "scenario" / "devices.csv")
    operators = Operators(cluster, devices.sample(drill.contested, random_state=seed), seed)
    stage = Stage(cluster, devices, operators, drill.settings, seed)
    try:
        cluster.start()
        operators.start(drill.clients)
        stage.await_devices("at the start", START_TIMEOUT_S)
        drill.script(stage)
        stage.finish()
    except Abandoned:
        pass
    finally:
        operators.stop()
        cluster.close()
    save_lines(work, {"calls": operators.calls, "outages": cluster.outages, "installations": operators.installed})
    judge_answers_alone(stage)
    return stage.verdicts
