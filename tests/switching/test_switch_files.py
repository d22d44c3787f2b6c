"""switches.csv and its events: what loads, what is refused, and what is written back."""

import numpy as np
import pytest
from rigs.grids.scenario_folders import assert_same, load, problems_of, with_toml
from rigs.grids.switched_grids import closes, opens, transfer, two_feeders

from fairvolt.errors import InputError
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import toml_keys, write_scenario

HEADER = "switch,a,b,normally,r_ohm,x_ohm\n"
TABLE = {"switches.csv": HEADER + "S1,a2,a1,Closed,,\ntie,b1,a2,open,0.5,0.25\n"}


def with_moves(*events):
    return TABLE | with_toml("".join("[[event]]\n" + toml_keys(event) for event in events).replace("Infinity", "inf"))


def test_a_scenario_with_switches_is_written_back_whole(tmp_path):
    scenario = load(tmp_path / "given", with_moves(*transfer(5, reported_after_s=float("inf"))))
    assert scenario.line_switches.normally_closed.tolist() == [True, False]
    assert scenario.events[0].fields == {"switch": "tie", "reported_after_s": NEVER_S, "stuck": False}
    write_scenario(scenario, tmp_path / "again")
    assert_same(load_scenario(tmp_path / "again"), scenario)
    write_scenario(load(tmp_path / "plain"), tmp_path / "again")
    assert not len(load_scenario(tmp_path / "again").line_switches)


@pytest.mark.parametrize(
    ("row", "why"),
    [
        ("S1,a1,b1,closed,,", "row 2, normally: buses.csv has no branch between 'a1' and 'b1'"),
        ("S1,a1,a1,open,1,1", "row 2, b: is the same bus as a"),
        ("S1,a1,a9,open,1,1", "row 2, b: 'a9' is not in buses.csv"),
        ("S1,a1,b1,open,,1", "row 2, r_ohm: is empty"),
        ("S1,a1,a2,shut,,", "row 2, normally: 'shut' is not one of open, closed"),
        ("S1,a1,a2,closed,,\nS1,a1,grid,closed,,", "row 3, switch: duplicate name 'S1'"),
    ],
)
def test_a_wrong_row_is_named(tmp_path, row, why):
    (problem,) = problems_of(tmp_path, {"switches.csv": f"{HEADER}{row}\n"})
    assert problem.startswith(f"switches.csv, {why}")


@pytest.mark.parametrize(
    ("events", "why"),
    [
        ([closes(5, "tie"), opens(5.1, "S1")], "at 5 s: closing 'tie' makes a loop"),
        ([opens(5, "S1"), closes(5.01, "S1")], "at 5 s: 'S1' both opens and closes"),
        ([opens(5, "S2")], "open at 5 s: 'S2' is not in switches.csv"),
        ([{"at_s": 5, "kind": "open"}], "event 1: an open event needs switch"),
        ([opens(5, "S1", feeders=["A"])], "event 1: unknown key 'feeders'"),
    ],
)
def test_a_wrong_event_is_named(tmp_path, events, why):
    (problem,) = problems_of(tmp_path, with_moves(*events))
    assert problem.startswith(f"scenario.toml, {why}")


def test_two_sources_are_not_joined():
    with pytest.raises(InputError, match="joins two sources"):
        two_feeders(closes(5, "tie"))


def test_a_run_that_has_begun_takes_no_switching():
    with pytest.raises(InputError, match="put that in the scenario"):
        parse_event(opens(5, "S1"), two_feeders(), 0)


def test_an_imported_feeder_takes_no_table_of_switches(tmp_path):
    np.savez(tmp_path / "circuit.npz", format=2)
    assert any("has the switches of its OpenDSS files" in problem for problem in problems_of(tmp_path, TABLE))


def test_switches_load_with_no_channel(tmp_path):
    scenario = load(tmp_path, TABLE | with_toml('[radio]\nchannel = "none"\n'))
    assert scenario.radio.shared is None and len(scenario.line_switches.normally_closed) == 2
