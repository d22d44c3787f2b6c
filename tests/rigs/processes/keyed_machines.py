"""Each machine's real API and keyring, with nothing behind them."""

import shutil
from contextlib import ExitStack, closing
from itertools import chain, combinations

from rigs.processes.credentials import plain_call

from fairvolt.cli import main
from fairvolt.host.access import persons_access
from fairvolt.host.api_client import call
from fairvolt.host.api_server import JsonServer, Reply
from fairvolt.wire.addresses import address_text, loopback_addresses
from fairvolt.wire.folder import ClusterFolder


def prepare_streets(out, sizes):
    streets = [[f"roof{sum(sizes[:at]) + home}" for home in range(size)] for at, size in enumerate(sizes)]
    names, tables = [*chain(*streets)], out.parent / "tables"
    at = map(address_text, loopback_addresses(len(names), 0).hosts)
    rows = {
        "scenario.toml": ["duration_s = 60", "[inverters]", "poll_s = 1"],
        "buses.csv": [
            "bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar",
            "src,,,0.24,,,0,0,0,0",
            "street,src,F01,0.24,0.03,0.03,30,0,1,0",
        ],
        "devices.csv": ["device,bus,kind,zone,kva,kw,ramp_kw_s", *(f"{name},street,solar,F01,5,4,1" for name in names)],
        "links.csv": ["a,b", *(f"{a},{b}" for street in streets for a, b in combinations(street, 2))],
        "../boxes.csv": ["device,agent,inverter,unit", *(f"{name},{next(at)},127.0.0.1,{name[4:]}" for name in names)],
    }
    tables.mkdir()
    for name, lines in rows.items():
        (tables / name).write_text("\n".join(lines))
    assert main(["prepare", str(tables), "--agents", str(out.parent / "boxes.csv"), "--out", str(out)]) == 0


def wait_for_busy_machines(monkeypatch):
    """Or an order would take one that is slow to answer for silent."""
    for name in ("_ORDER_WAIT_S", "WAIT_S"):
        monkeypatch.setattr(f"fairvolt.operator.client.{name}", 120)


class Machines(ExitStack):
    """Each runs from a copy of the folder, and says what `answer` gives."""

    def __init__(self, path, boxes=(), hosts=4):
        """`boxes` has the sizes of streets whose radios do not reach each other."""
        super().__init__()
        self.folder, self.keyrings, self._running = ClusterFolder(path / "cluster"), {}, {}
        self.answer = lambda machine, path, message: Reply(200, {})
        if boxes:
            prepare_streets(self.folder.path, boxes)
        else:
            assert main(["prepare", "noon:60", "--out", str(self.folder.path), "--hosts", str(hosts)]) == 0
        self.theirs = ClusterFolder(shutil.copytree(self.folder.path, path / "theirs"))
        self.all = self.folder.machines()
        for machine in self.all:
            self.start(machine)

    def start(self, machine):
        self.stop(machine)
        held = self._running[machine] = self.enter_context(ExitStack())
        self.keyrings[machine] = keyring = held.enter_context(self.theirs.keyring(machine.role, machine.place))
        if machine.is_box:  # as an agent has them
            keyring.peers, keyring.edition = self.theirs.keys.neighbors(machine), {}
        pages = {"/metrics": self._page}
        held.enter_context(
            closing(JsonServer(machine.address, keyring, lambda *asked: self.answer(machine, *asked), pages))
        )

    def _page(self):
        figures = [f'fairvolt_zone_{name}{{zone="F01"}} 1' for name in ("devices", "measured")]
        return "\n".join([f'fairvolt_build_info{{cluster="{self.theirs.plan()["cluster"]}"}} 1', *figures, ""])

    def stop(self, machine):
        self._running.pop(machine, ExitStack()).close()

    def do(self, *words, folder=None):
        return main([*map(str, words), "--cluster", str(folder or self.folder.path)])

    def access(self, token=None):
        return persons_access(self.folder, self.folder.addresses(), token and self.folder.path / token)

    def taking(self, token, message=None):
        return [machine.name for machine in self.all if plain_call(machine.address, token, "/", message)[0] == 200]

    def codes(self, access, message=None):
        ask = plain_call if isinstance(access, str) else call
        return {ask(machine.address, access, "/v1/requests", message, 30)[0] for machine in self._running}
