"""What the operators sent and got back, and when each node was down, on one clock with the record's ticks."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from .world import TICK_S, json_lines, ticks

PACING_SLACK_S = 0.15
SETTLED = (200, 400, 401, 409)


class Clock:
    """Bounds on when each tick happened, from the ticks that answers carried."""

    def __init__(self, seen_s, seen_tick, grid_starts_s=()):
        order = np.argsort(seen_s)
        self.seen_s, self.newest = np.array(seen_s)[order], np.maximum.accumulate(np.array(seen_tick)[order])
        # Each start of the grid has its own origin. Its first second counts with the start before, which is earlier.
        self.lives = np.array([self.newest[self.seen_s < start_s].max(initial=0) + 10 for start_s in grid_starts_s])
        life, origin_s = np.searchsorted(self.lives, self.newest), self.seen_s - self.newest * TICK_S
        self.origins_s = np.array([origin_s[life == n].min(initial=np.inf) for n in range(len(self.lives) + 1)])

    def earliest_s(self, tick):
        return self.origins_s[np.searchsorted(self.lives, tick)] + tick * TICK_S - PACING_SLACK_S

    def latest_s(self, tick):
        return np.append(self.seen_s, np.inf)[np.searchsorted(self.newest, tick)]

    def tick_at(self, at_s):
        return int(self.newest[self.seen_s <= at_s].max(initial=0))


@dataclass
class History:
    calls: dict  # by device: request, sent_s, answered_s, code, answer
    outages: list  # devices, down_s, up_s, restarts
    installed: list
    clock: Clock
    grid_outages: list = field(default_factory=list)

    @classmethod
    def read(cls, record, world):
        if not (record / "checker-calls.jsonl").exists():
            return cls.of_simulation(record, world)
        calls, outages = json_lines(record / "checker-calls.jsonl"), json_lines(record / "checker-outages.jsonl")
        installed = [new["device"] for new in json_lines(record / "checker-installations.jsonl")]
        of_hosts, of_grid = [o for o in outages if o["devices"]], [o for o in outages if o["node"] == "grid"]
        return cls(by_device(calls), of_hosts, installed, clock_of(calls, outages), of_grid)

    @classmethod
    def of_simulation(cls, record, world):
        """The scenario's operator and faults, in virtual time."""
        lines, calls = json_lines(record / "requests.jsonl"), []
        answers = {(line["device"], line["id"]): line for line in lines if line["status"] != "sent"}
        for line in lines:
            if line["status"] == "sent":
                answer = answers.get((line["device"], line["id"]), {})
                request = {key: line[key] for key in ("id", "device", "kind", "scale") if key in line}
                code = {"acknowledged": 200, "refused": 409}.get(answer.get("status"), 0)
                times = {"sent_s": line["t_s"], "answered_s": answer.get("t_s", np.inf)}
                calls.append({"request": request, "code": code, "answer": answer} | times)
        outages = [
            {
                "devices": list(world.devices.index[world.selected(event)[1]]),
                "down_s": event["at_s"],
                "up_s": event["at_s"] + event["down_s"],
                "restarts": event["kind"] == "crash",
            }
            for event in world.of_kind("crash", "pause")
        ]
        tick = np.arange(ticks(world.settings["duration_s"]) + 1)
        return cls(by_device(calls), outages, [], Clock(tick * TICK_S, tick))


def clock_of(calls, outages):
    timed = [call for call in calls if "tick" in call["answer"]]
    grid_starts_s = [outage["up_s"] for outage in outages if outage["node"] == "grid"]
    return Clock([call["answered_s"] for call in timed], [call["answer"]["tick"] for call in timed], grid_starts_s)


def by_device(calls):
    grouped = defaultdict(list)
    for call in sorted(calls, key=lambda call: call["sent_s"]):
        grouped[call["request"]["device"]].append(call)
    return dict(grouped)
