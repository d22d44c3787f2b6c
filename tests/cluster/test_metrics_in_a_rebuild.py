"""A host rebuilds its rows to take in an installed device, and Prometheus may ask just then."""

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
