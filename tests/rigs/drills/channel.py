"""Agents' registries alone, in virtual time, on a shared channel. Their operators repeat a request until it is met."""

import random
from dataclasses import replace

import numpy as np

from fairvolt.commissioning.commission import commission
from fairvolt.control.node import needs_no_note
from fairvolt.control.registry.agent_registry import AgentRegistry
from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.records import Request
from fairvolt.control.registry.recovery import Inheritance
from fairvolt.control.rule import FRAME_HEADER
from fairvolt.host.store import VirtualDisk
from fairvolt.radio.framing import Framing
from fairvolt.radio.links import RadioEvent, radio_events
from fairvolt.radio.shared_medium import SharedMedium
from fairvolt.scenario.earshot import Earshot, with_channel
from fairvolt.scenario.generate import harrowmere
from fairvolt.signals import MEASUREMENT
from fairvolt.units import TICK_S

_NO_FRAMES = np.empty(0, FRAME_HEADER)
_UNMEASURED = np.zeros(1, MEASUREMENT), np.zeros(1, bool)


def feeder(boxes, channel="fsk150", seed=1):
    """As dense as one of Harrowmere's, which have 317."""
    world, shrunk = harrowmere(boxes, seed=seed, feeders=1), boxes / 317
    buses = replace(world.buses, x_m=world.buses.x_m * shrunk, y_m=world.buses.y_m * shrunk)
    return with_channel(replace(world, buses=buses, seed=seed), channel)


class ChannelStreet:
    def __init__(self, scenario, takes_turns=True):
        fleet = self._fleet = commission(scenario)
        fleet.settings["call_gap_s"] *= takes_turns
        self._placement = replace(Placement.of(fleet, fleet.settings["id"], len(fleet)), backups=0)
        self._random, self._earshot = random.Random(scenario.seed), Earshot(scenario, scenario.radio.shared)
        world = scenario.radio, radio_events(scenario), scenario.seed, _NO_FRAMES.dtype
        self._medium = SharedMedium(fleet.settings["id"], fleet.neighbors, *world, Framing(overheard=True))
        self.tick, self.devices = 1000, range(len(fleet))
        self.boxes, self.requests, self.disks = {}, {}, [VirtualDisk() for _ in self.devices]
        self._open, self._sent = set(), []
        for device in self.devices:
            self.restart(device)

    def restart(self, device, disk="kept"):
        rows, nonce = np.array([device]), self._random.getrandbits(32)
        self.disks[device].crash(self.tick, {device}, disk)
        self.boxes[device] = AgentRegistry(self._fleet.take(rows), self._placement.take(rows), 1, nonce, Inheritance())
        self.boxes[device].start(rows, self.disks[device].load([device]), None)
        self.boxes[device].commands_lapsed = True

    def rerate(self, device):
        self.order(device, "capacity", scale=0.9)

    def order(self, device, kind, **fields):
        self.requests[device] = Request(str(self.tick), device, kind, **fields)

    def may_act(self, device):
        return self.boxes[device].is_current

    def has_answered(self, device):
        return not self.boxes[device].why_silent and device not in self.requests

    def lose(self, share):
        self._medium.add(RadioEvent(self.tick + 1, "radio", None, {"loss": share}))

    def load(self, last_s):
        """At the worst place."""
        return self._earshot.asked_s(*np.mean(self._sent[-round(last_s / TICK_S) :], axis=0)).max() / TICK_S

    def run(self, seconds):
        """Returns the load meanwhile."""
        for _ in range(round(seconds / TICK_S)):
            self._step()
        return self.load(seconds)

    def times_s(self, reached, limit_s):
        """For each device, until it first has; infinity if it has not by the limit."""
        times_s, began_tick = np.full(len(self.devices), np.inf), self.tick
        while len(waiting := np.flatnonzero(times_s == np.inf)) and (self.tick - began_tick) * TICK_S < limit_s:
            self._step()
            times_s[list(filter(reached, waiting.tolist()))] = (self.tick - began_tick) * TICK_S
        return times_s

    def _step(self):
        tick = self.tick = self.tick + 1
        heard = self._medium.deliver(tick, running := np.ones(len(self.devices), bool))
        inboxes, letters = [[] for _ in self.devices], []
        for device, letter in heard.mail:
            inboxes[device].append((0, letter))
        for device, box in self.boxes.items():
            if device in self.requests and device not in self._open and tick % 3 == 0:
                self._open.add(device)
                box.submit(0, self.requests[device])
            box.see(tick, *_UNMEASURED)
            has_heard = heard.calls is not None and heard.calls[device]
            box.transport.begin_tick(heard.calls[device : device + 1] if has_heard else None)
            box.step(*_UNMEASURED, running[:1], inboxes[device], self.disks[device].poll(tick), (), needs_no_note)
            self.disks[device].write(tick, box.take_writes())
            letters += box.take_mail()
            for answer in box.answers():
                self._open.remove(device)
                if answer.status == "acknowledged":
                    del self.requests[device]
        self._medium.arrive(tick, _NO_FRAMES, letters)
        (log := self._medium.log).count(None, _NO_FRAMES, letters)
        self._sent.append(np.array([log.sent_bytes, log.transmissions]))
