from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import (
    EVERY_BUS,
    audit,
    broken,
    doctored,
    feeder,
    first_breach,
    judge,
    load,
    play,
    state,
    steps,
)
from rigs.grids.tiny_grids import event, tiny
from scipy.optimize import OptimizeResult

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import exit_code
from fairvolt.audit.results.table import lines
from fairvolt.audit.stream.stretch import cut
from fairvolt.scenario.model import RadioSettings


def verdicts(summary):
    return {(verdict["verdict"], verdict["right"]) for verdict in summary["verdicts"]}


def test_a_calm_run_does_not_exercise_the_promise():
    assert state(audit(feeder(duration_s=5)), "voltage") == "not exercised"


def test_holding_the_band_exercises_it_without_any_spell():
    summary = audit(feeder(load(3, 2.4), duration_s=5), ratio=steps((0, 0.5)))
    assert (state(summary, "voltage"), summary["recovery_s"]) == ("kept", 0)


@pytest.mark.parametrize(("lasts_s", "verdict"), [(10, "kept"), (10.1, "broken")])
def test_the_deadline_is_ten_seconds_at_a_bus_with_no_device(lasts_s, verdict):
    summary = audit(feeder(load(2, 2.24), load(2 + lasts_s, 1), duration_s=16))
    assert (state(summary, "voltage"), summary["recovery_s"]) == (verdict, lasts_s)
    assert summary["out_of_band_bus_s"] == lasts_s
    if verdict == "broken":
        assert first_breach(summary, "voltage").items() >= {"t_s": 12, "buses": ["b5"], "out_of_reach": None}.items()


@pytest.mark.parametrize(("in_band_s", "verdict", "longest_s"), [(2, "kept", 6), (1.9, "broken", 13.9)])
def test_a_spell_ends_only_after_two_seconds_in_band(in_band_s, verdict, longest_s):
    line = feeder(load(1, 2.4), load(7, 1), load(7 + in_band_s, 2.4), load(13 + in_band_s, 1), duration_s=18)
    summary = audit(line)
    assert (state(summary, "voltage"), summary["recovery_s"]) == (verdict, longest_s)


def test_the_band_applies_only_where_it_is_watched():
    line = feeder(load(1, 2.24), duration_s=14)
    assert state(audit(line), "voltage") == "broken"
    assert audit(replace(line, buses=replace(line.buses, watched=np.arange(6) < 5)))["recovery_s"] == 0


def test_a_recorded_voltage_out_of_band_counts():
    line = feeder(duration_s=14)
    summary = judge(line, doctored(play(line), "v_pu", 1, 13, slice(None), 1.06))
    assert (state(summary, "voltage"), summary["recovery_s"]) == ("broken", 12)


def test_a_recorded_voltage_cannot_hide_a_spell():
    line = feeder(load(1, 2.4), duration_s=14)
    assert state(judge(line, doctored(play(line), "v_pu", 0, 14, slice(None), 1.0)), "voltage") == "broken"


SHORT = feeder(load(1, 4.5), duration_s=16)


def test_short_of_capacity_is_right_with_every_device_at_its_limit():
    summary = audit(SHORT, ratio=steps((3, 1.985)))
    assert (state(summary, "voltage"), verdicts(summary)) == ("excused", {("short of capacity", True)})
    assert summary["verdicts"][0]["buses"][0] == "b5"
    assert (summary["recovery_s"], summary["time_to_limit_s"]) == (15, pytest.approx(4.2, abs=0.3))
    assert summary["recovery_with_capacity_s"] < 10


@pytest.mark.parametrize(("ratio", "behind"), [([2, 2, 1.97, 2], "d2"), ([2, 0.97, 2, 2], "d1")])
def test_short_of_capacity_is_wrong_with_one_device_behind(ratio, behind):
    summary = audit(SHORT, ratio=steps((3, ratio)))
    assert broken(summary, "voltage") == {"not at limit"}
    assert first_breach(summary, "voltage")["devices"] == [behind]


