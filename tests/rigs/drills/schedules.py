"""Seeded fault schedules: changes in flight under faults, then healing, then a demand that all is settled and whole."""

import random
from collections import Counter
from dataclasses import replace

import numpy as np
from rigs.drills.hosts import OUTPUTS, Drill, Slam, story, village

from fairvolt.control.registry.records import Request
from fairvolt.control.rules import find_rule
from fairvolt.host.store import VirtualDisk
from fairvolt.units import BATTERY

STEPS = ("proposed", "synced here", "one copy", "copied", "committing", "echoed", "acknowledged")
STORM_S = 15
SETTLE_S = 60
REPAIR_S = 100  # the longest gap between two checks of a record's copies, and one check


def step_reached(drill, device):
    """How far the device's first change has come."""
    process = drill.serving.get(drill.host_of[device])
    owner = process and process.node.core._registry._owners.get(device)
    if not owner or not owner.record:
        return -1
    if owner.record.version:
        return 5 + (not owner._waiting)
    change = owner._change
    if not change:
        return -1
    return 4 if owner.committing else 3 if change.done else 2 if change.hosts else int(change._synced_here)


class Schedule:
    """Three copies outlast the loss of two disks, so only two hosts of a schedule ever lose theirs."""

    drill_type = Drill

    def __init__(self, seed, disk=VirtualDisk, control=None):
        self.random = pick = random.Random(seed)
        self.done = Counter()
        world = village(pick.choice((12, 20, 32)), seed % 16)
        self.hosts = hosts = pick.choice((1, 2, 3, 3, 3, 3, 4, 5))
        self.step = STEPS[seed % len(STEPS)]
        self.fragile = pick.sample(range(hosts), min(2, hosts - 1))
        radio = replace(world.radio, loss=pick.choice((0.2, 0.2, 0.4)), burst_s=pick.choice((0, 0, 1.0)))
        inverters = replace(world.inverters, lag_s=pick.choice((0.2, 0.2, 0, 1.0)))
        world = replace(world, seed=seed, radio=radio, inverters=inverters, source_pu=pick.choice((0.955, 1.05)))
        self.rule = find_rule(pick.choice(("corridor", "ratio"))) if seed % 5 == 0 else Slam
        self.rule = find_rule(control) if control else self.rule
        self.placed = Drill(world, hosts).host_of
        self.scenario = story(world, *self._requests(world), *self._events(len(world.devices)))
        wire_faults = pick.choice((0, 0, 0.1))
        self.drill = self.drill_type(self.scenario, hosts, self.rule, disk, self.placed, wire_faults)
        self.drill.after_step = self._strike_at_step
        self.struck = False

    def run(self):
        drill = self.drill
        for _ in range(self.random.randint(1, 6)):
            drill.after(self.random.randint(30, STORM_S * 10), self._strike_a_host)
        for _ in range(4):
            drill.after(self.random.randint(50, STORM_S * 10), self._repeat_an_old_request)
        drill.run(STORM_S + 5.5)
        drill.after_step = lambda process: ()
        drill.run_until(self._settled, SETTLE_S)
        self._demand_what_was_asked()
        drill.run_until(self._repaired, REPAIR_S)
        drill.wire_faults = 0
        # Whatever was acknowledged must now outlast a power cut everywhere and the loss of any one disk.
        unlucky = self.random.randrange(self.hosts) if self.hosts > 1 else None
        for host in list(drill.serving):
            drill.kill(host, "lost" if host == unlucky else "kept", down_ticks=2)
        drill.run(0.3)
        drill.run_until(self._settled, SETTLE_S)
        self._demand_what_was_asked()
        return self.done + Counter(acknowledged=len(self._acknowledged()), ticks=drill.tick)

    def _requests(self, world):
        pick = self.random
        batteries = np.flatnonzero(world.devices.kind == BATTERY).tolist()
        self.changed = list({*pick.sample(batteries, 2), *pick.sample(range(len(world.devices)), 3)})
        self.watched = pick.choice(self.changed)
        for row in self.changed:
            at_s = pick.uniform(1, 6)
            for _ in range(pick.choice((1, 1, 2, 3, 7))):
                kind = pick.choice(("capacity", "capacity", "capacity", "retire", "enroll"))
                yield at_s, kind, [row], {"scale": pick.choice((0.3, 0.5, 0.9, 1.5))} if kind == "capacity" else {}
                at_s = pick.uniform(at_s, STORM_S)

    def _events(self, count):
        pick = self.random
        for _ in range(pick.randint(1, 6)):
            at_s, down = pick.uniform(0, STORM_S), {"down_s": pick.choice((0, 0.1, 1, 5))}
            rows = pick.choice((pick.sample(range(count), pick.randint(1, count)), [pick.choice(self.changed)]))
            kind = pick.choice(("crash", "crash", "pause", "partition", "silence", "clock"))
            if kind == "crash" and (losers := [row for row in rows if self.placed[row] in self.fragile]):
                rows, down["disk"] = losers, pick.choice(("old", "lost"))
            self.done[f"{kind} of controllers" + (f", disk {down['disk']}" if "disk" in down else "")] += 1
            if kind in ("crash", "pause"):
                yield at_s, kind, rows, down
            elif kind == "clock":
                yield at_s, kind, rows, {"by_s": pick.choice((-3600, -2, 2, 3600))}
            else:
                yield at_s, kind, rows, {"one_way": pick.random() < 0.3} if kind == "partition" else {}
                yield at_s + pick.uniform(0.5, 5), "heal", None, {}

    def _strike_at_step(self, process):
        """Kill the owner, a holder or everyone in the very tick that the watched change reaches this seed's step."""
        drill, pick = self.drill, self.random
        if self.struck or process is not drill.serving.get(drill.host_of[self.watched]):
            return ()
        if (reached := step_reached(drill, self.watched)) < STEPS.index(self.step):
            return ()
        self.struck = True
        self.done[f"struck when {STEPS[reached]}"] += 1
        victims = pick.choice(([process.host], [process.host], [pick.randrange(self.hosts)], range(self.hosts)))
        for host in victims:
            self._strike(host, pick.choice(("kill", "kill", "twin")))
        return pick.sample(OUTPUTS, pick.randint(0, 3)) if process.host in victims else ()

    def _strike_a_host(self):
        pick = self.random
        self._strike(pick.randrange(self.hosts), pick.choice(("kill", "kill", "freeze", "twin", "slow", "full")))

    def _strike(self, host, how):
        drill, pick = self.drill, self.random
        ticks, disk, holders = pick.choice((1, 5, 20, 50)), drill.disks[host], drill.holders_on(host)
        if host not in drill.serving or drill.serving[host].frozen:
            return
        if how == "twin" and host not in self.fragile:
            how = "freeze"
        if how == "kill":
            state = pick.choice(("kept", "old", "lost")) if host in self.fragile else "kept"
            drill.kill(host, state, ticks)
            how = f"power cut, disk {state}"
        elif how == "slow":
            disk.slow_ticks.update(dict.fromkeys(holders, 25))
            drill.after(ticks, disk.slow_ticks.clear)
        elif how == "full":
            disk.full.update(holders)
            drill.after(ticks, disk.full.clear)
        else:
            old = drill.freeze(host, ticks)
            if how == "twin":
                drill.replace_machine(host)
                drill.after(ticks + 20, drill.processes.remove, old)
        self.done[f"host: {how}"] += 1

    def _repeat_an_old_request(self):
        """As a copy that was delayed in the network would, to whichever process listens."""
        drill = self.drill
        if lines := self._acknowledged():
            line = self.random.choice(lines)
            device = self.scenario.devices.name.tolist().index(line["device"])
            for process in drill.processes:
                if process.host == drill.host_of[device]:
                    drill.send(Request(line["id"], device, line["kind"], line.get("scale")), process)

    def _acknowledged(self):
        return [line for line in self.drill.operator.log if line["status"] == "acknowledged"]

    def _asked(self):
        return [event for event in self.scenario.events if event.kind in ("enroll", "retire", "capacity")]

    def _settled(self):
        drill = self.drill
        if len(drill.processes) != self.hosts or len(drill.serving) != self.hosts:
            return False
        return (
            len(self._acknowledged()) == len(self._asked())
            and (drill.judge.block.command_age_ticks < 5).all()
            and all("version" in drill.status(device) for device in self.changed)
        )

    def _repaired(self):
        return all(len(self.drill.copies(device)) >= min(3, self.hosts) for device in self.changed)

    def _demand_what_was_asked(self):
        block = self.drill.judge.block
        for device in self.changed:
            events = [event for event in self._asked() if device in event.devices]
            scale = np.prod([event.fields.get("scale", 1) for event in events])
            enrolled = ["enroll", *(event.kind for event in events if event.kind != "capacity")][-1] == "enroll"
            status = self.drill.status(device)
            assert np.allclose([block.scale[0, device], status["scale"]], scale), f"device {device}: wrong scale"
            assert block.enrolled[0, device] == (status["state"] == "enrolled") == enrolled, (
                f"device {device}: {status}"
            )
            assert self.drill.judge.commits[device] == len(events), f"device {device}: a request was applied twice"


