"""Several clients at one device, with refusals among their requests."""

import random

import pytest

from fairvolt.audit.durability.promise import State
from fairvolt.audit.durability.requests import Ledger, parse
from fairvolt.record.starts import Restore

KVA = 8
ASKED = [
    {"kind": "retire"},
    {"kind": "enroll"},
    *({"kind": "capacity", "scale": scale} for scale in (0.5, 1, 2)),
    *({"kind": "capacity", "kva": kva} for kva in (4, 8)),
]


def lines(name, asked, sent_tick, held=None):
    line = {"format": 1, "id": name, "device": "d", **asked}
    answer = {"status": "refused", "t_s": sent_tick / 10 + 1}
    if held:
        answer = {"status": "acknowledged", "t_s": held.tick / 10, "tick": held.tick, "version": held.version}
        answer |= {"new_scale": held.scale, "enrolled": held.enrolled}
    return [line | {"status": "sent", "t_s": sent_tick / 10}, line | answer]


def broken(log, states, restores=()):
    ledger = Ledger(True, 10**6)
    ledger.judge(parse(log), {"d": states}, {"d": KVA}, lambda _: restores)
    return {breach.rule for breach in ledger.durability.breaches}


@pytest.mark.parametrize("seed", range(30))
def test_a_right_history_is_kept_whenever_its_answers_come(seed):
    dice, states, log = random.Random(seed), [State(0, 0, 1, True)], []
    requests = [(dice.choice(ASKED), dice.random() < 0.2) for _ in range(40)]
    for number, (asked, refused) in enumerate(requests, 1):
        scale, enrolled = states[-1].scale, states[-1].enrolled
        if not refused and asked["kind"] == "capacity":
            scale = scale * asked["scale"] if "scale" in asked else asked["kva"] / KVA
        elif not refused:
            enrolled = asked["kind"] == "enroll"
        states.append(State(20 * number, 1000 + number, scale, enrolled))
    for number, (asked, refused) in enumerate(requests, 1):
        held = None if refused else states[min(number + dice.randrange(4), len(requests))]
        log += lines(str(number), asked, 20 * number - dice.randrange(60), held)
    assert not broken(log, states)


def test_a_refused_id_may_be_used_for_the_corrected_request():
    states = [State(0, 0, 1, True), State(20, 1001, 1, True), State(60, 1002, 0.5, True)]
    log = lines("a", {"kind": "capacity", "kva": 4000}, 10) + lines("a", {"kind": "capacity", "kva": 4}, 50, states[2])
    assert not broken(log, states)


def test_another_request_under_a_used_id_must_hold_if_it_is_acknowledged():
    states = [State(0, 0, 1, True), State(20, 1001, 1, False)]
    log = lines("a", {"kind": "retire"}, 10, states[1]) + lines("a", {"kind": "enroll"}, 50, State(60, 1001, 1, False))
    assert broken(log, states) == {"acknowledged but not held"}


def test_an_earlier_refusals_version_does_not_stand_in_for_a_lost_request():
    states = [State(0, 0, 1, True), State(20, 1001, 1, False), State(40, 1002, 1, False), State(60, 1003, 1, True)]
    log = lines("a", {"kind": "retire"}, 10, states[1]) + lines("b", {"kind": "capacity", "scale": 500}, 30)
    log += lines("c", {"kind": "enroll"}, 50, states[3]) + lines("d", {"kind": "retire"}, 90, State(100, 1003, 1, True))
    assert broken(log, states) == {"acknowledged but not held"}


def test_nor_does_an_equal_change_that_was_made_before_it_was_sent():
    states = [State(0, 0, 1, True), State(20, 1001, 0.5, True)]
    log = lines("a", {"kind": "capacity", "kva": 4}, 10, states[1])
    log += lines("b", {"kind": "capacity", "scale": 0.5}, 200, State(210, 1001, 0.5, True))
    assert broken(log, states) == {"acknowledged but not held"}


def test_a_later_request_does_not_explain_a_change_that_a_restart_undid():
    states = [State(0, 0, 1, True), State(20, 1001, 1, False), State(50, 2000, 1, True), State(200, 2001, 1, True)]
    log = lines("a", {"kind": "retire"}, 10, states[1]) + lines("b", {"kind": "enroll"}, 190, states[3])
    assert broken(log, states) == broken(log[:-1], states[:-1]) == {"change undone"}


