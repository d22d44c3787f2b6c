"""What the audit still gets wrong."""

from known_faults import assert_mended, still_broken
from rigs.audits.runs import doctored, feeder, judge, play, steps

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
