"""What the list of orders still leaves out."""

from known_faults import assert_mended, still_broken
from orders.test_order_facts import NOW_S, Bench
from orders.test_order_times import listed


@still_broken("machines forget a limit once a later one outlasts it")
def test_the_history_has_a_limit_that_a_later_one_has_superseded():
    bench = Bench()
    for now_s, name in ((NOW_S, "morning"), (NOW_S + 300, "noon")):
        bench.set_clock(now_s)
        assert bench.give("limit", now_s, id=name, share=0.5)["status"] == "acknowledged"
    history = listed(bench.node, bench._zone)
    assert len(history) in (1, 2)
    assert_mended(len(history) == 2, 1)
