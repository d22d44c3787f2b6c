"""A record may have a disk of its own, and another process writes it."""

import shutil

from rigs.audits.rolling_runs import endless
from rigs.processes.changing_fleet import Hosts
from rigs.processes.real_cluster import logged, metrics, until

from fairvolt.wire.folder import ClusterFolder


def test_a_record_that_cannot_be_written_counts_as_failed_writes(tmp_path):
    def failed_writes():
        return metrics(ClusterFolder(fleet.cluster).addresses().grids[0])["disk_failed_writes_total"]

    def is_in_the_way():
        shutil.rmtree(detail := fleet.record / "detail", ignore_errors=True)
        detail.touch()
        return detail.is_file()

    with Hosts(tmp_path, endless(), hosts=1) as fleet:
        fleet.await_controllers()
        assert failed_writes() == 0
        until(is_in_the_way)
        until(lambda: logged(fleet.log("grid-0"), "record_failed"))
        first = until(failed_writes)
        until(lambda: failed_writes() > first)
        fleet.assert_sound()
