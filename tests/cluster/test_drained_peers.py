"""A grid process starts after two hosts of three were drained."""

import math

import pytest
from rigs.processes.changing_fleet import cloudy_town

from fairvolt.cluster.grid_process.main import GridProcess
from fairvolt.cluster.new_hosts import next_addresses
from fairvolt.cluster.prepare import prepare
from fairvolt.cluster.prepare_again import Edition, prepare_again


@pytest.mark.parametrize(("heard", "has_caught_up"), [([0], True), ([1, 2], False)])
def test_only_the_host_that_is_left_tells_it_what_is_revoked(tmp_path, monkeypatch, heard, has_caught_up):
    monkeypatch.setattr(Edition, "_ask", lambda *_: {"joins": [], "edition": 0, "closed_until": 0, "tick": 100})
    town = cloudy_town(24, duration_s=math.inf)
    earlier = Edition(prepare(town, tmp_path / "cluster", "corridor", 3).path)
    folder = prepare_again(town, earlier, next_addresses(earlier.addresses, None, None, [], [1, 2]))
    process = GridProcess(folder.following(), 0, tmp_path / "record")
    with process._held:
        for host in heard:
            process._endpoint._seals.note_alive(host)
        assert process._keyring.has_caught_up == has_caught_up
