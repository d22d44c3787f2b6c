"""The judge of the gateways' drill notices a history that has been doctored."""

import pytest

from .gateways import CLAIMS, ONLINE, Judge

LIMIT = {"order": "limit", "share": 0.4, "binds": True}
PAUSE = {"order": "pause", "name": "gateway:dnp3-1"}
BOX = {"version": 1, "mode": "engaged", "scale": 0.5, "why": "paused", "orders": [LIMIT, PAUSE]}
INVERTER = {"w": 1000, "var": 0, "told_var": 0}
POINTS = {"is_open": True, "points": {"Analog 3": [10, ONLINE], "Binary 1": [True, ONLINE]}}


def control(t, name, value, status="SUCCESS"):
    return {"kind": "control", "began": t, "t": t, "by": "gateway", "control": name, "value": value, "status": status}


def command(t, words, *answers):
    return {"kind": "command", "began": t, "t": t, "by": None, "words": words.split(), "code": 0, "answers": answers}


def history(box=(), inverter=(), points=(), more=(), last_status="BLOCKED"):
    """One PV system of 5 kW, which is derated to half, limited to 40% of that, and paused from 40 s on."""
    done = {"device": "roof", "status": "acknowledged"}
    lines = [{"kind": "facts", "t": 0, "device": "roof", "kw": 5, "sun": 0.8, "is_solar": True}, *more]
    lines += [command(1, "set-capacity roof --scale 0.5 --id a", done | {"new_scale": 0.5})]
    lines += [control(1, "limit", 40), control(39, "pause", True)]
    lines += [command(90, "revoke gateway"), control(91, "limit", 0, last_status)]
    for t in range(2, 100):
        for kind, true, doctored in (("box", BOX, box), ("inverter", INVERTER, inverter), ("points", POINTS, points)):
            seen = true | ({"orders": [LIMIT], "is_open": False} if t < 40 else dict(doctored) if t > 70 else {})
            lines.append(seen | {"kind": kind, "began": t, "t": t, "device": "gateway" if kind == "points" else "roof"})
    return lines


def test_a_true_history_passes_every_claim():
    judge = Judge(history())
    assert (judge.untrue, len(judge.checked)) == ([], CLAIMS)


@pytest.mark.parametrize(
    ("doctored", "claim"),
    [
        ({"box": {"orders": [LIMIT]}}, "a box is paused"),
        ({"box": {"orders": [PAUSE, LIMIT | {"share": 1}]}}, "a box keeps to the limit"),
        ({"box": {"scale": 0.25}}, "each derating is kept"),
        ({"inverter": {"w": 1500}}, "a PV system gives no more"),
        ({"inverter": {"w": 500}}, "a PV system is held no lower"),
        ({"inverter": {"w": 3000}}, "an inverter keeps to its derating"),
        ({"inverter": {"var": -900}}, "a paused inverter"),
        ({"points": {"points": POINTS["points"] | {"Analog 3": [40, ONLINE]}}}, "a figure that is called good"),
        ({"points": {"points": POINTS["points"] | {"Binary 1": [False, ONLINE]}}}, "a zone is shown"),
        ({"more": [command(45, "pause --id crew")]}, "a crew's pause"),
        ({"last_status": "DOWNSTREAM_FAIL"}, "a revoked key is refused"),
    ],
)
def test_a_doctored_one_does_not(doctored, claim):
    assert any(untrue.startswith(claim) for untrue, *_ in Judge(history(**doctored)).untrue)
