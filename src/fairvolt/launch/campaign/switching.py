"""A switch on the first feeder, a tie from behind it to another, and what is done with them. Only when forced."""

from dataclasses import replace

import numpy as np

from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.faults import Events
from fairvolt.launch.campaign.traits import SWITCH_REPORTS, SWITCHINGS
from fairvolt.scenario.generate import PRIMARY_KV
from fairvolt.scenario.line_switches import named_feeder_heads, with_spare_zones
from fairvolt.scenario.model import LineSwitches, Scenario
from fairvolt.scenario.tie_links import with_tie_links
from fairvolt.scenario.tree import sums_along, sums_below

_TIE_SPANS = 2
_TIE_M = 200


def wished_switching(dice: Dice) -> tuple[str, str]:
    return dice.one_of(dict.fromkeys(SWITCHINGS, 0)), dice.one_of(dict.fromkeys(SWITCH_REPORTS, 0))


def beside_each_other(world: Scenario, dice: Dice) -> Scenario:
    """With the switches, and with the last feeder moved on the map until the tie is short."""
    buses, head = world.buses, named_feeder_heads(world)
    is_pole, place_m = (buses.kv == PRIMARY_KV) & (buses.feeder != ""), np.c_[buses.x_m, buses.y_m]
    below = sums_below(buses.parent, np.bincount(world.devices.bus, minlength=len(buses)))
    poles = np.flatnonzero(is_pole & (buses.feeder == "F01"))
    cut = poles[abs(below[poles] / below[poles[0]] - dice.between(0.15, 0.5)).argmin()]
    tail = np.flatnonzero(is_pole & (sums_along(buses.parent, np.arange(len(buses)) == cut) > 0))
    near, is_other = dice.rng.choice(tail), head == head[-1]
    others = np.flatnonzero(is_pole & is_other)
    # The feeders meet at a right angle, at poles that lie equally far out.
    station_m = place_m[buses.parent[head[-1]]]
    out_m = (place_m - station_m) @ [1, 1j]
    far = others[abs(abs(out_m[others]) - abs(out_m[near])).argmin()]
    turn = np.exp(1j * (np.angle(out_m[near] / out_m[far]) + np.pi / 2))
    out_m = np.where(is_other, (out_m - out_m[far]) * turn + out_m[near] + _TIE_M, out_m).round()
    ohms = (np.array([0, _TIE_SPANS * each[cut]]) for each in (buses.r_ohm, buses.x_ohm))
    ends = np.array([[buses.parent[cut], far], [cut, near]])
    switches = LineSwitches(np.array(["S1", "tie"], object), ends[0], ends[1], np.array([True, False]), *ohms)
    buses = replace(buses, x_m=station_m[0] + out_m.real, y_m=station_m[1] + out_m.imag)
    return with_spare_zones(replace(world, buses=buses, line_switches=switches))


def draw_switching(world: Scenario, plot: str, reporting: str, dice: Dice) -> tuple[Scenario, Events]:
    first_s = round(world.duration_s * dice.between(0.1, 0.35), 1)
    then_s = round(first_s + world.duration_s * dice.between(0.1, 0.35), 1)
    away = [(first_s, "open", "S1"), (first_s, "close", "tie")]
    moves = {
        "transfer": away,
        "there-and-back": [*away, (then_s, "open", "tie"), (then_s, "close", "S1")],
        "section-outage": [away[0], (then_s, "close", "S1")],
        "back-feed": [away[0], (then_s, "close", "tie")],
    }[plot]
    reports: dict[str, dict[str, float]] = {
        "": {},
        "late-report": {"reported_after_s": dice.between(2, 30)},
        "silent-switch": {"reported_after_s": np.inf},
        "wrong-report": {"stuck": True},
    }
    report = reports[reporting]
    return with_tie_links(world), [{"at_s": at_s, "kind": kind, "switch": name, **report} for at_s, kind, name in moves]
