"""A second operator has the tables of a pilot whose boxes run, and not its folder."""

import os
import shutil
import socket
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

import pytest
from rigs.processes.keyed_machines import prepare_streets

from fairvolt.agent.settings import read_settings
from fairvolt.cli import main
from fairvolt.cluster import running_boxes
from fairvolt.host.api_server import JsonServer, refusal
from fairvolt.keys.keyring import Keyring
from fairvolt.wire.addresses import LOOPBACK


def prepare(site, *options):
    words = ["prepare", site / "tables", "--agents", site / "boxes.csv", "--out", site / "pilot", *options]
    return main([*map(str, words)])


@pytest.fixture
def sites(tmp_path):
    """The first operator's, one of whose boxes runs, and the second's."""
    (first := tmp_path / "first" / "site").mkdir(parents=True)
    prepare_streets(first / "pilot", [4])
    second = shutil.copytree(first, tmp_path / "second" / "site", ignore=shutil.ignore_patterns("pilot"))
    os.environ["XDG_STATE_HOME"] = str(tmp_path / "state")
    box = read_settings(first / "pilot" / "agents" / "agent-2.toml")
    with closing(JsonServer(box.listen, Keyring(box.credential), lambda *_: refusal(404, ""))):
        yield first, second, box.name


def test_one_box_that_answers_stops_a_new_cluster(sites, capsys):
    _, second, name = sites
    assert prepare(second) == 2 and not (second / "pilot").exists()
    assert f"the box of {name!r} already runs at" in capsys.readouterr().err
    assert prepare(second, "--new") == 0


def test_it_also_stops_the_folder_of_a_rehearsal_but_not_its_own(sites, capsys):
    first, second, _ = sites
    assert prepare(second, "--new") == 0
    assert (prepare(second), prepare(first)) == (2, 0)
    assert f"in another cluster than {second / 'pilot'}" in capsys.readouterr().err


def test_neither_another_program_nor_a_silent_port_passes_for_a_box(monkeypatch):
    with HTTPServer((LOOPBACK, 0), BaseHTTPRequestHandler) as other:
        Thread(target=other.handle_request).start()
        assert not running_boxes.is_stranger(None, other.server_address)
    monkeypatch.setattr(running_boxes, "_TIMEOUT_S", 0.1)
    with socket.create_server((LOOPBACK, 0)) as silent:
        assert not running_boxes.is_stranger(None, silent.getsockname())
