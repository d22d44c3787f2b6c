"""A control that has failed may land all the same. It must not undo a later one that is confirmed."""

import itertools
import math
import threading
import time
from functools import partial
from types import SimpleNamespace

import pytest
from rigs.processes.control_room import personal_key
from rigs.processes.keyed_machines import Machines, wait_for_busy_machines
from rigs.waiting import until

from fairvolt.control.orders.order import OrderKind, order_in
from fairvolt.gateway import desk, set_points
from fairvolt.gateway.desk import Desk, Outcome
from fairvolt.gateway.listing import Held, Listing
from fairvolt.gateway.ownership import Owner
from fairvolt.host.api_server import Reply
from fairvolt.host.order_desk import fact_from_text
from fairvolt.operator import ordering
from fairvolt.scenario.order_events import MOST_RESUMED
from fairvolt.wire.installed import Installed, write_installed

ZONE, BOXES, LONG_S = "F01", 5, 100
PAUSE = partial(set_points.pause, 0)


def limit(share, confirm_s=0):
    return partial(set_points.limit, share, None, 0, confirm_s)


class Street(Machines):
    """Its boxes keep the orders that they are told, and pass none on by themselves."""

    def __init__(self, path):
        super().__init__(path, boxes=[BOXES])
        self.held, self.silent, self.answer = {box: set() for box in self.all}, set(), self._answer
        self.marks = {}  # the boxes that say each of a limit
        self.starting = set()  # their controllers do not run yet
        self.desk = Desk(self.folder, personal_key(self.folder.path))

    def control(self, plan):
        return self.desk.carry_out(set_points.SOURCE, [(ZONE, plan)], LONG_S)[0]

    def lose_all_but_the_first_copy(self, plan):
        """As if that had reached one box, which then fell silent."""
        before = {box: {*self.held[box]} for box in self.all[1:]}
        self.control(plan)
        self.held |= before
        self.silent = {self.all[0]}

    def in_force(self):
        """Once every box has spoken."""
        self.silent = set()
        listing = self.desk.look(ZONE)
        return [each for each in filter(listing.stands, listing.orders) if each.binds or each.kind != OrderKind.LIMIT]

    def _answer(self, box, path, message):
        if box in self.silent or not message:
            return Reply(503, {"status": "retry", "reason": "it is silent"})
        self.held[box] |= {*message.get("signed", ())}
        orders = {fact.key: order_in(fact) for fact in sorted(map(fact_from_text, self.held[box]))}.values()
        state = {
            "device": f"roof{box.place}",
            "id": box.number,
            "in_force": [f"{e.id:08x}" for e in orders if not e.ended],
        }
        state |= {"running": True, "saved": True, "in_zone": True, "may_hold_curve": False}
        state |= {"cannot_limit": False} | {mark: box in boxes for mark, boxes in self.marks.items()}
        said = {"status": "heard", "clock_s": time.time(), "signed": [*self.held[box]], "devices": [state]}
        if box in self.starting:
            said |= {"signed": [], "devices": [state | {"running": False, "in_force": []}]}
        return Reply(200, said | {"obeys": ["pause", "limit"], "reads_bylines": True})


@pytest.fixture
def street(tmp_path, monkeypatch):
    wait_for_busy_machines(monkeypatch)
    with Street(tmp_path) as street:
        yield street


def test_a_pause_outlasts_an_earlier_latching_off_that_only_a_silent_box_has(street):
    assert street.control(PAUSE) == Outcome.ACKNOWLEDGED
    street.lose_all_but_the_first_copy(set_points.resume)
    assert street.control(PAUSE) == Outcome.ACKNOWLEDGED
    assert [each.kind for each in street.in_force()] == [OrderKind.PAUSE]


def test_a_limit_outlasts_an_earlier_one_that_only_a_silent_box_has(street):
    assert street.control(limit(0.3)) == Outcome.ACKNOWLEDGED
    street.lose_all_but_the_first_copy(limit(1.0))
    assert street.control(limit(0.3)) == Outcome.ACKNOWLEDGED
    assert [each.share for each in street.in_force()] == [0.3]


def test_a_pause_whose_id_a_short_list_has_made_stale_is_planned_anew(street, monkeypatch):
    assert [street.control(PAUSE), street.control(set_points.resume)] == [Outcome.ACKNOWLEDGED] * 2
    listings, listing_in = [Listing((), time.time(), why_partial="no answer")], desk._listing_in
    monkeypatch.setattr(desk, "_listing_in", lambda *words: listings.pop() if listings else listing_in(*words))
    assert street.control(PAUSE) == Outcome.ACKNOWLEDGED
    assert [each.kind for each in street.in_force()] == [OrderKind.PAUSE]


def test_a_latching_off_is_not_confirmed_by_boxes_that_are_still_starting(street, three_looks):
    street.starting = {*street.all[1:]}
    assert street.control(set_points.resume) == Outcome.UNCONFIRMED and len(three_looks) == 3


