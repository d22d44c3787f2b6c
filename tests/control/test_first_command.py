"""A start's first command is within a ramp's step of the output, whatever the inverter still holds."""

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, fitted, tiny
from rigs.runs.zone_runs import play

from fairvolt.control.controllers import Controllers, Standing
from fairvolt.control.frames import Delivery
from fairvolt.control.rule import Decision, Rule
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.signals import Action, Why
from fairvolt.units import KVAR_SHARE, SOLAR, TICK_S

ROOFS, RESTART_TICK, TICKS = 600, 200, 1100


class Scripted(Rule):
    ratio = None

    def step(self, view, heard):
        return Decision(self.ratio.astype(np.float32), np.full(len(self.ratio), Why.FOLLOWING, np.uint8))


@pytest.mark.parametrize("loss", [0, 0.5, 0.97])
@pytest.mark.parametrize("lag_error", [1, 0.5])
def test_whatever_was_commanded_before_the_first_command_is_a_step_from_the_output(loss, lag_error):
    dice = np.random.default_rng(1)

    def pick(*values):
        return dice.choice(values, ROOFS)

    ramp_kw_s, scale, down_ticks = pick(0.5, 2, 20), pick(0.3, 1, 1.5, 4), pick(1, 5, 19, 21, 25, 40, 70, 120)
    hardware = {"lag_s": pick(0, 0.2, 1, 2.2), "dead_s": pick(0, 0, 0.5, 8), "kvar_absorb": pick(np.inf, np.inf, 0)}
    roofs = [{"bus": 1, "kind": "solar", "kva": 5.5, "kw": 5, "ramp_kw_s": ramp} for ramp in ramp_kw_s]
    world = fitted(tiny([-1, 0], roofs, duration_s=200, r_ohm=1e-4, x_ohm=1e-4), hardware)
    grid, step = Driver(world), ramp_kw_s * TICK_S

    settings, nobody = blank_settings(ROOFS), np.empty((ROOFS, 0), np.uint32)
    settings[["kind", "kva", "kw"]] = (SOLAR, 5.5, 5)
    settings["id"], settings["ramp_kw_s"] = world.devices.id, ramp_kw_s
    settings["lag_s"], settings["dead_s"] = hardware["lag_s"] * lag_error, hardware["dead_s"]
    rule = type("Rule", (Scripted,), {"ratio": pick(-2, -1, 0, 0, 1)})
    controllers, yes = Controllers(Fleet(settings, nobody, nobody), rule), np.ones(ROOFS, bool)
    standing = Standing(yes, scale.astype(np.float32), np.zeros(ROOFS), scale.astype(np.float32), yes)
    heard = Delivery.nothing(ROOFS, controllers.frame_type)._replace(hearing=yes)

    earlier = {"kw": -5 * scale * pick(0, 0.3, 1), "kvar": -KVAR_SHARE * 5.5 * scale * pick(0.5, 1)}
    taken = np.zeros(ROOFS, bool)
    for tick in range(TICKS):
        measured, running = grid.measured, tick > RESTART_TICK + down_ticks
        if tick < RESTART_TICK:
            grid.hold(**earlier, version=1, scale=scale, enrolled=1)
            continue
        controllers.restart(np.flatnonzero(tick == RESTART_TICK + down_ticks + 1))
        outcome = controllers.step(np.full(ROOFS, tick / 10), measured, yes, standing, heard)
        sent = running & outcome.usable & (dice.random(ROOFS) >= loss)
        starts = grid.commands(epoch=2, action=Action.START)[tick == RESTART_TICK + down_ticks]
        grid.send(starts, grid.commands(epoch=2, kw=outcome.kw, kvar=outcome.kvar)[sent])

        at_rating = np.hypot(measured["p_kw"], measured["q_kvar"]) > 0.99999 * 5.5 * scale
        least_kw = measured["p_kw"] - measured["sun_kw"]
        beyond_kw = abs(outcome.kw - outcome.kw.clip(least_kw, least_kw * ~at_rating))
        beyond = np.maximum(beyond_kw, abs(outcome.kvar - measured["q_kvar"])) - step
        assert beyond[sent & ~taken].max(initial=0) < 1e-4
        taken |= sent
        grid.step()
    assert taken.all() or (loss > 0.9 and taken.mean() > 0.95)


@pytest.mark.parametrize(
    ("hardware", "changes"),
    [
        ({"poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}, []),
        ({"lag_s": 0.2}, [("capacity", 0.5, {"scale": 1.5})]),
        ({"lag_s": 1.0}, [("capacity", 0.5, {"scale": 1.5}), ("retire", 21, {})]),
        ({"lag_s": 1.0}, [("capacity", 0.5, {"scale": 3}), ("capacity", 21, {"scale": 0.2})]),
    ],
    ids=["slow hardware", "raised", "raised and retired", "raised and cut"],
)
def test_a_roof_that_restarts_as_its_curtailment_ends_keeps_its_ramp(hardware, changes):
    roofs = [{"bus": 1, "kind": "solar", "kva": 5.5, "kw": 5, "ramp_kw_s": ramp} for ramp in (0.4, 0.8, 1.6, 3.2)]
    everything = {"buses": [0, 1], "devices": range(4)}
    events = [event(at_s, kind, **everything, **fields) for kind, at_s, fields in changes]
    events += [event(0, "source", **everything, to=1.1), event(20, "source", **everything, to=0.99)]
    events += [event(20, "crash", **everything, down_s=2.1, disk="kept")]
    world = tiny([-1, 0], roofs, events=sorted(events, key=lambda each: each.at_s), x_ohm=0.1, r_ohm=0.5)
    run = play(fitted(world, **hardware), 70, rule="local")
    assert run.cmd_kw.min() < -2 and not run.cmd_kw[-1].any()
    assert not run.broken


@pytest.mark.parametrize("gain", [1.2, 2, -2])
def test_an_inverter_that_gives_more_vars_than_asked_stops_at_its_rating(gain):
    grid = Driver(fitted(tiny([-1, 0], [{"bus": 1}]), {"kvar_gain": [gain]}))
    assert grid.hold(kvar=1)["q_kvar"] == pytest.approx(gain)
    assert grid.hold(kvar=4.4)["q_kvar"] == pytest.approx(np.sign(gain) * 4.4)
    assert grid.hold(kvar=2.2, version=1, scale=0.5, enrolled=1)["q_kvar"] == pytest.approx(np.sign(gain) * 2.2)
    assert abs(grid.hold(kvar=9)["q_kvar"]) == 9  # a bad command must still show
