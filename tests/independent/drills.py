"""Drills: a real cluster under load, operators at work, and faults on a timetable."""

import random
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from .cluster import ByHand, Launched, Relayed
from .damage import DAMAGE
from .scenarios import FEEDERS, FIELD, MEMBERS, Feeder
from .world import read_table

NOON = {"source_pu": 1.03, "solar": 0.4, "load": 0.25}
AFTERNOON = {"source_pu": 1.01, "solar": 1.0, "load": 1.3}
SUN = {"at_s": 4, "kind": "solar", "to": 1.0}
CLOUD = {"at_s": 2, "kind": "solar", "to": 0.3, "over_s": 40}
BUSY_REGULATORS = {
    "hill": ("rega", "regc"),
    "j1": ("regxfmr_b19010", "subxfmr"),
    "ieee8500": ("feeder_rega", "vreg3_b"),
}
PAIR, LONER = ["F01h0s", "F01h0b"], "F01h1s"


@dataclass
class Drill:
    like: str | Feeder
    hosts: int
    settings: dict
    events: list
    faults: list  # (at_s on the grid's clock, a method of the cluster or of Errands, its arguments)
    work_until_s: float
    cluster: type = ByHand
    clients: int = 8
    contested: int = 40
    edit: Callable | None = None  # changes the scenario's folder
    steady_between_s: tuple | None = None  # when the rate of acknowledgments must hold up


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


def drain(scenario, most_s=40):
    """Spreads the batteries from a little under their floor to `most_s` above it, at full power."""
    devices = read_table(scenario / "devices.csv")
    batteries = devices[devices.kind == "battery"]
    seconds = np.linspace(-0.1 * most_s, most_s, len(batteries))
    devices.loc[batteries.index, "soc"] = batteries.soc_min + batteries.kw * seconds / 3600 / batteries.kwh
    devices.to_csv(scenario / "devices.csv", index=False)


def add_tiny_zones(scenario):
    """A zone of two and a zone of one, with no radio link to any other."""
    devices = read_table(scenario / "devices.csv")
    devices.loc[devices.device.isin(PAIR), "zone"] = "pair"
    devices.loc[devices.device == LONER, "zone"] = "alone"
    devices.to_csv(scenario / "devices.csv", index=False)
    (scenario / "links.csv").unlink()


def member_drills():
    """Each fault strikes a busy regulator's host just before the weather steps. Kills go on while it taps."""
    settings, found = {"solar": 0.4, "load": 0.25} | MEMBERS, {}
    steps = [{"at_s": at_s, "kind": "solar", "to": to} for at_s, to in ((30, 1.0), (80, 0.4), (140, 1.0))]
    for name in BUSY_REGULATORS.keys() & FEEDERS.keys():
        first, second = (f"transformer.{regulator}" for regulator in BUSY_REGULATORS[name])
        kills = [(29.8 + 3 * n, "kill", [first, second][n % 2]) for n in range(10)]
        found[f"{name}-killed"] = Drill(
            FEEDERS[name], 4, settings | {"duration_s": 120}, steps[:1], kills, 60, Launched, contested=20
        )
        faults = [
            *pause(29.8, first, 8),
            (79.5, "cut_off", second),
            (125, "cut_off"),
            *outage(139.8, first, 45, "lost"),
        ]
        found[f"{name}-lost"] = Drill(
            FEEDERS[name], 6, settings | {"duration_s": 235}, steps, faults, 185, Relayed, contested=20
        )
    found["hill-grid"] = Drill(
        FEEDERS["hill"], 4, settings | {"duration_s": 110}, steps[:1], outage(70, "grid", 2), 60, contested=20
    )
    return dict(sorted(found.items()))


