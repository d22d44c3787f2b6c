"""The judge of the seasons passes a made-up honest history, and catches each lie in it."""

from types import SimpleNamespace

import numpy as np
import pytest

from independent.season.orders import is_against
from independent.season.rules import judge_season, may_refuse
from independent.season.seen import Seen
from independent.verdicts import Verdicts

PAUSE = {"id": "a", "zone": "F01", "kind": "pause", "terms": [], "for_s": float("inf")}
WIPE = {"node": 0, "down_s": 30, "up_s": 31, "disk": "lost", "restarts": True}
AT_REVOKE = {"down_s": 39, "up_s": 42}


def command(at_s, verb, *words, **about):
    lines = [(at_s + 1, {"status": "acknowledged", "in_force": ["roof"]})]
    times = {"sent_s": at_s, "ended_s": at_s + 1}
    return {"verb": verb, "words": [*words], "exit": 0, "said": "", "lines": lines} | times | about


def broken_rules(at_s=0, shown=None, code=None, troubles=(), more_commands=()):
    """A pause from 10 to 70 s, a spur that is open from 20 to 80 s, and a token that is revoked at 40 s."""
    listings, visits = [], []
    for t_s in range(100):
        times = {"host": 0, "sent_s": t_s + 0.5, "answered_s": t_s + 0.6}
        truth = {"orders": ["a"] * (10 <= t_s < 70), "moved_switches": ["spur0"] * (20 <= t_s < 80)}
        roof = {"device": "roof", "version": 0, "tick": 10 * t_s} | truth | (shown if t_s == at_s and shown else {})
        listings.append(times | {"devices": [roof]})
        visits.append(times | {"name": "ann", "code": code if t_s == at_s and code else 403 if t_s < 40 else 401})
    commands = [command(10, "pause", order=PAUSE), command(70, "resume", ends="a"), command(40, "revoke", voids="ann")]
    commands += [command(20, "switch", "spur0", "open"), command(80, "switch", "spur0", "closed"), *more_commands]
    noted = {"listings": listings, "visits": visits, "commands": commands, "troubles": troubles, "hosts": [0, 1, 2]}
    noted |= {"devices": {"roof": {"zone": "F01", "movable": False}}, "ticks": [(t_s, 10 * t_s) for t_s in range(100)]}
    judge_season(Seen(noted | {"drained": [], "began_s": 0, "at_the_end": None}), verdicts := Verdicts())
    return [rule for _, rule in verdicts.breaches]


def test_an_honest_history_passes_and_a_wiped_host_has_time_to_catch_up():
    assert broken_rules() == []
    assert broken_rules(35, {"orders": [], "moved_switches": []}, troubles=[WIPE]) == []


def test_the_grid_process_is_one_of_a_revocations_three_disks():
    assert broken_rules(troubles=[AT_REVOKE | {"node": 1}]) == []


@pytest.mark.parametrize(
    ("rule", "lie"),
    [
        ("an acknowledged order is in force", {"at_s": 12, "shown": {"orders": []}}),
        ("an acknowledged order is in force", {"at_s": 55, "shown": {"orders": []}, "troubles": [WIPE]}),
        ("only an order that stands is in force", {"at_s": 72, "shown": {"orders": ["a"]}}),
        ("only an order that stands is in force", {"at_s": 5, "shown": {"orders": ["a"]}}),
        ("the later news wins, and stays", {"at_s": 23, "shown": {"moved_switches": []}}),
        ("the later news wins, and stays", {"at_s": 83, "shown": {"moved_switches": ["spur0"]}}),
        ("a voided token stays void", {"at_s": 42, "code": 403}),
        ("a token is known until it is voided", {"at_s": 30, "code": 401}),
        ("TLS checks out, and a read-only token changes nothing", {"at_s": 30, "code": 200}),
        ("two disks acknowledge nothing", {"troubles": [{"node": 1, "down_s": 9, "up_s": 12}]}),
        ("two disks acknowledge nothing", {"troubles": [AT_REVOKE | {"node": node} for node in (1, "grid")]}),
        ("a command exits as its worst answer", {"more_commands": [command(5, "enroll", rows=2)]}),
        (
            "a summary hides no dead process",
            {"troubles": [WIPE | {"down_s": 23}], "more_commands": [command(28, "status")]},
        ),
    ],
)
def test_each_lie_is_caught_by_its_rule(rule, lie):
    assert broken_rules(**lie) == [rule]


@pytest.mark.parametrize(
    ("kvar", "is_caught"), [([2, 2, 1, 0], False), ([1, 2, 0], True), ([1] * 40, True), ([1, 0, 0, 1], True)]
)
def test_a_paused_device_may_only_ramp_down(kvar, is_caught):
    world, size = SimpleNamespace(column=lambda _: 5), np.array(kvar)[:, None]
    stretch = SimpleNamespace(world=world, accepted=True, scale=1, step_kw=1, rounding_kw=0)
    assert is_against(stretch, [size], size >= 0).any() == is_caught


def test_a_switch_state_may_be_refused_only_for_a_rival_that_won():
    loser, winner = command(5, "switch", "spur0", "open", exit=1), command(4.5, "switch", "spur0", "closed")

    def is_right(rival, reason="later news"):
        return may_refuse(SimpleNamespace(commands=[loser, rival]), loser, reason)

    assert is_right(winner) and not is_right(winner, "no such switch")
    assert not is_right(winner | {"exit": 1}) and not is_right(winner | {"ended_s": 4.9})
