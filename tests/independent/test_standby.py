"""The independent checker passes an honest record of standby curves, and catches doctored ones."""

import numpy as np
import pytest

from independent.cluster import fairvolt
from independent.drills import NOON, SUN
from independent.judge import judge
from independent.recording import read_stretches, region_files
from independent.scenarios import write_scenario
from independent.standby import judge_standby
from independent.verdicts import Verdicts

METERS = {"lag_s": 1.0, "poll_s": 1.0, "dead_s": 0.5, "mode_change_s": 2}
EVENTS = [SUN, {"at_s": 1, "kind": "crash", "down_s": 54}]
LATE = slice(300, 540)


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    folder = tmp_path_factory.mktemp("standby")
    write_scenario(folder / "scenario", "small", NOON | {"duration_s": 60, "inverters": METERS}, EVENTS)
    fairvolt("simulate", folder / "scenario", "--out", folder / "record", "--jobs", 1)
    return folder / "record"


def test_an_honest_record_is_kept(record):
    assert judge(record).breach_lines() == []


@pytest.mark.parametrize(
    ("rule", "name", "doctor"),
    [
        ("an expired command ramps to its curve", "cmd_kvar", lambda kvar: 0),
        ("an expired command is not held", "cmd_kvar", lambda kvar: -0.5),
        ("a curve never pushes away from 1.0 pu", "q_kvar", lambda kvar: 0.5),
        ("a curve does not hunt", "q_kvar", lambda kvar: kvar + 0.2 * np.sin(np.arange(len(kvar)) / 5)),
        ("only a running controller sets a curve", "curve", lambda curve: curve + 1),
        ("a curve is written once", "curve", lambda curve: curve + 1),
    ],
)
def test_a_doctored_record_is_caught(record, rule, name, doctor):
    (s,), verdicts = read_stretches(record, region_files(record)[0]), Verdicts()
    column = getattr(s, name)[:, s.q_kvar[400].argmin()]
    column[LATE] = doctor(column[LATE])
    judge_standby(s, verdicts)
    assert rule in {rule for _, rule in verdicts.breaches}
