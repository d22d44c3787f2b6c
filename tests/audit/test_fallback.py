import math

import numpy as np
import pytest
from rigs.audits.runs import (
    EVERY_DEVICE,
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
from rigs.grids.tiny_grids import event

SILENCE = event(5, "silence", devices=EVERY_DEVICE)
SILENT = steps((5, 1))


def sagging(*events, **options):
    return feeder(load(0, 2), SILENCE, *events, **options)


def test_it_is_not_exercised_while_everyone_hears():
    assert state(audit(feeder(duration_s=8), ratio=steps((0, -1))), "fallback") == "not exercised"


@pytest.mark.parametrize(("turns_at_s", "verdict"), [(6.9, "kept"), (7.3, "broken")])
def test_it_stops_pushing_away_two_seconds_into_the_silence(turns_at_s, verdict):
    summary = audit(sagging(duration_s=12), ratio=steps((0, -1), (turns_at_s, 0.2)), silent=SILENT)
    assert state(summary, "fallback") == verdict


@pytest.mark.parametrize(("then", "rules"), [(0, set()), (-0.3, {"pushes away"})])
def test_a_restart_may_take_up_a_lagging_output_but_not_keep_it(then, rules):
    line = sagging(event(8, "crash", devices=EVERY_DEVICE, down_s=0.1, disk="kept"), duration_s=14, lag_s=3)
    block = play(line, ratio=steps((0, -1), (6.5, 0), (8.1, then)), silent=SILENT, epoch=steps((8, 1)), resumes=True)
    assert not block.cmd_kvar[79].any() and (block.cmd_kvar[80:86].min(axis=0) < -1).all()
    assert broken(judge(line, block), "fallback") == rules
    first = block.cmd_kvar[80:, 0].nonzero()[0][0] + 80
    past_the_output = doctored(block, "cmd_kvar", first / 10, (first + 1) / 10, 0, block.q_kvar[first - 1, 0] - 0.1)
    assert broken(judge(line, past_the_output), "fallback") == {"pushes away"}


def test_a_small_push_away_later_on():
    summary = audit(sagging(duration_s=12), ratio=steps((10, [0, 0, -0.01, 0])), silent=SILENT)
    assert first_breach(summary, "fallback").items() >= {"rule": "pushes away", "devices": ["d2"], "t_s": 10.1}.items()


def test_an_output_that_pushes_away_against_its_command():
    line = sagging(duration_s=12)
    block = doctored(play(line, silent=SILENT), "q_kvar", 10, 12, 1, -1.0)
    assert broken(judge(line, block), "fallback") == {"pushes away"}


def test_a_faulty_sensor_is_judged_by_what_it_read():
    line = sagging(event(0, "sensor", devices=[3], fault="stuck", pu=1.06, down_s=99.0), duration_s=12)
    assert state(audit(line, ratio=steps((0, [0, 0, 0, -1])), silent=SILENT), "fallback") == "kept"
    assert state(audit(line, ratio=steps((0, [0, 0, 0, 0.2])), silent=SILENT), "fallback") == "broken"


@pytest.mark.parametrize(("peak_to_peak", "rules"), [(0.045, set()), (0.055, {"oscillates"})])
def test_oscillation_in_steady_weather(peak_to_peak, rules):
    def ratio(t_s):
        return 0.2 + peak_to_peak / 2 * math.sin(t_s)

    assert broken(audit(sagging(duration_s=40), ratio=ratio, silent=SILENT), "fallback") == rules


def test_it_has_twenty_seconds_to_settle():
    line = sagging(duration_s=40)
    assert state(audit(line, ratio=steps((0, 0.1), (25, 0.2)), silent=SILENT), "fallback") == "kept"
    assert state(audit(line, ratio=steps((0, 0.1), (30, 0.2)), silent=SILENT), "fallback") == "broken"


def test_following_the_weather_is_no_oscillation():
    line = sagging(load(29, 2.2), load(35, 2), duration_s=40)
    assert state(audit(line, ratio=steps((0, 0.1), (29, 0.3), (35, 0.1)), silent=SILENT), "fallback") == "kept"


def test_a_curtailment_that_fades_off_the_table_is_no_swing():
    line = feeder(load(0, 0), SILENCE, duration_s=40)
    block = play(line, ratio=steps((0, -0.3)), silent=SILENT)
    fading = 8 - 0.01 * np.exp(-np.arange(200) / 20)
    assert broken(judge(line, doctored(block, "p_kw", 20, 40, 1, fading)), "fallback") == set()


def test_curtailment_that_a_sudden_cloud_hides_may_fade_with_the_lag():
    cloud = event(12, "solar", devices=EVERY_DEVICE, to=0.15)
    line = feeder(load(0, -2), SILENCE, cloud, load(12, 1), duration_s=22, lag_s=2)
    assert state(audit(line, ratio=steps((0, -2), (12, 0)), silent=SILENT), "fallback") == "kept"


@pytest.mark.parametrize(("turns_at_s", "verdict"), [(6.9, "kept"), (7.0, "broken")])
def test_the_answer_to_the_twentieth_silent_tick_already_turns(turns_at_s, verdict):
    line = sagging(duration_s=12)
    block = play(line, ratio=steps((0, -1), (turns_at_s, 0.2)), silent=SILENT)
    assert block.silent_ticks[70, 0] == 20  # the row of the answer to 6.9 s
    assert state(judge(line, block), "fallback") == verdict


def test_a_load_that_drifts_hides_no_swing():
    def run(ratio):
        return audit(sagging(load(1, 2.01, over_s=40), duration_s=40), ratio=ratio, silent=SILENT)

    assert broken(run(lambda t_s: 0.4 + 0.03 * math.sin(t_s)), "fallback") == {"oscillates"}
    assert state(run(lambda t_s: 0.4 + t_s / 1000), "fallback") == "kept"


def test_weather_is_steady_under_a_thousandth_a_minute():
    def run(pu_a_minute):
        line = sagging(load(0, 2), load(0.1, 2 + pu_a_minute / 0.03, over_s=60), duration_s=50)
        return audit(line, ratio=lambda t_s: 0.4 + 0.2 * math.sin(t_s), silent=SILENT)

    assert (state(run(0.0009), "fallback"), state(run(0.012), "fallback")) == ("broken", "kept")


def test_a_late_creep_one_way():
    summary = audit(sagging(duration_s=90), ratio=lambda t_s: 0.2 + max(t_s - 70, 0) / 100, silent=SILENT)
    assert first_breach(summary, "fallback")["t_s"] == pytest.approx(76, abs=1)


@pytest.mark.parametrize(("load_to", "others", "verdict"), [(2.4, 0, "kept"), (2.4, 0.5, "broken"), (2, 0, "broken")])
def test_a_device_may_take_over_what_those_that_hear_let_go_only_if_its_bus_needs_it(load_to, others, verdict):
    ratio = steps((0, [0.5, 0.5, 0.5, 0.2]), (35, [others, others, others, 0.6]))
    summary = audit(feeder(load(0, load_to), duration_s=40), ratio=ratio, silent=steps((5, [0, 0, 0, 1])))
    assert state(summary, "fallback") == verdict


def test_a_rule_that_has_no_radio_is_not_judged():
    line = sagging(duration_s=12)
    block = play(line, ratio=steps((0, -1)), silent=SILENT)
    assert state(judge(line, block), "fallback") == "broken"
    assert state(judge(line, block, radio=False), "fallback") == "not exercised"
    assert state(judge(line, doctored(block, "transmissions", 0, 12, slice(None), 0)), "fallback") == "broken"


def test_a_drift_of_twice_the_steady_pace_is_not_steady_in_its_first_half_minute():
    line = sagging(load(0.1, 2 + 0.002 / 0.03, over_s=60), duration_s=50)
    assert state(audit(line, ratio=lambda t_s: [0, 0, 0, 0.2 + t_s / 100], silent=SILENT), "fallback") == "kept"


@pytest.mark.parametrize(("moves_at_s", "rules"), [(31, set()), (40, {"oscillates"})])
def test_a_request_excuses_a_move_only_as_long_as_any_excuse_lasts(moves_at_s, rules):
    line = sagging(event(30, "capacity", devices=[0], scale=0.99), duration_s=45)
    ratio = steps((0, 0.2), (moves_at_s, [0.4, 0.2, 0.2, 0.2]))
    assert broken(audit(line, ratio=ratio, silent=SILENT), "fallback") == rules


@pytest.mark.parametrize(
    ("asked", "moves", "rules"),
    [
        (True, {50: 0.0}, set()),
        (False, {50: 0.0}, {"oscillates"}),
        (True, {40: 0.2, 55: 0.0}, {"oscillates"}),
        (True, {50: 0.0, 52: 0.4}, {"oscillates"}),
        (True, {50: 0.0, 50.5: 0.3}, {"oscillates"}),
        (True, {31: 0.2, 50: 0.0}, {"oscillates"}),
    ],
)
def test_an_open_request_may_reach_it_late_but_excuses_only_one_move(asked, moves, rules):
    line = sagging(*[event(30, "retire", devices=[0])] * asked, duration_s=60)
    ratio = steps((0, 0.4), *((at_s, [to, 0.4, 0.4, 0.4]) for at_s, to in moves.items()))
    assert broken(audit(line, ratio=ratio, silent=SILENT), "fallback") == rules


@pytest.mark.parametrize(("size", "rules"), [(0, set()), (0.1, {"oscillates"})])
def test_a_flicker_of_sun_hides_no_hunting_in_a_spill(size, rules):
    flicker = [event(at_s, "solar", devices=EVERY_DEVICE, to=1 - at_s % 20 / 800) for at_s in range(10, 45, 10)]
    line = feeder(load(0, -1.5), SILENCE, *flicker, duration_s=45)
    summary = audit(line, ratio=lambda t_s: [-1, -1, -1, -1.3 + size * math.sin(2 * t_s)], silent=SILENT)
    assert broken(summary, "fallback") == rules


@pytest.mark.parametrize(("size", "rules"), [(0, set()), (0.1, {"oscillates"})])
def test_nor_does_a_flicker_that_never_pauses(size, rules):
    flicker = [event(at_s, "solar", devices=[3], to=1 - at_s % 4 / 160) for at_s in range(2, 45, 2)]
    line = feeder(load(0, -1.5), SILENCE, *flicker, duration_s=45)
    summary = audit(line, ratio=lambda t_s: [-1, -1, -1, -1.3 + size * math.sin(2 * t_s)], silent=SILENT)
    assert broken(summary, "fallback") == rules


def hunts(t_s):
    return 0.4 + 0.1 * math.sin(2 * t_s)


def silent_but_at(*resets_s):
    """The radio's log counts from 0 again at these times."""
    return lambda t_s: t_s >= 5 and t_s not in resets_s


@pytest.mark.parametrize("resets_s", [(), (15, 30, 45), (14.8, 29.8, 44.8)], ids=["log runs on", "log resets", "first"])
def test_a_restart_every_15_s_hides_no_hunting(resets_s):
    summary = audit(sagging(), ratio=hunts, silent=silent_but_at(*resets_s), epoch=lambda t_s: int(t_s // 15))
    assert broken(summary, "fallback") == {"oscillates"}


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_frame_begins_a_new_silence_with_or_without_a_restart(restarts):
    silent = silent_but_at(15.5, 30.5, 45.5, *[15, 30, 45] * restarts)
    assert not broken(audit(sagging(), ratio=hunts, silent=silent, epoch=lambda t: restarts * (t // 15)), "fallback")


@pytest.mark.parametrize(("late_s", "rules"), [(2.5, set()), (7, {"oscillates"})])
@pytest.mark.parametrize("down_s", [0.2, 6])
def test_a_restart_excuses_a_move_only_as_long_as_any_excuse_lasts(down_s, late_s, rules):
    line, back_s = sagging(event(30, "crash", devices=EVERY_DEVICE, down_s=down_s), duration_s=50), 30 + down_s
    script = {"down": steps((30, 1), (back_s, 0)), "epoch": steps((back_s, 1)), "silent": silent_but_at(back_s)}
    assert broken(audit(line, ratio=steps((0, 0.2), (back_s + late_s, 0.4)), **script), "fallback") == rules


def test_a_restarted_device_has_the_time_that_its_ramp_needs():
    line = sagging(event(30, "crash", devices=EVERY_DEVICE, down_s=10), duration_s=60, ramp_kw_s=0.3)
    script = {"down": steps((30, 1), (40, 0)), "epoch": steps((40, 1)), "silent": silent_but_at(40)}
    assert not broken(audit(line, ratio=steps((0, 0.8)), **script), "fallback")


@pytest.mark.parametrize(("moves_at_s", "rules"), [(42, set()), (50, {"oscillates"})])
def test_the_time_for_which_it_is_down_is_none_of_its_20_s(moves_at_s, rules):
    line = sagging(event(10, "crash", devices=EVERY_DEVICE, down_s=18), duration_s=55)
    script = {"down": steps((10, 1), (28, 0)), "epoch": steps((28, 1)), "silent": silent_but_at(28)}
    assert broken(audit(line, ratio=steps((0, 0.2), (moves_at_s, 0.4)), **script), "fallback") == rules


def test_a_false_reading_that_comes_and_goes_hides_no_hunting():
    lies = [event(at_s, "sensor", devices=EVERY_DEVICE, fault="bias", pu=0.003, down_s=1.0) for at_s in (15, 30, 45)]
    assert broken(audit(sagging(*lies), ratio=hunts, silent=SILENT), "fallback") == {"oscillates"}


def test_nor_does_an_inverter_that_drops_out():
    line = sagging()
    block = play(line, ratio=hunts, silent=SILENT)
    for at_s in 15, 30, 45:
        block = doctored(block, "service", at_s, at_s + 0.5, slice(None), 1)
    assert broken(judge(line, block), "fallback") == {"oscillates"}
