"""The controllers and the audit agree on what a resume brings back."""

import pytest
from orders.test_limited_runs import given, limit
from rigs.runs.ordered_zones import Ordered, order, sunny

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
