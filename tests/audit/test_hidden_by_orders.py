"""Breaches that orders could hide. Each test first shows that the audit finds the same breach without the trigger."""

import pytest
from audit.test_reach_of_orders import ordered
from audit.test_upstream import feeder as imported  # noqa: F401
from rigs.audits.runs import audit, broken, doctored, feeder, judge, play, steps

from fairvolt.signals import Why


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
    assert fairness["state"] == "unproven"


def test_idle_devices_outside_an_ordered_band_are_a_breach_beside_a_regulator(imported):  # noqa: F811
    def breaches(set_v, far=12):
        world = imported(set_v=set_v, far=far, solar=0, duration_s=50)
        return broken(audit(ordered(world, {"at_s": 2, "order": "band", "band_pu": [0.98, 1.02]})), "durability")

    assert breaches(120) == breaches(None) == {"order not obeyed"}
    assert not breaches(124.5, far=0.1), "the regulator's setting holds that bus"
