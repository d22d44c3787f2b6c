"""The independent check judges a scenario's export limits, and runs beside own curves, as the audit does."""

import numpy as np
import pytest

from independent.cluster import fairvolt
from independent.drills import NOON, SUN
from independent.groups import eras
from independent.judge import judge
from independent.recording import read_stretches, region_files
from independent.scenarios import write_scenario
from independent.scripted_limits import judge_scripted_limits, share_in_force
from independent.verdicts import Verdicts

LIMIT = {"kind": "order", "order": "limit", "zone": "F01"}
ORDERS = [LIMIT | {"at_s": 2, "share": 0.6, "standing": True}, LIMIT | {"at_s": 4, "share": 0.3, "for_s": 25}]


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    folder, settings = tmp_path_factory.mktemp("limits"), {"duration_s": 55, "inverters": {"own_curve": "ieee1547"}}
    write_scenario(folder / "scenario", "small", NOON | settings, [SUN, *ORDERS])
    fairvolt("simulate", folder / "scenario", "--out", folder / "record", "--jobs", 1)
    return folder / "record"


def test_the_last_limit_that_has_time_left_outranks_any_standing_one():
    later = LIMIT | {"at_s": 6, "share": 0.8, "standing": True}
    assert share_in_force([*ORDERS, later], np.array([10, 30, 50, 70, 300])).tolist() == [1, 0.6, 0.3, 0.3, 0.8]


def test_an_honest_record_keeps_its_limits(record):
    verdicts = judge(record)
    assert verdicts.breach_lines() == [] and verdicts.state("limits") == "kept"


@pytest.mark.parametrize(
    ("column", "row", "value", "rule"),
    [("p_kw", 250, 9, "a roof keeps to its limit"), ("limit_depth", 540, 0.7, "and is held no lower")],
)
def test_a_roof_that_is_off_its_limit_is_caught(record, column, row, value, rule):
    (s,), verdicts = read_stretches(record, region_files(record)[0]), Verdicts()
    getattr(s, column)[row, s.world.devices.index.get_loc("F01h4s")] = value
    judge_scripted_limits(s, eras(s), verdicts)
    assert [*verdicts.breaches] == [("limits", rule)]
