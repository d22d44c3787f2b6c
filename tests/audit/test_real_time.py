"""Promises about time are unproven in a run whose machines did not keep real time."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import doctored, feeder, judge, load, play, state, steps

from fairvolt.audit.results.summary import exit_code
from fairvolt.audit.results.table import lines
from fairvolt.signals import Why

ABOUT_TIME = ("voltage", "fairness", "fallback", "harm")
SAG = feeder(load(1, 2.4), duration_s=20)
EVERY = slice(None)


def unproven(block):
    """The reason, if all promises about time are, and safety is not."""
    summary = judge(SAG, block, mode="run")
    if summary["real_time"]["kept"]:
        assert "unproven" not in {promise["state"] for promise in summary["promises"].values()}
        return None
    assert {state(summary, promise) for promise in ABOUT_TIME} == {"unproven"}
    assert (summary["promises"]["safety"]["kept"], exit_code(summary)) == (True, 2)
    assert f"did not keep real time: {summary['real_time']['reason']}" in "".join(lines(summary))
    return summary["real_time"]["reason"]


@pytest.mark.parametrize("ratio", [0, 0.5])
def test_late_commands_neither_blame_the_rule_nor_clear_it(ratio):
    block = doctored(play(SAG, ratio=steps((0, ratio))), "command_age_ticks", 5, 10, [0], 2)
    assert "commands" in unproven(block)
    assert state(judge(SAG, block, mode="simulate"), "voltage") == ("kept" if ratio else "broken")


def test_a_few_late_commands_change_nothing():
    assert unproven(doctored(play(SAG), "command_age_ticks", 5, 5.9, EVERY, 2)) is None


def test_hosts_that_die_are_not_late():
    assert unproven(play(SAG, down=steps((5, 1), (9, 0), (12, 1)))) is None


def never_commanding(running_ticks, of_ticks, why):
    block = play(SAG, down=steps((0, 1)))
    running = np.broadcast_to(np.arange(200)[:, None] % of_ticks < running_ticks, block.running.shape)
    return replace(block, running=running, why=np.full_like(block.why, why))


@pytest.mark.parametrize(("running_ticks", "why"), [(5, Why.IDLE), (5, Why.WAITING), (12, Why.IDLE)])
def test_hosts_whose_step_takes_seconds_are_late_though_none_ever_commands(running_ticks, why):
    block = never_commanding(running_ticks, 40, why)
    assert "commands" in unproven(block)
    assert judge(SAG, block, mode="run")["late_share"] == 1


@pytest.mark.parametrize("running_ticks", [6, 12, 30])
@pytest.mark.parametrize("of_ticks", [37, 40, 64])
def test_hosts_that_restart_while_they_wait_for_their_records_are_not_late(running_ticks, of_ticks):
    assert unproven(never_commanding(running_ticks, of_ticks, Why.WAITING)) is None


@pytest.mark.parametrize(("lag_s", "behind"), [(1.9, False), (2.1, True)])
def test_a_grid_that_falls_behind_the_clock_proves_nothing(lag_s, behind):
    block = replace(play(SAG, ratio=steps((0, 0.5))), lag_s=np.linspace(0, lag_s, 200, dtype=np.float32))
    assert ("grid simulator" in (unproven(block) or "")) == behind


@pytest.mark.parametrize(("reason", "verdict"), [("", "broken"), ("the plant was late", "unproven")])
def test_a_pilot_s_rig_says_for_itself_whether_it_fell_behind(reason, verdict):
    summary = judge(SAG, play(SAG), mode="pilot", fell_behind=reason)
    assert (state(summary, "voltage"), summary["real_time"]["reason"]) == (verdict, reason or None)


def test_an_unsafe_command_is_a_breach_however_late_the_machines():
    block = doctored(doctored(play(SAG), "command_age_ticks", 5, 15, EVERY, 2), "cmd_kvar", 2, 3, 0, 9)
    assert exit_code(judge(SAG, block, mode="run")) == 1
