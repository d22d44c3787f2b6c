"""The judge of the schedule's drill notices a history that has been doctored."""

import pytest

from .schedules import CANCELLED, COMPLETED, OVERRIDDEN, STARTED, SUPERSEDED, Judge


def response(at, status, control=1):
    return {"kind": "response", "t": at, "at": at, "control": control, "status": status}


def history(doctored=(), more=(), responses=((11, STARTED), (101, OVERRIDDEN))):
    """A generation limit of 30% beside a looser export limit, and from 100 s to 150 s a person's limit of 0."""
    lines = [{"kind": "facts", "t": 0, "polls_s": {"gateway0": 2}}, *more, response(51, STARTED, 2)]
    lines += [{"kind": "control", "t": 1, "control": 1, "shares": {"gen": 0.3}, "start": 10, "end": 200, "created": 1}]
    lines += [{"kind": "control", "t": 2, "control": 2, "shares": {"exp": 0.9}, "start": 50, "end": 80, "created": 2}]
    lines += [
        {"kind": "limit", "began": 100, "t": 100, "name": "a", "share": 0, "in_s": 0, "for_s": 50, "is_sure": True}
    ]
    lines += [{"kind": "latch", "began": 1, "t": 1, "is_on": False, "is_sure": True}]
    for t in range(220):
        seen = dict(doctored).get(t // 10 * 10, (0 if 100 <= t < 150 else 0.3 if 10 <= t < 200 else None, False))
        lines.append({"kind": "roofs", "began": t, "t": t, "seen": {"roof": seen}})
    return lines + [response(*each) for each in responses]


def test_a_true_history_passes():
    judge = Judge(history())
    assert (judge.untrue, len(judge.checked)) == ([], 7)


def test_a_slow_look_that_may_have_come_before_a_start_neither_refutes_nor_excuses_it():
    def claims(*looks):
        lines = [each for each in history() if each["kind"] != "roofs" or not 5 < each["t"] < 16]
        lines += [{"kind": "roofs", "began": began, "t": t, "seen": {"roof": (None, False)}} for began, t in looks]
        return [claim for claim, _ in Judge(lines).untrue]

    assert claims((9.9, 15)) == []
    assert claims((9.9, 15), (13, 13.1)) == ["a control has started only if it is in force"]


@pytest.mark.parametrize(("share", "is_true"), [(0.3, True), (0.7, False)])
def test_a_limit_may_begin_a_moment_early_only_by_the_schedule_as_it_was_at_the_look(share, is_true):
    lines = [{"kind": "facts", "t": 0, "polls_s": {"gateway0": 2}}, {"kind": "cancel", "t": 100, "control": 1}]
    for number, own, t in ((1, 0.3, 1), (2, 0.7, 100)):
        times = {"t": t, "created": t, "start": 100, "end": 200}
        lines.append({"kind": "control", "control": number, "shares": {"gen": own}, **times})
    lines.append({"kind": "roofs", "began": 99.8, "t": 99.9, "seen": {"roof": (share, False)}})
    assert (Judge(lines).untrue == []) == is_true


@pytest.mark.parametrize(
    ("doctored", "claim"),
    [
        ({"doctored": {60: (0.9, False)}}, "the limit of the schedule"),
        ({"doctored": {160: (None, False)}}, "the limit of the schedule"),
        ({"doctored": {130: (0.3, False)}}, "a later limit of a person"),
        ({"doctored": {30: (0.3, True)}}, "latch"),
        ({"responses": ()}, "is answered"),
        ({"more": [response(5, STARTED)]}, "in its time"),
        ({"doctored": {10: (None, False)}}, "if it is in force"),
        ({"more": [response(150, COMPLETED)]}, "at its end"),
        ({"more": [response(60, CANCELLED)]}, "by the server"),
        ({"more": [response(60, SUPERSEDED)]}, "all of its modes"),
        ({"more": [response(60, OVERRIDDEN)]}, "only by a later limit"),
    ],
)
def test_a_doctored_one_does_not(doctored, claim):
    assert any(claim in untrue for untrue, _ in Judge(history(**doctored)).untrue)
