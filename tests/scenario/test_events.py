import json

import pytest
from rigs.grids.scenario_folders import assert_same, load, problems_of, with_toml

from fairvolt.errors import InputError
from fairvolt.scenario.events import event_table, parse_event
from fairvolt.scenario.selection import Selector


@pytest.mark.parametrize(
    ("selector", "buses", "devices"),
    [
        ({}, [0, 1, 2, 3], [0, 1, 2, 3]),
        ({"feeders": ["A"]}, [1, 2], [0, 1, 2]),
        ({"feeders": "B"}, [3], [3]),
        ({"buses": ["a2", "grid"]}, [0, 2], [1, 2]),
        ({"devices": ["eye"]}, [2], [2]),
        ({"box": [100, 50, -100, 0]}, [0, 1, 3], [0, 3]),
        ({"devices": ["cell"], "feeders": ["B"]}, [2, 3], [1, 3]),
        ({"devices": []}, [], []),
    ],
)
def test_selectors(tmp_path, selector, buses, devices):
    scenario = load(tmp_path)
    event = parse_event({"at_s": 1, "kind": "silence", **selector}, scenario, 7)
    assert (event.buses.tolist(), event.devices.tolist(), event.number) == (buses, devices, 7)
    table = json.loads(json.dumps(event_table(event, Selector(scenario.buses, scenario.devices))))
    assert_same(event, parse_event(table, scenario, 7))


def test_events_are_put_in_order_and_given_their_defaults(tmp_path):
    toml = """
    event = [
        {at_s = 9, kind = "Crash", down_s = 2},
        {at_s = 3, kind = "partition"},
        {at_s = 3, kind = "load", profile = "day.csv"},
        {at_s = 1, kind = "solar", to = 0},
    ]"""
    events = load(tmp_path, with_toml(toml) | {"day.csv": "t_s;value\n10;50%\n0;1,5\n"}).events
    assert [(event.number, event.kind) for event in events] == list(enumerate(["solar", "partition", "load", "crash"]))
    assert events[0].fields == {"to": 0, "over_s": 0}
    assert events[1].fields == {"one_way": False}
    assert events[2].fields["profile"].tolist() == [[0, 1.5], [10, 0.5]]
    assert events[3].fields == {"down_s": 2, "disk": "kept"}


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ("kind = 'sollar'", "did you mean 'solar'?"),
        ("kind = 'solar'", "a solar event needs to"),
        ("kind = 'solar', to = 30", "to: 30 looks like a percentage; write 0.3"),
        ("kind = 'solar', to = nan", "to: nan is outside the limits"),
        ("kind = 'solar', to = 1, profile = [[0, 1]]", "either a profile, or to and over_s"),
        ("kind = 'solar', profile = 'none.csv'", "none.csv: there is no such file"),
        ("kind = 'solar', profile = []", "profile: has no rows"),
        ("kind = 'silence', feeder = ['A']", "unknown key 'feeder'; did you mean 'feeders'?"),
        ("kind = 'silence', devices = ['roofs']", "devices: there is no 'roofs'; did you mean 'roof'?"),
        ("kind = 'silence', box = [1, 2]", "is not a list of 4 numbers"),
        ("kind = 'radio'", "a radio event needs one of loss"),
        ("kind = 'crash', down_s = 1, disk = 'gone'", "'gone' is not one of kept, old, lost"),
        ("kind = 'sensor', fault = 'bias'", "a sensor event needs pu"),
    ],
)
def test_mistakes(tmp_path, keys, message):
    (problem,) = problems_of(tmp_path, with_toml(f"event = [{{at_s = 1, {keys}}}]"))
    assert problem.startswith("scenario.toml, event 1")
    assert message in problem


def test_a_live_event_reads_no_file(tmp_path):
    scenario = load(tmp_path, {"day.csv": "t_s,value\n0,1\n"})
    with pytest.raises(InputError, match="is not a list"):
        parse_event({"at_s": 1, "kind": "load", "profile": str(tmp_path / "day.csv")}, scenario, 0)


def test_never_and_everywhere(tmp_path):
    toml = "event = [{at_s = 1e9, kind = 'crash', down_s = inf, box = [0, -inf, inf, inf]}]"
    scenario = load(tmp_path, with_toml(toml))
    (crash,) = scenario.events
    assert crash.tick >= scenario.ticks and crash.fields["down_s"] >= scenario.duration_s
    assert crash.devices.tolist() == [0, 1, 2]