def test_a_device_held_by_its_ramp_counts_only_while_it_moves_toward_the_limit():
    slow = feeder(load(1, 4.5), duration_s=16, battery={"ramp_kw_s": 0.2})
    assert state(audit(slow, ratio=steps((1, 2))), "voltage") == "excused"
    assert broken(audit(slow, ratio=steps((1, 2), (13, [0, 2, 2, 2]))), "voltage") == {"not at limit"}


def test_a_command_at_the_limit_counts_while_a_slow_inverter_follows():
    assert state(audit(feeder(load(1, 4.5), duration_s=16, lag_s=4), ratio=steps((1, 2))), "voltage") == "excused"


def test_a_shortage_ends_no_sooner_than_outputs_follow_the_limit_that_was_commanded_in_it():
    def slow(*events):
        return audit(feeder(*events, duration_s=30, lag_s=8), ratio=steps((9, 2)))

    assert verdicts(slow(load(1, 4.5), load(13, 3.2))) == {("short of capacity", True)}
    assert broken(slow(load(1, 3.2)), "voltage") == {"late"}


def test_a_battery_held_by_its_floor_counts_as_at_its_limit():
    ratio = steps((1, [1, 2, 1, 2]))
    assert (
        state(audit(feeder(load(1, 4.5), duration_s=16, battery={"soc": 0.1005}), ratio=ratio), "voltage") == "excused"
    )
    assert state(audit(feeder(load(1, 4.5), duration_s=16, battery={"soc": 0.11}), ratio=ratio), "voltage") == "broken"


def test_a_restarted_controller_has_three_seconds_and_its_ramp():
    line = feeder(load(1, 4.5), event(12, "crash", devices=[0], down_s=4.0), duration_s=30)
    script = {"down": steps((12, [1, 0, 0, 0]), (16, 0)), "epoch": steps((16, [1, 0, 0, 0]))}
    assert state(audit(line, ratio=steps((1, 2), (16, [0, 2, 2, 2]), (19, 2)), **script), "voltage") == "excused"
    assert broken(audit(line, ratio=steps((1, 2), (16, [0, 2, 2, 2])), **script), "voltage") == {"not at limit"}


def test_capacity_that_a_heal_brings_is_due_once_the_news_has_crossed_and_the_excuse_has_ended():
    line = feeder(event(0, "partition", devices=[3]), load(1, 2.7), event(15, "heal"), duration_s=30)
    alone = (1, [0, 0, 0, 2])
    assert verdicts(audit(line, ratio=steps(alone, (19, 2)))) == {("short of capacity", True)}
    assert first_breach(audit(line, ratio=steps(alone)), "voltage")["t_s"] == pytest.approx(19.7, abs=0.6)
    assert first_breach(audit(line, ratio=steps(alone, (17, 0))), "voltage")["t_s"] == pytest.approx(17.1)


def test_a_shock_that_throws_a_bus_across_the_band_starts_a_new_deadline():
    line = feeder(load(1, 4.5), load(15, -0.5), duration_s=30)
    assert state(audit(line, ratio=steps((1, 2), (17, 0))), "voltage") == "excused"
    assert first_breach(audit(line, ratio=steps((1, 2))), "voltage")["t_s"] == 25


def fork(*events, load_kw=55, duration_s=20):
    """One branch is low and one high, by 0.055 pu. Each has a battery that moves it by about 0.011 for a ratio of 1."""
    devices, loads = [{"bus": 1}, {"bus": 2}], [0, load_kw, -load_kw]
    return tiny([-1, 0, 0], devices, events=events, links=[(0, 1)], duration_s=duration_s, load_kw=loads)


@pytest.mark.parametrize(("ratio", "verdict"), [(2, "excused"), (1.4, "excused"), (1.2, "broken"), (0, "broken")])
def test_a_conflict_that_no_dispatch_fixes_is_right_only_near_the_best_dispatch(ratio, verdict):
    summary = audit(fork(load_kw=80), ratio=steps((0, [ratio, -ratio])))
    assert (state(summary, "voltage"), verdicts(summary)) == (verdict, {("conflict", verdict == "excused")})


