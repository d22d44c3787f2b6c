"""Boxes that start before their neighbors exist, and probes side by side."""

import shutil
import time
from contextlib import nullcontext
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.credentials import plain_call, token_of
from rigs.processes.real_cluster import logged, until

from fairvolt.cluster.probe_reach import probe_reaches
from fairvolt.host.api_messages import ENGAGE_PATH
from fairvolt.keys.first_start import FirstStart
from fairvolt.operator import engaging
from fairvolt.operator.probe_turns import Turns, in_turns
from fairvolt.scenario.generate import harrowmere
from fairvolt.units import KVAR_SHARE

PATIENT = "--timeout", 120


@pytest.mark.parametrize("channel", ["fsk150", "none"])
def test_a_first_box_works_alone_and_its_cut_outlasts_an_old_and_a_lost_disk(tmp_path, channel):
    with BoxMesh(tmp_path, boxes=4, channel=channel, loss=0.1) as mesh:
        names, data = mesh.names, mesh.theirs.path / "agents/agent-0-data"

        def first():
            return plain_call(mesh.addresses[0], token_of(mesh.theirs), f"/v1/devices/{names[0]}")[1]

        def cut(scale):
            return mesh.answers("set-capacity", names[0], "--scale", scale, *PATIENT)[1][0]["new_scale"]

        def witnesses():
            return [each["witnesses"] for each in logged(mesh.log(0), "new_witnesses")][-1]

        mesh.switch_on(0)
        until(lambda: "neighbors have answered" in first().get("problem", ""))
        assert mesh.says("install", names[0], *PATIENT) == (
            0,
            f"{names[0]}: installed; only its own disk keeps its record\n",
        )
        assert cut(0.5) == 0.5
        assert mesh.says("pause", "--zone", mesh.world.zones[0], "--for", "1s", *PATIENT)[0] == 0
        assert [each["device"] for each in mesh.answers("status", "--all", *PATIENT)[1]] == names[:1]
        assert mesh.says("engage", names[1])[0] == 2
        mesh.switch_off(0)
        alone = shutil.copytree(data, tmp_path / "alone")

        mesh.switch_on(0, 1, 2)
        assert mesh.says("install", *names[1:3], *PATIENT)[0] == 0
        until(lambda: witnesses() == [1, 2])
        assert cut(0.5) == 0.25
        mesh.switch_off(0)
        shutil.rmtree(data)
        shutil.copytree(alone, data)
        data.with_name("agent-0-witnesses.json").unlink()
        mesh.switch_on(0)
        assert until(lambda: first().get("scale")) == 0.25

        mesh.switch_off(0, 1)
        shutil.rmtree(data)
        mesh.switch_off(2)
        mesh.switch_on(0)
        until(lambda: first().get("state") == "recovering")
        assert mesh.says("install", names[0], "--timeout", 0)[0] == 3
        until(lambda: len(logged(mesh.log(0), "ready")) and "it needs 2" in first().get("problem", ""))
        mesh.switch_on(1, 2)
        assert until(lambda: first().get("scale")) == 0.25


def test_only_the_operators_word_to_this_very_start_counts(row):
    def tell(word):
        return plain_call(box.address, token_of(row.folder), "/v1/keys", {"first_start": word.encode().hex()})[0]

    box, authority = row.all[1], row.folder.authority()
    keyring = row.keyrings[box]
    word = authority.permitting(FirstStart(1, keyring.boot, (0, 2)))
    assert tell(word._replace(witnesses=())) == tell(word._replace(signature=b"")) == 400
    assert tell(authority.permitting(word._replace(boot=keyring.boot ^ 1))) == tell(
        authority.permitting(word._replace(box=2))
    )
    assert keyring.first_start is None
    assert tell(word) == 200 and keyring.first_start == word


def test_keys_rotate_while_most_boxes_have_yet_to_be_installed(row, capsys):
    for box in row.all:
        row.keyrings[box].installation = {"waits": False, "is_replacement": False, "witnesses": []}
    row.stop(row.all[2])
    row.stop(row.all[3])
    (row.folder.path / "installed.json").write_text('{"format": 1, "devices": ["roof0"], "started_early": []}')
    row.keyrings[row.all[0]].installation["witnesses"] = [1]
    assert row.do("rotate-keys") == row.do("keys") == 0
    assert "(roof3): not yet installed" in capsys.readouterr().out
    assert row.keyrings[row.all[1]].credential.serial == row.folder.keys.credential(row.all[3]).serial > 1


def test_probes_that_run_together_move_each_other_by_less_than_half_a_clear_answer():
    world = harrowmere(400, seed=2, feeders=3)
    buses, names = world.buses, world.devices.name.tolist()
    on_path = np.zeros((len(names), len(buses)))
    for row, bus in enumerate(world.devices.bus.tolist()):
        while bus >= 0:
            on_path[row, bus], bus = 1, buses.parent[bus]
    moved_pu = (on_path * buses.x_ohm / buses.kv**2 / 1000) @ on_path.T * world.devices.kva * KVAR_SHARE / 2
    np.fill_diagonal(moved_pu, 0)
    turns, waves = Turns(probe_reaches(world, range(400)), names[1:]), []
    while wave := [*iter(turns.begin_next, None)]:
        waves.append(rows := [*map(names.index, wave)])
        assert moved_pu[np.ix_(rows, rows)].sum(axis=1).max() <= 0.0005
        for name in wave:
            turns.end(name)
    assert sorted(row for wave in waves for row in wave) == [*range(1, 400)] and len(waves) < 400 / 3


def test_without_the_wires_probes_go_one_at_a_time():
    def probe(name):
        running.append(name)
        assert running == [name]
        return {"status": running.pop()}

    running = []
    assert dict(in_turns(Turns({}, ["a", "b"]), probe, 96)) == {"a": {"status": "a"}, "b": {"status": "b"}}


def test_a_box_that_a_switching_has_moved_is_probed_alone(monkeypatch):
    """By the wires as prepared, none of them would feel another."""
    names, running, beside = [*"abcdefgh"], [], {}

    def probe(name, path, message):
        running.append(name)
        time.sleep(0.02)
        beside[name] = len(running) - 1
        running.remove(name)
        return {"status": "acknowledged"}

    client = Mock(has_agents=True, call_host=probe, names=lambda: names, is_absent=lambda _: False)
    client.status = lambda name: {"moved_switches": ["tie"] * (name in "cf")}
    plan = {"probe_reaches": dict.fromkeys(names, (5, 0))}
    desk = MagicMock(connect=lambda _: client, cluster_folder=lambda _: Mock(plan=lambda: plan))
    desk.show = lambda args, answers, describe: len([*answers])
    desk.sending = lambda _: nullcontext()
    monkeypatch.setattr(engaging, "commands", desk)
    engaging.ask_agents(Mock(all=True, timeout=10), ENGAGE_PATH, "not engaged")
    assert len(beside) == 8 and beside["c"] == beside["f"] == 0
