"""An added host has run on through a restore, and tells `handover` of the history that was dropped."""

import math

import pytest
from rigs.processes.changing_fleet import cloudy_town

from fairvolt.cluster.new_hosts import next_addresses
from fairvolt.cluster.prepare import prepare
from fairvolt.cluster.prepare_again import Edition, prepare_again
from fairvolt.operator.handover import Handover, Unfinished
from fairvolt.wire.folder import edition_id

TOWN = cloudy_town(24, duration_s=math.inf)


def with_an_added_host(tmp_path, monkeypatch):
    monkeypatch.setattr(Edition, "_ask", lambda *_: {"joins": [], "edition": 0, "closed_until": 0, "tick": 100})
    earlier = Edition(prepare(TOWN, tmp_path / "cluster", "corridor", 3).path)
    return prepare_again(TOWN, earlier, next_addresses(earlier.addresses, None, 4, [], ()))


@pytest.mark.parametrize("progress", [{"finished": 1}, {"fetched": 1}], ids=["finished", "half way"])
def test_handover_names_the_host_and_moves_nothing(tmp_path, monkeypatch, progress):
    folder = with_an_added_host(tmp_path, monkeypatch)
    plan, stray, asked = folder.plan(), folder.addresses().hosts[3], set()
    restored = {"edition": 1, "edition_id": edition_id(plan, 1), "placement": 0, "finished": 0, "can_take": 1}

    def call(address, access, path, message, timeout_s):
        asked.update(message or ())
        return 200, restored | {"awaits": ""} | ({"placement": 1} | progress if address == stray else {})

    monkeypatch.setattr("fairvolt.operator.handover.call", call)
    with pytest.raises(Unfinished, match=r"^host 3: .*restart it"):
        Handover(folder).carry_out(0)
    assert asked == {"get_ready"} and folder.plan() == plan
    assert not Handover(folder).is_finished()


def test_a_repeat_with_restart_takes_no_added_host_for_one(tmp_path, monkeypatch):
    """The first was cut short after all machines had moved, and before it switched the folder."""
    folder = with_an_added_host(tmp_path, monkeypatch)
    moved = {"edition": 1, "edition_id": edition_id(folder.plan(), 1), "placement": 1, "finished": 0, "fetched": 3}
    monkeypatch.setattr("fairvolt.operator.handover.call", lambda *_: (200, moved | {"can_take": 1, "awaits": ""}))
    monkeypatch.setattr("fairvolt.operator.handover.known_revocations", lambda access, *_: access.revocations())
    handover = Handover(folder)
    assert not [*handover.restart_in_turn(0)]
    handover.carry_out(0)
    assert folder.plan()["placement"] == 1
