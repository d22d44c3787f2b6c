"""What the audit still gets wrong. Each test first shows the right verdict with the trigger left out."""

from dataclasses import replace

from known_faults import assert_mended, still_broken
from rigs.audits.runs import broken, doctored, feeder, judge, play, steps

from fairvolt.scenario.events import with_events
from fairvolt.signals import Why


@still_broken("the record names only a few of the controllers that were told of a resume")
def test_saying_that_it_is_paused_gains_a_controller_no_time_after_a_resume():
    order = {"kind": "order", "zone": (world := feeder(duration_s=50)).zones[0]}
    pause = order | {"at_s": 2, "order": "pause", "id": "crew"}
    resume = order | {"at_s": 15, "order": "resume", "ends": ["crew"], "held_by": ["d0"]}
    world = with_events(world, [{"at_s": 1, "kind": "load", "to": 2.4}, pause, resume])
    block = play(world := replace(world, radio=replace(world.radio, delay_ms=(1500, 1500))))

    def late_at_s(says_until_s):
        summary = judge(world, doctored(block, "why", 2, says_until_s, ..., Why.PAUSED))
        assert broken(summary, "voltage") == {"late"}
        return summary["promises"]["voltage"]["breaches"][0]["t_s"]

    gained_s = late_at_s(50) - late_at_s(15)
    assert 0 <= gained_s <= 5  # a crossing
    assert_mended(not gained_s, gained_s)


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
