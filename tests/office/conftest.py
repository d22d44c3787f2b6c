import threading
import time
from contextlib import ExitStack, closing

import pytest
from rigs.processes.keyed_machines import Machines

from fairvolt.agent.mesh_desk import MeshDesk
from fairvolt.agent.settings import read_settings
from fairvolt.host import mesh_access
from fairvolt.host.api_server import JsonServer, Reply
from fairvolt.operator import keeping_keys
from fairvolt.wire.addresses import Addresses, loopback_addresses
from fairvolt.wire.relay.packets import TO_ALL


class _Link:
    radios_heard = 0

    def __init__(self, row, number):
        self._row, self._number, self.relayed = row, number, []

    def relay(self, to, packet):
        self._row.aired.append(packet := self._row.alter(self._number, packet))
        for peer in (self._number - 1, self._number + 1):
            if to in (peer, TO_ALL) and peer in self._row.links:
                self._row.links[peer].relayed.append((self._number, packet))

    def take_relayed(self):
        relayed, self.relayed = self.relayed, []
        return relayed


class Row(Machines):
    """Boxes with their real keys, API and relay. Each hears only the next, and the office reaches only the first."""

    def __init__(self, path, boxes):
        self.links, self.desks, self.aired, self.asked, self.alter = {}, {}, [], [], lambda sender, packet: packet
        self.figures = lambda box: {"zone": 0, "devices": 1, "measured": 1}
        super().__init__(path, boxes=[boxes])
        self.answer = lambda box, path, message: Reply(200, {"device": f"roof{box.number}", "version": box.number})
        seen = [self.all[0].address, *loopback_addresses(boxes - 1, 0).hosts]
        self.folder.addresses_path.write_text(Addresses(seen, []).text())
        (self.folder.path / "through.txt").write_text("\ufeff# by cellular\r\n roof0 \r\n")
        is_over = threading.Event()
        (stepper := threading.Thread(target=self._step, args=[is_over])).start()
        self.callback(stepper.join)
        self.callback(is_over.set)

    def start(self, box):
        def route(path, message):
            return desk.route(path, message) or self.asked.append((box.number, path)) or self.answer(box, path, message)

        self.stop(box)
        held = self._running[box] = self.enter_context(ExitStack())
        self.keyrings[box] = keyring = held.enter_context(self.theirs.keyring(box.role, box.place))
        keyring.peers, keyring.edition = self.theirs.keys.neighbors(box), {}
        settings, link = read_settings(self.theirs.keys.credential_path(box)), _Link(self, box.number)
        desk = held.enter_context(closing(MeshDesk(settings, keyring, link, lambda: self.figures(box))))
        pages = {"/v1/mesh/metrics": desk.summary.page}
        desk.server = held.enter_context(closing(JsonServer(box.address, keyring, route, pages)))
        self.links[box.number], self.desks[box.number] = link, desk
        held.callback(self.links.pop, box.number)
        held.callback(self.desks.pop, box.number)

    def _step(self, is_over):
        while not is_over.is_set():
            for desk in [*self.desks.values()]:
                desk.tend(0)
                desk.step()
            time.sleep(0.02)


@pytest.fixture
def row(tmp_path, monkeypatch):
    monkeypatch.setattr(keeping_keys, "_ROUND_S", 0.005)
    with Row(tmp_path, 4) as row:
        yield row


@pytest.fixture
def impatient(monkeypatch):
    """For a test in which the silence is certain."""
    monkeypatch.setattr(mesh_access, "QUIET_HOPS", 10)
