"""Performs one drill of the season, and judges it."""

import json
import time
from collections.abc import Callable
from contextlib import contextmanager, suppress
from itertools import groupby
from math import inf
from typing import NamedTuple

from ..aimed.answers import judge_answers_alone
from ..aimed.stage import Abandoned, Stage, until
from ..cluster import Relayed
from ..operators import Operators
from ..perform import START_TIMEOUT_S, save_lines
from ..recording import read_stretches, region_files
from ..safety import judge_safety
from ..scenarios import FIELD
from ..service import SETTLE_S
from ..world import TICK_S
from .desk import NEW_DEVICE, Desk, plain
from .orders import judge_obedience
from .rules import judge_season
from .seen import Seen
from .town import write_town
from .watch import Watch

CLIENTS, CONTESTED = 8, 30
DOUBT_S = 40  # a controller that may have been paused waits for up to 25 s after a heartbeat


class Season(NamedTuple):
    script: Callable
    transfers_s: tuple
    like: str = "noon:950"
    hosts: int = 5
    cluster: type = Relayed
    duration_s: float = 1800


class UnevenOperators(Operators):
    def some_device(self, chance):
        """The first gets over half of the requests."""
        names = list(self.kva)
        return chance.choices(names, [rank**-2 for rank in range(1, len(names) + 1)])[0]

    def install(self, *_):
        """That is left to the desk."""


class SeasonStage(Stage):
    def __init__(self, cluster, town, seed):
        devices = town.devices.reset_index()
        operators = UnevenOperators(cluster, devices.sample(CONTESTED, random_state=seed), seed)
        super().__init__(cluster, devices, operators, FIELD, seed)
        self.town, self.desk, self.began_s = town, Desk(operators, town), time.monotonic()
        self.troubles, self.drained, self.at_the_end = [], [], None

    def start(self):
        self.cluster.start()
        self.operators.start(CLIENTS)
        self.await_devices("at the start", START_TIMEOUT_S)
        self.watch = Watch(self.desk)
        for host in self.hosts:
            self.operators.watch_in_background(self.watch.keep_looking, host)
        self.operators.in_background(self.desk.report_the_transfer)

    def add_host(self):
        with self.trouble([host := self.cluster.hosts], disk="lost"):
            self.cluster.add_host()
        self.hosts = [*self.hosts, host]
        self.operators.watch_in_background(self.watch.keep_looking, host)

    def take_up_tags(self):
        """From now on each installed device goes by the name that its host shows."""
        shown = {plain(name): name for name in self.cluster.placement if name != plain(name)}
        self.desk.new_buses = {shown.get(name, name): bus for name, bus in self.desk.new_buses.items()}
        for request in (call["request"] for call in self.operators.calls):
            request["device"] = shown.get(request["device"], request["device"])

    def await_clock(self, at_s):
        if not until(lambda: self.operators.tick * TICK_S >= at_s, at_s + START_TIMEOUT_S):
            raise TimeoutError(f"the cluster never reached {at_s} s")

    @contextmanager
    def trouble(self, hosts, **how):
        down_s = time.monotonic()
        yield
        self.troubles += [{"node": host, "down_s": down_s, "up_s": time.monotonic(), **how} for host in hosts]

    @contextmanager
    def cut_off(self, *hosts):
        with self.trouble(hosts, cut=True):
            self.cluster.cut_off(*hosts)
            yield
            self.cluster.cut_off()

    @contextmanager
    def full_disks(self, *hosts):
        for host in hosts:
            self.cluster.fill_disk(host)
        with self.trouble(hosts):
            yield
        for host in hosts:
            self.cluster.free_disk(host)

    def finish(self):
        self.await_clock(self.town.transfers_s[1])
        self.operators.no_new_work.set()
        self.operators.await_work(SETTLE_S)  # a job may be several commands
        super().finish()

        def everyone():
            return [each for host in self.hosts for each in self.watch.look(host)]

        until(lambda: all(each.get("why", "waiting") not in ("waiting", "paused") for each in everyone()), DOUBT_S)
        time.sleep(2)  # metrics are of the last second
        zones = [zone for _, zone in self.desk.summarize()["lines"]]
        self.at_the_end = {"devices": everyone(), "zones": zones, "keys_exit": self.desk.run("keys")["exit"]}

    def noted(self):
        cluster, buses = self.cluster, self.town.buses
        bus_of = dict(self.town.devices.bus) | self.desk.new_buses
        timed = [call for call in self.operators.calls if "tick" in call["answer"]]
        return {
            "devices": {
                name: {"zone": buses.feeder[bus], "movable": bool(buses.movable[bus])} for name, bus in bus_of.items()
            },
            "troubles": cluster.outages + self.troubles,
            "ticks": [(call["answered_s"], call["answer"]["tick"]) for call in timed],
            "commands": self.desk.commands,
            "listings": self.watch.listings,
            "visits": self.watch.visits,
            "hosts": [*range(cluster.hosts)],
            "drained": self.drained,
            "transfers_s": self.town.transfers_s,
            "began_s": self.began_s,
            "at_the_end": self.at_the_end,
        }


def as_calls(name, looks):
    """The first and the last of those that show one state."""
    for _, same in groupby(looks, lambda look: [look[1][key] for key in ("version", "epoch", "scale", "state")]):
        first, *later = same
        for listing, shown in (first, *later[-1:]):
            times = {key: listing[key] for key in ("sent_s", "answered_s")}
            yield {"request": {"device": name}, "code": 200, "answer": shown, "own_host": True} | times


def perform_season(season, work, seed, options=()):
    work.mkdir(parents=True)
    town = write_town(work / "scenario", season.like, season.transfers_s, season.duration_s, seed)
    stage = SeasonStage(season.cluster(work, work / "scenario", season.hosts, options), town, seed)
    seen = Seen(play(season.script, stage))
    judge_calls(stage, [seen])
    judge_season(seen, stage.verdicts)
    for stretch in stretches_of(stage) if season.duration_s < inf else ():  # or else the record rolls
        judge_obedience(seen, stretch, stage.verdicts)
    return stage.verdicts


def play(script, stage):
    """Gives all that was noted."""
    try:
        with suppress(Abandoned):
            stage.start()
            script(stage)
            stage.finish()
    finally:
        stage.operators.stop()
        stage.cluster.close()
    stage.take_up_tags()
    (stage.cluster.work / "season.json").write_text(json.dumps(noted := stage.noted()))
    save_lines(stage.cluster.work, {"calls": stage.operators.calls})
    return noted


def judge_calls(stage, views):
    operators, zone_of = stage.operators, stage.town.buses.feeder
    operators.calls += [call for seen in views for name, looks in seen.looks.items() for call in as_calls(name, looks)]
    operators.installed = [
        {"device": name, "bus": bus, "zone": zone_of[bus], "neighbors": [], **NEW_DEVICE}
        for name, bus in stage.desk.new_buses.items()
    ]
    judge_answers_alone(stage)


def stretches_of(stage):
    """Of the record, each judged for safety."""
    record = stage.cluster.record
    save_lines(record, {"checker-installations": stage.operators.installed})
    for files in region_files(record):
        for stretch in read_stretches(record, files):
            judge_safety(stretch, stage.verdicts)
            yield stretch
