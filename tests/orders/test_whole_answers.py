"""The commands' answers about orders, from virtual hosts that are slow, silent, or without a grid process."""

import json
import threading
from types import SimpleNamespace

import pytest
from orders.test_order_facts import KEY, NOW_S, Bench
from rigs.grids.switched_grids import two_feeders

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.control.orders.order import order_in
from fairvolt.host import directory
from fairvolt.host.node_faults import Fault
from fairvolt.host.order_desk import fact_from_text, parse_orders, parse_zones
from fairvolt.keys.machine import Machine
from fairvolt.keys.signer import is_authorized
from fairvolt.operator import client, spreading
from fairvolt.operator.counting import StoreVotes
from fairvolt.operator.giving import Giving
from fairvolt.operator.mesh_rounds import MeshRounds
from fairvolt.operator.patience import Patience
from fairvolt.wire.zones import Zone, write_zones, zones_of

SILENCE = {"status": "retry", "reason": "no answer"}


class Office:
    """Each host of one virtual node answers for itself, if its caller would wait for its `delays_s`."""

    def __init__(self, path, monkeypatch, capsys):
        scenario, self.bench, self._capsys = two_feeders(duration_s=3600), Bench(), capsys
        self.folder, self.delays_s, self._lock = prepare(scenario, path, "corridor", hosts=3), {}, threading.Lock()
        self.node, self.bench.orders.public_key = self.bench.node, self.folder.public_key()
        zones = zones_of(scenario, dict(enumerate(self.node.placement.hosts.tolist())))
        write_zones(self.folder.path, zones | {"spare": Zone(len(zones), {}, [])})
        self.zone = scenario.zones[0]
        self.bench.orders.is_authorized = lambda fact: is_authorized(fact, self.bench.orders.public_key)
        monkeypatch.setattr(client, "call", self._call)
        monkeypatch.setattr(client.Client, "record_order", lambda *_: True)
        monkeypatch.setattr(spreading, "_ROUND_S", 0)

    def do(self, *words):
        code = main([*words, "--cluster", str(self.folder.path)])
        return code, self._capsys.readouterr().out

    def _call(self, address, _access, _path, message, wait_s):
        host = self.folder.addresses().hosts.index(address)
        if self.delays_s.get(host, 0) > wait_s:
            return 0, SILENCE
        with self._lock:
            self.bench.wait(0.1) if self.node.up_to_date else self.node.tend_store()
            if "zones" in message:
                return 200, {"zones": [self._reply(host, each) for each in parse_zones(message)]}
            return 200, self._reply(host, parse_orders(message))

    def _reply(self, host, request):
        reply = self.node.take_orders(request, self.bench._ids)
        own = {
            key: [each for each in reply[key] if each["host"] == host] for key in reply.keys() & {"devices", "stores"}
        }
        return reply | own


@pytest.fixture
def office(tmp_path, monkeypatch, capsys):
    return Office(tmp_path / "cluster", monkeypatch, capsys)


def test_all_zones_include_one_that_the_tables_give_no_device(office):
    assert office.do("pause", "--all-zones", "--id", "drill")[0] == 0
    code, listed = office.do("orders", "--zone", "spare")
    assert code == 0 and "drill" in listed
    assert office.do("resume", "drill", "--zone", "spare")[0] == 0
    assert office.do("orders", "--zone", "spare") == (0, "No order is in force.\n")


def test_a_zone_with_no_pause_does_not_fail_a_resume_of_all(office):
    assert office.do("resume", "--all", "--all-zones")[0] == 1
    assert office.do("pause", "--zone", office.zone, "--id", "crew")[0] == 0
    assert office.do("resume", "--all", "--all-zones")[0] == 0
    assert office.do("orders") == (0, "No order is in force.\n")


def test_all_who_obey_are_counted_when_several_zones_are_asked_about(office):
    assert office.do("pause", "--all-zones")[0] == 0
    rows = [*map(json.loads, office.do("orders", "--json")[1].splitlines())]
    assert sum(row["obeyed_by"] for row in rows) == len(office.node.core.ids)
    assert max(row["obeyed_by"] for row in rows) == len(office.folder.zones()[office.zone].ids)


def test_without_a_grid_process_a_pause_is_stored_and_listed_but_no_answer_is_whole(office):
    office.node.up_to_date = False
    assert office.do("pause", "--zone", office.zone, "--id", "crew", "--timeout", "0")[0] == 3
    code, listed = office.do("orders", "--timeout", "0")
    assert code == 3 and "crew" in listed
    office.node.up_to_date = True
    office.bench.wait(1)
    assert office.bench.orders.why_idle(0)


@pytest.mark.parametrize("words", [("orders",), ("pause", "--all-zones")])
def test_hosts_that_take_as_long_as_they_may_do_not_change_the_verdict(office, words):
    office.delays_s = dict.fromkeys(range(3), 4)
    assert office.do(*words, "--timeout", "60")[0] == 0