def test_it_tells_why_a_zone_takes_no_orders_until_it_does_again(street, monkeypatch):
    monkeypatch.setattr(desk, "_CHECK_S", 0)
    street.silent = {*street.all}
    assert until(lambda: street.desk.check([ZONE], []) or street.desk.troubles) == {ZONE: "it is silent"}
    street.silent = set()
    until(lambda: street.desk.check([ZONE], []) or not street.desk.troubles)


@pytest.mark.parametrize(
    ("marks", "count", "outcome", "code"),
    [
        (["cannot_limit"], BOXES, Outcome.NOT_EVERYWHERE, 3),
        (["cannot_limit"], 1, Outcome.NOT_EVERYWHERE, 3),
        (["cannot_limit", "only_watches"], BOXES, Outcome.NOT_EVERYWHERE, 0),
        (["cannot_limit", "only_watches"], BOXES - 1, Outcome.ACKNOWLEDGED, 0),
        (["not_stored"], 1, Outcome.NOT_EVERYWHERE, 3),
        (["held_lower"], 1, Outcome.ACKNOWLEDGED, 0),
    ],
)
def test_a_limit_is_confirmed_only_if_it_binds_every_engaged_pv_system_and_the_log_names_the_others(
    street, monkeypatch, marks, count, outcome, code
):
    street.marks, lines = dict.fromkeys(marks, street.all[:count]), []
    monkeypatch.setattr(desk, "log", lambda _, **fields: lines.append(fields))
    assert street.control(limit(0.3)) == outcome
    assert [len(each[marks[0]]) for each in lines] == [count]
    assert street.do("limit", "40%", "--zone", ZONE) == code


def test_it_counts_the_boxes_that_are_installed_by_now(street):
    names = [*street.folder.placement()]
    for count in (2, BOXES):
        write_installed(street.folder.path, Installed(frozenset(names[:count])))
        street.silent = {*street.all[count:]}
        assert [street.control(PAUSE), street.control(set_points.resume)] == [Outcome.ACKNOWLEDGED] * 2
        assert all(street.held[box] for box in street.all[:count])


@pytest.mark.parametrize("is_the_same", [True, False])
def test_a_limit_that_is_outrun_is_confirmed_only_if_the_later_one_is_the_same_control(street, is_the_same):
    other, tell = Desk(street.folder, personal_key(street.folder.path, "other")), street.desk.client.tell
    later = {"order": "limit", "id": set_points.SOURCE.name_for(), "share": 0.3 if is_the_same else 0}
    outcomes, lock = [], threading.Lock()

    def tell_late(host, path, message, *more, **named):
        with lock:
            if message.get("signed") and not outcomes:
                time.sleep(0.01)  # dates are in ms
                outcomes.append(other.give(set_points.SOURCE, ZONE, later, None))
        return tell(host, path, message, *more, **named)

    street.desk.client.tell = tell_late
    assert street.control(limit(0.3, LONG_S)) == (Outcome.ACKNOWLEDGED if is_the_same else Outcome.REFUSED)
    assert [each.name for each in street.in_force()] == [later["id"]]


def test_a_renewed_set_point_lasts_for_its_whole_length(street):
    for _ in range(3):
        began_s = time.time()
        assert street.control(partial(set_points.limit, 0.2, 1000, began_s, LONG_S)) == Outcome.ACKNOWLEDGED
        assert [each.until_s > began_s + 999.8 for each in street.in_force()] == [True]
        time.sleep(0.3)
    (last,) = street.in_force()  # the same control reaches a second gateway
    assert street.control(partial(set_points.limit, 0.2, 1000, began_s, LONG_S)) == Outcome.ACKNOWLEDGED
    assert [each.id for each in street.in_force()] == [last.id]


def test_a_latching_off_ends_the_pauses_of_gateways_and_of_no_person(street):
    key = personal_key(street.folder.path, "other")
    assert Desk(street.folder, key).carry_out(set_points.SOURCE, [(ZONE, PAUSE)], LONG_S) == [Outcome.ACKNOWLEDGED]
    (theirs,), own = street.in_force(), street.folder.keys.token_path("gateway")
    given = {
        "gateway:dnp3-0000000a": (),
        "scada-0000000b": (),
        "scada-0000000c": ("--key", own),
        "crew": ("--key", own),
    }
    for name, more in given.items():
        assert street.do("pause", "--zone", ZONE, "--id", name, "--reason", theirs.reason, *map(str, more)) == 0
    assert street.control(set_points.resume) == Outcome.ACKNOWLEDGED
    assert {each.name for each in street.in_force()} == given.keys() - {"scada-0000000c"}  # as 0.4.0 named its own


def test_a_limit_is_not_signed_once_a_person_has_given_one_since_it_was_planned(street):
    basis, fields = street.desk.look(ZONE), {"order": "limit", "id": "planned", "share": 0.9}
    assert street.do("limit", "0", "--zone", ZONE) == 0
    assert street.desk.give(set_points.SOURCE, ZONE, fields, basis) == Outcome.OVERTAKEN
    assert [each.share for each in street.in_force()] == [0]


