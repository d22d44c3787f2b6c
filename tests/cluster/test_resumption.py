"""A controller that restarts while its last command is still in force."""

import itertools

import numpy as np
import pytest
from rigs.runs.one_part import as_lanes
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.compiled import kernel
from fairvolt.control.command.resumption import HOLD_S, Resumption
from fairvolt.control.controllers import Controllers, Standing
from fairvolt.control.frames import Delivery
from fairvolt.control.rule import Decision, Rule
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.signals import MEASUREMENT, Why
from fairvolt.table import reach
from fairvolt.units import BATTERY, SOLAR


def test_it_keeps_its_share_while_no_plan_reaches_it():
    world = needing(0.5, zone(100))
    third = world.devices.name[::3].tolist()
    events = [
        {"at_s": 45, "kind": "crash", "devices": third, "down_s": 0.3},
        {"at_s": 44.5, "kind": "partition", "devices": third},
        {"at_s": 48.5, "kind": "heal"},
    ]
    run = play(world, 50, events)[44:]
    shares = (run.q_kvar / (0.44 * world.devices.kva))[:, ::3]
    below_nominal = run.v_pu[:, ::3].max(axis=0) < 0.998
    assert below_nominal.sum() > 10
    assert shares[:, below_nominal].min() > 0.4


@kernel
def holds(resumption, seen, ratio, why, alone):
    kvar, passed_s = np.float32(2 * ratio), np.float32(0.1)
    power = np.float32(0), kvar
    return resumption[0].may_hold() and resumption[0].holds(power, kvar / 2, why, True, alone, seen[0], passed_s)


def commanded_kvar(steps, ratio, why, v_pu=0.97):
    """With 1 kvar in force, and a rule that wants `ratio` of 2 kvar."""
    resumption, measured = Resumption(1), np.zeros(1, MEASUREMENT)
    measured["cmd_kvar"], measured["v_pu"] = 1, v_pu
    resumption.start(blank_settings(1))
    held = [holds(resumption, as_lanes(measured), float(ratio), int(why), why == Why.FALLBACK) for _ in range(steps)]
    return 1 if held[-1] else 2.0 * ratio


@pytest.mark.parametrize(
    ("steps", "ratio", "why", "v_pu", "kvar"),
    [
        (40, 0, Why.IDLE, 0.97, 1),
        (round(HOLD_S * 10) + 1, 0, Why.IDLE, 0.97, 0),
        (1, 0.1, Why.FOLLOWING, 0.97, 0.2),
        (1, 0.1, Why.FALLBACK, 0.97, 1),
        (1, 0.7, Why.FALLBACK, 0.97, 1.4),
        (1, -0.1, Why.DROOP, 1.05, -0.2),
        (1, 0, Why.FALLBACK, 1.01, 0),
        (1, 0.1, Why.DOUBTED, 0.94, 1),
    ],
    ids=[
        "no plan",
        "for too long",
        "a plan",
        "alone",
        "alone and more",
        "the other way",
        "alone and above 1 pu",
        "doubted",
    ],
)
def test_what_ends_the_hold(steps, ratio, why, v_pu, kvar):
    assert commanded_kvar(steps, ratio, why, v_pu) == pytest.approx(kvar)


class Steady(Rule):
    ratio = 0.0

    def step(self, view, heard):
        return Decision(np.full(1, self.ratio, np.float32), np.full(1, Why.FOLLOWING, np.uint8))


def restarted(ratio, cmd_kvar, q_kvar):
    """A controller with a ramp of 0.2 a tick, its inverter's state, and a step that gives the kvar sent, or None."""
    settings, nobody = blank_settings(1), np.empty((1, 0), np.uint32)
    settings[["kind", "kva", "kw", "ramp_kw_s"]] = (SOLAR, 10, 5, 2)
    controllers = Controllers(Fleet(settings, nobody, nobody), type("Rule", (Steady,), {"ratio": ratio}))
    measured, yes, ticks = np.zeros(1, MEASUREMENT), np.ones(1, bool), itertools.count()
    measured[["epoch", "v_pu", "cmd_kvar", "q_kvar"]] = (2, 1, cmd_kvar, q_kvar)
    scale, heard = np.ones(1, np.float32), Delivery.nothing(1, controllers.frame_type)._replace(hearing=yes)
    standing = Standing(yes, scale, np.zeros(1), scale, yes)

    def step():
        outcome = controllers.step(np.full(1, next(ticks) / 10), measured, yes, standing, heard)
        return outcome.kvar[0] if outcome.usable[0] else None

    return measured, step


def test_the_ramp_counts_from_the_output_until_a_command_is_echoed_and_again_under_a_new_epoch():
    measured, step = restarted(-1, cmd_kvar=-0.6, q_kvar=-0.55)
    sent = [step(), step(), step()]  # the first two are lost
    assert sent == pytest.approx([-0.75] * 3)
    measured["cmd_kvar"] = sent[-1]
    assert step() == pytest.approx(-0.95)
    measured["epoch"] = 3
    assert step() == pytest.approx(-0.7496)  # a hair from the set-point, so that its echo tells


def test_a_restart_while_letting_go_finds_a_command_at_once():
    _, step = restarted(0.01, cmd_kvar=2, q_kvar=2.001)
    assert step() == pytest.approx(1.801)


@pytest.mark.parametrize("ratio", [-2, -1.4, -1, -0.3, 0.5, 1, 1.7])
def test_a_rule_is_told_the_ratio_that_is_held(ratio):
    views, settings, nobody = [], blank_settings(1), np.empty((1, 0), np.uint32)
    settings[["kind", "kva", "kw", "kwh", "soc_max", "efficiency", "ramp_kw_s"]] = (BATTERY, 5, 4, 4, 1, 1, 2)

    class Told(Steady):
        def step(self, view, heard):
            views.append(view.held_ratio)
            return Decision(np.zeros(1), np.zeros(1))

    controllers, yes, ones = (
        Controllers(Fleet(settings, nobody, nobody), Told),
        np.ones(1, bool),
        np.ones(1, np.float32),
    )
    measured, standing = np.zeros(1, MEASUREMENT), Standing(yes, ones, np.full(1, 0.6), ones, yes)
    table = reach(settings["kind"], settings["kva"], settings["kw"], 2.4 * ones, 1.6 * ones, 0 * ones)
    measured["cmd_kw"], measured["cmd_kvar"] = table.power(ratio)
    for tick in range(2):
        controllers.step(np.full(1, tick / 10), measured, yes, standing, Delivery.nothing(1, controllers.frame_type))
    assert views == [None, pytest.approx([ratio])]


@kernel
def holds_its_spill(resumption, seen, kw, kvar, why):
    power = np.float32(kw), np.float32(kvar)
    return resumption[0].holds(power, np.float32(-1), why, True, False, seen[0], np.float32(0.1))


@pytest.mark.parametrize(("kw", "kvar", "held"), [(0, -1.000001, True), (-1, -1, True), (-3, -1, False)])
def test_with_all_its_vars_only_a_deeper_spill_ends_the_hold(kw, kvar, held):
    resumption, measured = Resumption(1), np.zeros(1, MEASUREMENT)
    measured["cmd_kw"], measured["cmd_kvar"], measured["v_pu"] = -2, -1, 1.048
    resumption.start(blank_settings(1))
    assert holds_its_spill(resumption, as_lanes(measured), float(kw), float(kvar), int(Why.DROOP)) == held
