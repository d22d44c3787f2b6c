"""What the gateway shows and does while its figures are late, or lack some devices."""

import threading
from types import SimpleNamespace

import pytest
from rigs.drills.gateway_histories import SOURCE, ZONE
from rigs.grids.switched_grids import transfer, two_feeders
from rigs.processes.changing_fleet import Hosts
from rigs.waiting import until

from fairvolt.gateway import process
from fairvolt.gateway.desk import Outcome
from fairvolt.gateway.ieee2030_5.following import Turn
from fairvolt.gateway.ieee2030_5.schedule import Schedule
from fairvolt.gateway.ieee2030_5.steering import Steering
from fairvolt.gateway.listing import Listing
from fairvolt.operator import zones
from fairvolt.operator.zones import IN_ORDER, UNSEEN, fleet_standing
from fairvolt.wire.folder import ClusterFolder

SCHEDULE = Schedule([], 0)


def steering(orders, is_through_a_box=False):
    given = []
    desk = SimpleNamespace(is_through_a_box=is_through_a_box, owner=lambda _: None, look=lambda _: Listing((), 0))
    desk.give = lambda _, __, order, ___: given.append(order) or Outcome.ACKNOWLEDGED
    steering = Steering(desk, ZONE, SOURCE, lambda: SCHEDULE)
    agreement = SimpleNamespace(wanted=SCHEDULE.wanted(ZONE, 0))
    steering._follower.decide = lambda *_: Turn(agreement, orders, False, False, float("inf"))
    return steering, given


@pytest.mark.parametrize(("do_others_wait", "count"), [(False, 3), (True, 1)])
def test_a_zones_later_controls_wait_for_the_other_zones_first(do_others_wait, count):
    zone, given = steering([{"id": name} for name in "abc"])
    zone.take_turn(lambda: do_others_wait)
    assert len(given) == count


def test_through_one_box_it_looks_when_good_figures_show_another_limit_and_not_when_they_are_late():
    zone, looks = steering([], is_through_a_box=True)[0], []
    for quality, limit in [("good", 0.4), ("unread", None), ("partial", 0.5), ("good", 0.4), ("good", 1)]:
        looks.append(zone.is_due(SimpleNamespace(quality=quality, figures={"limit": limit})))
        zone.take_turn()
    assert looks == [True, False, False, False, True]


def test_so_it_does_beside_a_dead_box_when_the_same_boxes_show_another_limit():
    zone, looks = steering([], is_through_a_box=True)[0], []
    for measured, limit in [(5, 0.4), (4, 0.5), (5, 0.4), (5, 1), (5, 1)]:
        looks.append(zone.is_due(SimpleNamespace(quality="partial", figures={"limit": limit, "measured": measured})))
        zone.take_turn()
    assert looks == [True, False, False, True, False]


def test_it_goes_on_publishing_while_a_poll_hangs(monkeypatch):
    mqtt, has_published = pytest.importorskip("fairvolt.gateway.mqtt"), threading.Event()
    monkeypatch.setattr(mqtt, "Publisher", lambda *_: SimpleNamespace(publish=has_published.set, close=tuple))
    monkeypatch.setattr(process.Readings, "poll", lambda _: until(has_published.is_set))
    monkeypatch.setattr(process, "folder_of", lambda _: SimpleNamespace(addresses=tuple))
    monkeypatch.setattr(process, "served_zones", lambda _: {})
    monkeypatch.setattr(process, "persons_access", lambda *_: None)
    settings = SimpleNamespace(mqtt=True, dnp3=None, ieee2030_5=None, key=None, gives_orders=False, poll_s=0.01)
    process.serve(settings, has_published.is_set)
    assert has_published.is_set()


def test_a_zone_is_not_in_order_while_a_silent_host_may_have_devices_that_were_switched_into_it(tmp_path, monkeypatch):
    parts, guests_of = {}, zones._may_have_guests_of
    monkeypatch.setattr(zones, "_may_have_guests_of", lambda *told: parts.update(told[1]) or guests_of(*told))

    def do_all_know():
        """The moved devices may hear of the switching first, and what only a dead host knew cannot show."""
        return all(part.get("switched") for own in parts.values() for part in own if part.get("devices"))

    with Hosts(tmp_path, two_feeders(*transfer(1), duration_s=900, load=0.2), hosts=6) as fleet:
        folder = ClusterFolder(fleet.cluster)

        def fed_over_the_tie():
            return next((row for row in fleet_standing(folder, 30).zones if row["zone"] == "z1"), {})

        until(lambda: (row := fed_over_the_tie()).get("devices") == 4 and row["state"] == IN_ORDER and do_all_know())
        fleet.stop(f"host-{folder.placement()['d3']}", kills=True)
        assert fed_over_the_tie()["state"] == UNSEEN