class ClientSchedule(Schedule):
    """Adds clients that ask for a `reseed` with every request, many clients for one device, and starts on full disks.

    Some disk always has each record, so no `reseed` may have any effect.
    """

    def run(self):
        drill, pick = self.drill, self.random
        self.wanted, self.open, self.version_skipped = {}, {}, False
        others = [row for row in range(len(self.placed)) if row not in self.changed]
        self.busy = pick.choice(others)
        reseeded = [row for row in others if self.placed[row] in self.fragile[:1] and row != self.busy][:3]
        for client in range(pick.choice((2, 4, 8, 12))):
            drill.after(pick.randint(1, 40), self._keep_asking, client)
        for row in reseeded:
            drill.after(pick.randint(5, 60), self._insist, Request("leave", row, "retire", reseed=True))
            again = Request("again", row, "capacity", 0.5, reseed=True)
            drill.after(round(self.heal_s * 10) + pick.randint(-30, 5), self._insist, again)
        if self.fragile:
            drill.after(STORM_S * 10 + 70, drill.kill, self.fragile[0], "lost", 1)
        for _ in range(pick.randint(1, 3)):
            drill.after(pick.randint(30, round(self.heal_s * 10)), self._start_on_a_full_disk)
        drill.after(1, self._listen)
        return super().run()

    def _events(self, count):
        yield from super()._events(count)
        self.heal_s = STORM_S + self.random.uniform(18, 22)
        yield STORM_S + 6, "silence", None, {}
        yield self.heal_s, "heal", None, {}

    def _keep_asking(self, client):
        if self.drill.tick < (self.heal_s + 10) * 10:
            request = Request(f"{client} at {self.drill.tick}", self.busy, "capacity", 0.98)
            self._insist(request, lambda: self._keep_asking(client))
        process = self.drill.serving.get(self.placed[self.busy])
        owner = process and process.node.core._registry._owners.get(self.busy)
        if owner and not (owner._change or self.version_skipped) and self.drill.judge.commits[self.busy]:
            # As if some 990 changes had been given up, so that its epoch runs out under load.
            owner._proposed += max(owner._versions_left - self.random.randint(1, 4), 0)
            self.version_skipped = True

    def _insist(self, request, then=lambda: None):
        self.open[request] = then
        self.drill.send(request)

    def _listen(self):
        drill = self.drill
        answers, drill.direct_answers = drill.direct_answers, []
        for answer in answers:
            assert answer.status != "refused", answer
            if (request := answer.request) in self.open and answer.status == "retry":
                drill.after(3, drill.send, request)
            elif request in self.open:
                self.wanted.setdefault(request.device, []).append(request)
                self.done["reseed acknowledged" if request.reseed else "busy device: acknowledged"] += 1
                self.open.pop(request)()
        drill.after(1, self._listen)

    def _start_on_a_full_disk(self):
        drill, host = self.drill, self.random.randrange(self.hosts)
        if host in drill.serving and not drill.serving[host].frozen:
            drill.kill(host, down_ticks=1)
            drill.disks[host].full.update(drill.holders_on(host))
            drill.after(self.random.choice((10, 50, 120)), drill.disks[host].full.clear)
            self.done["host: start on a full disk"] += 1

    def _settled(self):
        over = self.drill.tick > (self.heal_s + 10) * 10 and not self.open
        return over and super()._settled() and all("version" in self.drill.status(row) for row in self.wanted)

    def _repaired(self):
        return super()._repaired() and all(len(self.drill.copies(row)) >= min(3, self.hosts) for row in self.wanted)

    def _demand_what_was_asked(self):
        super()._demand_what_was_asked()
        block = self.drill.judge.block
        for row, requests in self.wanted.items():
            scale = np.prod([request.scale or 1 for request in requests])
            assert np.allclose(block.scale[0, row], scale, rtol=1e-4), f"device {row}: wrong scale"
            assert block.enrolled[0, row] == (row == self.busy), f"device {row}: a reseed undid its retirement"
            assert self.drill.judge.commits[row] == len(requests), f"device {row}: a request was applied twice"
