"""What an operator's command says, and logs, when things around it go wrong."""

import json
import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest
from rigs.processes.real_cluster import FAIRVOLT

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.operator import commands
from fairvolt.scenario.generate import harrowmere

WORLD = harrowmere(6, seed=1, feeders=1)
NAME = WORLD.devices.name[0]


class LateCluster:
    """Its clock stands at 0 while the request waits, as it does until the last host has started."""

    def true_name(self, name):
        return name

    def known_hosts(self, names):
        return [0] * len(names)

    def statuses(self, names):
        return [{name: {"state": "starting", "tick": 0} for name in names}]

    def attempts(self, requests):
        return [{request["device"]: self.attempt(request) for request in requests}]

    def attempt(self, request):
        time.sleep(0.5)
        return {"status": "acknowledged", "version": 1001, "new_scale": 0.5, "enrolled": True, "tick": 2}


@pytest.fixture
def record(tmp_path, monkeypatch):
    (tmp_path / "cluster").mkdir()
    (tmp_path / "run.json").write_text("{}")
    monkeypatch.setattr(commands, "connect", lambda args: LateCluster())
    return tmp_path


def test_an_answer_is_logged_at_its_own_tick(record):
    assert main(["set-capacity", NAME, "--scale", "0.5", "--cluster", str(record)]) == 0
    lines = [json.loads(line) for line in (record / "requests.jsonl").read_text().splitlines()]
    assert [(line["status"], line["t_s"]) for line in lines] == [("sent", 0), ("acknowledged", 0.2)]


def test_a_log_that_fails_after_the_change_is_no_bad_input(record, monkeypatch, capsys):
    def append_lines(path, lines):
        if lines[0]["status"] != "sent":
            raise OSError(28, "No space left on device")

    monkeypatch.setattr(commands, "append_lines", append_lines)
    assert main(["set-capacity", NAME, "--scale", "0.5", "--cluster", str(record), "--id", "cut-7"]) == 3
    assert "No space left on device. Some changes may have been made. Repeat with --id cut-7" in capsys.readouterr().err


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_a_command_that_is_killed_has_shown_its_id(tmp_path, stop):
    prepare(WORLD, tmp_path / "cluster", "none")
    words = [*FAIRVOLT, "set-capacity", NAME, "--scale", "0.5", "--cluster", tmp_path / "cluster"]
    words = ["env", "--default-signal", *words]  # under `nohup` it would inherit a deaf ear
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as command:
        shown = command.stderr.readline()
        command.send_signal(stop)
    assert command.returncode == -stop and re.search(r"--id \w{16}$", shown)


def test_the_id_is_shown_before_the_first_request(record, monkeypatch, capsys):
    shown, attempt = {}, LateCluster.attempt

    def watched(cluster, request):
        shown[request["id"]] = capsys.readouterr().err
        return attempt(cluster, request)

    monkeypatch.setattr(LateCluster, "attempt", watched)
    assert main(["set-capacity", NAME, "--scale", "0.5", "--cluster", str(record)]) == 0
    assert [f"--id {sent}" in text for sent, text in shown.items()] == [True]


@pytest.mark.parametrize("output", ["closed pipe", "full disk"])
@pytest.mark.parametrize("unbuffered", ["", "1"])
def test_output_that_fails_gives_try_again_and_the_id(tmp_path, output, unbuffered):
    prepare(WORLD, tmp_path / "cluster", "none")
    with ExitStack() as held:
        if output == "full disk":
            writer = held.enter_context(open("/dev/full", "wb"))
        else:
            reader, writer = os.pipe()
            os.close(reader)
            held.callback(os.close, writer)
        words = [*FAIRVOLT, "retire", NAME, "--cluster", tmp_path / "cluster", "--timeout", "0"]
        environment = os.environ | {"PYTHONUNBUFFERED": unbuffered}
        done = subprocess.run(words, stdout=writer, stderr=subprocess.PIPE, text=True, env=environment)
    assert done.returncode == 3
    assert re.search(r"Repeat with --id \w{16}\n$", done.stderr)