def test_a_linear_program_that_fails_proves_nothing(monkeypatch):
    monkeypatch.setattr("scipy.optimize.linprog", lambda *_, **__: OptimizeResult(success=False, x=None))
    summary = audit(fork(load_kw=80), ratio=steps((0, [2, -2])))
    assert (state(summary, "voltage"), exit_code(summary)) == ("unproven", 2)
    assert "cannot decide the voltage promise" in "".join(lines(summary))


def test_a_conflict_that_an_unequal_dispatch_fixes_needs_the_buses_back():
    assert state(audit(fork(), ratio=steps((14, [1, -1]))), "voltage") == "excused"
    summary = audit(fork())
    assert (broken(summary, "voltage"), verdicts(summary)) == ({"conflict"}, {("conflict", False)})


def test_such_a_conflict_is_a_breach_after_two_minutes_however_long_the_run_goes_on():
    world = fork(duration_s=300)
    auditor, block = Auditor(world), play(world)

    def breaches_after(from_s, until_s):
        auditor.feed(cut(block, 10 * from_s, 10 * until_s))
        return dict(auditor.findings().promises["voltage"].counts)

    assert (breaches_after(0, 125), breaches_after(125, 135)) == ({}, {"conflict": 1})


def test_buses_that_the_weather_brings_back_late_do_not_make_a_conflict_right():
    assert broken(audit(fork(load(35, 0.5, buses=[1, 2]), duration_s=40)), "voltage") == {"conflict"}
    assert state(audit(fork(duration_s=40), ratio=steps((35, [1, -1]))), "voltage") == "excused"


def test_a_conflict_excuses_fairness_only_while_it_stands():
    unequal = steps((0, [1, -1]))
    summary = audit(fork(duration_s=35), ratio=unequal)
    assert state(summary, "fairness") == "excused"
    assert summary["excused"]["conflict_group_ticks"] > 40
    assert broken(audit(fork(load_kw=45, duration_s=35), ratio=unequal), "fairness") == {"unfair"}


def test_a_lone_witness_far_from_its_neighbors_must_be_at_its_limit():
    def run(ratio):
        devices = [{"bus": 1, "kva": 100, "kw": 100}, {"bus": 1}, {"bus": 2, "kva": 1, "kw": 1}]
        columns = {"r_ohm": [0, 1, 5], "x_ohm": [0, 1, 0], "load_kw": [0, 0, 1]}
        events, links = [load(1, 10.5, buses=[2])], [(0, 1), (1, 2), (0, 2)]
        return audit(tiny([-1, 0, 1], devices, events=events, links=links, duration_s=14, **columns), ratio=ratio)

    summary = run(steps((1, [0, 0, 2])))
    assert (state(summary, "voltage"), verdicts(summary)) == ("excused", {("uncorroborated", True)})
    assert broken(run(steps()), "voltage") == {"uncorroborated"}


def out_of_reach(summary):
    voltage = summary["promises"]["voltage"]
    assert (voltage["kept"], voltage["out_of_reach"]) == (False, True)
    return set(voltage["out_of_reach_counts"])


def test_a_deadline_shorter_than_the_crossing_time_is_missed_and_marked():
    line = replace(SHORT, radio=RadioSettings(loss=0, delay_ms=(6000, 6000)))
    summary = audit(line, ratio=steps((1, [0, 2, 2, 2]), (12.5, 2)))
    assert first_breach(summary, "voltage")["out_of_reach"] is None
    line = replace(line, events=(load(1, 16, buses=[3]),), radio=RadioSettings(loss=0, delay_ms=(12000, 12000)))
    summary = audit(line, ratio=steps((1, [0, 2, 2, 2]), (12.5, 2)))
    assert out_of_reach(summary) == {"crossing"}
    assert first_breach(summary, "voltage")["crossing_s"] == 36


