"""Controllers leave a curve in their inverters, which holds the band without them and hands back smoothly."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.grids.tiny_grids import fitted
from rigs.runs.zone_runs import device_at, needing, play, zone

from fairvolt.commissioning.commission import commission
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.events import with_events
from fairvolt.signals import Action
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.0, "vars_fade": True}
ALL_DIE = {"at_s": 2, "kind": "crash", "down_s": 1000}
CURVE_ACTIONS = (Action.CURVE, Action.CURVE_AND_NEUTRAL)


def hunted(run):
    """The most that any ratio has gone both ways."""
    moves = np.diff(run.q_kvar / np.maximum(0.44 * run.world.devices.kva, 1e-6), axis=0)
    return np.minimum(moves.clip(0).sum(axis=0), -moves.clip(None, 0).sum(axis=0)).max()


def test_the_band_is_held_with_nine_controllers_in_ten_gone():
    world = replace(needing(-0.55, zone(100, **REAL_METERS)), solar=0.4)
    dead = np.delete(world.devices.name, slice(None, None, 10)).tolist()
    events = [ALL_DIE | {"devices": dead}, {"at_s": 10.7, "kind": "solar", "to": 1.0}]
    summary = play(world, 45, events).summary
    assert_kept(summary)
    assert summary["recovery_s"] < 5
    assert play(fitted(world, takes_curve=False), 25, events).summary["recovery_s"] > 10


@pytest.mark.parametrize("dead", [slice(None), slice(None, None, 9)], ids=["all", "a few"])
@pytest.mark.parametrize("kva_per_kw", [0.85, 1.0, 1.04])
def test_a_curve_takes_no_sun_to_speak_of_from_a_roof_that_fills_its_rating(kva_per_kw, dead):
    world = zone(20, battery_share=0)
    stiff = replace(world.buses, r_ohm=world.buses.r_ohm / 20, x_ohm=world.buses.x_ohm / 20)
    world = replace(world, buses=stiff, source_pu=1.042, solar=1.0)
    events = [ALL_DIE | {"devices": world.devices.name[dead].tolist()}]
    run = play(fitted(world, {"kva": world.devices.kw * kva_per_kw}), 50, events, every_ticks=10)
    assert (run.q_kvar[-1, dead] < -0.29 * run.world.devices.kva[dead]).all()
    assert_kept(run.summary)


@pytest.mark.parametrize("inverters", [{}, REAL_METERS], ids=["ideal", "real"])
@pytest.mark.parametrize("ramp_share", [1, 0.1])
def test_a_whole_zone_on_weak_wires_does_not_hunt_at_twice_the_commissioned_swing(inverters, ramp_share):
    world = zone(40, swing_error=0.5, **inverters)
    world = replace(world, buses=replace(world.buses, x_ohm=3 * world.buses.x_ohm))
    world = needing(-0.3, fitted(world, {"ramp_kw_s": world.devices.ramp_kw_s * ramp_share}))
    run = play(replace(world, solar=0.4), 50, [ALL_DIE, {"at_s": 8, "kind": "solar", "to": 1.0}])
    assert_kept(run.summary)
    assert hunted(run[28:]) < 0.02 and run[28:].q_kvar.min() < -0.5


def test_nor_does_the_ieee_8500(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", FleetOrder(solar=2400, batteries=600)).scenario
    run = play(fitted(replace(world, solar=0.3, load=1.0), swing_error=0.5, **REAL_METERS), 40, [ALL_DIE])
    assert run.broken.keys() <= {"voltage"} and run.summary["promises"]["fallback"]["exercised"]
    assert hunted(run[30:]) < 0.05


@pytest.mark.parametrize("kind", ["crash", "pause"])
@pytest.mark.parametrize(("ratio", "gain"), [(-0.6, 1.0), (-0.6, 0.7), (0.5, 1.0)], ids=["noon", "weak", "dark"])
def test_a_controller_takes_over_from_the_curve_even_if_the_output_cannot_follow_that(kind, ratio, gain):
    world = fitted(needing(ratio, zone(30, **REAL_METERS)), {"kvar_gain": np.full(30, gain)})
    events = [{"at_s": 0.4, "kind": kind, "down_s": 9.6}]  # before any kW flow, whose lag a start would wait for
    _, block = commands_and_record(with_events(world, events), 22)
    assert abs(block.cmd_kvar[99]).max() > 1 and (block.command_age_ticks[205:] == 1).all()
    # A start knows the output only from its next poll.
    usual_ticks = np.median(block.command_age_ticks[104 + 10 * (kind == "crash")])
    assert usual_ticks == 1 or (kind == "crash" and (ratio > 0 or gain < 1))
    assert "safety" not in play(world, 22, events).broken


@pytest.mark.parametrize("change", [{"kind": "capacity", "scale": 0.2}, {"kind": "retire"}])
def test_a_change_that_a_pause_interrupts_is_committed_only_inside_its_rating(change):
    """The command that would have committed it is lost, and the curve then takes the vars back outside."""
    world = needing(-0.6, zone(12))
    far = {"devices": [device_at(world, 1)]}
    events = [{"at_s": 1, **change, **far}, {"at_s": 5, "kind": "pause", "down_s": 6, **far}]
    _, block = commands_and_record(
        with_events(world, events), 20, lambda tick, sent: (sent["version"] > 0) & (tick < 60)
    )
    rated_kvar = 0.44 * world.devices.kva * block.scale * block.enrolled
    assert (abs(block.cmd_kvar[105]) > rated_kvar[-1] + 0.1).any()
    assert (abs(block.cmd_kvar) <= rated_kvar + 1e-4).all()


def commands_and_record(world, seconds, lost=lambda tick, sent: False, rule="corridor", fleet=None):
    world, blocks, commands = replace(world, duration_s=seconds), [], []
    cluster = VirtualCluster(world, rule, np.zeros(len(world.devices), int), 1, fleet)
    grid = RegionRun(world, cluster, blocks.append, world.ticks).grid
    for tick in range(world.ticks):
        sent, reports = cluster.step(tick, grid.step())
        commands.append(sent)
        grid.accept(sent[~np.broadcast_to(lost(tick, sent), len(sent))], reports)
    return np.concatenate(commands), blocks[0]


def test_a_curve_is_sent_once_whatever_restarts_and_cuts_follow():
    events = [{"at_s": 2, "kind": "crash", "down_s": 3}, {"at_s": 7, "kind": "capacity", "scale": 0.5}]
    world = needing(-0.5, zone(12))
    events[1]["devices"] = world.devices.name.tolist()
    commands, block = commands_and_record(with_events(world, events), 12)
    assert np.isin(commands["action"], CURVE_ACTIONS).sum() == 12 and block.curve[2:].all()


def test_a_curve_that_was_lost_is_sent_again_while_the_zone_works():
    def lost(tick, sent):
        return np.isin(sent["action"], CURVE_ACTIONS) & (tick < 60)

    commands, block = commands_and_record(needing(-0.5, zone(12)), 10, lost)
    assert not block.curve[60].any() and block.curve[-1].all() and (block.cmd_kvar[50:] < 0).all()
    assert np.isin(commands["action"], CURVE_ACTIONS).sum() == 5 * 12


@pytest.mark.parametrize("rule", ["none", "ieee1547", "local", "power_factor"])
def test_a_rule_with_no_radio_sets_none(rule):
    assert not commands_and_record(zone(12), 1, rule=rule)[1].curve.any()


def test_a_device_that_is_not_enrolled_gets_its_curve_when_it_is():
    world = zone(12)
    world = with_events(world, [{"at_s": 2, "kind": "enroll", "devices": [world.devices.name[0]]}])
    curve = commands_and_record(world, 5)[1].curve
    assert not curve[:20, 0].any() and curve[-1].all()


@pytest.mark.parametrize("band_pu", [(0.9, 1.1), (0.94, 1.1), (0.975, 1.05)])
def test_a_curve_gives_all_inside_any_band_and_keeps_to_the_standard(band_pu):
    world = replace(zone(12), band_pu=band_pu)
    settings = commission(world).settings
    assert (settings["curve_dead_band_pu"] + settings["curve_slope_pu"] < abs(np.array(band_pu) - 1)).all()
    assert "safety" not in play(world, 1).broken
