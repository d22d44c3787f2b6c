"""What the office is told when it, or an entry box, knows of fewer boxes than there are."""

import json
import shutil
import subprocess
from dataclasses import replace

import pytest
from rigs.processes.keyed_machines import Machines
from rigs.processes.real_cluster import until

from fairvolt.host.api_client import fetch
from fairvolt.host.api_server import Reply
from fairvolt.operator.zones import fleet_standing
from fairvolt.wire.installed import Installed, write_installed
from fairvolt.wire.relay.packets import Packet, Way


def list_only_the_first_two(fleet):
    """Each box has the next as a witness, and the third is the last that exists."""
    write_installed(fleet.folder.path, Installed(frozenset(["roof0", "roof1"])))
    fleet.answer = lambda box, path, message: Reply(200, {"status": "acknowledged", "mode": "watching"})
    for box in fleet.all[:3]:
        fleet.keyrings[box].installation = {"waits": False, "witnesses": [box.number + 1] * (box.number < 2)}
    fleet.stop(fleet.all[3])


def test_an_earlier_list_of_installed_boxes_is_not_taken_for_the_whole_fleet(tmp_path, capsys):
    def codes():
        return fleet.do("release", "--all"), fleet.do("status", "--summary", "--timeout", 60)

    with Machines(tmp_path, boxes=[4]) as fleet:
        list_only_the_first_two(fleet)
        assert codes() == (3, 3) and capsys.readouterr().err.count("agent-2 has been started") == 2
        fleet.keyrings[fleet.all[2]].installation["waits"] = True
        assert codes() == (0, 0)
        fleet.stop(fleet.all[2])
        assert codes() == (3, 3)


def test_nor_is_it_through_an_entry_box_that_is_far_from_the_unlisted_box(row, capsys):
    list_only_the_first_two(row)
    assert row.do("release", "--all", "--timeout", 120) == row.do("status", "--summary") == 3
    assert capsys.readouterr().err.count("agent-2 has been started") == 2


def test_the_summary_waits_for_a_far_box_that_was_added_since_the_entry_box_started(row, monkeypatch):
    def with_the_last_box_late(sender, data):
        is_held = sender == 3 and Packet.decode(data).way == Way.UP and not summary.described()["zones"]
        return b"" if is_held else data

    monkeypatch.setattr("fairvolt.agent.mesh_summary.QUIET_HOPS", 600)
    summary = row.desks[0].summary
    summary._settings, row.alter = replace(summary._settings, mesh_size=3), with_the_last_box_late
    standing = fleet_standing(row.folder, 1)
    assert (standing.fleet["measured"], standing.silent) == (4, [])


@pytest.mark.skipif(not shutil.which("promtool"), reason="Prometheus is not installed")
def test_a_box_that_was_dead_when_its_entry_box_started_raises_an_alert(row, tmp_path):
    def page():
        return fetch(row.all[0].address, row.access().direct, "/v1/mesh/metrics", None, 30)[1].decode()

    def case(boxes):
        look = {"expr": 'count(ALERTS{alertstate="firing"})', "eval_time": "10m"}
        look["exp_samples"] = [{"labels": "{}", "value": 1}] * (boxes < 4)
        given = [{"series": "fairvolt_mesh_boxes", "values": f"{boxes}x10"}]
        return {"interval": "1m", "input_series": given, "promql_expr_test": [look]}

    assert row.do("alerts", "--out", tmp_path / "monitoring") == 0
    row.stop(row.all[3])
    row.start(row.all[0])
    until(lambda: "fairvolt_mesh_boxes 3.0" in page())
    cases = {"rule_files": ["monitoring/alerts.yml"], "tests": [case(3), case(4)]}
    (path := tmp_path / "cases.yml").write_text(json.dumps(cases))
    subprocess.run(["promtool", "test", "rules", path], check=True)
