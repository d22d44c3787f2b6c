"""A controller that cannot trust its recorded lag stays safe, and one whose lag is right loses little by doubting."""

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.grids.tiny_grids import Driver, event, fitted, tiny
from rigs.runs.one_part import as_lanes, started
from rigs.runs.zone_runs import play

from fairvolt.compiled import kernel
from fairvolt.control.command.first_command import FirstCommand
from fairvolt.control.inverter.curtailment import Curtailment
from fairvolt.control.inverter.exact_lag import ExactLag
from fairvolt.control.rule import Decision
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import blank_settings
from fairvolt.signals import MEASUREMENT, Why
from fairvolt.units import SOLAR

SLOW = {"lag_s": 2.2, "poll_s": 1.0, "dead_s": 0.5}


@kernel
def watched_output_kw(curtailment, seen, is_last):
    curtailment[0].watch(seen[0])
    return curtailment[0].output_kw(seen[0], np.float32(np.nan)) if is_last else 0.0


@kernel
def awaits_neutral(first, seen):
    is_awaited = first[0].is_awaited(seen[0])
    if is_awaited:
        first[0].note(np.float32(0), np.float32(0), True, seen[0], np.float32(0))
    return is_awaited


@kernel
def look_for_lags(exact, asked, measured):
    for row in range(len(exact)):
        if np.isnan(exact[row].lag_s):
            exact[row].step(asked, measured[row].tick, measured[row].cmd_kw, measured[row].p_kw)


def timed(*turns):
    """A rule whose ratio is that of the last of these (second, ratio) that has come."""

    class Timed(find_rule("none")):
        def step(self, view, heard):
            self.first_s = getattr(self, "first_s", view.now_s[0])
            ratio = [ratio for at_s, ratio in turns if view.now_s[0] - self.first_s >= at_s][-1]
            return Decision(np.full(len(view.now_s), ratio, np.float32), np.full(len(view.now_s), Why.DROOP, np.uint8))

    return Timed


def world_of(devices, events, columns=(), **inverters):
    everything = {"buses": [0, 1], "devices": range(len(devices))}
    events = [event(at_s, kind, **everything, **fields) for at_s, kind, fields in events]
    return fitted(tiny([-1, 0], devices, events=events, r_ohm=1e-3, x_ohm=1e-3), columns, **inverters)


def crash(at_s, down_s):
    return at_s, "crash", {"down_s": down_s, "disk": "kept"}


def breaches(run):
    """A scripted rule has no radio, and promises neither fairness nor fallback."""
    return run.broken.keys() - {"fairness", "fallback"}


ROOFS = [{"bus": 1, "kind": "solar", "kva": 5.5, "kw": 5, "ramp_kw_s": ramp} for ramp in (0.5, 2, 20)]


@pytest.mark.parametrize("hardware", [{"lag_s": 2.2}, SLOW, SLOW | {"lag_s": 10.0}], ids=["lag", "slow", "slower"])
@pytest.mark.parametrize("lag_error", [0.01, 0.1])
def test_a_roof_that_is_much_slower_than_recorded_keeps_its_ramp_after_a_restart(hardware, lag_error):
    world = world_of(ROOFS, [crash(30, 2.1)], **hardware, lag_error=lag_error)
    run = play(world, 120, rule=timed((0, -2), (31, -0.5)), hosts=1)
    assert breaches(run) <= {"harm"}  # the script curtails for no reason
    assert run.q_kvar[-1] == pytest.approx(-0.5 * 0.44 * 5.5, abs=0.05)


@pytest.mark.parametrize(
    ("columns", "sun"),
    [({"kvar_absorb": [0.0]}, 0.2), ({"kvar_gain": [0.0]}, 0.2), ({"kvar_gain": [0.0]}, 0.6)],
    ids=["no vars by its limit", "none by a fault", "none in more sun"],
)
def test_also_if_it_gives_no_vars_and_its_curtailment_hides_all_of_the_sun(columns, sun):
    events = [crash(30, 6), (31, "solar", {"to": sun})]
    world = world_of(ROOFS[1:2], events, columns, lag_s=10.0, lag_error=0.01)
    run = play(world, 120, rule=timed((0, -2), (31, 0)), hosts=1)
    assert run.p_kw[359] == 0 and run.p_kw[-1] == pytest.approx(5 * sun, abs=0.01)
    assert breaches(run) <= {"harm"}


def test_and_if_every_copy_of_its_record_was_lost():
    settings, measured = blank_settings(1), np.zeros(1, MEASUREMENT)
    settings[["kind", "kva", "kw", "lag_s"]], measured[["epoch", "sun_kw"]] = (SOLAR, 5.5, 5, 0.1), (2, 1)
    curtailment = started(Curtailment, settings)
    for measured["tick"] in range(60):  # at a true lag of 10 s, a curtailment of 5 kW hides the sun for 16 s
        output_kw = watched_output_kw(curtailment, as_lanes(measured), measured["tick"][0] == 59)
    assert output_kw == -1


def tripped_and_restarted(reenter_s, seconds, hardware):
    events = [(1, "source", {"to": 1.15}), (4, "source", {"to": 1.0}), crash(10, 3)]
    world = world_of(ROOFS, events, **hardware, trip_pu=1.1, reenter_s=reenter_s)
    run = play(world, seconds, rule=timed((0, 0), (11, -1.1)), hosts=1)
    assert "safety" not in run.broken
    return run


