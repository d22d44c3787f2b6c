"""The commands report no part as the whole, and stop when they are told to."""

import json
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

import pytest
from known_faults import assert_mended, still_broken
from rigs.processes.keyed_machines import Machines, prepare_streets
from rigs.processes.real_cluster import FAIRVOLT, PATIENCE_S

from fairvolt.agent.newcomers import Newcomers
from fairvolt.agent.settings import read_settings
from fairvolt.cli import main
from fairvolt.cluster.prepare_agents import agent_path
from fairvolt.host.api_client import Access
from fairvolt.host.api_messages import DEVICES_PATH, INSTALL_PATH, ORDERS_PATH, RELEASE_PATH
from fairvolt.host.api_server import Reply, retry
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import read_zones

STATE = {"state": "stopped", "host": 0, "tick": 0}
LATER = [{"edition": 1}, {"placement": 1}, {"edition_ids": {"0": "apart"}}]


def devices_of(machines, host):
    return [name for name, at in machines.folder.placement().items() if at == host]


def run_on(machines, changes):
    machines.theirs.plan_path.write_text(json.dumps(machines.theirs.plan() | changes))
    machines.start(machines.all[1])


def listing(machines, installed):
    def answer(machine, path, message):
        if path == INSTALL_PATH:
            return Reply(200, {"hosts": installed, "complete": True})
        return Reply(200, {"devices": [{"device": name, **STATE} for name in devices_of(machines, machine.place)]})

    return answer


@pytest.mark.parametrize("changes", LATER)
@pytest.mark.parametrize("option", ["--all", "--summary"])
def test_an_outdated_copy_never_finds_the_fleet_in_order(machines, capsys, option, changes):
    machines.answer = listing(machines, {})
    assert machines.do("status", option, "--timeout", 30) == 0
    run_on(machines, changes)
    capsys.readouterr()
    assert machines.do("status", option, "--timeout", 30) == 3
    shown, complaint = capsys.readouterr()
    assert ": ok" not in shown and "outdated: host-1" in complaint


def test_a_silent_host_whose_zones_are_unknown_leaves_every_zone_unseen(machines, capsys):
    (machines.folder.path / "zones.json").unlink()
    machines.stop(machines.all[1])
    assert machines.do("status", "--summary", "--timeout", 30) == 3 and "F01: unseen" in capsys.readouterr().out


def test_a_device_that_its_host_has_yet_to_take_in_is_listed(machines, capsys):
    machines.answer = listing(machines, {"barn": 2})
    assert machines.do("status", "--all", "--timeout", 0) == 3 and "barn: it is installed" in capsys.readouterr().out


@pytest.mark.parametrize("kind", ["pause", "opt-out"])
def test_an_outdated_copy_pauses_whoever_answers_but_guesses_no_members_zone(machines, capsys, kind):
    sent, zone = [], read_zones(machines.folder.path)["F01"]

    def answer(machine, path, message):
        sent.extend(message.get("signed", ()) if path == ORDERS_PATH else ())
        device = STATE | {"device": "roof", "id": 0, "in_zone": True, "running": True, "saved": False, "in_force": []}
        obeys = ["pause", "opt_out"]
        return Reply(200, {"status": "heard", "clock_s": 1, "signed": [], "devices": [device], "obeys": obeys})

    machines.answer, terms = answer, ["--zone", "F01"] if kind == "pause" else [min(zone.ids)]
    run_on(machines, LATER[0])
    assert machines.do(kind, *terms, "--timeout", 0) == 3 and "outdated" in capsys.readouterr().err
    assert bool(sent) == (kind == "pause")


def test_release_of_all_acts_on_those_it_knows_and_names_a_box_that_it_lacks(tmp_path, capsys):
    released = []

    def answer(machine, path, message):
        released.extend([machine] * (path == RELEASE_PATH))
        return Reply(200, {"status": "acknowledged", "mode": "watching"})

    with Machines(tmp_path, boxes=[4]) as boxes:
        boxes.answer = answer
        assert boxes.do("release", "--all") == 0
        boxes.keyrings[boxes.all[2]].peers.add(4)
        assert boxes.do("release", "--all") == 3 and "agent-2 knows of agent-4" in capsys.readouterr().err
        assert Counter(released) == dict.fromkeys(boxes.all, 2)
        assert (boxes.do("release", "roof1"), boxes.do("keys")) == (0, 3)


