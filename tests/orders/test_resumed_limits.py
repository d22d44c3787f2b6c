"""The controllers and the audit agree on what a resume brings back."""

import pytest
from orders.test_limited_runs import given, limit
from rigs.runs.ordered_zones import NAMES, Ordered, order, sunny

RESUME = order(20, "resume", ends=["later"])


@pytest.mark.parametrize(("times", "share"), [({}, 0.9), ({"in_s": 4}, 0.9), ({"in_s": 15}, 0.2), ({"for_s": 30}, 0.2)])
def test_an_earlier_limit_comes_back_unless_the_resumed_one_had_begun_and_would_outlast_it(times, share):
    limits = limit(1, 0.9, standing=True), limit(2, 0.2), limit(10, 0.6, id="later", **times)
    run = Ordered(sunny(55, *limits, RESUME))
    assert given(run, 35, 55).max() == pytest.approx(share, abs=0.01)
    assert "limit not kept" not in {rule for rule, *_ in run.breaches}


def test_the_audit_finds_one_that_has_come_back_for_all_that():
    claimed = sunny(55, limit(2, 0.2), limit(10, 0.6, id="later"), RESUME)
    run = Ordered(sunny(55, limit(2, 0.2), limit(10, 0.6, id="later", for_s=30), RESUME), claimed=claimed)
    assert any("is held to 20%" in detail for *_, detail in run.breaches)


@pytest.mark.parametrize(("later", "comes_back"), [({}, True), ({}, False), ({"for_s": 60}, False)])
def test_a_repeated_id_is_a_new_limit_to_the_audit_only_if_a_later_one_has_ended_the_first(later, comes_back):
    by_hand = (2, 0.2, {"id": "a"}), (6, 0.6, {"id": "b"} | later), (10, 0.2, {"id": "a"})
    recorded = (limit(at + len(held), share, held_by=held, **f) for at, share, f in by_hand for held in ([], NAMES[:1]))
    limits = limit(2, 0.2), limit(6, 0.6, **later), *[limit(10, 0.2)] * comes_back
    run = Ordered(sunny(40, *limits), claimed=sunny(40, *recorded))
    assert ("limit not kept" in {rule for rule, *_ in run.breaches}) == (not later and not comes_back)
