"""A street of agents in virtual time, with the real `AgentNode`. Every write and every answer is judged."""

import itertools
import random
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache

import numpy as np
from rigs.drills.hosts import Slam, village
from rigs.drills.inverter import POLL_TICKS, REVERT_S, Driver, Inverter

from fairvolt.agent.controller import AgentNode
from fairvolt.agent.engagement import parse_engagement
from fairvolt.agent.ratings import Rating
from fairvolt.agent.settings import AgentSettings, InverterAccess, Neighbor
from fairvolt.agent.state import ReplicatedState
from fairvolt.commissioning.commission import commission
from fairvolt.control.registry.recovery import Inheritance
from fairvolt.host.api_messages import parse_request
from fairvolt.host.last_save import LastSave
from fairvolt.host.store import Disk, VirtualDisk
from fairvolt.units import BATTERY, KVAR_SHARE, TICK_S

KVA, KW = 7.6, 5.0
ROUNDING = 1e-4
_MACHINES = itertools.count()


def copy_of(disk, device):
    copy = VirtualDisk()
    Disk.__init__(copy, disk.load([device]), blank=False)
    return copy


@dataclass(frozen=True)
class Standing:
    scale: float = 1.0
    enrolled: bool = True
    engaged: bool = False

    def after(self, kind, scale=1.0):
        enrolled = {"enroll": True, "retire": False}.get(kind, self.enrolled)
        return Standing(self.scale * scale, enrolled, {"engage": True, "release": False}.get(kind, self.engaged))


@dataclass(eq=False)
class Box:
    device: int
    node: AgentNode
    driver: Driver
    epoch_before: int  # the highest that was in force when it started
    machine: int
    frozen: bool = False
    inbox: list = field(default_factory=list)
    writes: int = 0