def test_the_devices_of_a_machine_that_refuses_are_named_and_the_exit_code_is_3(office, monkeypatch):
    def reply(host, request):
        answer = office.node.take_orders(request, office.bench._ids)
        if host:  # these two stand for all three disks
            return answer | {"devices": [each for each in answer["devices"] if each["host"] == host]}
        return {"status": "refused", "reason": "upgrade it"}

    monkeypatch.setattr(office, "_reply", reply)
    code, text = office.do("pause", "--zone", office.zone, "--json")
    answer = json.loads(text)
    assert (code, answer["status"], answer["problem"]) == (3, "acknowledged", "upgrade it")
    assert {office.folder.placement()[name] for name in answer["unreached"]} == {0}


def test_a_real_host_stays_in_its_quorum_while_an_outage_stops_all_its_controllers(office):
    office.node.core.is_real_host = True
    office.node.add(Fault(0, "crash", office.node.core.ids[office.node.placement.hosts == 2].tolist(), 10**6))
    assert office.do("pause", "--zone", office.zone)[0] == 0


def test_a_silent_host_is_asked_again_while_one_that_answers_cannot_save():
    def reply(host):
        store = {"host": host, "boot": 1, "saved": host != 0, "counts": True}
        return {"status": "heard", "cell": [0, 1, 2, 3], "stores": [store], "devices": [{}] * (host == 0)}

    def take(replies, _):
        errand.votes.take(replies)
        errand.hosts, errand.answer = errand.votes.hosts, errand.votes.answer

    errand = SimpleNamespace(hosts=[0], is_drafted=True, message={}, votes=StoreVotes(), take=take)
    progress = spreading._Progress(errand, range(4), has_agents=False)
    progress.take([*map(reply, range(3)), SILENCE], None, False)
    for _ in range(6):
        progress.take([*map(reply, progress.hosts)], None, False)
    assert progress.outcome["status"] == "acknowledged"


def test_a_list_of_installed_devices_gives_a_silent_grid_process_up(office, monkeypatch):
    calls = []
    monkeypatch.setattr(directory, "call", lambda *_: calls.append(1) or (0, SILENCE))
    (asker := client.Client(office.folder)).patience = Patience(0)
    assert {asker.status(f"new{number}")["status"] for number in range(50)} == {"retry"}
    assert len(calls) == 1


@pytest.mark.parametrize(("only_watches", "code"), [(False, 3), (True, 0)])
def test_a_limit_exits_with_3_if_an_engaged_system_cannot_follow_it(office, monkeypatch, only_watches, code):
    def reply(host, request, of_host=office._reply):
        answer, flags = of_host(host, request), {"cannot_limit": host == 0, "only_watches": only_watches}
        return answer | {"devices": [each | flags for each in answer["devices"]]}

    monkeypatch.setattr(office, "_reply", reply)
    assert office.do("limit", "40%", "--zone", office.zone)[0] == code


def test_a_limit_with_no_end_exits_with_3_if_a_system_keeps_it_only_while_its_box_runs(office, monkeypatch):
    def reply(host, request, of_host=office._reply):
        answer = of_host(host, request)
        return answer | {"devices": [each | {"not_stored": host == 0} for each in answer["devices"]]}

    monkeypatch.setattr(office, "_reply", reply)
    code, said = office.do("limit", "40%", "--zone", office.zone, "--standing")
    assert (code, "acknowledged: limit" in said, "only while their boxes run" in said) == (3, True, True)


def test_through_a_box_of_another_zone_the_first_question_brings_the_pause():
    def ask(calls, *_):
        asked.extend(each.message for each in calls)
        return {}

    asked, boxes = [], {at: Machine("agent", at, at, ("127.0.0.1", 1)) for at in range(4)}
    access = SimpleNamespace(entry_boxes=[boxes[0]], silent_entry_boxes=set(), ask=ask)
    rounds, giving = (
        MeshRounds(access, boxes, True, None),
        Giving({"order": "pause", "id": "a"}, Zone(1, {}, [2, 3]), KEY),
    )
    for _ in range(2):
        giving.take(rounds.replies(giving), NOW_S)
    assert len(asked) == 2 and all(each["signed"] for each in asked)


def test_a_machine_of_0_4_has_a_limit_though_it_lists_it_under_another_id(office, monkeypatch):
    def reply(host, request, of_host=office._reply):
        answer = of_host(host, request)
        ids = {
            f"{each.id:08x}": f"{each.id_on_0_4:08x}" for each in map(order_in, map(fact_from_text, answer["signed"]))
        }
        assert ids.keys().isdisjoint(ids.values())
        states = [each | {"in_force": [*map(ids.get, each["in_force"])]} for each in answer["devices"]]
        return answer | {"devices": states}

    monkeypatch.setattr(office, "_reply", reply)
    answer = json.loads(office.do("limit", "40%", "--zone", office.zone, "--json")[1])
    assert answer["in_force"] and not answer["not_yet"]
