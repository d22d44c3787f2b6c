"""Every host keeps its cell's orders, so a zone that lies on one host loses none with that disk."""

from dataclasses import replace

import numpy as np
import pytest
from orders.test_order_facts import KEY
from rigs.drills.schedules import Schedule
from rigs.drills.stored_schedules import OrderSchedule, ShadowDrill
from rigs.runs.ordered_zones import NAMES, NOON, Ordered, crash, order, sunny

from fairvolt.commissioning.placement import place
from fairvolt.control.facts.as_items import Kept, kept_in, store_holder, stored_item
from fairvolt.control.facts.fact import is_fact
from fairvolt.control.orders.order import Order, OrderKind, Sweep
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.host.holdings import due_to
from fairvolt.host.order_desk import OrderRequest, parse_orders
from fairvolt.operator.giving import Giving
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.wire.moves import Moves
from fairvolt.wire.zones import Zone

FARM = len(NAMES) - 1  # the only device of its zone, which has no radio's help
IDS = dict(zip(NAMES, NOON.devices.id.tolist(), strict=True))
PAUSE = signed(Order(1, 1, OrderKind.PAUSE, 0, 0).fact(), KEY)


def with_farm(duration_s, *events):
    devices = replace(NOON.devices, zone=(np.arange(len(NAMES)) == FARM).astype(int))
    return sunny(duration_s, *events, zones=(*NOON.zones, "farm"), devices=devices)


def after_the_farms_host(steps, count):
    hosts = place(with_farm(1), count)
    return NOON.devices.name[hosts == (hosts[FARM] + steps) % count].tolist()


class Cell:
    def __init__(self, hosts, count, stored=()):
        cluster = VirtualCluster(scenario := with_farm(600), "corridor", hosts, count)
        self.node, self.core, self._run = cluster.node, cluster.node.core, RegionRun(scenario, cluster, lambda _: None)
        self.node.disk.write(-1, stored)
        self.node.disk.poll(0)
        self.core.facts.start(each for each in stored if each.holder in IDS.values())
        self.core.placement = replace(self.core.placement, spare=frozenset(range(count)) - {*hosts.tolist()})
        self.node.open_store(public_key_of(KEY))
        self.stores = self.core.keeping.stores

    def wait(self, seconds):
        for _ in range(round(10 * seconds)):
            self._run.step()

    def stored(self, host, zone=1):
        return self.node.disk.load([store_holder(host, zone)])


@pytest.mark.parametrize("disk", ["old", "lost"])
@pytest.mark.parametrize("via", [{}, {"via": NAMES[FARM]}])
def test_a_zone_on_one_host_keeps_its_pause_without_that_disk(disk, via):
    run = Ordered(with_farm(20, order(5, "pause", "farm", **via), crash(6, after_the_farms_host(0, 4), 1, disk)))
    assert run.answers[0]["status"] == "acknowledged" and run.answers[0]["disks"] >= 3
    assert run.cluster.node.core.orders.in_force(FARM) and not run.acting(10, 20)[FARM]
    assert run.summary["promises"]["durability"]["kept"]


def test_it_also_outlasts_the_loss_of_every_disk_in_turn():
    losses = [crash(8 + 6 * turn, after_the_farms_host(turn + 1, 3), 1, "lost") for turn in range(3)]
    run = Ordered(with_farm(30, order(5, "reserve", "farm", soc=0.9), *losses), hosts=3)
    assert [each.soc for each in run.cluster.node.core.orders.in_force(FARM)] == [0.9]


def test_it_is_in_force_but_not_acknowledged_on_two_disks():
    run = Ordered(with_farm(10, crash(2, after_the_farms_host(1, 3), 60), order(5, "pause", "farm")), hosts=3)
    assert run.answers[0]["reason"] == "only 2 of the 3 disks that it needs hold it"
    assert run.answers[0]["in_force"] == [NAMES[FARM]]


def test_a_store_whose_disk_is_full_does_not_count_until_it_has_room():
    cell = Cell(np.arange(len(NAMES)) % 3, 3)
    cell.node.disk.full.add(store_holder(0, 1))
    giving = Giving({"order": "pause", "id": "crew"}, Zone(1, {NAMES[FARM]: FARM}, [FARM % 3]), KEY)

    def status_after(rounds):
        for _ in range(rounds):
            cell.wait(1)
            giving.take([cell.node.take_orders(parse_orders(giving.message), IDS)])
        return giving.answer["status"]

    assert status_after(7) == "retry"
    cell.node.disk.full.clear()
    assert status_after(6) == "acknowledged"


