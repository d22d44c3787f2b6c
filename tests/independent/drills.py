"""Drills: a real cluster under load, operators at work, and faults on a timetable."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from .cluster import ByHand, Launched, fairvolt
from .history import clock_of
from .judge import judge
from .operators import Operators
from .verdicts import Verdicts
from .world import TICK_S, read_table

NOON = {"source_pu": 1.03, "solar": 0.4, "load": 0.25}
AFTERNOON = {"source_pu": 1.01, "solar": 1.0, "load": 1.3}
SUN = {"at_s": 4, "kind": "solar", "to": 1.0}
CLOUD = {"at_s": 2, "kind": "solar", "to": 0.3, "over_s": 40}
START_TIMEOUT_S = 120


@dataclass
class Drill:
    like: str
    hosts: int
    settings: dict
    events: list
    faults: list  # (at_s on the grid's clock, a method of the cluster, its arguments)
    work_until_s: float
    cluster: type = ByHand
    clients: int = 8
    contested: int = 40
    seconds_of_charge: float | None = None  # the most that a battery starts with, at full power


def outage(at_s, node, down_s, disk="kept"):
    return [(at_s, "kill", node), (at_s + down_s, "restart", node, disk)]


def pause(at_s, node, down_s):
    return [(at_s, "freeze", node), (at_s + down_s, "thaw", node)]


def storm(chance, start_s, end_s, hosts):
    """Kills and freezes that overlap, each host with its own timetable."""
    faults = []
    for host in range(hosts):
        at_s = start_s + chance.uniform(0, 6)
        while at_s < end_s:
            down_s = chance.choice([0.1, 0.5, 1, 2.5])
            faults += chance.choice([outage, pause])(at_s, host, down_s)
            at_s += down_s + chance.uniform(3, 9)
    return faults


def drills(seed):
    chance = random.Random(seed)
    full_size = [(100 + 6 * n, "kill", n % 4) for n in range(0, 9, 2)]
    full_size += [fault for n in range(1, 9, 2) for fault in pause(100 + 6 * n, n % 4, 1 + n / 3)]
    return {
        "full-size": Drill(
            "cloud", 4, AFTERNOON | {"duration_s": 190}, [CLOUD | {"at_s": 30, "over_s": 120}], full_size, 150,
            Launched, contested=120,
        ),
        "storm": Drill("cloud:1140", 6, AFTERNOON | {"duration_s": 140}, [CLOUD], storm(chance, 25, 95, 6), 98),
        "disks": Drill(
            "small", 5, NOON | {"duration_s": 140}, [SUN],
            [
                (12, "back_up", 1), *outage(20, 0, 1, "lost"), *outage(36, 1, 1, "old"), *outage(52, 2, 3, "lost"),
                (60, "back_up", 4), *outage(68, 3, 0.1, "lost"), *outage(84, 4, 2, "old"),
                *(fault for host in range(5) for fault in outage(96, host, 1)),
            ],
            95,
        ),
        "twins": Drill(
            "small", 5, NOON | {"duration_s": 140},
            [SUN, {"at_s": 30, "kind": "clock", "by_s": 3600, "feeders": ["F02"]}],
            [
                (12, "freeze", 0), (14, "start_twin", 0), (24, "wake_twin"),
                (36, "freeze", 1), (36.5, "start_twin", 1), (37, "wake_twin"),
                (62, "cut_off", 3, 4), *outage(66, 3, 1), (76, "cut_off", 2), *outage(80, 2, 1, "lost"),
                (90, "cut_off"),
            ],
            95,
        ),
        "islands": Drill(
            "small", 6, NOON | {"duration_s": 170},
            [
                SUN,
                {"at_s": 62, "kind": "silence"},
                {"at_s": 92, "kind": "heal"},
                {"at_s": 96, "kind": "partition", "box": [-2000, -2000, 2000, 2000], "one_way": True},
                {"at_s": 100, "kind": "clock", "by_s": -3600, "feeders": ["F01"]},
                {"at_s": 104, "kind": "solar", "to": 0.4},
                {"at_s": 112, "kind": "solar", "to": 1.0},
                {"at_s": 125, "kind": "heal"},
            ],
            [*outage(4.5, 0, 50), *outage(4.5, 3, 50)],
            120,
        ),
        "drained": Drill(
            "small", 5, AFTERNOON | {"duration_s": 130, "solar": 0.2, "load": 0.3},
            [{"at_s": 4, "kind": "load", "to": 3.0}, {"at_s": 85, "kind": "load", "to": 0.8}],
            storm(chance, 20, 45, 5), 45, seconds_of_charge=40,
        ),
        "grid": Drill(
            "small", 4, NOON | {"duration_s": 100}, [SUN],
            [*outage(15, "grid", 4), *outage(35, "grid", 0.5), *outage(45, 1, 1, "lost")], 55,
        ),
    }  # fmt: skip


def write_scenario(folder, like, settings, events):
    fairvolt("new", folder, "--like", like)
    tables = [settings, *events]
    blocks = ["".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items()) for table in tables]
    (folder / "scenario.toml").write_text("\n[[event]]\n".join(blocks))


def drain(devices, most_s):
    """Spreads the batteries from a little under their floor to `most_s` above it."""
    batteries = devices[devices.kind == "battery"]
    seconds = np.linspace(-0.1 * most_s, most_s, len(batteries))
    devices.loc[batteries.index, "soc"] = batteries.soc_min + batteries.kw * seconds / 3600 / batteries.kwh
    return devices


def perform(drill, work, seed):
    """Runs a drill in the folder `work`, leaves what it saw in the record, and judges that."""
    work.mkdir(parents=True)
    write_scenario(work / "scenario", drill.like, drill.settings | {"seed": seed}, drill.events)
    cluster, verdicts = drill.cluster(work, work / "scenario", drill.hosts), Verdicts()
    devices = read_table(work / "scenario" / "devices.csv")
    if drill.seconds_of_charge:
        drain(devices, drill.seconds_of_charge).to_csv(work / "scenario" / "devices.csv", index=False)
    operators = Operators(cluster, devices.sample(drill.contested, random_state=seed), seed)
    try:
        cluster.start()
        operators.start(drill.clients)
        follow_timetable(drill, cluster, operators)
        with ThreadPoolExecutor(16) as pool:
            looks = list(pool.map(operators.call, [{"device": name} for name in operators.kva]))
        for code, answer in looks:
            verdicts.expect(
                "operation", "every device has its record in the end", "version" in answer, f"{code} {answer}"
            )
        cluster.finish(verdicts, timeout_s=60)
    finally:
        operators.stop()
        cluster.close()
    save(cluster, operators)
    judge_refusals(cluster, operators.calls, verdicts)
    verdicts.sums.update(calls=len(operators.calls), outages=len(cluster.outages), installed=len(operators.installed))
    return verdicts.add(judge(cluster.record))


def follow_timetable(drill, cluster, operators):
    last = [(drill.work_until_s, "rest"), (drill.settings["duration_s"] - 8, "end")]
    for at_s, action, *arguments in sorted(drill.faults + last, key=lambda fault: fault[0]):
        wait_until(at_s, cluster, operators)
        if action == "rest":
            operators.no_new_work.set()
        elif action != "end":
            getattr(cluster, action)(*arguments)


def wait_until(at_s, cluster, operators):
    """Follows the grid's clock, or this machine's while the grid or every host is down."""
    deadline_s = time.monotonic() + at_s + START_TIMEOUT_S
    seen, seen_s = operators.tick, time.monotonic()
    while seen is None or seen * TICK_S + (time.monotonic() - seen_s) * cluster.is_blind() < at_s:
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"the cluster in {cluster.work} never reached {at_s} s")
        time.sleep(0.01)
        if operators.tick != seen:
            seen, seen_s = operators.tick, time.monotonic()


def judge_refusals(cluster, calls, verdicts):
    """What must not be acknowledged: a request without the token, and one in an island of fewer than three hosts."""
    first_sent_s = {}
    for call in sorted((call for call in calls if "id" in call["request"]), key=lambda call: call["sent_s"]):
        name, words = call["request"]["device"], f"{call['request']} got {call['answer']}"
        sent_s = first_sent_s.setdefault((name, call["request"]["id"]), call["sent_s"])
        if call["wrong_token"]:
            verdicts.expect("operation", "a request needs the token", call["code"] in (0, 401), words)
        for (start_s, cut), (end_s, _) in pairwise(cluster.cuts):
            if name in cut.get("devices", []) and start_s < sent_s and call["answered_s"] < end_s:
                island = {cluster.placement[device] for device in cut["devices"]}
                if len(island) < 3:
                    verdicts.expect("durability", "a small island does not acknowledge", call["code"] != 200, words)


def save(cluster, operators):
    """Partitions made in the relay go into events.jsonl, so that `fairvolt check` knows them too."""
    clock = clock_of(operators.calls, cluster.outages)
    files = {
        "checker-calls": operators.calls,
        "checker-outages": cluster.outages,
        "checker-installations": operators.installed,
        "events": [{"at_s": clock.tick_at(at_s) / 10} | event for at_s, event in cluster.cuts],
    }
    for name, lines in files.items():
        with (cluster.record / f"{name}.jsonl").open("a") as file:
            file.writelines(json.dumps(line) + "\n" for line in lines)
