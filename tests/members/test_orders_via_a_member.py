"""Regulators and capacitors are one zone, however far apart they are."""

from orders.test_order_facts import KEY
from rigs.grids.member_feeders import bank, feeder

from fairvolt.commissioning.placement import place
from fairvolt.control.orders.signatures import public_key_of
from fairvolt.host.order_desk import parse_orders
from fairvolt.operator.giving import Giving
from fairvolt.scenario.members import STEPPER_ZONE
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.wire.zones import zones_of


def test_a_pause_that_is_told_to_the_regulator_reaches_a_capacitor_at_the_other_end():
    hosts = place(tables := feeder(extra=bank(600, 300)), 3)
    zone = zones_of(tables, dict(enumerate(hosts.tolist())))[STEPPER_ZONE]
    run = RegionRun(tables, cluster := VirtualCluster(tables, "corridor", hosts, 3), lambda block: None)
    cluster.node.open_store(public_key_of(KEY))
    ids = dict(zip(tables.devices.name, tables.devices.id.tolist(), strict=True))
    giving = Giving({"order": "pause", "id": "crew", "via": "transformer.reg"}, zone, KEY)
    for _ in range(5):
        for _ in range(20):
            run.step()
        giving.take([cluster.node.take_orders(parse_orders(giving.message), ids)])
    assert giving.answer["in_force"] == ["transformer.reg", "capacitor.bank"]
