"""What grows with a fleet stays within what a command reads, and input past a limit is refused at once."""

import json

import pytest
from orders.test_spent_orders import limit
from rigs.runs.ordered_zones import NAMES, NOON, sunny

from fairvolt.cluster.prepare import prepare
from fairvolt.commissioning.placement import place
from fairvolt.control.facts.as_items import Kept, host_of_store, store_holder
from fairvolt.control.facts.fact import NO_ZONE
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.errors import InputError
from fairvolt.host.api_messages import ALL_BRIEFLY
from fairvolt.operator import client
from fairvolt.scenario.csv_table import read_table
from fairvolt.scenario.problems import Problems
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.wire.addresses import MOST_STORES, Addresses

KEY = b"k" * 32


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_all_statuses_are_those_of_each_device_though_no_list_of_orders_comes_twice(
    is_earlier_release, tmp_path, monkeypatch
):
    cluster = VirtualCluster(scenario := sunny(600), "corridor", place(NOON, 1), 1)
    node, run, sizes = cluster.node, RegionRun(scenario, cluster, lambda block: None), []
    node.open_store(public_key_of(KEY))
    waiting = (limit(n, 1, delay_ticks=3000 * n, length_ticks=3000 * (n + 1)) for n in range(50))
    for order in (*waiting, Order(0, 99, OrderKind.OPT_OUT, 3, 1)):
        node.core.keeping.stores[0].file(Kept(signed(order.fact(), KEY), is_for_radio=False))
    for _ in range(50):
        run.step()
    plain = {name: {"device": name, **node.status(device)} for device, name in enumerate(NAMES)}

    def call(_address, _access, path, message, _wait_s):
        if path != "/v1/devices":
            return 200, {"hosts": {}, "complete": True}
        if message == ALL_BRIEFLY and is_earlier_release:
            return 400, {"status": "refused", "reason": "there is no field 'all'"}
        firsts = {}
        brief = [{"device": name, **node.listed_status(device, firsts, name)} for device, name in enumerate(NAMES)]
        sizes.append(len(text := json.dumps({"devices": brief if message else [*plain.values()]})))
        return 200, json.loads(text)

    monkeypatch.setattr(client, "call", call)
    assert client.Client(prepare(scenario, tmp_path / "cluster", "corridor", hosts=1)).all_statuses(0) == plain
    assert {len(state["orders"]) for state in plain.values()} == {50, 51}
    assert is_earlier_release or sizes[0] < len(json.dumps(plain)) / 4


def test_a_cluster_has_no_host_whose_store_its_disk_cannot_name():
    hosts = [("10.0.0.1", port) for port in range(MOST_STORES + 1)]
    assert host_of_store(store_holder(MOST_STORES - 1, NO_ZONE)) == MOST_STORES - 1
    assert Addresses(hosts[1:], [("10.0.0.2", 1)]) and Addresses(hosts, [])
    with pytest.raises(InputError, match="at most 16,384"):
        Addresses(hosts, [("10.0.0.2", 1)])


@pytest.mark.parametrize("end", ["", "\n", "\nlast\n"])
def test_a_huge_name_in_a_table_is_refused_and_not_shown(end, tmp_path):
    (path := tmp_path / "devices.csv").write_text("device\n" + "short\n" * 30_000 + "x" * 100_001 + end)
    with pytest.raises(InputError, match=r"line 30002: longer than the limit of 100,000 characters$"):
        read_table(path, ["device"], max_rows=200_000, problems=Problems())
