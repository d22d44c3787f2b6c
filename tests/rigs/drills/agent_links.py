"""Agents' real processes and links on loopback, stepped in turn on one virtual clock. The drivers are stand-ins."""

from contextlib import ExitStack
from dataclasses import replace
from itertools import count
from types import SimpleNamespace

from drill_agents import KVA, KW, Street
from rigs.drills.inverter import Driver, Inverter
from rigs.processes.credentials import credential_of

from fairvolt.agent import process
from fairvolt.agent.settings import Neighbor
from fairvolt.host.api_messages import parse_request
from fairvolt.host.store import VirtualDisk
from fairvolt.keys import links
from fairvolt.units import TICK_S
from fairvolt.wire import broadcast, cast_keys, endpoint
from fairvolt.wire.addresses import loopback_addresses


class _Disk(VirtualDisk):
    def close(self):
        pass


class _Driver(Driver):
    def close(self):
        pass


class LinkedBox(process.AgentProcess):
    frozen = cut_off = exited = False

    def __init__(self, settings, data):
        super().__init__(settings, data)
        self.answers, link = [], self._endpoint
        self._api.exchange = lambda node: self.answers.extend(map(node.describe, node.answers()))
        self.out_of_reach = set()  # neighbors
        link._admit = self._if_in_reach(link._admit, lambda datagram, *_: datagram.sender)
        link._send = self._if_in_reach(link._send, lambda peer, *_: peer.number)
        link._send_to = self._if_in_reach(link._send_to, lambda _, datagram, generation: datagram.receiver)
        if settings.broadcast:
            group = self._link._caster._group
            group.send = self._if_in_reach(group.send, lambda _: None)
            group.receive = lambda most, receive=group.receive: receive(most) * (not self.cut_off)

    def _if_in_reach(self, act, neighbor):
        return lambda *given: self.cut_off or neighbor(*given) in self.out_of_reach or act(*given)

    @property
    def status(self):
        return self._node.status(self._settings.id)

    def _step(self, tick):
        self._driver.poll()
        super()._step(tick)

    def close(self):
        self.exited = True
        self._held.close()


class LinkedStreet(ExitStack):
    """All hear each other. A neighbor that restarts knows where the latest box of each device is."""

    def __init__(self, size, folder, monkeypatch, broadcasts=False, tick=10_000):
        super().__init__()
        self.tick, self.boxes, self.latest = tick, [], {}
        self._folder, self._numbers, self._model = folder, count(), Street(size)
        self._addresses, self._disks = list(loopback_addresses(size, 0).hosts), {}
        self.group = ("239.255.74.1", self._addresses[0][1]) if broadcasts else None
        clock = SimpleNamespace(monotonic=lambda: (self.tick + 0.5) * TICK_S, time=lambda: self.tick * TICK_S)
        for module in (process, endpoint, broadcast, cast_keys, links):
            monkeypatch.setattr(module, "time", clock)
        monkeypatch.setattr(process, "SqliteDisk", lambda data: self._disks.setdefault(data, _Disk()))
        monkeypatch.setattr(
            process,
            "Driver",
            lambda told, state, waiting: _Driver(Inverter(KVA, KW), told, state, clock.monotonic, None),
        )
        for device in range(size):
            self.start(device)

    def start(self, device, keeps_disk=True):
        settings, before = self._model._settings(device), self.latest.get(device)
        settings = replace(
            settings,
            control="corridor",
            credential=credential_of(device, "agent"),
            broadcast=self.group,
            listen=self._addresses[device],
            neighbors=[Neighbor(id_, self._addresses[id_]) for id_, _ in settings.neighbors],
        )
        if self.group:
            settings.controller["radios_in_range"], settings.controller["call_gap_s"] = len(self._addresses), 0.1
        data = before._data if before and keeps_disk else self._folder / str(next(self._numbers))
        box = self.latest[device] = LinkedBox(settings, data)
        self.callback(box.close)
        self.boxes.append(box)
        return box

    def replace_box(self, device):
        self._addresses[device] = loopback_addresses(1, 0).hosts[0]
        return self.start(device, keeps_disk=False)

    def run(self, seconds, until=lambda: False):
        for _ in range(round(seconds / TICK_S)):
            self.tick += 1
            for box in self.boxes:
                if not (box.frozen or box.exited) and box._wake(self.tick):
                    box.close()
            if until():
                return True
        return False

    def halve(self, box):
        request = parse_request({"kind": "capacity", "id": f"{self.tick}", "scale": 0.5}, box._settings.id)
        for _ in range(10):
            box._node.submit(request)
            assert self.run(5, lambda: box.answers)
            if box.answers.pop()["status"] == "acknowledged":
                return
            self.run(2)
        raise AssertionError(box.status)
