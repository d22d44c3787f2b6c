"""Hosts 0 and 1 have handed over to hosts 0 and 2. Then host 0 starts on the folder from before the handover."""

import math
from types import SimpleNamespace

import pytest
from rigs.processes.changing_fleet import cloudy_town

from fairvolt.cluster.new_hosts import next_addresses
from fairvolt.cluster.prepare import prepare
from fairvolt.cluster.prepare_again import Edition, prepare_again
from fairvolt.grid import nameplates
from fairvolt.host import placements, serve
from fairvolt.host.store_file import FILE_NAME
from fairvolt.wire.folder import edition_id
from fairvolt.wire.generations import Generations
from fairvolt.wire.taken_up import TakenUp


@pytest.mark.parametrize(
    ("has_data", "is_believed"), [({0: False}, True), ({0: True}, False), ({0: False, 1: True}, False), ({}, False)]
)
def test_an_empty_disk_is_no_word_against_a_handover(tmp_path, monkeypatch, has_data, is_believed):
    monkeypatch.setattr(Edition, "_ask", lambda *_: {"joins": [], "edition": 0, "closed_until": 0, "tick": 100})
    town = cloudy_town(24, duration_s=math.inf)
    earlier = Edition(prepare(town, tmp_path / "cluster", "corridor", 2).path)
    folder = prepare_again(town, earlier, next_addresses(earlier.addresses, None, 3, [], [1]))
    plan, addresses = folder.following().plan(), folder.addresses().hosts
    stands = {addresses[2]: (200, {"edition": 1, "edition_id": edition_id(plan, 1), "placement": 1})}

    def answer_once(_folder, index, *others):
        stands[addresses[index]] = others[-2](placements.HANDOVER_PATH, None)
        return SimpleNamespace(generations=Generations(index, 0), serve=lambda stop: 0)

    monkeypatch.setattr(serve, "HostProcess", answer_once)
    for index, was_measured in has_data.items():
        (data := tmp_path / f"host-{index}").mkdir()
        (data / FILE_NAME).touch()  # as any earlier start leaves it
        if was_measured:
            (data / nameplates.FILE_NAME).touch()
            TakenUp(1, edition_id=edition_id(plan, 1), runs=(8,)).write(data)  # in a run since a restore
        serve.serve_host(folder, index, data, None, False, 0, SimpleNamespace(asked=False))
    monkeypatch.setattr(placements, "call", lambda at, *_: stands.get(at, (0, {})))
    told = dict(placements.placements_of(dict(enumerate(addresses)), None, plan))
    assert told.keys() == {*has_data, 2}
    assert {host: told[host].placement != placements.FORGOTTEN for host in has_data} == has_data
    assert placements.shows_handover(told, 1, {0, 1}, {0, 2}) == is_believed