def third_at_noon(seed, like, settings):
    """At each of two steps another third of the hosts has just died. Operators keep changing the others' devices."""
    hosts, faults = random.Random(seed).sample(range(6), 6), []
    for step_s, ahead_s, dead in (30.7, 4.7, hosts[:2]), (130.7, 0.5, hosts[2:4]):
        faults += [fault for host in dead for fault in outage(step_s - ahead_s, host, 40)]
        faults.append((step_s - ahead_s, "keep_changing", 20, *(set(hosts) - set(dead))))
    steps = [SUN | {"at_s": at_s, "to": to} for at_s, to in ((30.7, 1.0), (105, 0.4), (130.7, 1.0))]
    return Drill(like, 6, settings | {"duration_s": 215}, steps, faults, 150)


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
        "third-at-noon": third_at_noon(seed, "noon:2280", NOON),
        "third-in-the-field": third_at_noon(seed, "noon:950", NOON | FIELD),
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
            95, Relayed,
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
            storm(chance, 20, 45, 5), 45, edit=drain,
        ),
        "grid": Drill(
            "small", 4, NOON | {"duration_s": 100}, [SUN],
            [*outage(15, "grid", 4), *outage(35, "grid", 0.5), *outage(45, 1, 1, "lost")], 55,
        ),
        "grid-disks": Drill(
            "small", 4, NOON | {"duration_s": 110}, [SUN],
            [(8, "back_up", "grid"), *outage(20, "grid", 1, "old"), *outage(40, "grid", 1, "lost"), *outage(55, 1, 1)],
            65,
        ),
        "cramped": Drill(
            "small", 5, NOON | {"duration_s": 110}, [SUN],
            [
                (10, "fill_disk", 0), (22, "free_disk", 0), *outage(30, 1, 1, "full"), (38, "free_disk", 1),
                (50, "fill_disk", "grid"), (56, "free_disk", "grid"),
            ],
            65,
        ),
        "frozen-installs": Drill(
            "cloud", 4, AFTERNOON | {"duration_s": 190}, [CLOUD | {"at_s": 30, "over_s": 120}],
            [*pause(90, 1, 3), (90.5, "install_beside", 1)], 0, Launched, clients=0,
        ),
        "restarts": Drill(
            "cloud:2280", 3, AFTERNOON | {"duration_s": 180}, [CLOUD],
            [(80, "kill", 0), (95, "kill", 1, 2), (110, "kill", 0, 2), (125, "kill", 0, 1), (140, "kill", 0, 1, 2)],
            0, Launched, clients=0,
        ),
        "new-port": Drill(
            "small", 5, NOON | {"duration_s": 120}, [SUN],
            [
                (12, "freeze", 0), (14, "start_twin", 0), (24, "wake_twin"), (24, "pester_twin", 10),
                (40, "freeze", 1), (42, "start_twin", 1, "lost"), (52, "wake_twin"), (52, "pester_twin", 10),
                (66, "freeze", 3), (66.5, "start_twin", 3), (67, "wake_twin"),
            ],
            80,
        ),
        "moved": Drill(
            "small", 5, NOON | {"duration_s": 130}, [SUN],
            [(12, "kill", 1), (14, "move", 1), *outage(30, "grid", 8), *outage(60, 2, 1), *pause(75, "grid", 8)], 90,
        ),
        "damaged": Drill(
            "small", 5, NOON | {"duration_s": 150}, [SUN],
            [fault for n, kind in enumerate(DAMAGE) for fault in outage(20 + 16 * n, n % 5, 1, kind)], 110,
        ),
        "gone": Drill(
            "small", 6, NOON | {"duration_s": 250}, [SUN],
            [
                (3, "change_once", 1, 2), (20, "lose_for_good", 0),
                *outage(200, 1, 1, "lost"), *outage(200, 2, 1, "lost"),
            ],
            170,
        ),
        "orphans": Drill(
            "small", 6, NOON | {"duration_s": 170}, [SUN],
            [
                (3, "change_once", 0), (5, "slip_units"), (20, "kill", 0),
                *(fault for host in chance.sample(range(1, 6), 2) for fault in outage(120, host, 1, "lost")),
                (125, "move", 0),
            ],
            0, clients=0,
        ),
        "blackout": Drill(
            "small", 4, NOON | {"duration_s": 110, "load": 0.8, "source_pu": 1.04},
            [SUN, {"at_s": 40.5, "kind": "solar", "to": 0.1}, {"at_s": 40.5, "kind": "source", "to": 1.0}],
            [*outage(40, 0, 0.3), *(fault for host in (1, 2, 3) for fault in outage(40, host, 25))], 30,
        ),
        "corners": Drill(
            "small", 4, NOON | {"duration_s": 170}, [SUN],
            [
                (3, "repeat_after_others", "F02h1s", 70),
                (6, "retire_and_enroll", *PAIR, LONER), *((8, "install_beside", host) for host in range(4)),
                *(fault for host in range(4) for fault in outage(30 + 16 * host, host, 1, ["kept", "lost"][host % 2])),
                *((30 + 16 * host, "pester_installed", 6) for host in range(4)),
            ],
            0, clients=0, edit=add_tiny_zones,
        ),
        "many-changes": Drill(
            "", 3, NOON | {"duration_s": 170}, [SUN], [(3, "change_all_without_pause")], 138,
            Launched, clients=0, contested=0, steady_between_s=(3, 138),
        ),
    } | member_drills()  # fmt: skip
