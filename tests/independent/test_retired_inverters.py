"""A retired inverter follows its own curves, and the independent check still sees a controller that drives it."""

from types import SimpleNamespace

from independent.cluster import fairvolt
from independent.drills import NOON, SUN
from independent.durability import judge_history
from independent.judge import judge
from independent.recording import read_stretches, region_files
from independent.scenarios import write_scenario
from independent.verdicts import Verdicts

ROOF = "F01h4s"


def test_its_own_curves_excuse_no_command(tmp_path):
    settings, record = NOON | {"duration_s": 12, "inverters": {"own_curve": "ieee1547"}}, tmp_path / "record"
    write_scenario(tmp_path / "scenario", "small", settings, [SUN, {"at_s": 3, "kind": "retire", "devices": [ROOF]}])
    fairvolt("simulate", tmp_path / "scenario", "--out", record, "--jobs", 1)
    assert judge(record).breach_lines() == []

    (s,), verdicts = read_stretches(record, region_files(record)[0]), Verdicts()
    column = s.world.devices.index.get_loc(ROOF)
    s.cmd_kvar[100, column] = -0.44 * s.kva[100, column]
    judge_history([s], SimpleNamespace(installed=(), calls={}), verdicts)
    assert ("durability", "not driven unless enrolled") in verdicts.breaches
