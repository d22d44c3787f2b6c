"""No guard undoes another, and a start commands only once it knows the output."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import event, fitted, tiny
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.control.node import Node

REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}


def assert_safe_and_durable(run):
    promises = run.summary["promises"]
    assert promises["safety"]["kept"] and promises["durability"]["kept"], run.broken


def crashes(names, first_s, apart_s, down_s):
    return [
        {"at_s": round(first_s + at * apart_s, 1), "kind": "crash", "devices": [name], "down_s": down_s}
        for at, name in enumerate(names)
    ]


@pytest.mark.parametrize(
    "change", [{"kind": "capacity", "scale": 0.1}, {"kind": "capacity", "scale": 0}, {"kind": "retire"}], ids=str
)
def test_an_output_that_lags_above_a_cut_pulls_no_first_command_past_it(change):
    world = needing(-0.9, zone(60, **REAL_METERS))
    names = world.devices.name[::2].tolist()
    run = play(world, 65, [change | {"at_s": 15, "devices": names}, *crashes(names, 15.5, 0.1, 2.5)])
    assert_safe_and_durable(run)
    assert run.summary["requests"]["acknowledged"] == len(names)


def test_a_first_command_ramps_from_no_old_reading():
    world = zone(60, **REAL_METERS)
    world = fitted(world, {"ramp_kw_s": 0.06 * world.devices.kva})
    swings = [{"at_s": 3 + 7 * at, "kind": "source", "to": (0.95, 1.04)[at % 2], "over_s": 3} for at in range(7)]
    run = play(world, 55, swings + crashes(world.devices.name, 2, 0.3, 8))
    assert_safe_and_durable(run)


def test_a_first_command_waits_for_a_poll_although_the_output_has_stood_still():
    """Vars that fade end with the sun, at once."""
    roofs = [{"bus": 1, "kind": "solar"}] * 20
    starts = [event(29 + at / 20, "crash", devices=[at], down_s=0.3, disk="kept") for at in range(20)]
    events = [event(0, "source", buses=[0, 1], to=0.9), *starts, event(30.8, "solar", devices=range(20), to=0)]
    world = tiny([-1, 0], roofs, events=events, links=[(at, at + 1) for at in range(19)], r_ohm=0.01, x_ohm=0.01)
    run = play(fitted(replace(world, solar=0.5), noise_pu=0, vars_fade=True, **REAL_METERS | {"lag_s": 0.2}), 35)
    assert run[28:29].q_kvar.min() > 1 and not run[31:].q_kvar.any()
    assert_safe_and_durable(run)


def tripping(devices, *events, **inverters):
    surge = [event(at_s, "source", buses=[0, 1], to=to) for at_s, to in ((1, 1.25), (3, 0.93))]
    world = tiny([-1, 0], devices, events=[*surge, *events], links=[(0, 1), (1, 2), (0, 2)], r_ohm=0.1, x_ohm=0.1)
    return fitted(world, trip_pu=1.1, noise_pu=1e-4, **inverters)


@pytest.mark.parametrize("job", [0.0, 0.3, -0.3])
def test_a_cap_after_a_trip_does_not_pass_for_a_job(job):
    events = event(4, "program", devices=[0], to=job), event(25, "crash", devices=[0], down_s=0.3, disk="kept")
    run = play(tripping([{"bus": 1}] * 3, *events, lag_s=0.2, reenter_s=2), 40)
    assert run[24:25].cmd_kw[:, 0].min() > 3 and run[39:].cmd_kw[:, 0].min() > 3
    assert_safe_and_durable(run)


def test_a_start_beside_a_tripped_roof_takes_a_retirement_at_once():
    events = event(6, "crash", devices=[0], down_s=3, disk="kept"), event(15, "retire", devices=[0])
    run = play(tripping([{"bus": 1, "kind": "solar"}] * 3, *events, **REAL_METERS), 22)
    assert not run[6:].p_kw.any() and run.summary["requests"]["acknowledged"] == 1
    assert_safe_and_durable(run)


def test_a_cut_waits_for_an_output_that_falls_unseen_beneath_the_cap_after_a_trip():
    cut = event(18, "capacity", devices=[0], scale=0)
    world = tripping([{"bus": 1}] * 3, cut, reenter_s=2, reenter_ramp_s=20, **REAL_METERS)
    run = play(fitted(world, {"kvar_inject": [0.0] * 3, "kvar_absorb": [0.0] * 3}), 65)  # vars would show
    assert run[17:18].cmd_kw.min() > 3 and run.summary["requests"]["acknowledged"] == 1
    assert_safe_and_durable(run)


def test_a_first_command_does_not_ramp_from_a_reading_that_is_older_than_a_trip():
    starts = [event(19.5 + at / 10, "crash", devices=[at], down_s=0.3, disk="kept") for at in range(20)]
    sag, surge = (event(at_s, "source", buses=[0, 1], to=to) for at_s, to in ((0, 0.9), (20, 1.25)))
    events, links = sorted([sag, surge, *starts], key=lambda each: each.at_s), [(at, at + 1) for at in range(19)]
    world = tiny([-1, 0], [{"bus": 1}] * 20, events=events, links=links, r_ohm=0.01, x_ohm=0.01)
    run = play(fitted(world, trip_pu=1.1, **REAL_METERS | {"lag_s": 0.2}), 25)
    assert run[18:19].q_kvar.min() > 1 and not run[23:].q_kvar.any()
    assert_safe_and_durable(run)


def test_a_start_that_has_no_measurement_yet_does_not_forget_that_a_curtailment_may_linger(monkeypatch):
    """As on a host with two grid processes, of which one starts a second later."""
    step = Node.step

    def unmeasured_at_first(node, inputs):
        if 345 <= inputs.tick < 360:
            node._state.measured = np.zeros_like(node._state.measured)  # these two are blank in a new process
            node._registry.columns.commands["scale"] = 0
            inputs = inputs._replace(measurements=inputs.measurements[:0])
        return step(node, inputs)

    monkeypatch.setattr(Node, "step", unmeasured_at_first)
    world = needing(-1.8, zone(60, **REAL_METERS))
    run = play(world, 50, crashes(world.devices.name, 30, 0, 5))
    assert run[29:30].cmd_kw.min() < -1 and run[49:].cmd_kw.min() < -1
    assert_safe_and_durable(run)
