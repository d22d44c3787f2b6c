"""Orders that people sign with their own keys, on controllers in virtual time."""

import random
from types import SimpleNamespace

import pytest
from known_faults import assert_mended, still_broken
from orders.test_order_facts import DAY_S, NOW_S, Bench
from rigs.processes.credentials import AUTHORITY, keyring_of

from fairvolt.control.facts.holder import Holder
from fairvolt.control.orders.byline import Byline, Origin, Signed, parts_of
from fairvolt.control.orders.order import Order, OrderKind, Sweep, order_in
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.host.order_authors import admit_authors, with_bylines
from fairvolt.host.order_desk import fact_from_text, parse_orders
from fairvolt.keys import signer
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import Right
from fairvolt.keys.scope import Scope
from fairvolt.keys.signer import Signer, described_byline, is_authorized
from fairvolt.operator.giving import Giving
from fairvolt.operator.roster import Roster

OPERATOR = Signer(bytes(range(32)))
PAUSE = Order(0, 7, OrderKind.PAUSE, 0, NOW_S)


def key_of(name, verbs, zones=(), authority=AUTHORITY):
    return Signer.of(authority.token(name, Right.CHANGE, 1, Scope.of(verbs.split(), zones)))


ANN, BO = key_of("ann", "pause resume", [0]), key_of("bo", "all")


@pytest.fixture
def bench():
    bench = Bench()
    bench.orders.public_key = public_key_of(OPERATOR.private_key)
    admit_authors(bench.node.core, keyring_of(0))
    bench.set_clock(NOW_S)
    return bench


def bylines(bench):
    return [described_byline(fact) for fact in bench.facts.held_by(0).values() if order_in(fact)]


def sign_at(monkeypatch, at_s):
    clock = SimpleNamespace(time=lambda: at_s, strftime=signer.time.strftime, gmtime=signer.time.gmtime)
    monkeypatch.setattr(signer, "time", clock)


@pytest.mark.parametrize(
    ("key", "fact", "is_taken"),
    [
        (ANN, PAUSE.fact(), True),
        (ANN, PAUSE.end(NOW_S).fact(), True),
        (ANN, PAUSE._replace(zone=1).fact(), False),
        (ANN, PAUSE.fact()._replace(zones=()), False),
        (ANN, PAUSE._replace(kind=OrderKind.RESERVE).fact(), False),
        (ANN, PAUSE._replace(kind=OrderKind.RESERVE).end(NOW_S).fact(), False),
        (ANN, Sweep(0, NOW_S).fact(), False),
        (key_of("cy", "pause"), PAUSE.end(NOW_S).fact(), False),
        (BO, Sweep(0, NOW_S).fact(), True),
        (OPERATOR, Sweep(0, NOW_S).fact(), True),
        (Signer.of(AUTHORITY.token("mere", Right.CHANGE, 1)), PAUSE.fact(), False),
        (Signer.of(keyring_of(0).credential.api), PAUSE.fact(), False),
        (key_of("ann", "all", authority=Authority(b"o" * 32)), PAUSE.fact(), False),
        (ANN._replace(badge=BO.badge), PAUSE.fact(), False),
        (ANN._replace(badge=ANN.badge._replace(scope=Scope())), PAUSE.fact(), False),
        (ANN._replace(badge=key_of("ann", "all").badge), PAUSE.fact(), False),
        (ANN._replace(badge=None), PAUSE.fact(), False),
    ],
)
def test_a_key_signs_only_what_its_badge_allows(key, fact, is_taken):
    assert is_authorized(key.signed(fact), AUTHORITY.public_key) == is_taken


def test_no_byte_of_an_order_can_be_changed_added_or_left_out():
    fact = ANN.signed(PAUSE.end(NOW_S).fact(), "crew 7", "pole 12", Origin(NOW_S, "bo", "a tree"))
    value = fact.value
    for at in range(len(value)):
        flipped = (value[:at] + bytes([value[at] ^ bit]) + value[at + 1 :] for bit in (1, 128))
        for wrong in (*flipped, value[:at], value[:at] + value[at + 1 :], value[:at] + b"\0" + value[at:]):
            assert not is_authorized(fact._replace(value=wrong), AUTHORITY.public_key)
            described_byline(fact._replace(value=wrong))