def test_a_deadline_that_slow_inverters_cannot_meet_is_missed_and_marked():
    line = feeder(load(1, 2.8), duration_s=30, lag_s=12)
    assert out_of_reach(audit(line, ratio=steps((1, 2)))) == {"inverters"}
    assert not audit(line, ratio=steps((8, 2)))["promises"]["voltage"]["out_of_reach"]


def test_a_load_that_no_sensor_can_see_is_missed_and_marked():
    line = feeder(load(1, 2, buses=[5]), duration_s=14, r_ohm=[0.3] * 5 + [3])
    assert out_of_reach(audit(line)) == {"unseen"}


def test_controllers_that_never_run_do_not_keep_the_promise():
    line = feeder(event(1, "source", buses=EVERY_BUS, to=0.94), duration_s=14)
    voltage = audit(line, down=steps((0, 1)))["promises"]["voltage"]
    assert (voltage["kept"], voltage["out_of_reach"]) == (False, False)


def test_a_lapse_into_silence_excuses_a_device_whose_own_bus_is_in_band():
    def lapse(row, silent_from_s):
        alone = np.arange(4) == row
        ratio = steps((1, 2), (13, 2 - alone / 2), (14, 2))
        return audit(SHORT, ratio=ratio, silent=steps((silent_from_s, alone), (14, 0)))

    assert state(lapse(0, 11), "voltage") == "excused"
    assert broken(lapse(2, 11), "voltage") == {"not at limit"}
    assert broken(lapse(0, 0), "voltage") == {"not at limit"}


def test_of_many_short_islands_the_worst_are_listed_and_all_are_counted():
    devices = [{"bus": bus} for bus in range(1, 31)]
    star = tiny([-1] + [0] * 30, devices, duration_s=11, load_kw=np.arange(100, 131))
    summary = audit(star, ratio=steps((0, 2)))
    assert summary["verdict_group_ticks"] == {"short of capacity": 300}
    assert {verdict["buses"][0] for verdict in summary["verdicts"]} == {f"b{bus}" for bus in range(21, 31)}
    assert first_breach(audit(star, ratio=steps((0, [1.9] + [2] * 29))), "voltage")["devices"] == ["d0"]


def test_a_breach_counts_the_buses_and_devices_that_it_does_not_list():
    devices, links = [{"bus": bus} for bus in range(1, 21)], [(row, row + 1) for row in range(19)]
    breach = first_breach(audit(tiny([-1] + [0] * 20, devices, links=links, duration_s=11, load_kw=100)), "voltage")
    assert [len(breach["buses"]), breach["bus_count"], len(breach["devices"]), breach["device_count"]] == [8, 20, 8, 20]


def test_a_device_whose_rating_is_cut_has_the_time_to_reach_its_new_limit():
    line = feeder(load(1, 4.5), event(12, "capacity", devices=[1], scale=0.5), duration_s=22)
    cut, commit = (12, [2, 0.4, 2, 2]), steps((14, (1, 1001, 0.5, True)))
    assert state(audit(line, ratio=steps((1, 2), cut, (15, 2)), commit=commit), "voltage") == "excused"
    assert broken(audit(line, ratio=steps((1, 2), cut), commit=commit), "voltage") == {"not at limit"}


def test_a_sudden_sun_finds_solar_that_curtailed_everything_at_its_limit():
    sun = [event(at_s, "solar", devices=range(4), to=to) for at_s, to in ((0, 0.4), (15, 1.0))]
    line = feeder(load(0, -8), *sun, duration_s=20)
    assert state(audit(line, ratio=steps((0, -2))), "voltage") == "excused"
    assert broken(audit(line, ratio=steps((0, -2), (15, -1.4))), "voltage") == {"not at limit"}


def test_a_device_that_cannot_move_the_low_bus_need_not_give_up_the_high_one():
    def run(ratio):
        return audit(fork(event(0, "pause", devices=[0], down_s=99.0), load_kw=80), ratio=steps((0, [0, ratio])))

    assert verdicts(run(-2)) == {("conflict", True)}
    assert state(run(2), "voltage") == "broken"
