"""A watcher's copy of the folder is handed only the new read-token after a rotation."""

import re
import shutil

import pytest
from known_faults import assert_mended, still_broken

from fairvolt.cli import main

STALE = still_broken("a stand-in is made for the serial number in the folder's `revocations`, even if that is outdated")


@pytest.mark.parametrize("handed_out", [pytest.param("read-token", marks=STALE), "read-token revocations"])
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
    assert_mended(machines.taking(stand_in) == [first.name], "the machine refuses it after its restart")
