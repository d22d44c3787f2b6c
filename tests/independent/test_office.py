"""The judge of benchmarks/office_drill.py passes a true history, and names each kind of lie."""

import pytest

from .office import CLAIMS, Judge

DONE = {"device": "roof", "status": "acknowledged"}
COMMANDS = {
    5: (["install", "roof"], 0, {}),
    10: (["engage", "--all"], 0, DONE),
    20: (["set-capacity", "roof", "--id", "cut"], 0, DONE | {"new_scale": 0.5, "in_force": True}),
    30: (["pause"], 0, {"in_force": ["roof"]}),
    60: (["revoke", "ann"], 0, {}),
    70: (["resume"], 0, {"in_force": ["roof"]}),
    80: (["status"], 0, {"device": "roof", "version": 1, "scale": 0.5, "mode": "engaged"}),
    85: (["set-capacity", "roof", "--id", "late"], 1, {"status": "refused"}),
    90: (["release", "--all"], 0, DONE),
}


def history():
    yield {"kind": "facts", "t": 0, "device": "roof", "kva": 5}
    for t, (words, code, answer) in COMMANDS.items():
        by = "ann" if "late" in words else None
        yield {"kind": "command", "t": t, "began": t - 1, "words": words, "code": code, "answers": [answer], "by": by}
    for t in range(100):
        is_engaged, is_paused = 10 <= t < 90, 30 <= t < 70
        state = {"mode": "engaged" if is_engaged else "watching", "scale": 0.5 if t >= 20 else 1, "version": 1}
        state |= {"why": "paused" if is_paused else "zone", "orders": [{}] * is_paused}
        yield {"kind": "box", "device": "roof", "t": t, "began": t - 0.1, **state}
        output = {
            "w": 4000 * state["scale"],
            "var": -600 * (is_engaged and not is_paused),
            "writes": min(t, 90),
        }
        yield {"kind": "inverter", "device": "roof", "t": t, **output}


def test_a_true_history_is_passed_with_every_claim_tried():
    judge = Judge([*history()])
    assert judge.untrue == [] and len(judge.checked) == CLAIMS


@pytest.mark.parametrize(
    ("kind", "t", "lie", "claim"),
    [
        ("box", 40, {"mode": "watching"}, "an engaged box stays so"),
        ("box", 95, {"scale": 1}, "a cut is kept"),
        ("box", 95, {"scale": 0.25}, "no cut is unasked"),
        ("inverter", 25, {"w": 2700}, "an inverter keeps to its cut"),
        ("box", 45, {"why": "zone"}, "a paused box stays idle"),
        ("inverter", 45, {"var": -500}, "a paused inverter gives no vars"),
        ("command", 85, {"code": 3}, "a revoked key is refused"),
        ("command", 80, {"answers": [COMMANDS[80][2] | {"scale": 1}]}, "a status is the box's own"),
        ("inverter", 99, {"writes": 91}, "nothing is written after a release"),
        ("box", 95, {"mode": "engaged"}, "a released box stays so"),
    ],
)
def test_a_lie_is_named(kind, t, lie, claim):
    lines = [line | lie if (line["kind"], line["t"]) == (kind, t) else line for line in history()]
    assert [each for each, *_ in Judge(lines).untrue] == [claim]
