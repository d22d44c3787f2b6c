"""Real processes, of which one is replaced with `--generation`, and then starts again on its old machine."""

import shutil
import signal

import pytest
from rigs.processes.real_cluster import PATIENCE_S, fairvolt, logged, scenario_folder, started, until

from fairvolt.operator.client import Client
from fairvolt.wire import generations
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder


class Machines:
    def __init__(self, path, start, role):
        self.path, self._start = path, start
        scenario = scenario_folder(path / "scenario", 3000, name="noon:12")
        assert fairvolt("prepare", scenario, "--hosts", 1 + (role == "grid"), "--out", path / "old").returncode == 0
        shutil.copytree(path / "old", path / "new")
        self.folder = ClusterFolder(path / "new")
        addresses = self.folder.addresses()
        getattr(addresses, f"{role}s")[0] = loopback_addresses(1, 0).hosts[0]
        self.folder.addresses_path.write_text(addresses.text())
        self.device = next(name for name, host in self.folder.placement().items() if host == 0)

    def start(self, machine, role, *options, index=0):
        folder = self.path / machine
        out = ("--out", self.path / f"record-{machine}") if role == "grid" else ()
        return self._start(self.path / f"{machine}-{role}.log", role, folder, "--index", index, *out, *options)

    def epoch(self, machine):
        client = Client(ClusterFolder(self.path / machine))
        return until(lambda: "version" in (state := client.status(self.device)) and state["epoch"])


def test_a_replaced_grid_process_that_starts_again_exits_and_its_replacement_goes_on(tmp_path):
    with started() as start:
        machines = Machines(tmp_path, start, "grid")
        for index in range(2):
            machines.start("old", "host", index=index)
        new = machines.start("new", "grid", "--generation", 1)
        machines.epoch("old")
        assert machines.start("old", "grid").wait(PATIENCE_S) == 3
        assert "generation 1 has replaced it" in logged(tmp_path / "old-grid.log", "fenced")[0]["problem"]
        done = fairvolt("retire", machines.device, "--cluster", tmp_path / "new", "--timeout", PATIENCE_S - 20)
        assert done.returncode == 0 and new.poll() is None


def test_a_hosts_replacement_gets_its_place_back_from_peers_that_have_forgotten_it(tmp_path):
    with started() as start:
        machines = Machines(tmp_path, start, "host")
        grid, new = machines.start("old", "grid"), machines.start("new", "host", "--generation", 1)
        machines.epoch("new")
        new.send_signal(signal.SIGSTOP)
        grid.terminate()
        grid.wait(PATIENCE_S)
        (tmp_path / "old" / "data" / "grid-0" / generations.FILE_NAME).unlink()
        machines.start("old", "grid")
        old = machines.start("old", "host")
        old_epoch = machines.epoch("old")
        new.send_signal(signal.SIGCONT)
        assert (old.wait(PATIENCE_S), new.wait(PATIENCE_S)) == (3, 1)
        machines.start("new", "host")  # its data has its generation
        assert machines.epoch("new") > old_epoch
        assert machines.start("old", "host").wait(PATIENCE_S) == 3


@pytest.mark.parametrize("text", ["-1", "1.5", "4294967296"])
def test_a_generation_is_a_whole_number_that_fits(text, tmp_path):
    done = fairvolt("host", tmp_path, "--index", 0, "--generation", text)
    assert done.returncode == 2 and "must be a whole number" in done.stderr
