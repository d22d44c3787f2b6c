"""`host --direct` on a scenario with a shared channel."""

import numpy as np
import pytest

from fairvolt.cli import main
from fairvolt.control.frames import Mail
from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.control.settings import NOBODY
from fairvolt.host.process import _new_node
from fairvolt.host.share import read_share
from fairvolt.host.store import VirtualDisk
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.folder import ClusterFolder


@pytest.fixture
def starter(tmp_path):
    assert main(["new", str(tmp_path / "feeder")]) == 0
    assert main(["prepare", str(tmp_path / "feeder"), "--hosts", "3", "--out", str(tmp_path / "cluster")]) == 0
    share = read_share(ClusterFolder(tmp_path / "cluster").share_path(0))
    return load_scenario(tmp_path / "feeder"), _new_node(share, find_rule(DEFAULT_RULE), 1, VirtualDisk(), direct=True)


def test_all_in_range_hear_a_frame_once_and_only_neighbors_hear_mail(starter):
    scenario, node = starter
    ids, places_m = node.core.ids, scenario.device_places_m
    for sender in scenario.devices.id.tolist():
        frame = np.zeros(1, node.frame_type)
        frame["sender"], frame["to"] = sender, NOBODY
        node.arrive(sender, frame, [Mail(sender, int(NOBODY), b"\1")])
        heard = node.radio.deliver(sender + 1, np.ones(len(ids), bool))
        linked = (node.fleet.neighbors == sender).any(axis=1)
        in_range = (np.linalg.norm(places_m[ids] - places_m[sender], axis=1) <= 1500) & (ids != sender)
        assert sorted(heard.rows) == np.flatnonzero(linked | in_range).tolist()
        assert [row for row, _ in heard.mail] == np.flatnonzero(linked).tolist()
        assert (heard.hearing == linked | in_range).all() and not node.radio.log.silent_ticks[in_range].any()
    assert len(node.radio.hosts_in_reach()) == 3 * len(ids)
