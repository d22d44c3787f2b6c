import time
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from rigs.processes import real_cluster
from rigs.processes.control_room import personal_key
from rigs.runs.ordered_zones import sunny

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.gateway import desk
from fairvolt.operator.client import Client
from fairvolt.operator.order_list import list_orders
from fairvolt.wire.zones import read_zones


class Site:
    """A cluster's folder of one zone on three hosts, and the processes that a test starts beside it."""

    def __init__(self, held, path):
        self.path, self.held, self._start = path, held, held.enter_context(real_cluster.started())
        self.folder = prepare(sunny(600), path / "cluster", "corridor", hosts=3)
        self.log, self._gateways = path / "gateway.log", 0

    def start_fleet(self):
        self._start(self.path / "fleet.log", "grid", self.folder.path, "--out", self.path / "out")
        return [self.start_host(index) for index in range(3)]

    def start_host(self, index):
        return self._start(self.path / "fleet.log", "host", self.folder.path, "--index", index)

    def settings(self, text, verbs=None):
        self._gateways += 1
        name = f"gateway{self._gateways}"
        key = f'key = "{personal_key(self.folder.path, name, verbs)}"' if verbs else ""
        (path := self.path / f"gateway-{self._gateways}.toml").write_text(
            f'cluster = "cluster"\npoll_s = 1\n{key}\n{text}'
        )
        return path

    def start_gateway(self, settings):
        return self._start(self.log, "gateway", settings)

    def operate(self, *words):
        assert main([*words, "--cluster", str(self.folder.path)]) == 0

    def orders(self, kind):
        def whole_list():
            listed = list_orders(Client(self.folder), read_zones(self.folder.path), 0)
            return min(listed.heard_share.values()) == 1 and listed

        return [order for order in real_cluster.until(whole_list).orders if order["order"] == kind]


@pytest.fixture
def site(tmp_path):
    with ExitStack() as held:
        yield Site(held, tmp_path)


@pytest.fixture
def three_looks(monkeypatch):
    """A desk's time runs out at its third look, so a control that fails has had its chance on any machine."""
    looks, listing_in = [], desk._listing_in
    monkeypatch.setattr(desk, "_listing_in", lambda *words: looks.append(None) or listing_in(*words))
    clock = SimpleNamespace(
        time=time.time, sleep=time.sleep, monotonic=lambda: time.monotonic() + 1e6 * (len(looks) > 2)
    )
    monkeypatch.setattr(desk, "time", clock)
    return looks
