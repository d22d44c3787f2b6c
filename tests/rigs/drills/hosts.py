"""A small cluster in virtual time, a Node and a disk for each host, whose processes a test can kill and freeze."""

import random
from collections import defaultdict
from dataclasses import dataclass, field, replace
from functools import cache

import numpy as np
from rigs.drills.judge import Judge

from fairvolt import chance
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.control.registry.placement import Placement, backup_holder
from fairvolt.control.registry.records import Answer, Request
from fairvolt.control.rule import Decision, Rule
from fairvolt.grid.simulator import Grid
from fairvolt.host.node_faults import faults
from fairvolt.host.scripted_node import ScriptedNode
from fairvolt.host.store import VirtualDisk
from fairvolt.operator.scripted import Operator
from fairvolt.radio.links import radio_events
from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import harrowmere
from fairvolt.signals import COMMAND, REPORT
from fairvolt.units import BATTERY, TICK_S

OUTPUTS = ("commands", "mail", "answers")


class Slam(Rule):
    """Throws each device between its limits, which is the worst moment for any change or crash."""

    def step(self, view, heard):
        streams = chance.keys(0, "slam", self.lanes.settings["id"])
        ratio = np.float32([-2, -1, 1, 2])[(chance.uniform(streams, view.now_s.astype(np.int64) // 5) * 4).astype(int)]
        return Decision(ratio, np.zeros(len(ratio), np.uint8))


@cache
def village(devices=24, seed=1):
    """One feeder, with batteries so small that their charge moves and meets its limits."""
    world = harrowmere(devices, seed=seed, feeders=1)
    kwh = np.where(world.devices.kind == BATTERY, world.devices.kw / 100, 0)
    return replace(world, devices=replace(world.devices, kwh=kwh), duration_s=3600.0)


def with_small_zone(size):
    """The first devices hear only each other."""
    world = village(12)
    links = world.links[(world.links >= size).all(axis=1)]
    return replace(world, links=np.r_[np.array([[0, 1]])[: size - 1], links])


def settle(drill, id, kind="capacity", device=3, **fields):
    for _ in range(20):
        if (answer := drill.ask(device, kind, id=id, **fields)).status != "retry":
            return answer
        drill.run(0.3)
    raise AssertionError(answer.reason)


def story(world, *events):
    """The world with these events, each (at_s, kind, device rows or None, fields)."""
    tables = []
    for at_s, kind, rows, fields in events:
        selector = {} if rows is None else {"devices": world.devices.name[list(rows)].tolist()}
        tables.append({"at_s": at_s, "kind": kind, **selector, **fields})
    return with_events(world, tables)


@dataclass(eq=False)
class Process:
    host: int
    node: ScriptedNode
    frozen: bool = False
    open_requests: list = field(default_factory=list)
    unsent: list = field(default_factory=list)  # commands that it had made when it froze


class Drill:
    def __init__(self, scenario, hosts=3, rule=Slam, disk=VirtualDisk, placed=None, wire_faults=0.0, **placing):
        """`wire_faults` is the share of measurements and commands that are lost, and of commands that come late."""
        self.scenario, self.rule, self.new_disk, self.wire_faults = scenario, rule, disk, wire_faults
        self.random = random.Random(scenario.seed)
        self.host_of = place(scenario, hosts) if placed is None else np.array(placed)
        self.fleet = commission(scenario)
        self.placement = replace(Placement.of(self.fleet, self.host_of, len(set(self.host_of.tolist()))), **placing)
        self.judge = Judge(scenario)
        self.grid = Grid(scenario, self.judge.see_block, block_ticks=1)
        self.operator = Operator(scenario)
        self.disks = {host: disk() for host in sorted(set(self.host_of.tolist()))}
        self.processes, self.serving = [], {}
        self.direct_answers, self.mail_sent = [], 0
        self.host_mail_kinds = []  # of the last tick
        self.clock_s = 1.7e9  # at tick 0
        self.after_step = lambda process: ()  # may kill it, and returns which of its OUTPUTS never left
        self._answers, self._direct = [], set()
        self._later = defaultdict(list)
        for host in self.disks:
            self.start(host)

    @property
    def tick(self):
        return self.grid.tick

    def rows_on(self, host):
        return np.flatnonzero(self.host_of == host)

    def holders_on(self, host):
        return [*self.rows_on(host).tolist(), backup_holder(host)]

    def after(self, ticks, action, *arguments):
        self._later[self.tick + max(ticks, 1)].append((action, arguments))

    def start(self, host):
        rows, scenario = self.rows_on(host), self.scenario
        radio = scenario.radio, radio_events(scenario)
        share = self.fleet.take(rows), self.placement.take(rows)
        nonce = self.random.getrandbits(32)
        node = ScriptedNode(*share, self.rule, *radio, faults(scenario), scenario.seed, self.disks[host], nonce)
        self.serving[host] = Process(host, node)
        self.processes.append(self.serving[host])
        return self.serving[host]

    def kill(self, host, disk="kept", down_ticks=None):
        """Cut the host's power."""
        if process := self.serving.pop(host, None):
            self.processes.remove(process)
            self._hang_up(process)
        self.disks[host].crash(self.tick, set(self.holders_on(host)), disk)
        if down_ticks is not None:
            self.after(down_ticks, lambda: host in self.serving or self.start(host))

    def freeze(self, host, ticks):
        process = self.serving[host]
        process.frozen = True
        self._hang_up(process)
        self.after(ticks, setattr, process, "frozen", False)
        return process

    def replace_machine(self, host):
        """Start the host again on a new disk, while its old process may yet wake."""
        self.disks[host] = self.new_disk()
        return self.start(host)

    def status(self, device):
        return self.serving[self.host_of[device]].node.status(device)

    def copies(self, device):
        """The hosts whose disks hold the record that is in force."""
        version = int(self.judge.block.version[0, device])
        held = {host: disk.load(self.holders_on(host)) for host, disk in self.disks.items()}
        return {host for host, entries in held.items() if any(e[1:3] == (device, version) for e in entries)}

    def send(self, request, process=None):
        """A request that is not the scenario operator's. Its answer goes to `direct_answers`."""
        self._direct.add(request)
        self.submit(request, process)

    def ask(self, device, kind, id="test", **fields):
        self.send(request := Request(id, device, kind, **fields))
        self.run_until(lambda: self.direct_answers and self.direct_answers[-1].request is request, 5)
        return self.direct_answers[-1]

    def submit(self, request, process=None):
        process = process or self.serving.get(self.host_of[request.device])
        if process is None or process.frozen:
            self._deliver(Answer(request, "retry", "no connection"))
        else:
            process.open_requests.append(request)
            process.node.submit(request)

    def answers(self):
        answers, self._answers = self._answers, []
        return answers

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.step()

    def run_until(self, reached, limit_s):
        """Returns the seconds that it took."""
        began = self.tick
        while not reached():
            assert (self.tick - began) * TICK_S < limit_s, f"not reached within {limit_s} s"
            self.step()
        return (self.tick - began) * TICK_S

    def step(self):
        measured = self.grid.step()
        for action, arguments in self._later.pop(self.tick, ()):
            action(*arguments)
        for host, process in list(self.serving.items()):
            if process.node.fenced.all():  # it exits, and its supervisor starts it again
                self.kill(host, down_ticks=1)
        self.operator.step(self.tick, self)
        traffic, speakers = [], []
        for process in [process for process in self.processes if not process.frozen]:
            if process not in self.processes:
                continue
            own = measured[self.rows_on(process.host)] if not self._wire_fails() else measured[:0]
            output = process.node.step(self.tick, self.clock_s + self.tick / 10, own)
            lost = self.after_step(process)
            if len(own):
                speakers.append((process, output))
            for late in process.unsent:
                self._accept(late, process)
            process.unsent = [output.commands] if process.frozen and "commands" in lost else []
            if "commands" not in lost and not self._wire_fails():
                if self._wire_fails():
                    self.after(self.random.randint(1, 25), self._accept, output.commands, process)
                else:
                    self._accept(output.commands, process)
            self.grid.accept(np.empty(0, COMMAND), output.reports)
            if "mail" not in lost:
                traffic.append(output)
                self.mail_sent += len(output.mail)
            for answer in process.node.answers():
                self.judge.see_answer(answer)
                if answer.request in process.open_requests and "answers" not in lost:
                    process.open_requests.remove(answer.request)
                    self._deliver(answer)
        self.judge.see_speakers(speakers)
        frames = np.concatenate([output.frames for output in traffic]) if traffic else ()
        mail = [letter for output in traffic for letter in output.mail]
        host_mail = [item for output in traffic for item in output.host_mail if not self._wire_fails()]
        self.host_mail_kinds = [item.message.kind for item in host_mail]
        for process in self.processes:
            process.node.arrive(self.tick, frames, mail)
            process.node.arrive_from_hosts([item for item in host_mail if item.to_host == process.host])

    def _accept(self, commands, process):
        self.judge.see_commands(commands, process)
        self.grid.accept(commands, np.empty(0, REPORT))

    def _wire_fails(self):
        return self.random.random() < self.wire_faults

    def _hang_up(self, process):
        for request in process.open_requests:
            self._deliver(Answer(request, "retry", "connection lost"))
        process.open_requests = []

    def _deliver(self, answer):
        (self.direct_answers if answer.request in self._direct else self._answers).append(answer)
