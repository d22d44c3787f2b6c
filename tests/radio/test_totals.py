"""Ratio consensus keeps each group's totals whatever the radio does. Plain averaging does not."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.lockstep import Lockstep, sunny_feeder

from fairvolt.scenario.links import pieces
from fairvolt.scenario.model import RadioSettings

DEVICES = 40
IN_FLIGHT = 0.002  # of the total: gifts that are on their way


def west_of_the_middle(world):
    x_m = world.buses.x_m[world.devices.bus]
    return x_m < np.median(x_m)


def cut_at(at_s, **fields):
    return lambda world: (
        {"at_s": at_s, "kind": "partition", "devices": world.devices.name[west_of_the_middle(world)].tolist()} | fields
    )


def islands(world):
    west = west_of_the_middle(world)
    piece = pieces(world.links[west[world.links[:, 0]] == west[world.links[:, 1]]], len(west))
    return [piece == label for label in np.unique(piece)]


def demand_error_kvar(team, rows=slice(None)):
    """The demand in these rows' shares, less the demand that they have raised. No report shows it, so this peeks."""
    rule = team.hosts[0][1]._rule
    return (rule.share - rule.own).real[rows].sum()


def comes_to_agree(team):
    """Within ten minutes: averaging promises agreement, but no deadline."""
    for _ in range(60):
        team.run(10)
        if np.ptp(team.reports["ratio"]) < 0.04 < -team.reports["ratio"].mean():
            return True
    return False


def passing_clouds(minutes):
    return [
        {"at_s": 40 * step, "kind": "solar", "to": (0.5, 1.0)[step % 2], "over_s": 20}
        for step in range(minutes * 3 // 2 - 1)
    ]


def test_ratio_totals_do_not_drift_in_ten_minutes_of_loss_and_duplicates():
    team = Lockstep(sunny_feeder(DEVICES, passing_clouds(10)), "ratio")
    assert team.scenario.radio == RadioSettings(loss=0.2, duplicate=0.05)
    for _ in range(10):
        team.run(60)
        assert abs(team.total_error()) < IN_FLIGHT
    assert team.reports["ratio"].max() < -0.05
    assert abs(demand_error_kvar(team)) < IN_FLIGHT * team.reports["total_kvar"].sum()


def test_average_totals_drift_under_loss_and_only_under_loss():
    errors = {}
    for loss, minutes in (0.0, 2), (0.2, 10):
        radio = RadioSettings(loss=loss, delay_ms=(0, 0))
        team = Lockstep(sunny_feeder(DEVICES, passing_clouds(minutes), radio=radio), "average")
        team.run(60 * minutes)
        errors[loss] = np.array([team.total_error(), demand_error_kvar(team) / team.reports["total_kvar"].sum()])
    assert (abs(errors[0.0]) < 1e-5).all()
    assert abs(errors[0.2]).max() > 5 * IN_FLIGHT


@pytest.mark.parametrize("one_way", [False, True])
def test_ratio_totals_are_right_in_each_island_and_after_healing(one_way):
    world = sunny_feeder(DEVICES, [cut_at(30, one_way=one_way), {"at_s": 90, "kind": "heal"}])
    team = Lockstep(world, "ratio")
    team.run(29)
    assert max(abs(team.total_error(island)) for island in islands(world)) > 10 * IN_FLIGHT  # flows cross the cut
    team.run(60)
    for island in islands(world):
        assert abs(team.total_error(island)) < IN_FLIGHT
        assert abs(demand_error_kvar(team, island)) < IN_FLIGHT * team.reports["total_kvar"][island].sum()
    team.run(20)
    assert abs(team.total_error()) < IN_FLIGHT
    assert abs(demand_error_kvar(team)) < IN_FLIGHT * team.reports["total_kvar"].sum()
    assert comes_to_agree(team)


def test_average_totals_stay_wrong_in_an_island():
    world = sunny_feeder(DEVICES, [cut_at(30)])
    team = Lockstep(world, "average")
    team.run(89)
    assert max(abs(team.total_error(island)) for island in islands(world)) > 10 * IN_FLIGHT


@pytest.mark.parametrize("down_s", [0.1, 3, 20])
def test_ratio_counts_nobody_twice_after_a_restart(down_s):
    team, crashed = Lockstep(sunny_feeder(DEVICES), "ratio"), np.arange(0, DEVICES, 3)
    team.run(20)
    team.running[crashed] = False
    team.run(down_s)
    team.running[crashed] = True
    team.restart(crashed)
    team.run(30)
    assert abs(team.total_error()) < IN_FLIGHT


def test_ratio_forgets_the_dead_and_the_retired():
    team = Lockstep(sunny_feeder(DEVICES), "ratio")
    team.run(20)
    team.running[::5], team.member[1::5] = False, False
    team.run(45)
    assert abs(team.total_error(team.running)) < IN_FLIGHT


def test_ratio_keeps_its_totals_and_the_band_while_links_come_and_go():
    team = Lockstep(sunny_feeder(DEVICES, radio=RadioSettings(burst_s=2, churn_per_min=0.2)), "ratio")
    team.run(20)
    errors = []
    for _ in range(100):
        team.run(1)
        errors.append(abs(team.total_error()))
        assert team.block.v_pu.max() < 1.05
    assert np.median(errors) < IN_FLIGHT
    assert np.minimum(errors[1:], errors[:-1]).max() < IN_FLIGHT  # no error lasts for two seconds


def test_ratio_reaches_one_ratio_that_holds_the_band_on_a_bad_radio():
    """It does not stay there: on this radio the spread passes 0.04 again now and then."""
    team = Lockstep(sunny_feeder(DEVICES, radio=RadioSettings(loss=0.4, delay_ms=(20, 1000), duplicate=0.3)), "ratio")
    assert comes_to_agree(team)
    assert team.block.v_pu.max() < 1.05 and abs(team.total_error()) < IN_FLIGHT


@pytest.mark.parametrize("delay_ms", [0, 1000])
def test_ratio_does_not_ring_on_a_chain_whose_radio_keeps_perfect_time(delay_ms):
    """The hardest case for stability: both ends of every link give at the same moment."""
    world = sunny_feeder(DEVICES, radio=RadioSettings(loss=0, delay_ms=(delay_ms, delay_ms)))
    team = Lockstep(replace(world, links=np.arange(DEVICES - 1)[:, None] + [0, 1]), "ratio")
    team.run(100)
    assert abs(np.diff(team.reports["ratio"])).max() < 0.15 and abs(team.total_error()) < IN_FLIGHT
