"""Profiles as meters and spreadsheets write them."""

import pytest
from scenario_folders import load, problems_of, with_toml

from fairvolt.scenario.plausibility import doubts


def sun(text, more=""):
    return with_toml(f'[[event]]\nat_s = 2\nkind = "solar"\nprofile = "sun.csv"\n{more}') | {"sun.csv": text}


@pytest.mark.parametrize(
    ("header", "first", "second"),
    [
        ("t_s", "2026-06-01T10:00:00Z", "2026-06-01T10:00:20Z"),
        ("Timestamp", "2026-10-25T02:59:50+02:00", "2026-10-25T02:00:10+01:00"),
        ("time", "2026-06-01 23:59:50", "2026-06-02 00:00:10"),
        ("time", "2026-06-01 10:00:00 UTC", "2026-06-01 10:00:20 UTC"),
        ("Date Time", "2026/06/01 9:59:40.5", "2026/06/01 10:00:00.5"),
        ("rate,time", "1,14 Jun 2026 10:00:00", "2,14 Jun 2026 10:00:20"),
        ("time", "23:59:50", "00:00:10"),
        ("time", "6/1/2026 12:59:50 PM", "6/1/2026 1:00:10 PM"),
        ("date,time", "2026-06-01,23:59:50", "2026-06-02,00:00:10"),
        ("date", "01.06.2026 10:00", "01.06.2026 10:00:20"),
    ],
)
def test_timestamps_count_from_the_first(tmp_path, header, first, second):
    (event,) = load(tmp_path, sun(f"{header},value\n{first},0.4\n{second},1\n")).events
    assert event.fields["profile"].tolist() == [[0, 0.4], [20, 1]]


@pytest.mark.parametrize(
    ("rows", "start"),
    [
        (("36000", "36020"), "36005"),
        (("1780308000", "1780308020"), "1780308005"),
        (("10:00", "10:00:20"), "10:00:05"),
        (("2026-06-01T10:00:00Z", "2026-06-01T10:00:20Z"), "2026-06-01T12:00:05+02:00"),
        (("2026-06-01 10:00:00", "2026-06-01 10:00:20"), '"2026-06-01T10:00:05"'),
    ],
)
def test_profile_start_is_the_time_that_falls_on_at_s(tmp_path, rows, start):
    (event,) = load(tmp_path, sun("t_s,value\n{},0.4\n{},1\n".format(*rows), f"profile_start = {start}")).events
    assert list(event.fields) == ["profile"] and event.fields["profile"].tolist() == [[-5, 0.4], [15, 1]]


def test_a_meters_small_negative_at_night_is_0(tmp_path):
    (event,) = load(tmp_path, sun("t_s,value\n0,-0.002\n10,0.4\n")).events
    assert event.fields["profile"].tolist() == [[0, 0], [10, 0.4]]


@pytest.mark.parametrize(
    ("text", "more", "message"),
    [
        ("t_s,value\n36000,0.4\n36020,1", "", "starts at t_s = 36,000, but the run lasts 20 s"),
        ("t_s,value\n1780308000,0.4\n1780308020,1", "", "profile_start = 1780308000"),
        ("t_s,value\n0,0.4\n5,-0.4", "", "sun.csv, row 3, value: -0.4 is below"),
        ("t_s,value\n0,0.4\n5,870", "", "sun.csv, row 3, value: 870 is above 2"),
        ("time,value\n0,0.4\n1,1", "", "could be in any unit"),
        ("when,value\n0,0.4\n1,1", "", "the column t_s is missing"),
        ("time,value\n01/06/2026 23:00,0\n02/06/2026 1:00,0", "", "row 3, time: '02/06/2026 1:00' follows times on"),
        ("time,value\n2026-06-01T10:00Z,0\n2026-06-01T11:00,0", "", "follows dates and times with a zone"),
        ("time,value\n2026-10-25 02:30,0\n2026-10-25 02:00,0\n2026-10-25 03:00,0", "", "row 3, time: the clock turns"),
        ("time,value\n2026-06-31T10:00,0", "", "row 2, time"),
        ("time,value\n10:00,0\n10:01,1", "profile_start = 5", "like the profile's times"),
        ("time,value\n10:00,0\n10:01,1", "profile_start = 11:00:00", "after the profile's last row"),
    ],
)
def test_or_a_message_names_the_cause(tmp_path, text, more, message):
    (problem,) = problems_of(tmp_path, sun(text, more))
    assert message in problem


def test_two_meters_that_start_apart_are_not_laid_on_top_of_each_other(tmp_path):
    second = '[[event]]\nat_s = {}\nkind = "load"\nprofile = "load.csv"'
    files = {"load.csv": "time,value\n10:00:05,1\n10:01,2"}
    text = "time,value\n10:00,0\n10:01,1"
    assert "out of step" in problems_of(tmp_path, sun(text, second.format(2)) | files)[0]
    assert len(load(tmp_path, sun(text, second.format(7)) | files).events) == 2


@pytest.mark.parametrize("rows", ["0,0.4\n20000,1", "30,0.4\n40,1", "-20,0.4\n-10,1"])
def test_a_profile_that_hardly_moves_in_the_run_is_doubted(tmp_path, rows):
    assert any("hardly moves" in why for _, why in doubts(load(tmp_path, sun("t_s,value\n" + rows))))
