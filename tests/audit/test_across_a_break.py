"""A grid process that restarts leaves a hole in its record, or writes some ticks twice."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.audits.runs import broken, feeder, findings_of, judge, load, play, state, steps
from rigs.grids.tiny_grids import event

from fairvolt.audit.auditor import cut
from fairvolt.audit.results.summary import exit_code, summarize

LINE = feeder(duration_s=12)
BREAKS = {"a hole": (40, 70), "a late start": (0, 70), "ticks written twice": (70, 40)}


def halving(tick):
    line = {"format": 1, "id": "a", "device": "d0", "kind": "capacity", "scale": 0.5}
    answer = {"status": "acknowledged", "tick": tick, "version": 1001, "new_scale": 0.5, "enrolled": True}
    return [line | {"t_s": 1, "status": "sent"}, line | {"t_s": tick / 10} | answer]


def judged(kind, first_life, second_life, answered_tick):
    end, start = BREAKS[kind]
    blocks = [cut(play(LINE, commit=steps(*first_life)), 0, end)] if end else []
    blocks.append(cut(play(LINE, commit=steps(*second_life)), start, 120))
    return judge(LINE, *blocks, requests=halving(answered_tick), mode="run")


@pytest.mark.parametrize("answered_tick", [55, 90])
@pytest.mark.parametrize("kind", BREAKS)
def test_a_change_that_the_break_hides_is_no_breach(kind, answered_tick):
    assert state(judged(kind, [], [(5, (0, 1001, 0.5, True))], answered_tick), "durability") == "unproven"


@pytest.mark.parametrize("kind", ["a hole", "ticks written twice"])
@pytest.mark.parametrize("after", [[], [(1, (0, 1001, 1, True))]], ids=["version 0", "another content"])
def test_an_acknowledged_change_that_is_gone_after_it_is_one(kind, after):
    assert broken(judged(kind, [(2, (0, 1001, 0.5, True))], after, 30), "durability") == {"change undone"}


@pytest.mark.parametrize("kind", BREAKS)
def test_so_is_one_that_never_shows(kind):
    assert broken(judged(kind, [], [], 55), "durability") == {"acknowledged but not held"}


def test_no_deadline_runs_through_a_hole():
    line = feeder(load(27, 2.4), load(32, 1), load(38, 2.4), load(42, 1), duration_s=45)
    block = play(line)
    assert state(judge(line, cut(block, 0, 300), cut(block, 380, 450), mode="run"), "voltage") == "unproven"


@pytest.mark.parametrize(("unfair_until_s", "verdict"), [(42, "unproven"), (100, "broken")])
def test_a_group_has_time_to_agree_after_one(unfair_until_s, verdict):
    line = feeder(duration_s=100)
    block = play(line, ratio=steps((0, 0.5), (35, [0, 0.5, 0.5, 0.5]), (unfair_until_s, 0.5)))
    assert state(judge(line, cut(block, 0, 300), cut(block, 380, 1000), mode="run"), "fairness") == verdict


def test_a_request_that_is_repeated_long_after_a_break_may_have_taken_effect_in_it():
    block = cut(play(LINE, commit=steps((2, (0, 1002, 0.25, True)))), 40, 120)
    sent, answer = halving(100)
    answer |= {"version": 1002, "new_scale": 0.25}
    assert state(judge(LINE, block, requests=[sent | {"t_s": 9.8}, answer], mode="run"), "durability") == "unproven"


@pytest.mark.parametrize(("restarts", "rules"), [(1, set()), (0, {"epoch reused"})])
def test_a_crash_in_a_hole_needs_an_epoch_above_the_last_that_was_seen(restarts, rules):
    line = feeder(event(4.5, "crash", devices=[0], down_s=1.0), duration_s=12)
    block = play(line, down=steps((4.5, [1, 0, 0, 0]), (5.5, 0)), epoch=steps((5.5, [restarts, 0, 0, 0])))
    assert broken(judge(line, cut(block, 0, 40), cut(block, 70, 120), mode="run"), "durability") == rules


def test_an_epoch_does_not_fall_across_one():
    blocks = cut(play(LINE, epoch=steps((1, 1))), 0, 40), cut(play(LINE), 70, 120)
    assert broken(judge(LINE, *blocks, mode="run"), "durability") == {"epoch fell"}


@pytest.mark.parametrize(("lag_s", "rules"), [(4, set()), (0, {"epoch reused"})])
def test_a_grid_process_that_is_behind_may_show_a_crash_early(lag_s, rules):
    line = feeder(event(7, "crash", devices=[0], down_s=1.0), duration_s=12)
    block = play(line, epoch=steps((4.5, [1, 0, 0, 0])))
    block = replace(block, lag_s=np.where(np.arange(120) // 20 == 2, lag_s, 0).astype(np.float32))
    assert broken(judge(line, block, mode="run"), "durability") == rules


def test_the_old_command_that_a_skip_ends_with_is_not_a_restarted_controllers():
    line = feeder(event(5, "crash", devices=[0], down_s=1.0), duration_s=12)
    block = play(line, down=steps((4, [1, 0, 0, 0]), (7.5, 0)), epoch=steps((7.5, [1, 0, 0, 0])))
    assert not broken(judge(line, cut(block, 0, 40), cut(block, 70, 120), mode="run"), "durability")


def test_a_lag_that_is_shorter_than_a_crash_hides_no_reused_epoch():
    line = feeder(*(event(at_s, "crash", devices=[0], down_s=1.2) for at_s in (3, 4.5)), duration_s=12)
    down = steps((3, [1, 0, 0, 0]), (4.2, 0), (4.5, [1, 0, 0, 0]), (5.7, 0))
    block = replace(play(line, down=down, epoch=steps((4.2, [1, 0, 0, 0]))), lag_s=np.full(120, 0.5, np.float32))
    assert broken(judge(line, block, mode="run"), "durability") == {"epoch reused"}


@pytest.mark.parametrize("live", [False, True])
@pytest.mark.parametrize("mode", ["run", "simulate"])
@pytest.mark.parametrize(("end", "start"), [*BREAKS.values(), (40, 41), (41, 40), (0, 1), (798, 799), (800, 799)])
def test_no_promise_is_kept_after_one_however_long_ago_and_in_whichever_region(end, start, mode, live):
    line = feeder(duration_s=80)
    block, info = play(line, ratio=steps((0, 0.5))), {"mode": mode, "live": live}
    whole, parts = findings_of(line, block), [cut(block, 0, end), cut(block, start, 800)]
    assert exit_code(summarize([whole], [], info)) == 0
    summary = summarize([whole, findings_of(line, *filter(len, parts))], [], info)
    assert {(promise["state"], promise["kept"]) for promise in summary["promises"].values()} == {("unproven", False)}
    assert exit_code(summary) == 2


def test_a_spell_that_lies_wholly_after_a_hole_is_a_breach():
    line = feeder(load(20, 2.4), load(40, 1), duration_s=45)
    block = play(line)
    assert state(judge(line, block, mode="run"), "voltage") == "broken"
    assert state(judge(line, cut(block, 0, 40), cut(block, 70, 450), mode="run"), "voltage") == "broken"
    assert state(judge(line, cut(block, 0, 40), cut(block, 220, 450), mode="run"), "voltage") == "unproven"


@still_broken("for a minute after a break, fairness is not judged")
def test_unfairness_that_lies_wholly_after_a_hole_is_a_breach():
    block = play(line := feeder(), ratio=steps((0, [0.5, 0.5, 0.5, 0.2])))
    verdict = state(judge(line, cut(block, 0, 40), cut(block, 70, 600), mode="run"), "fairness")
    assert verdict in ("broken", "unproven")
    assert_mended(verdict == "broken", verdict)


def test_an_answer_that_is_trusted_after_one_proves_nothing():
    """It cites a change that no request made. After a hole, that cannot be told from a repeat of a hidden one."""
    block, lines = play(LINE, commit=steps((2, (0, 1001, 0.5, True)))), halving(100)
    lines = [line | {"scale": 0.2} for line in lines]
    assert broken(judge(LINE, block, requests=lines, mode="run"), "durability") == {"acknowledged but not held"}
    assert state(judge(LINE, cut(block, 40, 120), requests=lines, mode="run"), "durability") == "unproven"
