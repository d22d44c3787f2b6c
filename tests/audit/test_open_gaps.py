"""Breaches that the audit misses. Each test first shows that it finds the same breach without the trigger."""

import pytest
from audit.test_reach_of_orders import ordered
from audit.test_upstream import feeder as imported  # noqa: F401
from audit_runs import audit, broken, doctored, feeder, judge, play, steps
from known_faults import assert_mended, still_broken

from fairvolt.signals import Why


@still_broken("only its own word says whether it has an order that nobody acknowledged")
@pytest.mark.parametrize(
    ("order", "word"),
    [({"order": "pause"}, Why.PAUSED), ({"order": "opt_out", "member": "d0"}, Why.OPTED_OUT)],
    ids=["pause", "opt-out"],
)
def test_fairness_is_not_called_kept_on_an_idle_controllers_word(order, word):
    world = ordered(feeder(), order | {"at_s": 2, "held_by": []})
    block = play(world, ratio=steps((0, [0, 0.3, 0.3, 0.3])))
    assert broken(judge(world, block), "fairness") == {"unfair"}
    fairness = judge(world, doctored(block, "why", 2, 60, 0, word))["promises"]["fairness"]
    assert_mended(fairness["state"] in ("broken", "unproven"), fairness["state"])


@still_broken("any regulator may be what holds a bus outside the band")
def test_idle_devices_outside_an_ordered_band_are_a_breach_beside_a_regulator(imported):  # noqa: F811
    def breaches(set_v):
        world = imported(set_v=set_v, far=12, solar=0, duration_s=50)
        return broken(audit(ordered(world, {"at_s": 2, "order": "band", "band_pu": [0.98, 1.02]})), "durability")

    beside_one = breaches(120)
    assert beside_one <= breaches(None) == {"order not obeyed"}
    assert_mended(beside_one, beside_one)
