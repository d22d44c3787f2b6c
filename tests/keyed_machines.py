"""Each machine's real API and keyring, with nothing behind them."""

import shutil
from contextlib import ExitStack, closing

from fairvolt.cli import main
from fairvolt.host.access import persons_access
from fairvolt.host.api_client import call
from fairvolt.host.api_server import JsonServer, Reply
from fairvolt.wire.folder import ClusterFolder


class Machines(ExitStack):
    """Each runs from a copy of the folder."""

    def __init__(self, path):
        super().__init__()
        self.folder, self.keyrings, self._running = ClusterFolder(path / "cluster"), {}, {}
        assert main(["prepare", "noon:60", "--out", str(self.folder.path), "--hosts", "4"]) == 0
        self.theirs = ClusterFolder(shutil.copytree(self.folder.path, path / "theirs"))
        self.all = self.folder.machines()
        for machine in self.all:
            self.start(machine)

    def start(self, machine):
        self.stop(machine)
        held = self._running[machine] = self.enter_context(ExitStack())
        self.keyrings[machine] = keyring = held.enter_context(self.theirs.keyring(machine.role, machine.place))
        held.enter_context(closing(JsonServer(machine.address, keyring, lambda *_: Reply(200, {}))))

    def stop(self, machine):
        self._running.pop(machine, ExitStack()).close()

    def do(self, *words, folder=None):
        return main([*map(str, words), "--cluster", str(folder or self.folder.path)])

    def access(self, token=None):
        return persons_access(self.folder, self.folder.addresses(), token and self.folder.path / token)

    def codes(self, access, message=None):
        return {call(machine.address, access, "/v1/requests", message, 30)[0] for machine in self._running}
