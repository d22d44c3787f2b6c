"""The host databases that 00ae572 wrote.

Device 0 hears nobody, and was retired. Device 3 was halved and then enrolled 126 times, so its record is one id short
of a page. Device 4 had a scale of 50 refused, and was then cut to a quarter.
"""

import shutil
from contextlib import closing
from pathlib import Path

import numpy as np
from rigs.drills.hosts import Drill, settle, with_small_zone

from fairvolt.control.registry.records import DeviceRecord
from fairvolt.control.rules import find_rule
from fairvolt.host.store_sqlite import SqliteDisk

IN_FORCE = {0: (1001, 1.0, False), 3: (1127, 0.5, True), 4: (1002, 0.25, True)}


def test_every_record_and_every_id_outlasts_the_upgrade(tmp_path):
    shutil.copytree(Path(__file__).parent / "written_by_00ae572", tmp_path, dirs_exist_ok=True)
    drill = Drill(with_small_zone(1), placed=np.arange(12) % 3, rule=find_rule("none"))
    for host, count in enumerate((10, 15, 21)):
        with closing(SqliteDisk(tmp_path / f"host-{host}")) as disk:
            entries = disk.load(drill.holders_on(host))
            assert (len(entries), disk.is_blank(host)) == (count, False)
        assert all(DeviceRecord.decode(*entry[1:]).encode() == entry.body for entry in entries)
        drill.disks[host].write(-2, entries)
        drill.disks[host].poll(-1)
        drill.kill(host, down_ticks=1)
    nameplates = drill.grid.nameplates()
    nameplates["epoch"] = 1
    for device, (version, scale, enrolled) in IN_FORCE.items():
        nameplates[["version", "scale", "enrolled"]][device] = version, scale, enrolled
    drill.grid.restore(nameplates)
    drill.run(1)
    assert [drill.status(device)["state"] for device in IN_FORCE] == ["retired", "enrolled", "enrolled"]
    assert settle(drill, "slip", device=4, scale=50.0).status == "refused"
    assert settle(drill, "cut", device=4, scale=0.25).record.scale == 0.25
    for number in range(3):
        assert settle(drill, f"new {number}", scale=0.5).record.scale == 0.25 / 2**number
    drill.kill(0, "lost", down_ticks=1)
    drill.run(10)
    for number in range(126):
        assert settle(drill, f"later {number}", "enroll").status == "acknowledged"
    assert settle(drill, "halve", scale=0.5).record.scale == 0.0625
    assert "different request" in settle(drill, "halve", scale=0.7).reason
    assert drill.judge.commits.sum() == 3
    assert drill.status(0)["state"] == "retired"
