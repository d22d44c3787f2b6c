"""A host's API answers in threads of its own, whatever its control loop is doing."""

from rigs.processes.real_cluster import fairvolt, metrics

from fairvolt.host.process import HostProcess
from fairvolt.wire.folder import ClusterFolder


def test_the_metrics_read_no_rows_that_are_half_rebuilt(tmp_path):
    assert fairvolt("prepare", "noon:12", "--out", tmp_path, "--hosts", 1).returncode == 0
    host = HostProcess(folder := ClusterFolder(tmp_path), 0)
    with host._held:
        columns = host._node.core._registry.columns
        columns.member = columns.member[:-1]
        assert metrics(folder.addresses().hosts[0])["controllers"] == 12


def test_a_key_for_one_zone_is_not_refused_before_the_hosts_first_tick(tmp_path):
    assert fairvolt("prepare", "noon:12", "--out", tmp_path, "--hosts", 1).returncode == 0
    host = HostProcess(folder := ClusterFolder(tmp_path), 0)
    with host._held:
        for zone in folder.zones().values():
            assert {*map(host._api._zone_of, zone.ids)} == {zone.number}
