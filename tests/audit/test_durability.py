from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import audit, broken, doctored, feeder, judge, play, state, steps
from rigs.grids.tiny_grids import event

from fairvolt.audit.auditor import Auditor
from fairvolt.errors import InputError

LINE = feeder(duration_s=12)
CRASH = feeder(event(3, "crash", devices=[0], down_s=4.0), duration_s=12)
DOWN = steps((3, [1, 0, 0, 0]), (7, 0))
HALVED = (5, (0, 1001, 0.5, True))


def halving(tick=60, **changes):
    line = {"format": 1, "id": "a", "device": "d0", "kind": "capacity", "scale": 0.5}
    answer = {"status": "acknowledged", "tick": tick, "version": 1001, "new_scale": 0.5, "enrolled": True}
    return [line | {"t_s": 2, "status": "sent"} | changes, line | {"t_s": tick / 10 + 0.1} | answer | changes]


def test_it_is_not_exercised_without_a_restart_or_a_request():
    assert state(audit(LINE, ratio=steps((0, 1))), "durability") == "not exercised"


def test_a_restart_needs_a_higher_epoch():
    summary = audit(CRASH, down=DOWN, epoch=steps((7, [1, 0, 0, 0])))
    assert (state(summary, "durability"), summary["restarts"]) == ("kept", 1)
    assert broken(audit(CRASH, down=DOWN), "durability") == {"epoch reused"}


def test_a_frozen_twin_that_commands_again():
    block = play(CRASH, down=DOWN, epoch=steps((7, [1, 0, 0, 0])))
    assert broken(judge(CRASH, doctored(block, "epoch", 10, 10.1, 0, 1)), "durability") == {"epoch fell"}


@pytest.mark.parametrize(("estimate", "rules"), [(0.5009, set()), (0.5011, {"charge estimate"})])
def test_the_charge_estimate_is_within_a_thousandth(estimate, rules):
    assert broken(judge(LINE, doctored(play(LINE), "soc_estimate", 8, 9, 2, estimate)), "durability") == rules


def test_a_battery_is_not_driven_without_an_estimate():
    block = doctored(play(LINE, ratio=steps((5, 1))), "soc_estimate", 0, 12, 2, np.nan)
    assert broken(judge(LINE, block), "durability") == {"no charge estimate"}


@pytest.mark.parametrize(("share", "rules"), [(4.4, set()), (8.8, {"total stays wrong"}), (0, {"total stays wrong"})])
def test_no_device_is_counted_twice_or_left_out_of_a_total(share, rules):
    total = steps((0, [1, 1, 1, 1]), (25, [share, 2.2, 6.6, 4.4]))
    assert broken(audit(feeder(duration_s=58), total=total), "durability") == rules


@pytest.mark.parametrize(("until_s", "rules"), [(38, set()), (42, {"total stays wrong"})])
def test_a_total_has_thirty_seconds_to_come_within_one_percent(until_s, rules):
    total = steps((0, [4.4, 4.4, 4.4, 4.65]), (until_s, [4.4, 4.4, 4.4, 4.5]))
    assert broken(audit(feeder(duration_s=55), total=total), "durability") == rules


def test_an_acknowledged_change_that_holds():
    summary = audit(LINE, halving(), commit=steps(HALVED))
    assert (state(summary, "durability"), summary["requests"]["acknowledged"]) == ("kept", 1)


@pytest.mark.parametrize(
    ("commits", "rule"),
    [
        ([], "acknowledged but not held"),
        ([(7, HALVED[1])], "acknowledged but not held"),
        ([(5, (0, 1001, 0.6, True))], "acknowledged but not held"),
        ([HALVED, (9, (0, 2001, 0.25, True))], "applied twice"),
        ([HALVED, (9, (0, 2001, 1, True))], "change undone"),
    ],
)
def test_an_acknowledged_change_that_does_not_hold(commits, rule):
    assert rule in broken(audit(LINE, halving(), commit=steps(*commits)), "durability")


def test_a_change_that_an_inverter_forgets():
    block = doctored(play(LINE, commit=steps(HALVED)), "scale", 9, 12, 0, 1.0)
    assert broken(judge(LINE, block, requests=halving(), mode="run"), "durability") == {"change undone"}


def test_a_request_that_was_never_answered_may_take_effect_once():
    sent = halving()[:1]
    assert (
        broken(audit(LINE, sent), "durability")
        == broken(audit(LINE, sent, commit=steps(HALVED)), "durability")
        == set()
    )
    assert broken(audit(LINE, sent, commit=steps(HALVED, (9, (0, 1002, 0.25, True)))), "durability") == {
        "applied twice"
    }


def test_a_refused_request_changes_nothing():
    assert broken(audit(LINE, halving(status="refused"), commit=steps(HALVED)), "durability") == {"change undone"}


def test_the_version_of_a_stored_refusal_is_not_taken_for_a_later_enrollment():
    def asked(kind, tick, version):
        fields = {"id": kind, "kind": kind, "scale": None, "new_scale": 1, "enrolled": kind == "enroll"}
        return [line | fields | {"version": version} for line in halving(tick)]

    requests = [*halving(status="refused"), *asked("retire", 80, 1002), *asked("enroll", 100, 1003)]
    commits = steps((5, (0, 1001, 1, True)), (7, (0, 1002, 1, False)), (9, (0, 1003, 1, True)))
    assert state(audit(LINE, requests, commit=commits), "durability") == "kept"