@pytest.mark.parametrize(
    ("restore", "rules"),
    [(Restore(50, 300), set()), (Restore(150, 300), {"change undone"}), (Restore(50, 400), {"change undone"})],
    ids=["since the backup", "in the backup", "lost before the restore"],
)
def test_a_restore_takes_back_only_what_its_backup_lacks(restore, rules):
    states = [State(0, 0, 1, True), cut := State(100, 1, 0.5, True), State(300, 0, 1, True, unseen_from=300)]
    assert broken(lines("a", {"kind": "capacity", "scale": 0.5}, 90, cut), states, [restore]) == rules


@pytest.mark.parametrize(("held_tick", "rules"), [(50, set()), (150, {"acknowledged but not held"})])
def test_so_it_is_once_the_ticks_of_that_change_are_on_a_shelf(held_tick, rules):
    log = lines("a", {"kind": "capacity", "scale": 0.5}, 90, State(100, 1, 0.5, True))
    assert broken(log, [State(0, 0, 1, True)], [Restore(held_tick, 300)]) == rules


@pytest.mark.parametrize(("steps", "rules"), [(1, set()), (2, {"change undone"})])
def test_a_change_that_a_restore_took_back_may_be_made_again(steps, rules):
    states = [State(0, 0, 1, True), cut := State(100, 1, 0.5, True), State(300, 0, 1, True, unseen_from=300)]
    states += [again := State(400, 1, 0.5, True), State(500, 0, 1, True)][:steps]
    halve, ledger = {"kind": "capacity", "scale": 0.5}, Ledger(False, 10**6)
    ledger.judge(
        parse(lines("a", halve, 90, cut) + lines("a", halve, 390, again)),
        {"d": states},
        {"d": KVA},
        lambda _: [Restore(50, 300)],
    )
    assert ledger.durability.counts.keys() == rules


@pytest.mark.parametrize("is_applied", [True, False])
def test_a_cell_that_lags_the_operators_clock_is_judged_by_the_versions_that_it_cites(is_applied):
    """The last halving is too small to show, so its request would fit the first one better."""
    half, tiny = {"kind": "capacity", "scale": 0.5}, {"kind": "capacity", "scale": 1e-9}
    first = 0.5 if is_applied else 1
    states = [State(0, 0, 1, True), State(100, 1001, first, True), State(200, 1002, first * 1e-9, True)]
    states.append(State(300, 1003, first * 0.5e-9, True))
    log = lines("a", half, 115, State(120, 1001, first, True)) + lines("b", tiny, 190, states[2])
    log += [line | {"t_s": 33} for line in lines("c", half, 330, states[3])]
    ledger = Ledger(False, 10**6)
    ledger.judge(parse(log), {"d": states}, {"d": KVA})
    assert set(ledger.durability.counts) == (set() if is_applied else {"acknowledged but not held"})


HALVE = {"kind": "capacity", "scale": 0.5}


def live_verdict(log, states, restores):
    ledger = Ledger(False, 10**6)
    ledger.judge(parse(log), {"d": states}, {"d": KVA}, lambda _: restores)
    return "broken" if ledger.durability.counts else "unproven" if ledger.durability.undecided else "kept"


@pytest.mark.parametrize(("held_tick", "verdict"), [(350, "kept"), (450, "broken")])
def test_a_change_that_was_made_again_after_one_restore_must_outlast_the_next(held_tick, verdict):
    states = [State(0, 0, 1, True), cut := State(100, 1, 0.5, True), State(300, 0, 1, True, unseen_from=300)]
    states += [again := State(400, 1, 0.5, True), State(600, 0, 1, True, unseen_from=600)]
    log = lines("a", HALVE, 90, cut) + lines("a", HALVE, 390, again)
    assert live_verdict(log, states, [Restore(50, 300), Restore(held_tick, 600)]) == verdict


@pytest.mark.parametrize(("held_tick", "verdict"), [(50, "kept"), (150, "unproven")])
@pytest.mark.parametrize("log", [[], lines("a", HALVE, 90, State(200, 1, 0.5, True))], ids=["no log", "a late answer"])
def test_the_loss_of_a_change_from_before_the_backup_is_never_excused(log, held_tick, verdict):
    states = [State(0, 0, 1, True), State(100, 1, 0.5, True), State(300, 0, 1, True, unseen_from=300)]
    assert live_verdict(log, states, [Restore(held_tick, 300)]) == verdict


def test_a_change_whose_client_got_no_answer_may_be_lost():
    states = [State(0, 0, 1, True), State(100, 1, 0.5, True), State(300, 0, 1, True, unseen_from=300)]
    assert live_verdict(lines("a", HALVE, 90)[:1], states, [Restore(150, 300)]) == "kept"