def test_any_byline_comes_back_as_it_was_and_an_order_without_one_has_none():
    dice = random.Random(1)
    for _ in range(300):
        name, reason, author = ("".join(dice.choices("aé中 ", k=dice.choice([0, 1, 40, 66]))) for _ in range(3))
        origin = dice.choice([None, Origin(dice.randrange(2**32), author, name)])
        byline = Byline(dice.randrange(2**32), dice.randbytes(dice.randrange(500)), name, reason, origin)
        parts = Signed(PAUSE._replace(id=dice.randrange(2**32)).fact(), byline, dice.randbytes(64))
        assert parts_of(parts.fact()) == parts
        assert parts_of(signed(parts.bare, dice.randbytes(32)))[:2] == (parts.bare, None)


def test_an_order_keeps_its_first_author_and_its_end_tells_of_both(bench, monkeypatch):
    sign_at(monkeypatch, NOW_S)
    assert bench.give("pause", key=ANN, id="crew 7", reason="pole 12")["status"] == "acknowledged"
    sign_at(monkeypatch, NOW_S + 60)
    assert bench.give("pause", key=BO, id="crew 7", reason="again")["status"] == "acknowledged"
    given = {"name": "crew 7", "author": "ann", "given_at": "2027-01-15T08:00:00Z", "reason": "pole 12"}
    assert bench.node.status(0)["orders"][0].items() >= given.items()
    assert bench.give("resume", key=BO, ends=["crew 7"], reason="done")["status"] == "acknowledged"
    sign_at(monkeypatch, NOW_S + 120)
    assert bench.give("resume", key=ANN, ends=["crew 7"])["status"] == "acknowledged"
    assert bylines(bench) == [given | {"ended_by": "bo", "ended_at": "2027-01-15T08:01:00Z", "end_reason": "done"}]
    assert not bench.orders.in_force(0)


def test_a_status_tells_who_gave_a_limit(bench):
    assert bench.give("pause", key=ANN, id="crew 7")["status"] == "acknowledged"
    assert bench.give("limit", key=BO, id="noon", share=0.4)["status"] == "acknowledged"
    told = [(each["order"], each["name"], each["author"]) for each in bench.node.status(0)["orders"]]
    assert told == [("pause", "crew 7", "ann"), ("limit", "noon", "bo")]


def test_a_limited_key_neither_ends_other_kinds_nor_sweeps(bench):
    bench.give("reserve", key=BO, id="storm", soc=0.5)
    assert "`reserve`" in bench.give("resume", key=ANN, ends=["storm"])["reason"]
    bench.give("resume", key=BO, ends=["storm"])
    bench.set_clock(later_s := NOW_S + 9 * DAY_S)
    assert bench.give("pause", later_s, key=ANN, id="a")["status"] == "acknowledged"
    assert len(bylines(bench)) == 2
    bench.give("pause", later_s, key=BO, id="b")
    assert sorted(each["name"] for each in bylines(bench)) == ["a", "b"]


def test_a_chosen_id_displaces_no_order_and_an_opt_out_reaches_no_other_zone(bench):
    def post(fact):
        return bench.node.take_orders(parse_orders({"zone": 0, "signed": [fact.encode().hex()]}), bench._ids)

    bench.give("pause", key=ANN, id="00000007")
    clerk, opt_out = key_of("clerk", "opt-out", [0]), Order(0, 0, OrderKind.OPT_OUT, 0, NOW_S + 9)
    assert "different" in post(clerk.signed(opt_out.fact()._replace(subject=PAUSE.fact().subject)))["reason"]
    assert [order.kind for order in bench.orders.in_force(0)] == [OrderKind.PAUSE]
    assert bench.node.fleet.settings["zone"][5] == 1
    assert post(clerk.signed(opt_out._replace(terms=5).fact()))["status"] == "refused"
    assert post(clerk.signed(opt_out.fact()))["status"] == "heard"


