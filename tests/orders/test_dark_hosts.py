"""An outage on the wires stops controllers, and not the simulated hosts that they run on."""

import pytest
from rigs.drills.ramp_trials import order, roof, street
from rigs.grids.switched_grids import outage
from rigs.runs.ordered_zones import Ordered

BEHIND_THE_SWITCH = ["d4", "d5", "d6", "d7"]


def kill(at_s, host, down_s):
    return {"at_s": at_s, "kind": "kill", "hosts": [host], "down_s": down_s}


def paused_in_an_outage(*faults, duration_s=15):
    world = street([roof()] * 8, [*outage(2, 16, "S"), *faults, order(8, "pause")], duration_s=duration_s, boot_s=1)
    return Ordered(world, 2, apart=BEHIND_THE_SWITCH, only_radio_fails=True)


@pytest.mark.parametrize(
    ("faults", "status"), [([], "acknowledged"), ([kill(4, 1, 60)], "retry"), ([kill(4, 1, 6)], "acknowledged")]
)
def test_one_of_two_hosts_stores_an_order_while_all_its_controllers_are_dark(faults, status):
    assert [answer["status"] for answer in paused_in_an_outage(*faults).answers] == [status]


def test_its_controllers_then_return_under_that_order_though_the_other_host_is_gone():
    run = paused_in_an_outage(kill(12, 0, 60), duration_s=30)
    assert run.column("running", 25, 30)[:, 4:].all() and not run.acting(16, 30)[4:].any()
