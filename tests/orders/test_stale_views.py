"""Orders, where a machine or the audit has missed something."""

import numpy as np
import pytest
from numpy.lib.recfunctions import drop_fields
from orders.test_order_facts import DAY_S, KEY, NOW_S, Bench
from rigs.audits.rolling_runs import RollingRun, endless
from rigs.runs.ordered_zones import NAMES, SUN, order, sunny

from fairvolt.audit.check import check
from fairvolt.cluster.prepare import prepare
from fairvolt.control.orders.order import OrderKind
from fairvolt.host.order_desk import parse_orders
from fairvolt.host.share import read_share
from fairvolt.operator.giving import Giving


def reply(bench, message):
    return bench.node.take_orders(parse_orders(message), bench._ids)


def of_one_host(reply):
    return reply | {"devices": reply["devices"][:1], "stores": reply["stores"][:1]}


def of_boxes(reply):
    return {key: value for key, value in reply.items() if key not in ("stores", "cell")}


def after_one_stale_reply(earlier, wait_s=0.4, view=dict, **fields):
    """At first, only a machine that has missed the `earlier` orders answers."""
    bench = Bench()
    bench.set_clock(NOW_S)
    giving = Giving(fields, bench._zone, KEY)
    stale = reply(bench, giving.message)
    for kind, more in earlier:
        assert bench.give(kind, **more)["status"] == "acknowledged"
    giving.take([view(of_one_host(stale)), {"status": "retry"}], NOW_S + 1)
    first = giving.answer
    for _ in range(4):
        giving.take([view(reply(bench, giving.message))], NOW_S + 1)
        bench.wait(wait_s)
    return first, giving.answer, [each.kind for each in bench.orders.in_force(0)]


PAUSED = [("pause", {"id": "a"})]


def test_a_pause_whose_id_has_ended_is_not_acknowledged():
    _, answer, _ = after_one_stale_reply([*PAUSED, ("resume", {"ends": ["a"]})], order="pause", id="a")
    assert answer["status"] == "refused" and "has ended" in answer["reason"]


@pytest.mark.parametrize("ends", [["a"], []])
@pytest.mark.parametrize("view", [dict, of_boxes])
def test_one_machine_cannot_say_that_there_is_no_pause(ends, view):
    first, answer, in_force = after_one_stale_reply(PAUSED, view=view, order="resume", ends=ends)
    assert (first["status"], answer["status"], answer["silent_machines"], in_force) == ("retry", "acknowledged", 1, [])


def test_another_order_with_its_id_leaves_a_pause_in_force():
    _, answer, in_force = after_one_stale_reply(PAUSED, order="reserve", soc=0.5, id="a")
    assert (answer["status"], in_force) == ("acknowledged", [OrderKind.PAUSE, OrderKind.RESERVE])


@pytest.mark.parametrize("length", [{}, {"for_s": 600}])
def test_a_shorter_pause_with_its_id_does_not_end_it(length):
    *_, in_force = after_one_stale_reply([("pause", {"id": "a", **length})], 3, order="pause", id="a", for_s=1)
    assert in_force == [OrderKind.PAUSE]


def test_a_resume_ends_all_orders_that_share_its_id():
    bench = Bench()
    bench.set_clock(NOW_S)
    giving = Giving({"order": "reserve", "soc": 0.5, "id": "a"}, bench._zone, KEY)
    giving.take([reply(bench, giving.message)], NOW_S)
    bench.give("pause", id="a")
    reply(bench, giving.message)
    bench.wait(1)
    assert len(bench.orders.in_force(0)) == 2
    assert bench.give("resume", ends=["a"])["status"] == "acknowledged" and not bench.orders.in_force(0)


def test_devices_of_an_earlier_share_lend_their_own_orders_to_one_that_is_installed(tmp_path):
    path = prepare(sunny(10), tmp_path / "cluster", "corridor").path / "shares" / "host-1.npz"
    with np.load(path) as saved:
        earlier = dict(saved) | {"settings": drop_fields(saved["settings"], "mapped_as")}
    np.savez(path, **earlier)
    settings = read_share(path).fleet.settings
    assert np.array_equal(settings["mapped_as"], settings["id"])


def test_a_rolling_audit_knows_a_pause_whose_id_was_swept(tmp_path):
    now_s, by_hand = 30 * DAY_S, {"held_by": NAMES[:3]}
    old = order(1, "pause", id="a", **by_hand), order(9, "resume", ends=["a"], **by_hand)
    run = RollingRun(tmp_path, endless([SUN, *old, order(now_s + 2, "pause", id="a")], "noon:60"), first_s=now_s)
    summary = check(run.run(now_s + 150).stop().run(now_s + 170).out, jobs=1)
    assert summary["recovery_s"] > 150 and not any(promise["counts"] for promise in summary["promises"].values())
