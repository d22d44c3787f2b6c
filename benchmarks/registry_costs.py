"""What durability costs in virtual time: python benchmarks/registry_costs.py [latency] [quiet] [ticks]"""

import time
from collections import defaultdict
from dataclasses import replace

import numpy as np
from arguments import arguments

from fairvolt.commissioning.placement import place
from fairvolt.control.controllers import Controllers
from fairvolt.control.registry import owner, replication
from fairvolt.radio.log import RadioLog
from fairvolt.radio.medium import Medium
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

VARIANTS = {
    "as built": {},
    "calls 0.5 s apart": {(replication, "_URGENT_GAP_TICKS"): 5},
    "calls 0.1 s apart": {(replication, "_URGENT_GAP_TICKS"): 1},
    "aiming at the new rating itself": {(owner, "_TRIM"): 1.0},
}


class Rig:
    def __init__(self, scenario: Scenario, rule: str = "corridor", hosts: int = 3) -> None:
        self.cluster = VirtualCluster(scenario, rule, place(scenario, hosts), hosts)
        self.run = RegionRun(scenario, self.cluster, lambda block: None)
        self.messages = 0
        count, degree = self.cluster.node.medium.log.count, 2 * len(scenario.links) / len(scenario.devices)

        def counted(rows, frames, mail):
            self.messages += sum(degree if item.to == 0xFFFFFFFF else 1 for item in mail)
            count(rows, frames, mail)

        self.cluster.node.medium.log.count = counted

    def advance(self, seconds: float) -> None:
        for _ in range(round(seconds * 10)):
            self.run.step()


def latency() -> None:
    noon = load_scenario("noon:3000")
    for title, world in (("noon", noon), ("every device at its limit", replace(noon, source_pu=1.15))):
        print(f"== {title}")
        _latency(world)


def _latency(world: Scenario) -> None:
    """One request for each device, while the weather holds the zones at work."""
    pick = np.random.default_rng(1)
    kinds = {"cut to half": {"kind": "capacity", "scale": 0.5}, "raise": {"kind": "capacity", "scale": 1.1}}
    kinds |= {"retire": {"kind": "retire"}, "enroll": {"kind": "enroll"}}
    names = pick.permutation(world.devices.name)
    kind_of = dict(zip(names, pick.choice([*kinds], len(names), p=[0.4, 0.3, 0.15, 0.15]), strict=True))
    asks = [{"at_s": 40 + at / 50, "devices": [name], **kinds[kind_of[name]]} for at, name in enumerate(names)]
    world = replace(world, events=(*world.events, *with_events(world, asks).events))
    for title, changes in VARIANTS.items():
        before = {place: getattr(*place) for place in changes}
        for (module, name), value in changes.items():
            setattr(module, name, value)
        rig = Rig(world)
        rig.advance(110)
        for (module, name), value in before.items():
            setattr(module, name, value)
        waits: dict[str, float] = defaultdict(float)
        for line in rig.cluster.operator.log:
            waits[line["device"]] += {"sent": -line["t_s"], "acknowledged": line["t_s"]}.get(line["status"], 0)
        assert min(waits.values()) > 0, "a request was never acknowledged"
        print(f"{title}: {rig.cluster.node.disk.writes / len(names):.1f} entries written a change, and", end=" ")
        print(f"{rig.messages / len(names):.0f} messages with the first checks")
        for kind in (*kinds, "all"):
            seconds = [wait for name, wait in waits.items() if kind in ("all", kind_of[name])]
            median, p99, most = np.percentile(seconds, [50, 99, 100])
            print(f"  {kind:12} {len(seconds):5} requests: median {median:.1f} s, p99 {p99:.1f} s, most {most:.1f} s")


def quiet() -> None:
    """An hour, five minutes after every one of 300 devices was changed."""
    world = with_events(load_scenario("cloud:300"), [{"at_s": 1, "kind": "capacity", "scale": 0.9}])
    rig = Rig(world)
    rig.advance(300)
    writes, messages = rig.cluster.node.disk.writes, rig.messages
    rig.advance(3600)
    rate = (rig.messages - messages) / 3600 / len(world.devices)
    print(f"quiet hour: {rig.cluster.node.disk.writes - writes} entries written,", end=" ")
    print(f"{rate:.3f} messages a second for each device ({rate / 80:.2%} of naive)")


def ticks() -> None:
    """Node.step less the controllers and the radio."""
    spent_s = [0.0]

    def timed(method):
        def call(*arguments):
            began_s = time.thread_time()
            result = method(*arguments)
            spent_s[0] -= time.thread_time() - began_s
            return result

        return call

    for cls, name in ((Controllers, "step"), (Medium, "deliver"), (RadioLog, "count"), (RadioLog, "fill")):
        setattr(cls, name, timed(getattr(cls, name)))
    for devices in (12, 11_400):
        rig, costs_ms = Rig(load_scenario(f"cloud:{devices}"), "none"), []
        for tick in range(300):
            measured = rig.run.grid.step()
            spent_s[0] = -time.thread_time()
            output = rig.cluster.node.step(tick, tick / 10, measured)
            costs_ms.append((spent_s[0] + time.thread_time()) * 1000)
            rig.run.grid.accept(output.commands, output.reports)
        print(f"{devices:6} rows: {np.median(costs_ms):.3f} ms a quiet tick, {max(costs_ms[:3]):.2f} ms at the start")


if __name__ == "__main__":
    parts = {part.__name__: part for part in (latency, quiet, ticks)}
    for name in arguments(__doc__, parts=list(parts)).parts:
        parts[name]()