def preparer(out):
    """It prepares so many of the boxes that the tables beside `out` have now."""
    table, devices = out.parent / "boxes.csv", out.parent / "tables" / "devices.csv"
    sites, (head, *rows) = table.read_text().splitlines(), devices.read_text().splitlines()

    def prepare(count):
        table.write_text("\n".join(sites[: count + 1]))
        listed = (f"{row},{'yes' if at < count else 'no'}" for at, row in enumerate(rows))
        devices.write_text("\n".join([f"{head},takes_part", *listed]))
        assert main([*map(str, ["prepare", devices.parent, "--agents", table, "--out", out])]) == 0

    return prepare


@pytest.mark.parametrize("has_file", [True, pytest.param(False, marks=still_broken("no box can know yet"))])
def test_release_of_all_notices_a_street_that_is_new_or_back(tmp_path, capsys, has_file):
    with Machines(tmp_path, boxes=[3, 3]) as boxes:
        boxes.answer = lambda *_: Reply(200, {"status": "acknowledged", "mode": "watching"})
        prepare = preparer(boxes.folder.path)

        def prepared_with(count):
            prepare(count)
            return shutil.copytree(boxes.folder.path, tmp_path / "copies" / str(count), dirs_exist_ok=True)

        outdated, whole = prepared_with(3), prepared_with(6)
        if has_file:
            file = agent_path(boxes.folder.path, 0)
            Newcomers(file, read_settings(file), None, None, boxes.keyrings[boxes.all[0]]).tend()
        codes = [boxes.do("release", "--all", folder=each) for each in (whole, outdated)]
        assert codes in ([0, 0], [0, 3])
        assert_mended(codes == [0, 3], codes)
        assert "was prepared with a box that it lacks" in capsys.readouterr().err


@pytest.mark.parametrize("command", ["engage", "release", "status"])
def test_all_takes_no_names(tmp_path, capsys, command):
    assert main([command, "roof1", "--all", "--cluster", str(tmp_path)]) == 2
    assert "takes no names" in capsys.readouterr().err


def test_a_device_that_moves_between_two_attempts_is_not_called_unchanged(machines, capsys):
    replies, moved = [retry("its answer was lost")], Reply(307, {"status": "elsewhere", "host": "another host"})
    machines.answer = lambda machine, path, message: (
        (replies.pop() if replies else moved) if message else Reply(200, STATE)
    )
    assert machines.do("retire", devices_of(machines, 0)[0], "--timeout", 1, "--id", "mine") == 3
    assert "Try again with --id mine" in capsys.readouterr().out


@pytest.mark.parametrize("command", ["retire", "status"])
def test_the_timeout_counts_once_for_all_devices_of_a_host_that_hangs(machines, monkeypatch, capsys, command):
    names, calls = [f"roof{number}" for number in range(4000)], []
    machines.folder.write_placement(names, [0] * len(names))

    def hang(*_):
        calls.append(time.sleep(0.4))
        raise TimeoutError

    monkeypatch.setattr(Access, "_new_line", hang)
    assert machines.do(command, *names, "--timeout", 0.5) == 3
    assert capsys.readouterr().out.count("no answer") == len(names) and len(calls) < 100


def test_nothing_is_sent_after_ctrl_c(machines):
    asked, is_asked, has_said = [], threading.Event(), threading.Event()

    def answer(machine, path, message):
        asked.append(path)
        is_asked.set()
        has_said.wait(PATIENCE_S)
        return Reply(409, {"status": "refused", "reason": ""}) if message else Reply(200, STATE)

    machines.answer, name = answer, devices_of(machines, 0)[0]
    words = ["env", "--default-signal", *FAIRVOLT, "retire", name, "--id", "mine", "--cluster"]
    with subprocess.Popen([*words, machines.folder.path], stderr=subprocess.PIPE, text=True) as command:
        assert is_asked.wait(PATIENCE_S)
        command.send_signal(signal.SIGINT)
        said = command.stderr.readline()
        has_said.set()
    assert command.returncode == 130 and "interrupted" in said and "--id mine" in said
    assert set(asked) == {f"{DEVICES_PATH}/{name}"}


@pytest.mark.parametrize("killed_at", ["addresses.txt", "cluster.json", "placement.json", "zones.json"])
def test_a_prepare_that_is_killed_and_repeated_still_tells_every_box_of_a_new_street(tmp_path, monkeypatch, killed_at):
    prepare_streets(out := tmp_path / "cluster", [3, 3])
    shutil.rmtree(out)
    prepare, rename = preparer(out), Path.replace

    def rename_until_killed(source, target):
        if target == out / killed_at:
            raise SystemExit
        return rename(source, target)

    prepare(3)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(Path, "replace", rename_until_killed)
        prepare(6)
    prepare(6)
    told = {read_settings(agent_path(out, box)).roster for box in range(6)}
    assert [*told] == ClusterFolder(out).plan()["rosters"][-1:]
