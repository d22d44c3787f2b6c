"""Where an order still falls short. Each test also passes with its trigger left out."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.runs.ordered_zones import NAMES, NOON, Ordered, crash, order, sunny

from fairvolt.units import SOLAR


@pytest.mark.parametrize(
    "dies", [False, pytest.param(True, marks=still_broken("a limit is a command, and lapses with its controller"))]
)
def test_an_export_limit_outlasts_the_controller(dies):
    row = np.argmax(NOON.devices.kind == SOLAR)
    run = Ordered(sunny(40, order(5, "limit", share=0.4), *[crash(20, [NAMES[row]], 60)] * dies))
    assert_kept(run.summary)
    share = run.column("p_kw", 15, 40)[:, row] / NOON.devices.kw[row]
    assert share[:50] == pytest.approx(0.4, abs=0.01)
    assert_mended(share.max() < 0.41, share.max())


@pytest.mark.parametrize(
    "derates",
    [False, pytest.param(True, marks=still_broken("the vars ramp to 0, and not to what its own curve gives"))],
)
def test_a_slight_derating_during_a_pause_puts_no_customer_out_of_band(derates):
    derating = {"at_s": 40, "kind": "capacity", "devices": NAMES, "scale": 0.95}
    inverters = replace(NOON.inverters, own_curve="ieee1547")
    run = Ordered(sunny(60, order(5, "pause"), *[derating] * derates, inverters=inverters))
    assert run.column("v_pu", 30, 40).max() < 1.05 and run.column("v_pu", 40, 60).max() < 1.06
    assert_kept(run.summary, "harm: more time out of band", most=1)
