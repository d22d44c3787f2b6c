"""A short drill of real agents, and proof that its rules can fail. Only promises without a deadline are asserted."""

import json
from itertools import pairwise

import pytest

from independent.agents.drills import Drill, bounce, perform_on_agents, replace_frozen
from independent.agents.rules import LAPSES, RAMP, TAKEN_BACK, judge_street
from independent.agents.street import HOMES

for package in ("pymodbus", "sunspec2", "opender"):
    pytest.importorskip(package, reason="needs fairvolt[pilot]")

TIMELESS = ["safety", "durability", "idempotence", "epochs"]
ROOF, CELLAR, BARN = range(3)
STEPS = [
    *bounce(CELLAR),
    ("cut", CELLAR),
    *bounce(CELLAR, "old"),
    ("cut", CELLAR),
    *bounce(BARN, "empty"),
    ("cut", BARN),
    *replace_frozen(ROOF, "empty", release=True, point="VarSet"),  # a late enable is in test_handing_back.py
]


def of_roof(seen, part):
    return [each for each in seen[part] if each["row"] == ROOF]


def first_answer(seen, kind):
    return next(call for call in of_roof(seen, "calls") if call["request"].get("kind") == kind and call["code"] == 200)


def last_status(seen):
    return [call["answer"] for call in of_roof(seen, "calls") if "state" in call["answer"]][-1]


def write_vars(seen, t_s, var, **enable):
    after = seen["as_found"][ROOF] | {"VarSet": var, "VarSetEna": 1} | enable
    points = [*enable] or ["VarSet"]
    seen["writes"].append({"t_s": t_s, "row": ROOF, "start": 0, "points": points, "taken": True, "after": after})
    seen["writes"].sort(key=lambda write: write["t_s"])


def pass_the_cut(seen):
    write_vars(seen, first_answer(seen, "capacity")["answered_s"] + 0.01, -3300)


def write_after_the_thaw(seen):
    for later_s in 1, 2:
        write_vars(seen, seen["starts"][ROOF]["frozen"][0][1] + later_s, 0)


def undo_a_late_enable(seen):
    frozen_s, thawed_s = seen["starts"][ROOF]["frozen"][0]
    seen["writes"] = [write for write in seen["writes"] if write["start"] or write["t_s"] < frozen_s]
    for later_s, enabled in (0.1, 1), (0.6, 0):
        write_vars(seen, thawed_s + later_s, 0, VarSetEna=enabled)


def jump(seen):
    """After a sample in which its vars were in force, and before the next. A first command has a rule of its own."""
    pairs = pairwise(of_roof(seen, "samples"))
    on_s = next(one["t_s"] for one, then in pairs if "VarSetEna" in one["on"] and then["t_s"] > one["t_s"] + 0.07)
    write_vars(seen, on_s + 0.061, -3000)
    write_vars(seen, on_s + 0.062, 3000)


def stay_on(seen):
    of_roof(seen, "samples")[-1]["on"] = ["VarSetEna"]


def leave_a_timer(seen):
    for write in of_roof(seen, "writes"):
        write["after"]["VarSetRvrtTms"] = 2


def reuse_an_epoch(seen):
    for call in of_roof(seen, "calls"):
        call["answer"] |= {"epoch": 1} if "epoch" in call["answer"] else {}


DOCTORED = [
    ("durability", "acknowledged changes hold", lambda seen: last_status(seen).update(scale=1.0)),
    (
        "durability",
        "an acknowledged release shows in every answer",
        lambda seen: last_status(seen).update(mode="engaged"),
    ),
    ("durability", "nothing is written after a release", lambda seen: write_vars(seen, seen["calm_s"], 0)),
    ("durability", "a release leaves the settings as found", leave_a_timer),
    ("safety", "no write passes an acknowledged cut or retirement", pass_the_cut),
    ("safety", "no write passes the nameplate", lambda seen: write_vars(seen, seen["calm_s"], 3400)),
    ("safety", "a thawed twin lands one write at most", write_after_the_thaw),
    ("safety", TAKEN_BACK, undo_a_late_enable),
    ("epochs", "higher after a restart", reuse_an_epoch),
    ("timing", RAMP, jump),
    ("timing", LAPSES, stay_on),
]


@pytest.mark.real_time
def test_nothing_acknowledged_is_undone_by_an_old_disk_an_empty_one_or_a_twin(tmp_path):
    """In one test, so that the drill runs once however the tests are shared out."""
    verdicts = perform_on_agents(Drill(STEPS, lossy=False, homes=HOMES[:4]), tmp_path, seed=1)
    assert [verdicts.state(promise) for promise in TIMELESS] == ["kept"] * len(TIMELESS), verdicts.breach_lines()
    assert verdicts.sums["engages"] and verdicts.sums["releases"]
    assert verdicts.cases["safety", "a thawed twin lands one write at most"] == 1
    for promise, rule, doctor in DOCTORED:
        doctor(seen := json.loads((tmp_path / "street.json").read_text()))
        assert (promise, rule) in judge_street(seen).breaches
