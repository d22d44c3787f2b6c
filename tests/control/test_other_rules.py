"""The rules that are not the default, and the one that is gone."""

import json

import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.cli import main
from fairvolt.wire.folder import ClusterFolder


@pytest.mark.parametrize("rule", ["ratio", "average"])
def test_a_silent_zone_spills_no_sun_where_vars_hold_the_band(rule):
    run = play(needing(-0.6, zone(30, swing_error=3)), 45, [{"at_s": 0, "kind": "silence"}], rule)
    assert not run[25:].curtailed_kw.any()
    assert_kept(run.summary)


def test_asking_for_the_removed_rule_names_its_successor(tmp_path, capsys):
    assert main(["simulate", "small", "--out", str(tmp_path / "out"), "--control", "schedule"]) == 2
    assert "'schedule' was removed; use corridor" in capsys.readouterr().err


def test_a_cluster_that_was_prepared_for_the_removed_rule_runs_its_successor(tmp_path):
    assert main(["prepare", "small", "--out", str(tmp_path / "cluster"), "--hosts", "2"]) == 0
    folder = ClusterFolder(tmp_path / "cluster")
    folder.plan_path.write_text(json.dumps(folder.plan() | {"control": "schedule"}))
    assert folder.plan()["control"] == "corridor"
