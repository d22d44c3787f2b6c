"""A paused inverter stays on its own curves while its rating changes, unless they are outside the new one."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.runs.ordered_zones import NAMES, NOON, SLOW, Ordered, crash, order, sunny

from fairvolt.units import COMMAND_LIFE_TICKS


def changed_in_a_pause(scale, *events):
    change = {"at_s": 40, "kind": "capacity", "devices": NAMES, "scale": scale}
    run = Ordered(
        sunny(60, order(5, "pause"), *events, change, inverters=replace(NOON.inverters, own_curve="ieee1547"))
    )
    assert np.allclose(run.column("scale", 45, 60), scale)
    assert [name for name, promise in run.summary["promises"].items() if promise["counts"]] == []
    return run


@pytest.mark.parametrize("scale", [0.95, 1.05])
@pytest.mark.parametrize("events", [[], [crash(20, NAMES, 3)]], ids=["steady", "restarted"])
def test_a_slight_change_gives_no_command_and_puts_no_customer_out_of_band(scale, events):
    run = changed_in_a_pause(scale, *events)
    assert run.column("v_pu", 35, 60).max() < 1.05
    assert run.column("command_age_ticks", 35, 60).min() > COMMAND_LIFE_TICKS


def test_a_deep_cut_ramps_into_its_rating_and_then_lets_go():
    ages = changed_in_a_pause(0.1).column("command_age_ticks", 40, 60)
    assert ages[:20].min() <= COMMAND_LIFE_TICKS < ages[100:].min()


@still_broken("the controller takes over, and ramps the vars toward 0 until the rating is taken")
def test_a_deep_cut_puts_no_customer_out_of_band():
    high_ticks = int((changed_in_a_pause(0.1).column("v_pu", 35, 60) > 1.05).sum())
    assert_mended(high_ticks == 0, high_ticks)


@still_broken("its ramp begins above the curve's last vars, or stops while the controller is away")
@pytest.mark.parametrize(("at_s", "down_s", "most"), [(37, 1, 20), (40.1, 0.3, 700)], ids=["before", "during"])
def test_with_real_meters_a_restart_near_a_deep_cut_obeys_the_pause(at_s, down_s, most):
    events = (
        order(5, "pause"),
        crash(at_s, NAMES, down_s),
        {"at_s": 40, "kind": "capacity", "devices": NAMES, "scale": 0.1},
    )
    run = Ordered(sunny(55, *events, inverters=replace(SLOW, own_curve="ieee1547")))
    assert run.column("command_age_ticks", 48, 55).min() > COMMAND_LIFE_TICKS
    assert_kept(run.summary, "durability: order not obeyed", most=most)
