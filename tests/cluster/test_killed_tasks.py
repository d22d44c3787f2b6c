"""`prepare` and `handover` are killed at each write, with no chance to tidy up, and are then repeated."""

import json
import math
import os
import shutil

import pytest
from rigs.processes.changing_fleet import cloudy_town

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.host.share import read_share
from fairvolt.scenario.write import write_scenario
from fairvolt.wire import last_edition
from fairvolt.wire.folder import ClusterFolder, edition_id

TOWN = cloudy_town(12, feeders=1, duration_s=math.inf)


def prepare_again(path, hosts):
    return main(["prepare", str(path.parent / "tables"), "--out", str(path), "--hosts", str(hosts)])


def hand_over(path):
    return main(["handover", "--cluster", str(path), "--timeout", "0"])


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Its edition adds a host, and every machine says that it has moved."""
    stand = {"joins": [], "edition": 0, "closed_until": 0, "tick": 100}
    for module in ("cluster.prepare_again", "operator.handover"):
        monkeypatch.setattr(f"fairvolt.{module}.call", lambda *_: (200, stand))
    write_scenario(TOWN, tmp_path / "tables")
    folder = prepare(TOWN, tmp_path / "cluster", "corridor", 3)
    assert prepare_again(folder.path, 4) == 0
    stand |= dict.fromkeys(("edition", "placement", "can_take", "finished"), 1)
    stand |= {"edition_id": edition_id(folder.plan(), 1), "awaits": ""}
    return folder.path


def left_by_kills(path, command, monkeypatch):
    """A copy of the folder for each state that it passes through, apart from its drafts."""
    copies = {}

    def after_a_copy(write):
        def watched(*given, **options):
            found = (each for each in path.rglob("*") if each.is_file() and "draft" not in str(each.parent))
            if (state := frozenset((each, each.read_bytes()) for each in found)) not in copies:
                copies[state] = shutil.copytree(path, path.with_name(f"killed-{len(copies)}"))
            return write(*given, **options)

        return watched

    with monkeypatch.context() as patch:
        for name in ("replace", "rename", "unlink", "fsync"):
            patch.setattr(os, name, after_a_copy(getattr(os, name)))
        assert command(path) == 0
    return list(copies.values())


def test_a_prepare_after_a_handover_can_be_repeated_after_any_write(cluster, monkeypatch, capsys):
    assert hand_over(cluster) == 0
    *unfinished, _ = left_by_kills(cluster, lambda path: prepare_again(path, 5), monkeypatch)
    assert len(unfinished) > 15
    for path in unfinished:
        if last_edition.is_unsettled(path):
            assert hand_over(path) == 2 and "was cut short" in capsys.readouterr().err
        assert prepare_again(path, 5) == 0
        following = ClusterFolder(path).following()
        assert {read_share(following.share_path(host)).stage for host in range(5)} == {(2, 2)}
        assert all(map(following.keys.credential, following.machines())) and not following.scenario_edit()


def test_a_handover_can_be_repeated_after_any_write(cluster, monkeypatch):
    killed = left_by_kills(cluster, hand_over, monkeypatch)
    assert len(killed) > 3
    for path in killed:
        assert hand_over(path) == 0
        for name in ("cluster.json", "placement.json", "zones.json"):
            assert json.loads((path / name).read_text()) == json.loads((path / "next" / name).read_text())
        assert prepare_again(path, 4) == 0
