"""What the audit still gets wrong."""

import pytest
from control.test_next_phase import INSIDE_KW, street
from known_faults import assert_mended, still_broken
from rigs.audits.runs import doctored, feeder, judge, play, steps
from rigs.runs import zone_runs

from fairvolt.signals import Why


@still_broken("only its own report shows that a controller waits for its record")
def test_saying_that_it_waits_keeps_no_first_command_from_being_late():
    world = feeder(duration_s=20)
    block = play(world, down=steps((5, 1), (16, 0)), epoch=steps((16, 1)))
    block = doctored(doctored(block, "running", 10, 16, ..., True), "curve", 0, 20, ..., 0x0032_1414_2C2C_1414)
    silent, saying = (
        judge(world, doctored(block, "why", 10, 13, ..., why), mode="run")["late_ticks"]
        for why in (Why.IDLE, Why.WAITING)
    )
    assert 0 <= saying <= silent <= 36 and silent
    assert_mended(saying == silent, silent - saying)


@still_broken("added time out of band is judged only beside taps, capacitors or own curves")
def test_a_battery_that_adds_over_a_tenth_to_the_time_out_of_band_does_harm(tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = street(tmp_path, INSIDE_KW)
    ours, alone = (zone_runs.play(world, 60, [], rule=rule).summary for rule in ("corridor", "none"))
    added = ours["out_of_band_bus_s"] / alone["out_of_band_bus_s"] - 1
    assert added < 0.25
    assert_mended(added <= 0.1 or not ours["promises"]["harm"]["kept"], added)
