"""Every rule keeps to what a single controller could know, and no frame makes it unsafe."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.lockstep import Lockstep, sunny_feeder

from fairvolt.control.frames import FRAME_LIMIT_BYTES
from fairvolt.control.rules import find_rule, rule_names
from fairvolt.scenario.model import RadioSettings
from fairvolt.signals import Action
from fairvolt.units import BATTERY, KVAR_SHARE, KW_SHARE, SENSOR, TICK_S

DEVICES = 14
EVERY_RULE = pytest.mark.parametrize("rule", rule_names())


def two_zones_on_one_mesh():
    """Alternate devices belong to different zones, so that every radio relays."""
    events = [
        {"at_s": 3, "kind": "source", "to": 1.045},
        lambda world: {"at_s": 9, "kind": "silence", "devices": world.devices.name[:2].tolist()},
        {"at_s": 13, "kind": "heal"},
        {"at_s": 16, "kind": "source", "to": 0.93},
    ]
    world = sunny_feeder(DEVICES, events, radio=RadioSettings(burst_s=0.5))
    rows = np.arange(DEVICES)
    sensor = rows == 5
    devices = world.devices
    powered = {name: getattr(devices, name) * ~sensor for name in ("kva", "kw", "kwh")}
    devices = replace(devices, zone=rows // 2 % 2, kind=np.where(sensor, SENSOR, devices.kind), **powered)
    links = np.concatenate([np.column_stack([rows[:-1], rows[1:]]), [[3, 8], [3, 11], [0, 4]]])
    return replace(world, devices=devices, zones=("A", "B"), links=links)


def follow_script(team, tick, saved):
    if tick == 60:
        team.running[[3, 9]] = False
    if tick == 75:
        team.running[[3, 9]] = True
        team.restart([3, 9])
    if tick == 140:
        team.member[6] = False
    for rows, controllers, _ in team.hosts:
        frozen = np.flatnonzero(rows == 8)
        if len(frozen) and tick == 170:
            team.running[8], saved[team] = False, controllers.save(frozen)
        if len(frozen) and tick == 200:
            team.running[8] = True
            controllers.restore(frozen, saved[team])


@EVERY_RULE
def test_one_batch_of_n_equals_n_batches_of_one(rule):
    world = two_zones_on_one_mesh()
    together, apart = Lockstep(world, rule), Lockstep(world, rule, list(np.arange(DEVICES)[:, None]))
    assert (together.fleet.relays < 2).any()
    saved, kvar = {}, []
    for tick in range(260):
        for team in together, apart:
            follow_script(team, tick, saved)
            team.step()
        running = together.running
        for name in "kw", "kvar", "action":
            np.testing.assert_array_equal(together.commands[name][running], apart.commands[name][running], f"{tick=}")
        assert sorted(map(bytes, together.frames)) == sorted(map(bytes, apart.frames)), f"{tick=}"
        kvar.append(together.commands["kvar"].sum())
    assert rule == "none" or (min(kvar) < -1 and (max(kvar) > 0.1 or rule == "power_factor"))  # which only absorbs


@EVERY_RULE
def test_the_order_of_a_ticks_frames_changes_nothing(rule):
    world, rng = two_zones_on_one_mesh(), np.random.default_rng(1)
    plain, shuffled = Lockstep(world, rule), Lockstep(world, rule)
    shuffled.meddle = lambda rows, frames: (rows[order := rng.permutation(len(rows))], frames[order])
    for _ in range(200):
        plain.step()
        shuffled.step()
        np.testing.assert_array_equal(plain.commands, shuffled.commands)


@EVERY_RULE
def test_frames_fit_the_radio(rule):
    assert find_rule(rule).frame_type().itemsize <= FRAME_LIMIT_BYTES


def garbled(rows, frames, team, rng, count=40):
    """Adds random bytes, and frames with a true header whose payload is random, extreme or a few bits off."""
    junk = rng.integers(256, size=(count, frames.itemsize), dtype=np.uint8).view(frames.dtype).ravel()
    junk_rows = rng.integers(DEVICES, size=count)
    if len(frames):
        source = rng.integers(len(frames), size=count)
        flips = (rng.random((count, frames.itemsize)) < 0.05) << rng.integers(8, size=(count, frames.itemsize))
        flipped = (frames[source].view(np.uint8) ^ flips.astype(np.uint8).ravel()).view(frames.dtype)
        junk[::4], junk_rows[::4] = flipped[::4], rows[source[::4]]
    for name in frames.dtype.names[4:]:
        kind = junk[name].dtype
        ends = (
            [np.nan, np.inf, -np.inf, 0, 6e4, -6e4] if kind.kind in "fc" else [np.iinfo(kind).min, np.iinfo(kind).max]
        )
        junk[name][1::4] = rng.choice(np.array(ends, kind), junk[name][1::4].shape)
    for part in slice(1, None, 4), slice(2, None, 4):
        hearer = junk_rows[part]
        junk["version"][part], junk["zone"][part] = 1, rng.integers(2, size=len(hearer))
        junk["sender"][part], junk["to"][part] = team.fleet.neighbors[hearer, rng.integers(2)], hearer
    return np.concatenate([rows, junk_rows]), np.concatenate([frames, junk])


@EVERY_RULE
@pytest.mark.filterwarnings("ignore:(invalid value|overflow) encountered:RuntimeWarning")
@pytest.mark.parametrize("seed", range(3))
def test_garbage_frames_raise_nothing_and_make_no_command_unsafe(rule, seed):
    world, rng = two_zones_on_one_mesh(), np.random.default_rng(seed)
    battery = world.devices.kind == BATTERY
    nearly_out = np.where(np.arange(DEVICES) % 2, world.devices.soc_min + 2e-4, world.devices.soc_max - 2e-4) * battery
    devices = replace(world.devices, soc=nearly_out)
    team = Lockstep(replace(world, devices=devices), rule)
    team.meddle = lambda rows, frames: garbled(rows, frames, team, rng)
    for _ in range(250):
        team.step()
        commands, measured = team.commands, team.measured
        assert (commands["action"] == Action.SET).all()
        assert (abs(commands["kvar"]) <= KVAR_SHARE * devices.kva + 1e-5).all()
        assert (
            abs(commands["kw"]) <= np.minimum(devices.kw, np.where(battery, KW_SHARE * devices.kva, np.inf)) + 1e-5
        ).all()
        assert (commands["kw"][~battery] <= 0).all()
        for name in "kw", "kvar":
            assert (abs(commands[name] - measured[f"cmd_{name}"]) <= devices.ramp_kw_s * TICK_S + 1e-5).all()
        assert (
            abs(team.block.soc[0] - (devices.soc_min + devices.soc_max) / 2)
            <= (devices.soc_max - devices.soc_min) / 2 + 1e-7
        ).all()