@pytest.mark.parametrize(("hardware", "within_s"), [({"lag_s": 0.2}, 4), (SLOW, 25)], ids=["default", "slow"])
@pytest.mark.parametrize("reenter_s", [1, 20], ids=["returning", "tripped"])
def test_a_roof_that_restarts_after_a_trip_is_commanded_soon_after_it_returns(hardware, within_s, reenter_s):
    run = tripped_and_restarted(reenter_s, max(14, 4 + reenter_s) + within_s, hardware)
    assert (run.p_kw[-1] < 1).all() and (run.cmd_kw[-1] < 0).all()


def test_one_that_stays_tripped_is_commanded_once_no_curtailment_could_have_lasted():
    run = tripped_and_restarted(300, 80, {"lag_s": 0.2})
    assert (run.p_kw[-1] == 0).all() and (run.cmd_kw[-1] < 0).all()


@pytest.mark.parametrize("enrolls_at_s", [13.3, 14, 20])
def test_a_roof_that_restarts_before_it_is_enrolled_needs_no_such_wait(enrolls_at_s):
    events = [crash(10, 3), (enrolls_at_s, "enroll", {})]
    run = play(world_of(ROOFS, events, **SLOW), 25, rule=timed((0, 0)), hosts=1)
    assert (run.p_kw[120] == 0).all() and (run[enrolls_at_s + 2 :].p_kw > 4).all()
    assert not breaches(run)


def test_a_neutral_set_point_proves_nothing_while_earlier_commands_wait_out_the_dead_time():
    settings, measured = blank_settings(1), np.zeros(1, MEASUREMENT)
    settings[["ramp_kw_s", "dead_s"]], measured["epoch"] = (2, 8), 2
    first = started(FirstCommand, settings)
    awaited = [awaits_neutral(first, as_lanes(measured)) for _ in range(120)]
    assert all(awaited[:81]) and not awaited[-1]


def test_exact_readings_tell_the_lag_whatever_the_poll_and_the_dead_time():
    lag_s, poll_s, dead_s = (each.ravel() for each in np.meshgrid([0, 0.7, 2.2, 60], [0.1, 0.3, 1], [0, 0.1, 0.5, 2]))
    hardware = {"lag_s": lag_s, "poll_s": poll_s, "dead_s": dead_s}
    grid, settings = Driver(world_of([{"bus": 1}] * len(lag_s), [], hardware)), blank_settings(len(lag_s))
    settings["kw"], settings["poll_s"], settings["dead_s"] = 10, poll_s, dead_s
    exact = started(ExactLag, settings)
    for tick in range(100):
        look_for_lags(exact, exact.asked, grid.hold(kw=min(0.15 * tick, 9)))
    assert exact.lag_s[:] == pytest.approx(lag_s, rel=0.01)


def test_a_coarse_and_noisy_meter_tells_no_exact_lag():
    settings, measured, dice = blank_settings(50), np.zeros(50, MEASUREMENT), np.random.default_rng(1)
    settings["kw"], measured["cmd_kw"] = 10, 5
    exact = started(ExactLag, settings)
    for measured["tick"] in range(1000):
        measured["p_kw"] = dice.normal(4.99, 0.015, 50).round(2)
        look_for_lags(exact, exact.asked, measured)
    assert np.isnan(exact.lag_s).all()


@pytest.fixture(scope="module")
def with_and_without_a_restart():
    batteries = [{"bus": 1, "kwh": 1, "soc": soc, "ramp_kw_s": 2} for soc in np.linspace(0.14, 0.3, 10)]
    worlds = [world_of(batteries, events, **SLOW) for events in ([crash(15, 0.1)], [])]
    runs = [play(world, 90, rule=timed((0, 2)), hosts=1) for world in worlds]
    assert not any(map(breaches, runs))
    return runs


def test_a_battery_whose_lag_is_right_tapers_no_earlier_for_a_restart(with_and_without_a_restart):
    restarted, plain = with_and_without_a_restart
    assert (restarted[45:].p_kw > plain[45:].p_kw - 0.1).all()
    assert "fairness" not in restarted.broken


@still_broken("until its output moves, it allows for the longest lag")
def test_nor_does_it_let_go_just_after_the_restart(with_and_without_a_restart):
    restarted, plain = with_and_without_a_restart
    short_ticks = np.count_nonzero(~(restarted[15:45].p_kw > 0.9 * plain[15:45].p_kw))
    assert_mended(not short_ticks, short_ticks)


@pytest.mark.parametrize("down_s", [None, 0.1, 3], ids=["no restart", "quick restart", "restart"])
@pytest.mark.parametrize(("lag_error", "reenter_ramp_s"), [(0.1, 0), (0.1, 300), (1, 300)])
def test_a_battery_that_returns_from_a_trip_stops_at_its_edge(lag_error, reenter_ramp_s, down_s):
    batteries = [{"bus": 1, "kwh": 1, "soc": soc, "ramp_kw_s": 2} for soc in np.linspace(0.86, 0.9, 60)]
    events = [(3, "source", {"to": 1.15}), (15, "source", {"to": 1.0}), *([crash(50, down_s)] if down_s else [])]
    trips = {"trip_pu": 1.1, "reenter_s": 0, "reenter_ramp_s": reenter_ramp_s}
    world = world_of(batteries, events, lag_s=10.0, lag_error=lag_error, **trips)
    run = play(world, 150, rule=timed((0, 2), (15, -2)), hosts=1)
    assert breaches(run) <= {"voltage"}  # the source's, which trips it
    assert (run.soc[-1] > 0.895).all()
