"""A giver is told only the orders that it needs. It must act as one that is told all, at a cost without history."""

import json
import random
import subprocess
import sys
from types import SimpleNamespace

import pytest
from orders.test_order_facts import DAY_S, KEY, NOW_S, Bench
from orders.test_spent_orders import Host, counting, limit, spent
from orders.test_whole_answers import Office
from rigs.runs.ordered_zones import NAMES, NOON, order

from fairvolt.cluster.grid_process.noted_orders import NotedOrders
from fairvolt.cluster.grid_process.order_notes import note_orders
from fairvolt.control.orders.order import order_in
from fairvolt.host.api import _rank_of
from fairvolt.host.order_desk import answer_orders, parse_orders
from fairvolt.host.order_states import OrderStates
from fairvolt.keys.signer import Signer, is_authorized
from fairvolt.operator import client, drafting
from fairvolt.operator.giving import Giving
from fairvolt.scenario.order_events import order_id
from fairvolt.wire.zones import Zone


class Desk(Bench):
    def __init__(self, is_focused):
        super().__init__()
        self.is_focused, self.left_out = is_focused, set()
        self.orders.is_authorized = lambda fact: is_authorized(fact, self.orders.public_key)

    def reply(self, message):
        reply = self.node.take_orders(parse_orders(message), self._ids)
        self.left_out |= reply.keys() & {"spent", "ahead"}
        return reply

    def answer(self, fields, now_s, stale):
        """`stale` has missed the later orders, and takes none."""
        self.set_clock(now_s), stale.set_clock(now_s)
        giving = Giving(fields, self._zone, Signer(KEY))
        giving._is_focused = self.is_focused
        for _ in range(6):
            old = stale.reply(giving.message | {"signed": []})
            old = {key: old[key] for key in old.keys() & {"status", "signed", "spent", "ahead"}}
            giving.take([self.reply(giving.message), old], now_s)
            if giving.answer["status"] != "retry" and not giving.answer.get("not_yet"):
                break
            self.wait(0.4 * giving.is_drafted)
        return giving.answer

    def standing(self, now_s):
        held = filter(None, map(order_in, self.node.core.keeping.stores[0].orders_of(0)))
        return {each for each in held if each.stands(now_s) and each.kind.name != "LIMIT"}, {*self.orders.listed(0)}


def drawn(dice):
    name, length = str(dice.randrange(14)), dice.choice([{}, {"for_s": 3 * DAY_S}, {"for_s": 3 * DAY_S}])
    return dice.choice(
        [
            {"order": "pause", "id": name},
            {"order": "reserve", "soc": dice.choice([0.3, 0.5]), "id": name},
            {"order": "limit", "share": 0.5, "id": name, "in_s": 40 * DAY_S, **length},
            {"order": "resume", "ends": [name]},
            {"order": "resume", "ends": [name]},
            {"order": "resume", "ends": []},
        ]
    )


@pytest.mark.parametrize("seed", range(3))
def test_it_answers_and_leaves_the_same_as_a_giver_that_is_told_all(seed, monkeypatch):
    monkeypatch.setattr(drafting, "MOST_STANDING", 6)
    monkeypatch.setattr(drafting, "_ROOM_FOR_PAUSES", 1)
    dice, now_s, statuses = random.Random(seed), NOW_S, set()
    focused, whole, stale, nobody = Desk(True), Desk(False), Desk(False), Desk(False)
    for step in range(40):
        fields, now_s = drawn(dice), now_s + dice.choice([100, 100, 100, DAY_S])
        answers = [desk.answer(fields, now_s, stale) for desk in (focused, whole)]
        if step < 6 and fields["order"] != "pause":
            stale.answer(fields, now_s, nobody)
        assert answers[0] == answers[1], (step, fields)
        assert focused.standing(now_s) == whole.standing(now_s)
        statuses.add(answers[0]["status"])
    assert statuses == {"acknowledged", "refused"} and focused.left_out and not whole.left_out


def cost_of_a_pause(history):
    """Calls on both sides, and the bytes of the answers."""
    host, zone, size = Host(*history), Zone(0, {}, [0]), 0
    host.core.orders.is_authorized, names = bool, dict(enumerate(NAMES))
    host.wait(80)
    giving = Giving({"order": "pause", "id": "crew"}, zone, Signer(KEY))
    states = OrderStates(host.core, names, host.core.may_hold_curve)
    with counting() as calls:
        for _ in range(3):
            request = parse_orders(giving.message)._replace(is_brief=True)
            size += len(text := json.dumps(answer_orders(host.core, 900, request, names, states, [0])))
            giving.take([json.loads(text)])
    assert giving.is_drafted
    return len(calls), size