def test_the_new_host_of_a_drained_one_that_is_dead_gets_its_zones_pause():
    before = np.where(np.arange(len(NAMES)) == FARM, 3, np.arange(len(NAMES)) % 3)
    first = Cell(before, 4)
    first.wait(1)
    first.node.take_orders(OrderRequest(1, (PAUSE,), None), IDS)
    first.wait(1)
    moves = Moves(NOON.devices.id, before, after := before + (before == 3))
    second = Cell(after, 5, [*due_to(4, 0, first.stored(0), moves)])
    second.wait(1)
    assert second.core.orders.in_force(FARM)


def test_stores_copy_from_each_other_all_that_is_signed_and_not_swept():
    cell = Cell(np.arange(len(NAMES)) % 3, 3)
    many = [signed(Order(zone, id_, OrderKind.PAUSE, 0, 9).fact(), KEY) for zone in range(2, 42) for id_ in range(9)]
    many += [signed(Order(1, id_, OrderKind.OPT_OUT, 0, 9).fact(), KEY) for id_ in range(400)]
    forged, sweep = signed(Order(1, 2, OrderKind.PAUSE, 0, 9).fact(), bytes(32)[:-1] + b"x"), Sweep(1, before_s=5)
    for fact in (*many, forged, PAUSE):
        cell.stores[0].file(Kept(fact, False))
    cell.stores[1].file(Kept(sweep := signed(sweep.fact(), KEY), False))
    cell.wait(15)
    stored = {kept_in(stored_item(entry)).fact for zone in range(1, 42) for entry in cell.stored(2, zone)}
    assert stored == {*many, sweep}
    assert PAUSE not in cell.stores[0].orders_of(1)


@pytest.mark.parametrize("holder", [FARM, store_holder(FARM % 3, 1)], ids=["a controller's", "a book's"])
def test_an_earlier_releases_row_moves_to_the_store_once_that_is_synced(holder):
    cell = Cell(np.arange(len(NAMES)) % 3, 3, [row := PAUSE.entry(holder)])
    cell.node.disk.full.add(store_holder(FARM % 3, 1))
    cell.wait(3)
    assert cell.core.orders.in_force(FARM) and row in cell.node.disk.load([holder])
    cell.node.disk.full.clear()
    cell.wait(3)
    assert all(store.has_synced(PAUSE) for store in cell.stores.values())
    assert not any(is_fact(each) and each.body == row.body for each in cell.node.disk.load(cell.node.disk.holders))


def test_a_host_refuses_a_kind_of_order_that_it_does_not_know():
    cell, pause = Cell(np.arange(len(NAMES)) % 3, 3), Order(1, 1, OrderKind.PAUSE, 0, 0).fact()
    unknown = signed(pause._replace(value=b"\xf7" + pause.value[1:]), KEY)
    assert cell.node.take_orders(OrderRequest(1, (unknown,), None), IDS)["status"] == "refused"
    assert not cell.core.facts.held_by(FARM)


def test_and_one_whose_end_it_holds():
    cell, pause = Cell(np.arange(len(NAMES)) % 3, 3), Order(1, 1, OrderKind.PAUSE, 0, 0, 9000)
    requests = [OrderRequest(1, (signed(each.fact(), KEY),), None) for each in (pause, pause.end(1))]
    statuses = [cell.node.take_orders(each, IDS)["status"] for each in requests * 2]
    assert statuses == ["heard", "heard", "refused", "heard"]


@pytest.mark.parametrize(
    ("of_release", "status"),
    [({}, "refused"), ({"in_doubt": False}, "acknowledged")],
    ids=["0.2.0", "0.3.0"],
)
def test_a_machine_that_would_only_store_an_order_is_not_counted(of_release, status):
    giving = Giving({"order": "pause", "id": "crew"}, Zone(0, {"roof": 0}, [0]), KEY)
    state = {"device": "roof", "id": 0, "host": 0, "in_zone": True, "running": True, "saved": True, "in_force": []}
    for _ in range(2):
        giving.take([{"status": "heard", "clock_s": 9, "signed": [], "devices": [state | of_release]}])
    assert giving.answer["status"] == status and giving.is_drafted == (status != "refused")


@pytest.mark.parametrize("seed", range(4))
def test_no_device_leaves_an_acknowledged_pause_under_a_schedule_of_faults(seed):
    counts = OrderSchedule(seed).run()
    assert counts["checks"] and counts["bad disks"]


def test_those_schedules_find_a_host_that_trusts_any_disk(monkeypatch):
    monkeypatch.setattr("fairvolt.store.replica.Replica.has_all_of", lambda self, digest: True)
    with pytest.raises(AssertionError, match="has left its pause"):
        for seed in range(20):
            OrderSchedule(seed).run()


def test_records_in_the_stores_shadow_end_as_their_controllers_have_them():
    schedule = type("Shadowed", (Schedule,), {"drill_type": ShadowDrill})(1)
    schedule.run()
    for device in schedule.changed:
        schedule.drill.assert_shadow_equals(device)
    assert schedule.drill.counts["shadow: final records that are equal"] == len(schedule.changed)
