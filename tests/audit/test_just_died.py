"""A controller that has died counts as running for half a second. It cannot answer for a bus meanwhile."""

import pytest
from rigs.audits.runs import audit, broken, doctored, feeder, judge, load, play, steps
from rigs.grids.tiny_grids import event, tiny


def restarts(t_s):
    return int(min(t_s, 24) // 2)


def lone_battery(*events):
    return tiny([-1, 0], [{"bus": 1, "kva": 1, "kw": 1}], events=events, duration_s=30, load_kw=[0, 70])


@pytest.mark.parametrize(("dies", "breaches"), [(1, set()), (0, {"not at limit"})])
def test_amid_restarts_a_group_that_has_just_died_is_not_blamed(dies, breaches):
    """One device is on its way to a retirement when the host of the whole group is killed."""
    line = feeder(load(1, 4.5), event(25, "retire", devices=[3]), duration_s=26)
    ratio = steps((0, 2), (25.1, [2, 2, 2, 0]), (25.7, [2, 2, 1.5, 0]))
    assert broken(audit(line, ratio=ratio, epoch=restarts, down=steps((25.6, dies))), "voltage") == breaches


@pytest.mark.parametrize(("asked", "breaches"), [(True, set()), (False, {"not at limit"})])
def test_amid_restarts_a_group_of_one_keeps_the_excuse_of_its_request(asked, breaches):
    line = lone_battery(*[event(25, "capacity", devices=[0], scale=0.5)] * asked)
    ratio = steps((0, 2), (25.1, 0.5), (27, 2))
    assert broken(audit(line, ratio=ratio, epoch=restarts), "voltage") == breaches


@pytest.mark.parametrize(("dies", "breaches"), [(1, set()), (0, {"not at limit"})])
def test_nor_is_one_that_dies_on_its_way_to_the_limit(dies, breaches):
    line = feeder(load(1, 4.5), duration_s=14, ramp_kw_s=0.3)
    ratio = steps((0, 2), (12, [2, 2, 0.5, 2]))
    assert broken(audit(line, ratio=ratio, down=steps((12, [0, 0, dies, 0]))), "voltage") == breaches


@pytest.mark.parametrize(
    ("soc", "lapse_s", "breaches"), [(0.206, 2.5, set()), (0.206, 5, {"not at limit"}), (0.8, 2.5, {"not at limit"})]
)
def test_a_battery_that_is_running_out_may_let_its_command_expire_after_a_quick_restart(soc, lapse_s, breaches):
    line = feeder(load(1, 4.5), duration_s=20, battery={"soc": soc, "soc_min": 0.2, "kwh": 10})
    script = {"down": steps((13, [1, 0, 0, 0]), (13 + lapse_s, 0)), "epoch": steps((13 + lapse_s, [1, 0, 0, 0]))}
    block = doctored(play(line, ratio=steps((0, 2)), **script), "running", 13, 20, 0, True)
    assert broken(judge(line, block), "voltage") == breaches


@pytest.mark.parametrize(("again_s", "breaches"), [(2, set()), (8, {"not at limit"})])
def test_to_come_back_from_restarts_uses_up_no_excuse_of_a_request(again_s, breaches):
    line = feeder(load(1, 4.5), event(12, "capacity", devices=[3], scale=0.5), duration_s=42)
    behind, starts = [2, 2, 2, 0.5], [[0, 0, 0, count] for count in range(3)]
    ratio = steps((0, 2), (13, behind), (15.5, 2), (21, behind), (23.5, 2), (32, behind), (32 + again_s, 2))
    epoch = steps((0, starts[0]), (13, starts[1]), (21, starts[2]))
    assert broken(audit(line, ratio=ratio, epoch=epoch), "voltage") == breaches


def test_a_fleet_that_keeps_restarting_and_seldom_commands_is_blamed():
    def down(t_s):
        return round(t_s * 10) % 5 > 0

    assert broken(audit(feeder(load(1, 2.4), duration_s=30), epoch=restarts, down=down), "voltage") == {"late"}


def test_requests_and_restarts_without_end_do_not_excuse_idling_for_ever():
    requests = [event(at_s, "capacity", devices=range(4), scale=1.0) for at_s in range(2, 45, 2)]
    line = feeder(load(1, 2.4), *requests, duration_s=45)
    assert broken(audit(line, epoch=lambda t_s: int(t_s // 2)), "voltage") == {"late"}
