"""Whatever excuses a device does so for 3 s, its lag and the ramp that it uses, and no longer."""

import pytest
from rigs.audits.runs import EVERY_DEVICE, audit, broken, feeder, first_breach, load, state, steps
from rigs.grids.tiny_grids import event, tiny

from fairvolt.audit.results.table import lines

FIRST_BEHIND = [0.3, 0.5, 0.5, 0.5]


@pytest.mark.parametrize("kind", ["capacity", "retire"])
def test_a_request_that_is_never_answered(kind):
    asked = [event(at_s, kind, devices=EVERY_DEVICE, scale=0.99) for at_s in range(2, 40, 5)]
    assert first_breach(audit(feeder(load(1, 2.4), *asked, duration_s=14)), "voltage")["t_s"] == 11
    summary = audit(feeder(*asked, duration_s=40), ratio=steps((0, FIRST_BEHIND)))
    assert first_breach(summary, "fairness")["t_s"] == 30.2


def test_a_request_that_arrives_late_still_has_its_excuse():
    line = feeder(event(5, "capacity", devices=[0], scale=0.5), duration_s=45)
    assert first_breach(audit(line, ratio=steps((0, 0.5), (35, FIRST_BEHIND))), "fairness")["t_s"] == pytest.approx(
        35 + 4, abs=0.5
    )


@pytest.mark.parametrize(("down_s", "due_s"), [(0.2, 30.2), (3, 77.9)])
def test_a_device_that_keeps_restarting_does_not_keep_fairness_from_being_due(down_s, due_s):
    times_s = range(20, 100, 25)
    line = feeder(*(event(at_s, "crash", devices=[3], down_s=down_s) for at_s in times_s), duration_s=100)
    script = {
        "down": lambda t_s: [0, 0, 0, any(at_s <= t_s < at_s + down_s for at_s in times_s)],
        "epoch": lambda t_s: [0, 0, 0, sum(at_s <= t_s for at_s in times_s)],
    }
    summary = audit(line, ratio=steps((0, FIRST_BEHIND)), **script)
    assert first_breach(summary, "fairness")["t_s"] == pytest.approx(due_s, abs=0.4)
    assert state(audit(line, ratio=steps((0, 0.5)), **script), "fairness") == "kept"


def test_a_fleet_that_keeps_restarting_still_answers_for_its_buses():
    summary = audit(feeder(load(1, 2.4), duration_s=30), epoch=lambda t_s: int(t_s // 4))
    assert broken(summary, "voltage") == {"late"}


@pytest.mark.parametrize(("duration_s", "word"), [(20, "settling"), (31, "never")])
def test_a_zone_that_stays_unfair_is_settling_until_fairness_is_due(duration_s, word):
    summary = audit(feeder(duration_s=duration_s), ratio=steps((0, FIRST_BEHIND)))
    assert (summary["never_fair"], summary["settling"]) == (["z0"], ["z0"] * (word == "settling"))
    assert f"time to fair: {word}" in "".join(lines(summary))
    assert audit(feeder(duration_s=20), ratio=steps((0, FIRST_BEHIND), (9, 0.5)))["never_fair"] == []


def test_a_request_does_not_excuse_the_wrong_limit_for_ever():
    line = feeder(load(1, 4.5), event(2, "capacity", devices=[0], scale=0.99), duration_s=14)
    assert first_breach(audit(line, ratio=steps((0, [-2, 2, 2, 2]))), "voltage")["t_s"] == 11


@pytest.mark.parametrize(("down_s", "verdict"), [(0.45, "kept"), (0, "broken")])
def test_the_excuse_of_a_quick_restart_begins_when_its_commands_stop(down_s, verdict):
    line = feeder(event(32, "crash", devices=[0], down_s=0.4), duration_s=34, lag_s=0)
    script = {"down": steps((32, [down_s, 0, 0, 0]), (32.4, 0)), "epoch": steps((32.4, [1, 0, 0, 0]))}
    summary = audit(line, ratio=steps((0, 0.5), (32.2, [0.5, 0.55, 0.55, 0.55]), (32.5, 0.55)), **script)
    assert state(summary, "fairness") == verdict


@pytest.mark.parametrize(("asked", "breaches"), [(True, set()), (False, {"not at limit"})])
def test_a_fleet_that_keeps_restarting_does_not_cost_one_device_the_excuse_of_its_request(asked, breaches):
    request = [event(25, "capacity", devices=[0], scale=0.5)] * asked
    ratio = steps((0, 2), (25.5, [0.5, 2, 2, 2]), (27.5, 2))
    summary = audit(feeder(load(1, 4.5), *request, duration_s=32), ratio=ratio, epoch=lambda t_s: int(t_s // 4))
    assert broken(summary, "voltage") == breaches


@pytest.mark.parametrize(("late_s", "breaches"), [(1.1, set()), (1.2, {"not at limit"})])
def test_a_fleet_that_keeps_restarting_is_not_judged_by_a_device_in_its_first_second(late_s, breaches):
    ratio = steps((0, 2), (24, [2, 2, 1.9, 2]), (24 + late_s, 2))
    epoch = steps(*((2 * starts, [starts] * 4) for starts in range(12)), (24, [11, 11, 12, 11]), (25.5, [12] * 4))
    summary = audit(feeder(load(1, 4.5), duration_s=27), ratio=ratio, epoch=epoch)
    assert broken(summary, "voltage") == breaches


@pytest.mark.parametrize(("late_s", "breaches"), [(0.1, set()), (1.5, {"not at limit"})])
def test_a_fleet_that_keeps_restarting_is_not_judged_by_a_device_that_has_just_been_enrolled(late_s, breaches):
    line = feeder(load(1, 4.5), event(24, "enroll", devices=[3]), duration_s=28)
    ratio, commit = steps((0, [2, 2, 2, 0]), (25 + late_s, 2)), steps((25, (3, 2, 1.0, True)))
    summary = audit(line, ratio=ratio, commit=commit, epoch=lambda t_s: [int(t_s // 2)] * 3 + [0])
    assert broken(summary, "voltage") == breaches


@pytest.mark.parametrize(("late_s", "breaches"), [(2.9, set()), (3.3, {"not at limit"})])
def test_amid_restarts_a_device_whose_own_bus_is_in_band_has_three_seconds_to_hear(late_s, breaches):
    def epoch(t_s):
        return [int(min(t_s, 24) // 2)] + [int(t_s // 2)] * 3

    ratio = steps((0, 2), (24, [1.9, 2, 2, 2]), (24 + late_s, 2))
    assert broken(audit(feeder(load(1, 4.5), duration_s=29), ratio=ratio, epoch=epoch), "voltage") == breaches


def test_a_device_that_has_just_started_is_not_blamed_for_being_the_only_one():
    line = tiny([-1, 0], [{"bus": 1, "kva": 1, "kw": 1}], duration_s=30, load_kw=[0, 70])
    ratio = steps((0, 2), (24, 0.5), (24.7, 2))
    assert not broken(audit(line, ratio=ratio, epoch=lambda t_s: int(t_s // 2)), "voltage")


@pytest.mark.parametrize(("level", "every_s"), [(2.2, 2), (2.4, 0.9)], ids=["no device sees it", "all see it"])
def test_restarts_that_leave_no_time_to_hear_do_not_excuse_idling_for_ever(level, every_s):
    line = feeder(load(1, level), duration_s=45)
    assert broken(audit(line, epoch=lambda t_s: int(t_s // every_s)), "voltage") == {"late"}
