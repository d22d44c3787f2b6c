"""A watcher's copy of the folder is handed only the new read-token after a rotation."""

import re
import shutil

import pytest

from fairvolt.cli import main


@pytest.mark.parametrize("handed_out", ["read-token", "read-token revocations"])
def test_a_stand_in_that_is_made_after_a_rotation_outlasts_a_restart(machines, tmp_path_factory, handed_out):
    watcher, out = (work := tmp_path_factory.mktemp("watcher")) / "cluster", work / "monitoring"
    shutil.copytree(
        machines.folder.path, watcher, ignore=shutil.ignore_patterns("operator-key", "token", "credentials")
    )
    assert machines.do("rotate-keys") == 0
    for name in handed_out.split():
        shutil.copy(machines.folder.path / name, watcher)
    assert main(["alerts", "--cluster", str(watcher), "--out", str(out)]) == 0
    stand_in, first = re.search(r'credentials: "(.*)"', (out / "prometheus.yml").read_text())[1], machines.all[0]
    assert machines.taking(stand_in) == [first.name]
    machines.stop(first)
    machines.start(first)
    assert machines.taking(stand_in) == [first.name]


def test_no_stand_in_is_guessed_while_no_machine_can_tell_of_the_rotation(machines, tmp_path):
    watcher = shutil.copytree(machines.folder.path, tmp_path / "watcher")
    assert machines.do("rotate-keys") == 0
    shutil.copy(machines.folder.path / "read-token", watcher)
    for machine in machines.all:
        machines.stop(machine)
    assert machines.do("token", "reader", "--at", "host-0", folder=watcher) == 3


def test_a_stand_in_is_good_at_a_replacement_of_which_the_folder_knows_nothing(machines, tmp_path, capsys):
    secrets = shutil.ignore_patterns("operator-key", "token", "credentials")
    watcher = shutil.copytree(machines.folder.path, tmp_path / "watcher", ignore=secrets)
    assert machines.do("revoke", "host-1") == machines.do("reissue", "host-1") == 0
    shutil.copy(*(each.keys.credential_path(machines.all[1]) for each in (machines.folder, machines.theirs)))
    machines.start(machines.all[1])
    capsys.readouterr()
    assert machines.do("token", "reader", "--at", "host-1", folder=watcher) == 0
    (stand_in,) = (line for line in capsys.readouterr().out.splitlines() if not line.startswith("{"))
    assert machines.taking(stand_in) == ["host-1"]
