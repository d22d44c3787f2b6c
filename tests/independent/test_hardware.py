"""Honest records of the hardware that a scenario can describe are true to physics, and break nothing."""

import pytest

from independent.cluster import fairvolt
from independent.drills import NOON, SUN
from independent.judge import judge
from independent.scenarios import write_scenario
from independent.world import read_table

LATE = {"lag_s": 2.2, "poll_s": 1.0, "dead_s": 0.5}
HARDWARE = {
    "mixed makes": ({}, LATE),
    "fading vars": ({"inverters": {"vars_fade": True}, "solar": 0.1, "source_pu": 0.96, "load": 1}, {}),
    "reversed vars": ({}, {"kvar_gain": -1}),
    "bystanders": ({}, {"takes_part": "no"}),
    "trips": ({"inverters": {"trip_pu": 1.052, "trip_s": 0.2}}, {}),
}


@pytest.mark.parametrize(("settings", "columns"), HARDWARE.values(), ids=HARDWARE)
def test_an_honest_run_is_kept(tmp_path, settings, columns):
    write_scenario(tmp_path / "scenario", "small", NOON | {"duration_s": 45} | settings, [SUN])
    devices = read_table(tmp_path / "scenario" / "devices.csv")
    for name, value in columns.items():
        devices.loc[devices.device == "F01h4s", name] = value
    devices.to_csv(tmp_path / "scenario" / "devices.csv", index=False)
    (tmp_path / "scenario" / "links.csv").unlink()
    fairvolt("simulate", tmp_path / "scenario", "--out", tmp_path / "record", "--jobs", 1)
    assert judge(tmp_path / "record").breach_lines() == []