def test_neither_spent_orders_nor_limits_that_wait_add_to_the_cost_of_a_pause():
    def history(count):
        waiting = (limit(5000 + n, 1, delay_ticks=3000 * n, length_ticks=3000 * (n + 1)) for n in range(1, count // 4))
        return [*spent(count), *waiting]

    few, many = cost_of_a_pause(history(12)), cost_of_a_pause(history(600))
    assert many[0] < 1.5 * few[0] and many[1] < 1.1 * few[1]


def test_hosts_of_an_earlier_release_are_asked_in_their_own_terms(tmp_path, monkeypatch, capsys):
    def call(address, access, path, message, wait_s):
        if "about" in json.dumps(message):
            return 400, {"status": "refused", "reason": "there is no field 'about'"}
        return office._call(address, access, path, message, wait_s)

    office = Office(tmp_path / "cluster", monkeypatch, capsys)
    monkeypatch.setattr(client, "call", call)
    assert office.do("pause", "--all-zones")[0] == 0 and office.bench.orders.why_idle(0)


@pytest.mark.parametrize("has_stale_host", [False, True])
def test_a_list_of_orders_reads_history_only_if_hosts_differ(has_stale_host, tmp_path, monkeypatch, capsys):
    def reply(host, request):
        told.extend((answer := usual(host, request))["signed"])
        return answer | {"signed": earlier} if has_stale_host and (host, request.zone) == (0, 0) else answer

    office, told = Office(tmp_path / "cluster", monkeypatch, capsys), []
    for name in ("kept", "ended"):
        assert office.do("reserve", "50%", "--zone", office.zone, "--id", name)[0] == 0
    earlier, usual = office._reply(0, parse_orders({"zone": 0}))["signed"], office._reply
    assert office.do("resume", "ended", "--zone", office.zone)[0] == 0
    monkeypatch.setattr(office, "_reply", reply)
    code, listed = office.do("orders")
    assert (code, "kept" in listed, "ended" in listed, len({*told})) == (0, True, False, 1 + has_stale_host)
    assert "ended" in office.do("orders", "--history")[1]


def test_a_host_that_hangs_is_waited_for_in_only_one_round(tmp_path, monkeypatch, capsys):
    def call(address, access, path, message, wait_s):
        if address == hung:
            waits.append(wait_s)
            now.s += wait_s
            return 0, {"status": "retry", "reason": "timed out"}
        return 200, {"status": "heard"}

    office, waits, now = Office(tmp_path / "cluster", monkeypatch, capsys), [], SimpleNamespace(s=0)
    hung, asker = office.folder.addresses().hosts[0], client.Client(office.folder)
    monkeypatch.setattr(client, "call", call)
    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=lambda: now.s))
    assert [asker.tell(0, "/v1/orders", {"zone": 0})["status"] for _ in range(4)] == ["retry"] * 4 and len(waits) == 1
    asker.tell(0, "/v1/orders", {"zone": 0}, deadline_s=30)
    assert len(waits) == 2


def test_a_question_that_only_claims_to_precede_an_order_ranks_behind_every_signed_one():
    text = Signer(KEY).signed(spent(1)[0].fact()).encode().hex()
    signed, claiming, reading = (
        _rank_of(parse_orders({"zone": 0, **each})) for each in ({"signed": [text]}, {"signed": []}, {})
    )
    assert signed < claiming < reading


@pytest.mark.parametrize(("kind", "terms"), [("pause", {}), ("limit", {"share": 0.5})])
def test_noting_an_order_reads_only_the_end_of_the_record(kind, terms, tmp_path):
    def read_bytes():
        with open("/proc/thread-self/io") as counts:
            return int(counts.readline().split()[1])

    tables = [order(5, kind, **terms, id="a", held_by=[])]
    note_orders(tmp_path, NOON, tables)
    (path,) = tmp_path.iterdir()
    path.write_bytes(b" " * 20_000_000 + b"\n" + (line := path.read_bytes()))
    noted = NotedOrders(tmp_path)
    known = {*noted.latest()}
    before = read_bytes()
    note_orders(tmp_path, NOON, tables)
    assert {*noted.latest()} == known == {(tables[0]["zone"], order_id("a"), False)}
    assert read_bytes() - before < 5_000_000 and path.read_bytes().count(line) == 1


def test_a_command_does_not_wait_for_the_compiler_to_load():
    script = "import sys, fairvolt.operator.ordering, fairvolt.operator.order_list; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0