class Street:
    """Each device has an operator who repeats one request at a time until it is settled."""

    notes = None  # a folder for its machines' notes. Without one, each start comes after a boot

    def __init__(self, count=4, reach=None, loss=0.2, seed=0, links=None):
        """The boxes stand in a row, and each hears those up to `reach` places away, unless `links` lists the pairs."""
        self.random, self.loss, self.tick = random.Random(seed), loss, 1000
        self.devices = range(count)
        self.neighbors = [[n for n in self.devices if 0 < abs(n - d) <= (reach or count)] for d in self.devices]
        if links:
            self.neighbors = [[n for n in self.devices if (d, n) in links or (n, d) in links] for d in self.devices]
        self.witnesses = {}  # by device, where they are only some of its neighbors
        self.old_lists = set()  # the devices for which 0.4.0 chose those
        self.inverters = [Inverter(KVA, KW) for _ in self.devices]
        self.disks = [VirtualDisk() for _ in self.devices]
        self.acknowledged = [Standing() for _ in self.devices]
        self.errands = [[] for _ in self.devices]  # (kind, message)
        self.settled = []  # (device, kind, message, answer)
        self.boxes, self.serving, self.silent = [], {}, set()
        self.broken_links = []  # sets of two devices
        self.mail_sent = 0
        self._machines = [next(_MACHINES) for _ in self.devices]  # on which each starts next
        self._open, self._later = {}, defaultdict(list)
        self._epochs, self._contents = [{0: None} for _ in self.devices], {}
        for device in self.devices:
            self.start(device)

    def after(self, ticks, action, *arguments):
        self._later[self.tick + max(ticks, 1)].append((action, arguments))

    def start(self, device, inherited=Inheritance()):  # noqa: B008
        state = ReplicatedState(device, self._clock)
        settings, inverter = self._settings(device), self.inverters[device]
        driver = Driver(inverter, settings, state, self._clock, lambda registers: self._see_write(box, registers))
        driver.nameplate = Rating(KVA, KW)
        nonce = self.random.getrandbits(32)
        machine = self._machines[device]
        note = LastSave(self.notes and self.notes / str(machine))
        node = AgentNode(settings, Slam, self.disks[device], state, driver, inherited, nonce, note)
        if device in self.witnesses:
            node.registry.planned = frozenset(self.neighbors[device])
            node.registry.has_old_list = device in self.old_lists
        box = self.serving[device] = Box(device, node, driver, max(self._epochs[device]), machine)
        self.boxes.append(box)
        return box

    def kill(self, device, disk="kept", down_ticks=None):
        """`disk` is `kept`, `lost`, or another one to put in."""
        if box := self.serving.pop(device, None):
            self.boxes.remove(box)
            self._machines[device] = box.machine
        self.disks[device].crash(self.tick, {device}, "kept")
        if disk != "kept":
            self.disks[device] = VirtualDisk() if disk == "lost" else disk
        if down_ticks is not None:
            self.after(down_ticks, lambda: device in self.serving or self.start(device))

    def replace_box(self, device, disk=None):
        """The old one runs on, unless it is frozen. Returns it."""
        old, self.disks[device] = self.serving[device], disk or VirtualDisk()
        self.boot(device)
        self.start(device)
        return old

    def boot(self, device):
        """Its next start finds no note."""
        self._machines[device] = next(_MACHINES)

    def status(self, device):
        return self.serving[device].node.status(device)

    def copies(self, device):
        version = self.status(device).get("version")
        return {d for d in self.devices if any(e[1:3] == (device, version) for e in self.disks[d].load([d]))}

    def order(self, device, kind, **fields):
        self.errands[device].append((kind, {"id": str(self.random.random()), **fields}))

    def ask(self, device, kind, **fields):
        self.order(device, kind, **fields)
        self.run_until(lambda: not self.errands[device], 60)
        return next(answer for d, *_, answer in self.settled[::-1] if d == device)

    def send(self, box, kind, message, then):
        """One attempt. `then` gets its answer, unless the box dies."""
        if kind in ("engage", "release"):
            request = parse_engagement(kind, message, box.device)
        else:
            request = parse_request({"kind": kind, **message}, box.device)
        self._open[request] = box, then
        box.node.submit(request)

    def attempt(self, device, kind, **message):
        """One that must change nothing."""
        answers = []
        self.send(self.serving[device], kind, message, answers.append)
        self.run_until(lambda: answers, 5)
        return answers[0]

    def insist(self, device, kind, **message):
        """The same, repeated while the answer is "try again"."""
        for _ in range(100):
            if (answer := self.attempt(device, kind, **message))["status"] != "retry":
                break
            self.run(0.2)
        return answer

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.step()

    def run_until(self, reached, limit_s):
        until_tick = self.tick + limit_s / TICK_S
        while not reached():
            assert self.tick < until_tick, f"not reached within {limit_s} s"
            self.step()

    def settle(self, limit_s=30):
        self.run_until(lambda: all(map(self.is_as_acknowledged, self.devices)), limit_s)

    def step(self):
        self.tick += 1
        for action, arguments in self._later.pop(self.tick, ()):
            action(*arguments)
        for inverter in self.inverters:
            inverter.step(self._clock())
        for box in [box for box in self.boxes if not box.frozen]:
            self._step_box(box)
        for device in self.devices:
            self._operate(device)

    def is_as_acknowledged(self, device):
        """Once nothing is in flight. It fails at once on a wrong value, and is False while there is none."""
        wanted, inverter = self.acknowledged[device], self.inverters[device]
        if device not in self.serving or "version" not in (status := self.status(device)):
            return False
        found = status["scale"], status["state"] == "enrolled", status["mode"] == "engaged"
        assert np.allclose(found, (wanted.scale, wanted.enrolled, wanted.engaged)), f"{wanted}, but {status}"
        assert inverter.timer_s == (REVERT_S if wanted.engaged else inverter.found_timer_s), (
            f"device {device}: wrong timer"
        )
        return bool(inverter.command) == (wanted.engaged and wanted.enrolled)

    def _step_box(self, box):
        node = box.node
        if (self.tick + box.device) % POLL_TICKS == 0:
            box.driver.poll()  # first, as a thawed driver's thread may well be
        node.arrive(self.tick, (), box.inbox[-60:])
        box.inbox = []
        for letter in node.tick(self.tick, self._clock()).mail:
            self.mail_sent += 1
            for neighbor in self.neighbors[box.device]:
                for _ in range(self.random.choices((0, 1, 2), (self.loss, 1 - self.loss, 0.02))[0]):
                    is_silent = {box, self.serving.get(neighbor)} & self.silent
                    if not is_silent and {box.device, neighbor} not in self.broken_links:
                        self.after(self.random.choice((1, 1, 1, 2, 4)), self._deliver, neighbor, letter)
        self._see_record(box)
        for answer in node.answers():
            self._open.pop(answer.request, (None, lambda message: None))[1](node.describe(answer))
        if (others := node.registry.recovery.other_witnesses) is not None:
            self.witnesses[box.device] = sorted(others)
            restart(self, box.device)
        elif node.fenced.all():  # it exits
            self.boxes.remove(box)
            if self.serving.get(box.device) is box:
                del self.serving[box.device]
                self.kill(box.device, down_ticks=5)

    def _deliver(self, device, letter):
        for box in self.boxes:
            if box.device == device and box not in self.silent:
                box.inbox.append(letter)

    def _operate(self, device):
        box = self.serving.get(device)
        if not (self.errands[device] and box) or box.frozen or self.tick % 3:
            return
        if any(sent_to is box and getattr(then, "is_errand", False) for sent_to, then in self._open.values()):
            return
        errand = self.errands[device][0]

        def settle(answer):
            if answer["status"] != "retry" and self.errands[device][:1] == [errand]:
                self._see_answer(device, *self.errands[device].pop(0), answer)

        settle.is_errand = True
        self.send(box, *errand, settle)

    def _see_answer(self, device, kind, message, answer):
        self.settled.append((device, kind, message, answer))
        if answer["status"] == "refused":
            assert kind == "engage" and "restarted" in answer["reason"], answer
            return
        wanted = self.acknowledged[device] = self.acknowledged[device].after(kind, message.get("scale", 1))
        assert answer["mode"] == ("engaged" if wanted.engaged else "watching"), f"{wanted}, but {answer}"
        inverter = self.inverters[device]
        if kind == "release":
            assert (inverter.command, inverter.timer_s) == (None, inverter.found_timer_s), (
                "released, but not handed back"
            )
        elif kind != "engage":
            found = answer["new_scale"], answer["enrolled"]
            assert np.allclose(found, (wanted.scale, wanted.enrolled)), f"{wanted}, but {answer}"
            if kind == "capacity" and answer["in_force"]:
                assert wanted.engaged and _inside(inverter, wanted.scale), f"{answer} is not in force"

    def _see_write(self, box, registers):
        box.writes += 1
        possible = [self.acknowledged[box.device]]
        possible += [possible[0].after(kind, sent.get("scale", 1)) for kind, sent in self.errands[box.device][:1]]
        assert any(each.engaged for each in possible), f"device {box.device} is written to, though released"
        if command := registers.get("command"):
            share = max(each.scale * each.enrolled for each in possible)
            assert _inside(command, share), f"device {box.device}: {command} is past an acknowledged cut to {share}"

    def _see_record(self, box):
        if record := box.node.registry.record(0):
            assert self._contents.setdefault(record[:2], record) == record, "a version has two contents"
            epoch = box.node.registry.recovery.epoch
            assert self._epochs[box.device].setdefault(epoch, box) is box, "an epoch is shared"
            assert epoch > box.epoch_before, "a start has no higher epoch than ever before"

    def _clock(self):
        return self.tick * TICK_S

    def _settings(self, device):
        controller = _commissioned().copy()
        numbers = {"id": device, "kind": BATTERY, "kva": KVA, "kw": KW, "kwh": 13.5, "ramp_kw_s": 3, "poll_s": 0.3}
        for name, value in (numbers | {"soc": 0.5, "soc_min": 0.1, "soc_max": 0.9}).items():
            controller[name] = value
        address = "127.0.0.1", 0  # never used
        neighbors = [Neighbor(id_, address) for id_ in self.witnesses.get(device, self.neighbors[device])]
        access = InverterAccess(address, 1, 240.0, REVERT_S)
        return AgentSettings("c", "n", "", 1, b"", "t", address, access, controller, neighbors, [], len(self.devices))


def settled(count, engage=False, **options):
    street = Street(count, **options)
    if engage:
        street.ask(0, "engage")
    street.settle()
    street.run(10)
    return street


def restart(street, device, disk="kept"):
    street.kill(device, disk)
    street.start(device)


@cache
def _commissioned():
    return commission(village(12)).settings[:1]


def _inside(output, share):
    return abs(output.kw) <= KW * share + ROUNDING and abs(output.kvar) <= KVAR_SHARE * KVA * share + ROUNDING
