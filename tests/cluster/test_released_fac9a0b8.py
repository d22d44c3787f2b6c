"""What 0.3.0 wrote: a stopped cluster that would be two cells if it were new. Its keys guard nothing else."""

import shutil
from pathlib import Path

from rigs.processes.changing_fleet import Hosts
from rigs.processes.real_cluster import fairvolt

from fairvolt.host.share import read_share
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import read_zones

SAMPLE = Path(__file__).with_name("written_by_fac9a0b8") / "cluster"


def test_every_host_keeps_the_backup_hosts_that_have_its_copies():
    for host in range(10):
        placement = read_share(ClusterFolder(SAMPLE).share_path(host)).placement
        assert placement.backup_hosts(host) == [(host + step) % 10 for step in range(1, 5)]


def test_it_opens_whole_and_stays_one_cell(tmp_path):
    folder = ClusterFolder(shutil.copytree(SAMPLE, tmp_path / "cluster"))
    folder.addresses_path.write_text(loopback_addresses(10, 2).text())
    town, (first, *_, last) = load_scenario(folder.scenario_path), read_zones(folder.path).values()
    with Hosts(tmp_path) as fleet:
        fleet.scales = dict.fromkeys([*town.devices.name.tolist(), "late"], 0.8) | {"early": 0.4, "late": 0.4}
        fleet.ask("set-capacity", "late", "--scale", 0.5, "--id", "halve", "--timeout", 100)  # a repeat
        states = fleet.assert_nothing_lost()
        assert [name for name, state in states.items() if state["state"] == "retired"] == [town.devices.name[1]]
        assert fleet.paused() == set(first.ids)
        assert all([order["order"] for order in states[name]["orders"]] == ["band"] for name in last.ids)
        revoked = fairvolt(
            "retire", town.devices.name[0], "--cluster", folder.path, "--token", folder.path / "tokens/ann"
        )
        assert (revoked.returncode, "revoked" in revoked.stdout) == (1, True), revoked.stdout
        fleet.prepare_again(town, "--hosts", 11)
    assert len(folder.cells()) == len(folder.following().cells()) == 1