def test_a_pause_is_planned_only_once_a_box_has_told_its_orders(street, monkeypatch):
    assert [street.control(PAUSE), street.control(set_points.resume)] == [Outcome.ACKNOWLEDGED] * 2
    street.starting, view_zones = {*street.all}, desk.view_zones

    def list_and_start(*words):
        listed, street.starting = view_zones(*words), set()
        return listed

    monkeypatch.setattr(desk, "view_zones", list_and_start)
    assert street.control(PAUSE) == Outcome.ACKNOWLEDGED


@pytest.mark.parametrize("plan", [PAUSE, set_points.resume, limit(0.3)])
def test_a_revoked_key_is_refused(street, plan):
    assert street.control(limit(0.5)) == Outcome.ACKNOWLEDGED
    assert street.do("revoke", "gateway") == 0
    assert street.control(plan) == Outcome.REFUSED


def test_a_control_that_has_run_out_of_time_is_not_signed_afterwards(street, monkeypatch):
    clock, give = SimpleNamespace(leap_s=0), ordering.give_together
    leaping = SimpleNamespace(monotonic=lambda: time.monotonic() + clock.leap_s, time=time.time, sleep=time.sleep)

    def give_late(*words):
        clock.leap_s = 2 * LONG_S
        return give(*words)

    monkeypatch.setattr(ordering, "give_together", give_late)
    for module in (desk, ordering):
        monkeypatch.setattr(module, "time", leaping)
    assert street.control(limit(1.0)) == Outcome.UNCONFIRMED
    assert not any(street.held.values())


@pytest.mark.parametrize(
    ("may_be_undone", "confirm_s", "pauses"), [(False, 0, 1), (True, LONG_S, 1), (True, 0, MOST_RESUMED // 2)]
)
def test_a_master_that_repeats_itself_piles_up_no_more_pauses_than_one_latching_off_ends(
    may_be_undone, confirm_s, pauses
):
    held, owner, now_s = {}, Owner(set_points.SOURCE, "scada"), time.time()
    for _ in range(2 * MOST_RESUMED):
        name = set_points.pause(confirm_s, owner, Listing((*held.values(),), now_s, may_be_undone=may_be_undone))["id"]
        held[name] = Held(name, name, OrderKind.PAUSE, 0, False, now_s, math.inf, False, 0, False, "scada", "", now_s)
    assert len(held) == pauses
    for _ in range(1 + (pauses > 1)):
        ends = set_points.resume(owner, Listing((*held.values(),), now_s))["ends"]
        held |= {name: held[name]._replace(is_ended=True) for name in ends}
    assert all(each.is_ended for each in held.values())


def later_each_time(monkeypatch):
    seconds, listing_in = itertools.count(), desk._listing_in
    monkeypatch.setattr(desk, "_listing_in", lambda *words: listing_in(*words).shifted(2 * next(seconds)))


@pytest.mark.parametrize("lost_step", [1, 2])
def test_a_full_pile_outlasts_a_latching_off_of_which_only_a_silent_box_has_a_step(street, lost_step, monkeypatch):
    later_each_time(monkeypatch)
    street.silent = {street.all[-1]}
    for _ in range(MOST_RESUMED // 2):
        assert street.control(PAUSE) == Outcome.ACKNOWLEDGED

    def one_step(*words):
        return {key: value for key, value in set_points.resume(*words).items() if key != desk.HAS_MORE}

    for _ in range(lost_step - 1):
        street.control(one_step)
    street.lose_all_but_the_first_copy(one_step)
    assert street.control(PAUSE) == Outcome.ACKNOWLEDGED and street.in_force()
    assert street.control(set_points.resume) == Outcome.ACKNOWLEDGED and not street.in_force()


def test_an_entry_box_on_an_empty_disk_leads_to_no_id_that_was_used(street, monkeypatch):
    later_each_time(monkeypatch)
    listing_in = desk._listing_in

    def as_if_empty(*words):
        return listing_in(*words)._replace(orders=(), may_be_undone=True)

    for _ in range(2):
        with monkeypatch.context() as empty:
            empty.setattr(desk, "_listing_in", as_if_empty)
            assert street.control(PAUSE) == Outcome.ACKNOWLEDGED
        assert street.control(set_points.resume) == Outcome.ACKNOWLEDGED


@pytest.mark.parametrize("has_its_own_too", [False, True])
def test_a_latching_off_fails_while_a_pause_of_an_earlier_gateway_under_another_key_stands(street, has_its_own_too):
    key, name = personal_key(street.folder.path, "earlier"), "scada-0000000a"
    assert street.do("pause", "--zone", ZONE, "--id", name, "--key", str(key)) == 0
    assert not has_its_own_too or street.control(PAUSE) == Outcome.ACKNOWLEDGED
    assert street.control(set_points.resume) == Outcome.REFUSED
    assert name in street.desk.troubles[ZONE] and [each.name for each in street.in_force()] == [name]
    assert street.do("resume", name, "--zone", ZONE) == 0
    assert street.control(set_points.resume) == Outcome.ACKNOWLEDGED
