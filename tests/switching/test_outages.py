"""What inverters, batteries and boxes do when their bus dies and comes back."""

import numpy as np
import pytest
from rigs.grids.switched_grids import HEAD, TAIL, opens, outage, transfer, two_feeders
from rigs.grids.tiny_grids import Driver, fitted

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.stream.stretch import cut
from fairvolt.grid.lasting import recall, remembered
from fairvolt.grid.simulator import Grid
from fairvolt.grid.trips import Service
from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.switchgear import power_cuts
from fairvolt.simulation.region_run import RegionRun, VirtualCluster


def left_alone(scenario):
    driver = Driver(scenario, started=False, block_ticks=scenario.ticks)
    driver.step(scenario.ticks - 1)
    return driver.blocks[0]


def controlled(scenario, rule="corridor"):
    blocks = []
    RegionRun(scenario, VirtualCluster(scenario, rule, np.arange(6) % 3, 3), blocks.append, scenario.ticks).run()
    return blocks[0]


def test_a_transfer_breaks_nothing_and_follows_the_new_source():
    source = {"at_s": 0, "kind": "source", "to": 1.03, "buses": ["b5"]}
    block = left_alone(two_feeders(source, *transfer(1), duration_s=2))
    assert not block.service.any()
    # The kW that flow through each branch on the way to b3, where a roof gives 8 of them.
    assert block.v_pu[9:11, 2] == pytest.approx([1 - 0.0003 * (4 - 1 + 2), 1.03 - 0.0003 * (4 - 1 + 2 + 5)])


def test_an_inverter_trips_with_its_bus_then_waits_and_ramps():
    block = left_alone(two_feeders(*outage(1, 3), duration_s=12, reenter_s=4, reenter_ramp_s=2))
    stages = [Service.IN_SERVICE, Service.DEAD_BUS, Service.TRIPPED, Service.REENTERING, Service.IN_SERVICE]
    assert block.service[:, 3].tolist() == np.repeat(stages, [10, 20, 40, 19, 31]).tolist()
    assert block.p_kw[[9, 10, 69, 79, 100], 3] == pytest.approx([8, 0, 0, 4, 8])
    assert not block.v_pu[10:30, TAIL].any() and block.v_pu[30:, TAIL].min() > 0.95
    assert not block.service[:, HEAD].any()


def test_a_battery_carries_its_home_and_stops_above_its_floor():
    block = left_alone(fitted(two_feeders(opens(0, "S1"), duration_s=60), {"soc": [0.105] * 6}))
    assert block.soc[99, 2] == pytest.approx(0.105 - 5 * 10 / 3600 / 0.95 / 10, abs=1e-6)
    assert 0.1 < block.soc[-1, 2] < 0.101
    assert block.service[[0, -1], 2].tolist() == [Service.BACKUP, Service.DEAD_BUS]
    assert not block.p_kw[:, TAIL].any()


@pytest.mark.parametrize(("saved_s", "back_s"), [(0.5, 2), (2, 4), (0.5, 5), (0.5, 8), (2, 10), (5, 5), (8, 8)])
def test_a_grid_that_restarts_misses_no_outage(saved_s, back_s):
    scenario = two_feeders(*outage(1, 3), *transfer(4), duration_s=12, reenter_s=4, reenter_ramp_s=2)
    whole, before, blocks, back = left_alone(scenario), Driver(scenario, started=False), [], back_s * 10
    before.step(round(saved_s * 10) - 1)
    grid = Grid(scenario, blocks.append, scenario.ticks - back, back)
    recall(grid, remembered(before.grid))
    while not blocks:
        grid.step()
    for name in ("service", "p_kw", "v_pu"):
        np.testing.assert_allclose(getattr(blocks[0], name), getattr(whole, name)[back:], atol=1e-5)


def test_only_boxes_without_a_battery_lose_power():
    cuts = power_cuts(two_feeders(*outage(1, 3), opens(10, "breaker"), boot_s=20))
    assert [(cut.at_s, cut.devices.tolist(), cut.fields["down_s"]) for cut in cuts] == [
        (1, [3], 22),
        (10, [1, 3], NEVER_S),
    ]


def test_a_roof_boots_and_commands_while_its_inverter_still_waits():
    block = controlled(two_feeders(*outage(2, 4), duration_s=12, boot_s=5, lag_s=2))
    assert not block.running[30:90, 3].any() and block.running[5:, 2].all()
    assert block.epoch[-1, TAIL].tolist() == [1, 2]
    assert block.service[-1, 3] == Service.TRIPPED and (block.command_age_ticks[100:, 3] == 1).all()


@pytest.mark.parametrize("rule", ["corridor", "ratio", "average", "local", "ieee1547"])
def test_a_battery_off_the_grid_is_not_commanded_and_its_reading_moves_nobody(rule):
    def reading(pu):
        stuck = {"at_s": 10, "kind": "sensor", "fault": "stuck", "pu": pu, "down_s": 10, "devices": ["d2"]}
        return controlled(two_feeders(*outage(10, 20), stuck, duration_s=25, load=5, poll_s=1, noise_pu=2e-4), rule)

    low, high = reading(0.8), reading(1.2)
    assert low.cmd_kvar[99, 2] > 0.3
    assert not low.cmd_kw[130:200, 2].any() and not low.cmd_kvar[130:200, 2].any()
    np.testing.assert_array_equal([low.cmd_kw, low.cmd_kvar], [high.cmd_kw, high.cmd_kvar])


@pytest.mark.parametrize("period_ends", [False, True])
@pytest.mark.parametrize(("drained_to", "is_breach"), [(None, False), (0.05, True)])
def test_a_battery_may_have_carried_its_home_during_a_hole_in_the_record(drained_to, is_breach, period_ends):
    scenario = fitted(two_feeders(*outage(2, 4), duration_s=6), {"soc": [0.3] * 6, "soc_reserve": [0.3] * 6})
    block, auditor = left_alone(scenario), Auditor(scenario, np.zeros(6, int), [])
    assert block.soc[50, 2] < block.soc[9, 2] - 1e-5
    if drained_to:
        block.soc[50:, 2] = drained_to
    auditor.feed(cut(block, 0, 10))
    if period_ends:
        auditor.end_period(50)
    auditor.feed(cut(block, 50, 60))
    assert ("charge" in auditor.findings().promises["safety"].counts) == is_breach