def test_many_long_ends_go_in_requests_that_fit(bench):
    for number in range(12):
        bench.give("pause", key=BO, id=f"{number:x<128}", reason="r" * 200)
    giving = Giving({"order": "resume", "ends": [], "reason": "e" * 200}, bench._zone, BO)
    while giving.answer["status"] != "acknowledged":
        assert len(str(giving.message)) < 4096
        giving.take([bench.node.take_orders(parse_orders(giving.message), bench._ids)], NOW_S)
        bench.wait(0.4)
    assert not bench.orders.in_force(0)


def test_news_leaves_out_a_badge_that_the_zone_has_seen_and_an_answer_has_it():
    def letters(fact, is_news):
        teller.hold(fact)
        teller.tell([fact.key], is_news)
        return teller.next_letters()

    def heard(hearer, sent):
        return [fact for letter in sent for fact in hearer.facts_in(letter)]

    teller, old, new = Holder(0), Holder(1), Holder(2)
    first, second = (ANN.signed(PAUSE._replace(id=id_).fact(), "crew 7", "pole 12") for id_ in (1, 2))
    assert heard(old, whole := letters(first, True)) == [first]
    old.hold(first)
    assert heard(old, short := letters(second, True)) == [second]
    assert (len(whole), len(short)) == (4, 3)
    for lost in range(4):
        assert heard(Holder(3), whole[:lost] + whole[lost + 1 :]) == [first]
    assert not is_authorized(*heard(new, short), AUTHORITY.public_key)
    assert heard(new, letters(second, False)) == [second]


def test_halfway_through_an_upgrade_the_operators_key_still_pauses(bench):
    def as_before(giving):
        reply = bench.node.take_orders(parse_orders(giving.message), bench._ids)
        giving.take([{key: value for key, value in reply.items() if key != "reads_bylines"}], NOW_S)
        return giving

    fields = {"order": "pause", "id": "00000007", "reason": "pole 12"}
    plain = signed(PAUSE.fact(), OPERATOR.private_key).encode().hex()
    assert as_before(Giving(fields, bench._zone, OPERATOR)).message["signed"] == [plain]
    assert "upgrade it" in as_before(Giving(fields, bench._zone, ANN)).answer["reason"]


def test_a_box_that_takes_a_byline_for_a_wrong_signature_is_called_too_old(bench):
    giving = Giving({"order": "limit", "id": "noon", "share": 0.4}, bench._zone, OPERATOR)
    giving.take([bench.node.take_orders(parse_orders(giving.message), bench._ids)], NOW_S)
    giving.take([{"status": "refused", "reason": "the order is not signed with this cluster's operator-key"}], NOW_S)
    assert "upgrade it" in giving.answer["reason"]


@pytest.mark.parametrize(("may_run_0_3", "is_silent"), [(True, True), (True, False), (False, True)])
def test_the_operators_pause_has_no_byline_while_a_silent_box_may_be_of_0_3(bench, may_run_0_3, is_silent):
    giving = Giving({"order": "pause", "id": "crew"}, bench._zone, OPERATOR)
    giving.roster = Roster(may_run_0_3=may_run_0_3)
    reply = bench.node.take_orders(parse_orders(giving.message), bench._ids)
    giving.take([reply, reply, {"status": "retry", "reason": "no answer"} if is_silent else reply], NOW_S)
    has_byline = parts_of(fact_from_text(*giving.message["signed"])).byline is not None
    assert has_byline != (may_run_0_3 and is_silent)


@pytest.mark.parametrize(
    "verbs", ["limit resume", pytest.param("limit", marks=still_broken("only an end shows that one has been replaced"))]
)
def test_a_persons_limits_with_no_end_that_are_given_ahead_do_not_pile_up(bench, verbs):
    key = key_of("cy", verbs)
    for n in range(12):
        bench.set_clock(now_s := NOW_S + 300 * n)
        assert bench.give("limit", now_s, key, id=f"{n}", share=0.5, in_s=60)["status"] == "acknowledged"
    assert_mended(len(bylines(bench)) <= 4, len(bylines(bench)))


def test_the_status_names_the_author_of_a_timed_order_too(bench):
    bench.give("pause", key=ANN, id="crew", for_s=100)
    (listed,) = with_bylines(bench.orders.described(0), bench.node.core, 0)["orders"]
    assert (listed["name"], listed["author"]) == ("crew", "ann")
