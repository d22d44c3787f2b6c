"""What the list of orders makes of hosts whose grid process is down."""

import pytest
from rigs.runs.ordered_zones import ZONE, sunny

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.operator import order_list
from fairvolt.operator.client import Client
from fairvolt.wire.zones import read_zones


def test_a_zone_is_unsure_while_only_its_stores_answer(tmp_path, monkeypatch):
    """They tell no time, so nothing can be listed. An empty list must not pass for a zone with no order."""

    def replies_of(_client, _path, host, messages, **_):
        stores = [{"host": host, "boot": 1, "saved": True, "counts": True}]
        reply = {"status": "retry", "reason": "no clock", "cell": [0, 1, 2], "stores": stores, "signed": []}
        return dict.fromkeys(messages, reply)

    monkeypatch.setattr(order_list, "replies_of", replies_of)
    folder = prepare(sunny(600), tmp_path / "cluster", "corridor", hosts=3)
    assert order_list.list_orders(Client(folder), read_zones(folder.path), 0).unsure == {ZONE: "no clock"}


@pytest.mark.parametrize("terms", [{"order": "pause"}, {"order": "limit", "share": 0.5}])
def test_a_history_says_so_if_it_may_lack_replaced_limits(tmp_path, monkeypatch, capsys, terms):
    order = {"zone": ZONE, "id": "a", "state": "in force", "obeyed_by": 1, "left_s": None} | terms
    monkeypatch.setattr(order_list, "list_orders", lambda *_, **__: order_list.OrderList([order], {}, {}, {}))
    folder = prepare(sunny(600), tmp_path / "cluster", "corridor", hosts=3)
    assert main(["orders", "--history", "--cluster", str(folder.path)]) == 0
    assert ("only in the machines' logs" in capsys.readouterr().err) == ("share" in terms)
