"""An order to a zone of one or two boxes is also on the disks of their neighbors in other zones."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street
from orders.test_new_tables import FIRST_ZONE, IDS, TABLES, Running
from orders.test_order_facts import KEY
from rigs.drills.agent_links import LinkedStreet

from fairvolt.control.orders.signatures import public_key_of
from fairvolt.host.order_desk import parse_orders
from fairvolt.operator import order_list
from fairvolt.operator.giving import Giving
from fairvolt.operator.order_commands import answer_lines
from fairvolt.operator.roster import Roster
from fairvolt.operator.spreading import _Progress
from fairvolt.operator.zone_clock import ZoneClock
from fairvolt.operator.zone_view import ZoneView
from fairvolt.units import SOLAR
from fairvolt.wire.zones import Zone

BOXES, SMALL, LARGE = 5, 1, 0
PAUSE = {"order": "pause", "id": "crew"}


@pytest.fixture(params=[1, 2])
def members(request):
    return [*range(request.param)]


@pytest.fixture
def street(members, tmp_path, monkeypatch):
    def in_two_zones(street, device, settings_of=Street._settings):
        own, other = (SMALL, LARGE) if device in members else (LARGE, SMALL)
        (settings := settings_of(street, device)).controller[["kind", "zone"]] = SOLAR, own
        return replace(settings, operator_public_key=public_key_of(KEY), relays=[other])

    monkeypatch.setattr(Street, "_settings", in_two_zones)
    with LinkedStreet(BOXES, tmp_path, monkeypatch) as street:
        assert street.run(30, lambda: all(box._node.registry.is_current for box in street.boxes))
        yield street


def ask(street, at, message):
    if (box := street.latest[at]).frozen:
        return {"status": "retry", "reason": "no answer"}
    return box._node.take_orders(parse_orders(message), {f"{at}": at})


def give(street, members, fields, rounds=8):
    giving = Giving(fields, Zone(SMALL, {f"{each}": each for each in members}, members), KEY)
    progress = _Progress(giving, range(BOXES), has_agents=True)
    for _ in range(rounds):
        progress.take([ask(street, at, giving.message) for at in progress.hosts], None, gives_up=False)
        if giving.answer["status"] == "acknowledged":
            break
        street.run(0.3)
    return giving.answer


def test_a_limit_that_was_given_in_a_radio_outage_outlasts_the_zones_disks(street, members):
    for at in members:
        street.latest[at].cut_off = True
    answer = give(street, members, {"order": "limit", "id": "usual", "share": 0.4, "standing": True})
    assert (answer["status"], answer["in_force"]) == ("acknowledged", [*map(str, members)])
    for at in members:
        street.latest[at].close()
        street.start(at, keeps_disk=False)
    assert street.run(30, lambda: street.latest[0]._driver.limit_wanted == pytest.approx(0.4))
    assert answer["disks"] == BOXES


def test_the_list_has_it_before_the_radio_has_brought_it_back(street, members, monkeypatch):
    give(street, members, {"order": "pause", "id": "crew"})
    for at in members:
        street.latest[at].close()
        street.start(at, keeps_disk=False).cut_off = True
    street.run(1)

    def replies_of(_client, _path, at, messages, **_):
        return {key: ask(street, at, message) for key, message in messages.items()}

    monkeypatch.setattr(order_list, "replies_of", replies_of)
    roster = Roster(neighbors_of=lambda box: {*range(BOXES)} - {box})
    client = SimpleNamespace(has_agents=True, roster=roster, operator_keys=[public_key_of(KEY)])
    street.latest[BOXES - 1].frozen = True
    (view,) = order_list.view_zones(client, {"small": Zone(SMALL, {}, members)}, 0).values()
    assert (len(view.held), view.is_whole, view.heard_share) == (1, True, 1)


def test_with_all_neighbors_down_the_answer_counts_the_zones_own_disks(street, members):
    for at in range(len(members), BOXES):
        street.latest[at].frozen = True
    answer = give(street, members, {"order": "pause", "id": "crew"})
    assert (answer["status"], answer["disks"]) == ("acknowledged", len(members))


def test_so_it_does_if_their_disks_are_full(street, members, monkeypatch):
    for at in range(len(members), BOXES):
        monkeypatch.setattr(street.latest[at]._node.disk, "is_synced", lambda: False)
    answer = give(street, members, {"order": "pause", "id": "crew"})
    assert answer["disks"] == len(members)
    assert (answer["status"], answer["cannot_save"]) == ("acknowledged", [*map(str, range(len(members), BOXES))])


def test_a_neighbor_whose_writes_fail_is_named_and_a_slow_one_is_awaited(street, members):
    full, slow = (street.latest[at]._node.disk for at in (BOXES - 1, BOXES - 2))
    full.full.add(BOXES - 1)
    slow.slow_ticks[BOXES - 2] = 50
    for at in range(len(members), BOXES - 2):
        street.latest[at].frozen = True
    assert give(street, members, PAUSE)["status"] == "retry"
    street.run(5)
    answer = give(street, members, PAUSE)
    assert (answer["status"], answer["disks"]) == ("acknowledged", len(members) + 1)
    assert f"disks fail: {BOXES - 1}" in " ".join(answer_lines("small", PAUSE, answer, ""))


def test_neighbors_do_not_stand_in_for_a_box_of_the_zone(street, members):
    street.latest[0].frozen = True
    assert give(street, members, {"order": "pause", "id": "crew"})["status"] == "retry"


def test_only_its_guests_are_asked_about_a_zone_that_has_no_box_yet(monkeypatch):
    def replies_of(_, __, box, messages, deadline_s):
        asked.extend((box, message["zone"]) for message in messages.values())
        return {at: {"status": "heard", "devices": [], "other_zones": [7] * (box == 2)} for at in messages}

    monkeypatch.setattr(order_list, "replies_of", replies_of)
    client = SimpleNamespace(has_agents=True, hosts=range(4), operator_keys=[], roster=Roster())
    asked, zones = [], {f"F{number}": Zone(number, {}, [0, 1, 2] * (number == 0)) for number in range(50)}
    views = order_list.view_zones(client, zones, 0)
    assert sorted(asked) == [(0, 0), (1, 0), (2, 0), (2, 7), (3, 1)] and len(views["F7"].replies) == 1


def test_an_order_that_runs_out_while_a_silent_box_is_awaited_is_not_listed_as_endless():
    (running := Running(TABLES)).give("pause", id="brief", for_s=20)
    view = ZoneView(FIRST_ZONE, [running.node.take_orders(parse_orders({"zone": 0}), IDS)])
    (row,) = order_list._described(view, ZoneClock(100.0, 100.0), lambda _: False)
    assert (row["state"], row["left_s"]) == (order_list.IN_FORCE, 0)
