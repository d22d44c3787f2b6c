"""The operator's commands on real hosts."""

import json
import shutil

import pytest
from rigs.processes import real_cluster
from rigs.processes.real_cluster import fairvolt, until
from rigs.runs.ordered_zones import NAMES, ZONE, order, sunny

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.operator.client import Client
from fairvolt.record.read import Record


def test_a_pause_outlasts_dead_hosts_a_power_cut_and_a_wiped_disk(tmp_path):
    scenario, out, log = sunny(600, order(1, "reserve", soc=0.3, id="00000001")), tmp_path / "out", tmp_path / "log"
    folder = prepare(scenario, tmp_path / "cluster", "corridor", hosts=4)
    for name in ("operator-key", "operator-key.pub", "zones.json"):  # as an earlier release left it
        (folder.path / name).unlink()
    client, placement = Client(folder), folder.placement()

    def tell(*words):
        return fairvolt(*words, "--zone", ZONE, "--cluster", folder.path)

    def all_have(*kinds):
        states = client.all_statuses(0).values()
        return all(
            "why" in state and [each["order"] for each in state.get("orders", ())] == [*kinds] for state in states
        )

    assert "allow-orders" in tell("pause").stderr
    assert fairvolt("allow-orders", folder.path).returncode == 0
    with real_cluster.started() as start:
        grid = start(log, "grid", folder.path, "--out", out)
        hosts = [start(log, "host", folder.path, "--index", index) for index in range(4)]
        until(lambda: all_have("reserve"))
        hosts[3].kill()
        answer = json.loads(tell("pause", "--id", "crew 7", "--for", "1h", "--json").stdout)
        assert (answer["status"], answer["disks"], answer["not_yet"]) == ("acknowledged", 3, [])
        assert answer["no_answer"] == answer["may_hold_curve"] == [name for name in NAMES if placement[name] == 3]
        for host in hosts:
            host.kill()
            host.wait()
        assert tell("resume", "crew 7", "--timeout", 0).returncode == 3
        shutil.rmtree(folder.data_path("host", 0))
        for index in range(4):
            start(log, "host", folder.path, "--index", index)
        until(lambda: all_have("reserve", "pause"))
        assert f"pause {answer['orders'][0]['id']} (" in fairvolt("status", NAMES[0], "--cluster", folder.path).stdout
        assert tell("resume", "crew 8").returncode == 1
        assert f"In force on {len(NAMES)} of {len(NAMES)} " in tell("resume", "crew 7").stdout
        assert all_have("reserve")
        grid.terminate()
        grid.wait()
    by_hand = [event.fields for event in Record(out).scenario.events if "held_by" in event.fields]
    assert [(each["order"], len(each["held_by"])) for each in by_hand] == [
        ("pause", 0),
        ("pause", 3),
        ("resume", 0),
        ("resume", 60),
    ]
    fairvolt("check", out)
    assert [each for promise in real_cluster.summary_of(out)["promises"].values() for each in promise["breaches"]] == []


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["pause", "--for", "30"], "with its unit"),
        (["pause", "--for", "5 months"], "with its unit"),
        (["pause", "--for", "500ms"], "with its unit"),
        (["pause", "--for", "400d"], "--for"),
        (["pause", "--zone", "nowhere"], ZONE),
        (["resume"], "--all"),
        (["pause", "--id", " "], "id: is empty"),
        (["band", "1.04", "0.96"], "lower limit comes first"),
        (["reserve", "80"], "the charge"),
        (["reserve", "nan"], "the charge"),
    ],
)
def test_bad_input_is_named_before_anything_is_sent(tmp_path, capsys, words, complaint):
    folder = prepare(sunny(10), tmp_path / "cluster", "corridor")
    assert main([*words, "--zone", ZONE, "--cluster", str(folder.path)]) == 2
    assert complaint in capsys.readouterr().err


def test_an_opt_out_of_a_device_that_may_be_installed_is_to_be_tried_again_while_nobody_answers(tmp_path):
    folder = prepare(sunny(10), tmp_path / "cluster", "corridor")
    assert main(["opt-out", "barn", "--timeout", "0", "--cluster", str(folder.path)]) == 3
