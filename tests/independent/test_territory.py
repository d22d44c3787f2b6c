"""The judge of the territory passes a made-up honest history, and catches each lie in it."""

from math import inf
from types import SimpleNamespace

import numpy as np
import pytest

from independent.territory import dnp3
from independent.territory.cells import SeenOfGrid
from independent.territory.limits import judge_kept_limits
from independent.territory.rules import judge_territory
from independent.verdicts import Verdicts

SECONDS = 300
WIPE = {"node": 0, "down_s": 60, "up_s": 61, "disk": "lost", "restarts": True}
DARK = {"node": "grid1", "down_s": 0, "up_s": SECONDS, "restarts": True}
TRUE_LIMITS = [(0, 1.0), (20, 0.6), (50, 0.2), (130, 0.4), (170, 0.2), (200, 0.6)]


def at(at_s, **about):
    return {"zone": "F01", "sent_s": at_s, "ended_s": at_s + 1} | about


def command(at_s, verb, **about):
    return at(at_s, verb=verb, words=[], exit=0, lines=[]) | about


def true_limit(t_s):
    return next(share for since_s, share in reversed(TRUE_LIMITS) if since_s <= t_s)


def history(at_s=0, shown=None, **changed):
    """A standing limit, one until it is resumed, and within that one that begins later and lapses. A gateway pauses."""
    limits = [at(20, share=0.6, is_standing=True), at(50, share=0.2, resumed_s=(200, 201))]
    limits.append(at(110, share=0.4, in_s=20, for_s=40))
    controls = [at(30, point="paused", value=True), at(40, point="paused", value=False)]
    listings = []
    for t_s in range(SECONDS):
        roof = {"device": "roof", "version": 0, "why": "zone", "orders": [], "limit": true_limit(t_s)}
        roof |= {"paused_by_gateway": 30 <= t_s < 40} | (shown if t_s == at_s and shown else {})
        listings.append({"host": 0, "sent_s": t_s + 0.5, "answered_s": t_s + 0.6, "devices": [roof]})
    noted = {"listings": listings, "limits": limits, "controls": controls, "readings": [], "commands": [], "visits": []}
    noted |= {"devices": {"roof": {"zone": "F01", "movable": False}}, "cells": [[0, "grid"], [1, "grid1"]]}
    noted |= {"ticks": [(t_s, 10 * t_s, "roof") for t_s in range(SECONDS + 20)], "troubles": [DARK], "drained": []}
    return SeenOfGrid(noted | {"began_s": 0, "at_the_end": None} | changed, "grid")


def broken_rules(**lie):
    judge_territory(history(**lie), verdicts := Verdicts())
    return [rule for _, rule in verdicts.breaches]


def test_an_honest_history_passes_and_a_wiped_host_has_time_to_catch_up():
    assert broken_rules() == []
    assert broken_rules(at_s=65, shown={"limit": 0.6}, troubles=[WIPE]) == []


@pytest.mark.parametrize(
    ("at_s", "share"), [(25, 1), (55, 0.6), (120, 0.4), (140, 0.2), (180, 0.4), (205, 0.2), (205, 1)]
)
def test_a_wrong_limit_is_caught_though_the_other_cell_is_dark(at_s, share):
    assert broken_rules(at_s=at_s, shown={"limit": share}) == ["the limit that began last is in force"]


BY_ANN = {"key": "ann", "order": {"id": "a"}}
REVOKE = command(10, "revoke", voids="ann")


@pytest.mark.parametrize(
    ("rule", "lie"),
    [
        ("the last confirmed latch holds", {"at_s": 35, "shown": {"paused_by_gateway": False}}),
        ("the last confirmed latch holds", {"at_s": 43, "shown": {"paused_by_gateway": True}}),
        ("every control is confirmed in the end", {"controls": [at(30, point="paused", value=True, ended_s=inf)]}),
        (
            "a zone that was not read whole is flagged",
            {"troubles": [WIPE | {"up_s": 80}], "readings": [at(70, answered_s=71, is_good=True)]},
        ),
        ("a key allows only its verbs and zones", {"commands": [command(5, "pause", is_barred=True, **BY_ANN)]}),
        (
            "a void key gives no order",
            {"commands": [REVOKE, command(15, "pause", exit=3, **BY_ANN)], "at_s": 16, "shown": {"orders": ["a"]}},
        ),
        ("a void key's order stands, with its author", {"commands": [command(15, "orders", authored={"id": "a"})]}),
    ],
)
def test_each_lie_is_caught_by_its_rule(rule, lie):
    assert broken_rules(**lie) == [rule]


@pytest.mark.parametrize(("share", "broken"), [(0.2, []), (0.25, ["a roof keeps to its limit"])])
def test_a_roof_keeps_to_its_limit_on_a_wiped_host_too(share, broken):
    assert broken_by_a_roof(75, share, troubles=[WIPE | {"up_s": 100}]) == broken


def test_a_roof_is_held_no_lower_than_any_limit():
    assert broken_by_a_roof(100, 0.15) == ["and is held no lower"]


def broken_by_a_roof(at_s, share, **changed):
    tick = np.arange(10 * SECONDS)
    kw = np.array([[share if each == 10 * at_s else true_limit(each / 10)] for each in tick])
    one, world = np.ones_like(kw), SimpleNamespace(devices=SimpleNamespace(index=["roof"]))
    stretch = SimpleNamespace(world=world, tick=tick, p_kw=kw, solar=True, enrolled=one > 0, in_service=one > 0)
    vars(stretch).update(dict.fromkeys(["kw", "kva", "scale", "whole_sun_kw", "command_age_ticks"], one))
    stretch.cmd_kw = stretch.q_kvar = 0 * one
    judge_kept_limits(history(**changed), stretch, verdicts := Verdicts())
    return [rule for _, rule in verdicts.breaches]


def test_the_master_has_the_checksum_of_the_standard():
    assert dnp3.crc(b"123456789") == (0xEA82).to_bytes(2, "little")
