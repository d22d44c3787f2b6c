"""An order by a revoked key is refused, unless it may have left before the revocation."""

from types import SimpleNamespace

import pytest
from rigs.processes.keyed_machines import wait_for_busy_machines
from rigs.runs.ordered_zones import order, sunny

from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.host.api_client import IS_VOID
from fairvolt.host.api_server import Reply
from fairvolt.operator import scripted_orders
from fairvolt.operator.client import Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.order_list import list_orders
from fairvolt.operator.signing import signer_for
from fairvolt.operator.spreading import give_together

HOLDS_NO_ORDER = {"status": "heard", "clock_s": 1, "signed": [], "obeys": ["pause"], "reads_bylines": True}


@pytest.fixture
def pause_by_ann(machines, monkeypatch):
    wait_for_busy_machines(monkeypatch)
    assert machines.do("token", "ann", "--may", "pause") == 0
    machines.answer = lambda *_: Reply(200, HOLDS_NO_ORDER | {"devices": [{"running": True, "host": 0}]})
    signer, token = signer_for(machines.folder, machines.folder.keys.token_path("ann"))
    client, zone = Client(machines.folder, token), next(iter(machines.folder.zones().values()))

    def pause(**options):
        giving = Giving({"order": "pause", "id": "crew"}, zone, signer)
        return give_together(client, [giving], lambda: True, **options)[0]

    return pause


@pytest.mark.parametrize("down", range(4))
def test_it_is_refused_while_a_host_is_down(machines, pause_by_ann, down):
    assert machines.do("revoke", "ann") == 0
    machines.stop(machines.all[down])
    for answer in (pause_by_ann(), pause_by_ann()):
        assert (answer["status"], answer["reason"]) == ("refused", "the token of ann was revoked or rotated out")


def test_one_that_was_on_its_way_is_in_doubt_and_the_next_is_refused(machines, pause_by_ann):
    assert pause_by_ann(on_drafting=lambda _: machines.do("revoke", "ann"))["status"] == "retry"
    assert pause_by_ann()["status"] == "refused"


def test_a_scenarios_order_waits_for_the_token_that_a_rotation_brings(machines, monkeypatch):
    answers = [{"status": "refused", "reason": f"the token of operator {IS_VOID}"}] * 3 + [{"status": "acknowledged"}]
    monkeypatch.setattr(scripted_orders, "give", lambda *_: answers.pop(0))
    at_once = SimpleNamespace(Thread=lambda target, args, **_: SimpleNamespace(start=lambda: target(*args)))
    monkeypatch.setattr(scripted_orders, "threading", at_once)
    never_closed = SimpleNamespace(is_set=bool, wait=lambda _: False)
    events = scripted_orders.scripted_orders(sunny(60, order(2, "pause")))
    scripted_orders.give_in_real_time(events, machines.folder, None, lambda: 2, never_closed)
    assert not answers


@pytest.mark.parametrize("tasks", [["revoke ann"], ["rotate-keys"], ["revoke ann", "rotate-keys", "rotate-keys"]])
def test_an_order_is_marked_for_good_once_its_key_is_revoked_or_rotated_out(machines, monkeypatch, tasks):
    def marks_of_anns_pause():
        signer, _ = signer_for(machines.folder, machines.folder.keys.token_path("ann"))
        signed = signer.signed(Order(zone.number, 1, OrderKind.PAUSE, 0, 0).fact()).encode().hex()
        machines.answer = lambda *_: Reply(200, HOLDS_NO_ORDER | {"signed": [signed], "devices": []})
        return marks()

    def marks():
        return [each.get("author_revoked") for each in list_orders(Client(machines.folder), {name: zone}, 0).orders]

    wait_for_busy_machines(monkeypatch)
    name, zone = next(iter(machines.folder.zones().items()))
    assert machines.do("token", "ann", "--may", "pause") == 0 and marks_of_anns_pause() == [None]
    for task in tasks:
        assert machines.do(*task.split()) == 0 and marks() == [True]
    assert machines.do("token", "ann", "--may", "pause") == 0 and marks() == [True]
    assert marks_of_anns_pause() == [None]
