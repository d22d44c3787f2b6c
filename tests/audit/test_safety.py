import numpy as np
import pytest
from rigs.audits.runs import audit, broken, doctored, feeder, first_breach, judge, play, state, steps
from rigs.grids.tiny_grids import Driver, event, tiny

from fairvolt.signals import Action

LINE = feeder(duration_s=12)


@pytest.fixture(scope="module")
def sweep():
    return play(LINE, ratio=steps((1, 2), (5, -2)))


def test_commands_at_the_rating_and_the_ramp_limit_are_safe(sweep):
    assert state(judge(LINE, sweep), "safety") == "kept"


def test_a_run_without_commands_does_not_exercise_safety():
    assert state(audit(LINE), "safety") == "not exercised"


@pytest.mark.parametrize(
    ("column", "at_s", "row", "value"),
    [("cmd_kvar", 4, 0, 4.402), ("cmd_kw", 4, 2, 8.002), ("cmd_kw", 4, 1, 0.002), ("cmd_kw", 11, 1, -8.002)],
)
def test_one_command_just_past_the_rating(sweep, column, at_s, row, value):
    summary = judge(LINE, doctored(sweep, column, at_s, at_s + 0.1, row, value))
    assert summary["promises"]["safety"]["counts"] == {"rating": 1}
    assert first_breach(summary, "safety").items() >= {"t_s": at_s, "devices": [f"d{row}"]}.items()


def test_kw_and_kvar_together_past_the_kva():
    line = feeder(duration_s=6, battery={"kw": 10})
    block = play(line, ratio=steps((1, 2)))
    assert state(judge(line, block), "safety") == "kept"
    assert broken(judge(line, doctored(block, "cmd_kw", 5, 6, 0, 9.0)), "safety") == {"rating"}


def test_the_rating_is_the_committed_one(sweep):
    assert broken(judge(LINE, doctored(sweep, "scale", 4, 4.5, 0, 0.9)), "safety") == {"rating"}


@pytest.mark.parametrize("column", ["cmd_kw", "cmd_kvar"])
@pytest.mark.parametrize("at_s", [0.5, 3.9, 4])
def test_a_step_past_the_ramp(sweep, column, at_s):
    value = getattr(sweep, column)[round(at_s * 10), 0] - 0.502
    assert broken(judge(LINE, doctored(sweep, column, at_s, at_s + 0.1, 0, value)), "safety") == {"ramp"}


def test_the_ramp_counts_the_time_between_accepted_commands():
    block = play(LINE, down=steps((3, 1), (3.3, 0)))
    ramp_down = np.r_[2:0:-0.5]
    assert broken(judge(LINE, doctored(block, "cmd_kvar", 3.4, 3.8, 0, ramp_down)), "safety") == set()
    assert broken(judge(LINE, doctored(block, "cmd_kvar", 3.4, 3.9, 0, np.r_[2.1, ramp_down])), "safety") == {"ramp"}


def test_a_restart_ramps_from_the_actual_output():
    slow = feeder(event(2, "crash", devices=[0], down_s=3.0), duration_s=8, lag_s=2)
    script = {"ratio": steps((0, 1)), "down": steps((2, [1, 0, 0, 0]), (5, 0)), "epoch": steps((5, [1, 0, 0, 0]))}
    assert broken(audit(slow, **script), "safety") == {"ramp after restart"}


@pytest.mark.parametrize("way", [1, -1], ids=["exports", "charges"])
@pytest.mark.parametrize(
    ("kvar", "before_kw", "first_kw", "rules"),
    [
        (4.4, 0, 0, set()),
        (4.4, 0, 0.6, {"ramp after restart"}),
        (4.4, 0, -1.4, set()),
        (4.4, 0, -1.6, {"ramp after restart", "output past ramp"}),
        (0, -1, 0, {"ramp after restart", "output past ramp"}),
    ],
    ids=["no kW", "past a step above", "within a step below", "past a step below", "not at its rating"],
)
def test_a_job_that_its_rating_holds_excuses_no_leap_after_a_restart(way, kvar, before_kw, first_kw, rules):
    """Beside 4.4 kvar, its 10 kVA leave the job 8.98 kW of 10. A step is 0.5 kW."""
    grid = Driver(world := tiny([-1, 0], [{"bus": 1}], events=[event(0, "program", devices=[0], to=way)]))
    for share in np.minimum(np.arange(1, 40) / 10, 1):
        grid.hold(kw=way * share * before_kw, kvar=share * kvar)
    grid.send(grid.commands(epoch=2, action=Action.START))
    grid.step()
    grid.hold(epoch=2, kw=way * first_kw, kvar=kvar)
    grid.grid.close()
    assert broken(judge(world, *grid.blocks), "safety") == rules


def test_an_expired_command_must_ramp_to_neutral():
    block = play(LINE, ratio=steps((0, 0.1)), down=steps((3, 1)))
    assert state(judge(LINE, block), "safety") == "kept"
    assert broken(judge(LINE, doctored(block, "cmd_kvar", 3, 12, 0, 0.44)), "safety") == {"expiry"}


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_command_that_is_no_number(sweep, value):
    assert "not a number" in broken(judge(LINE, doctored(sweep, "cmd_kw", 4, 4.1, 0, value)), "safety")


@pytest.mark.parametrize(("soc", "ratio"), [(0.1005, 2), (0.8995, -2)])
def test_charge_past_the_floor_or_ceiling(soc, ratio):
    assert "charge" in broken(audit(feeder(duration_s=8, battery={"soc": soc}), ratio=steps((0, ratio))), "safety")


def test_a_battery_outside_its_range_only_moves_toward_it():
    line = feeder(duration_s=8, battery={"soc": 0.05})
    block = play(line, ratio=steps((0, -2)))
    assert state(judge(line, block), "safety") == "kept"
    assert broken(judge(line, doctored(block, "soc", 7, 8, 0, block.soc[50, 0])), "safety") == {"charge"}


def test_solar_that_is_not_yet_enrolled_is_not_curtailing():
    assert broken(audit(feeder(event(5, "enroll", devices=[1]), duration_s=3)), "safety") == set()


def test_a_restarted_grid_simulator_that_forgets_its_set_points_breaks_no_ramp():
    block = doctored(play(LINE, ratio=steps((0, [0, 1, 0, 0]))), "cmd_kvar", 8, 12, 1, 0)
    assert broken(judge(LINE, block), "safety") == {"ramp"}
    assert broken(judge(LINE, doctored(block, "command_age_ticks", 8, 12, 1, 255)), "safety") == set()
