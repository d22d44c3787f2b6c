"""A start under an order can only estimate what a curtailment holds back."""

from dataclasses import replace

import numpy as np
from known_faults import assert_mended, still_broken
from orders.test_missed_orders import FAR_BATTERIES, RESERVE, SAG
from rigs.runs.ordered_zones import EVENING, NAMES, NOON, Ordered, crash, order, sunny

from fairvolt.units import BATTERY


@still_broken("to end it at once passes the ramp if the sun comes back just then")
def test_a_curtailment_in_the_dark_goes_on_ramping_down_after_a_quick_restart():
    slow = replace(NOON.devices, ramp_kw_s=NOON.devices.kw * 0.02)
    roof = np.flatnonzero(NOON.devices.kind != BATTERY)[-1]
    high, dark = {"at_s": 2, "kind": "source", "to": 1.09}, {"at_s": 32, "kind": "solar", "to": 0}
    run = Ordered(sunny(39, high, order(32, "pause"), dark, crash(35, [NAMES[roof]], 0.1), devices=slow))
    kw = run.column("cmd_kw", 35, 39)[:, roof]
    assert kw[0] < kw[25] and run.summary["promises"]["safety"]["kept"]
    assert_mended(kw[0] < kw[10], kw[10])


@still_broken("beside an owner's program no first command far from 0 is safe, so it lets the last one expire")
def test_so_does_the_command_of_a_battery_with_a_program():
    slow, name = replace(NOON.devices, ramp_kw_s=NOON.devices.kw * 0.02), NOON.devices.name[FAR_BATTERIES][0]
    job = {"at_s": 2, "kind": "program", "to": -0.3, "devices": [name]}
    events = *EVENING, job, SAG | {"at_s": 3}, order(30, **RESERVE), crash(33, [name], 0.1)
    run = Ordered(sunny(37, *events, devices=slow))
    kw = run.column("cmd_kw", 33, 37)[:, NAMES.index(name)]
    assert kw[0] > kw[25] and run.summary["promises"]["safety"]["kept"]
    assert_mended(kw[0] > kw[10], kw[10])