def test_a_live_run_counts_changes_that_nobody_logged():
    summary = judge(LINE, play(LINE, commit=steps(HALVED)), mode="run")
    assert (broken(summary, "durability"), summary["requests"]["unlogged_changes"]) == (set(), 1)


def test_a_retired_device_stays_retired():
    retire = [line | {"kind": "retire", "scale": None, "new_scale": 1, "enrolled": False} for line in halving()]
    gone = (5, (0, 1001, 1, False))
    assert state(audit(LINE, retire, commit=steps(gone)), "durability") == "kept"
    assert broken(audit(LINE, retire, commit=steps(gone, (9, (0, 2001, 1, True)))), "durability") == {"change undone"}
    assert "acts while not enrolled" in broken(
        audit(LINE, retire, commit=steps(gone), ratio=steps((8, 1))), "durability"
    )


@pytest.mark.parametrize(("tick", "rules"), [(52, {"cut acknowledged early"}), (90, set())])
def test_a_cut_is_acknowledged_only_once_the_actual_output_is_inside(tick, rules):
    script = {"ratio": steps((0, 1), (4.5, 0.45)), "commit": steps(HALVED)}
    assert broken(audit(feeder(duration_s=12, lag_s=1), halving(tick), **script), "safety") == rules


@pytest.mark.parametrize("changes", [{"format": 2}, {"t_s": "soon"}, {"tick": None}])
def test_a_damaged_request_is_bad_input(changes):
    with pytest.raises(InputError, match=r"requests\.jsonl, line"):
        audit(feeder(duration_s=1), [line | changes for line in halving()])


def test_every_controller_of_a_killed_host_needs_a_higher_epoch():
    line = feeder(event(3, "kill", devices=range(4), hosts=[1], down_s=4.0), duration_s=12)
    for restarted, rules in (([1, 0, 1, 0], set()), ([1, 0, 0, 0], {"epoch reused"})):
        auditor = Auditor(line, hosts=np.array([1, 0, 1, 2]))
        auditor.feed(play(line, down=steps((3, [1, 0, 1, 0]), (7, 0)), epoch=steps((7, restarted))))
        assert set(auditor.findings().promises["durability"].counts) == rules


@pytest.mark.parametrize(("restarts", "rules"), [(1, set()), (0, {"epoch reused"})])
@pytest.mark.parametrize(
    ("lag_s", "down", "back_s"),
    [
        pytest.param(3, [(2, 6), (7, 8.5)], 6, id="a host that is back stalls, behind a grid process that lags"),
        pytest.param(4.5, [(0.5, 4.5)], 4.5, id="the lag is longer than the kill"),
        pytest.param(0, [(5, 6.5), (7, 9)], 9, id="a host stalls before a kill that is late"),
    ],
)
def test_a_kill_keeps_the_time_of_the_wall_clock(lag_s, down, back_s, restarts, rules):
    line = feeder(event(5, "kill", devices=range(4), hosts=[1], down_s=4.0), duration_s=12)
    spells = steps(*(step for from_s, to_s in down for step in ((from_s, [1, 0, 0, 0]), (to_s, 0))))
    block = play(line, down=spells, epoch=steps((back_s, [restarts, 0, 0, 0])))
    auditor = Auditor(line, hosts=np.array([1, 0, 0, 2]))
    auditor.feed(replace(block, lag_s=np.full(120, lag_s, np.float32)))
    assert set(auditor.findings().promises["durability"].counts) == rules


@pytest.mark.parametrize(
    ("lost", "also", "rules"),
    [([0], [], {"record lost"}), ([0, 1, 2], [], set()), ([0], [event(6, "partition", devices=[0])], set())],
)
def test_a_controller_that_lost_one_disk_must_come_back_if_it_can_reach_its_copies(lost, also, rules):
    line = feeder(event(7, "crash", devices=lost, down_s=1.0, disk="lost"), *also, duration_s=40)
    script = {"commit": steps(HALVED), "down": steps((7, [1, 0, 0, 0])), "epoch": steps((7, [0, 1, 1, 0]))}
    summary = judge(line, doctored(play(line, **script), "running", 8, 40, 0, True), requests=halving())
    assert broken(summary, "durability") == rules
    assert summary["absent_device_s"] >= 33


@pytest.mark.parametrize(
    ("at_s", "restarts", "rules"), [(6.5, 0, {"applied twice"}), (9, 1, {"applied twice"}), (9, 0, set())]
)
def test_a_live_run_tells_a_repeat_from_a_second_client(at_s, restarts, rules):
    block = play(LINE, commit=steps(HALVED, (at_s, (0, 2001, 0.25, True))), epoch=steps((8, restarts)))
    assert broken(judge(LINE, block, requests=halving(), mode="run"), "durability") == rules


def test_an_exact_estimate_of_a_tiny_battery_is_not_wrong_for_being_a_tick_old():
    line = feeder(duration_s=3, battery={"kwh": 0.02})
    block = play(line, ratio=steps((0, 2)))
    assert abs(np.diff(block.soc[:, 0])).max() > 0.002
    assert broken(judge(line, block), "durability") == set()
    two_ticks_old = replace(block, soc_estimate=np.vstack([block.soc[:2], block.soc[:-2]]))
    assert broken(judge(line, two_ticks_old), "durability") == {"charge estimate"}
