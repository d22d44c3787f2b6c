"""Profiles as meters and spreadsheets write them."""

import numpy as np
import pytest
from rigs.grids.scenario_folders import load, problems_of, with_toml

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


def in_a_day(rows, day="from_h = 12\nto_h = 12.02", more="", header="time"):
    toml = f'[day]\n{day}\n[[event]]\nat_s = 0\nkind = "solar"\nprofile = "sun.csv"\n{more}'
    return {"scenario.toml": toml, "sun.csv": f"{header},value\n" + rows.replace(";", "\n")}


def sun_at(scenario, t_s):
    return np.interp(t_s, *scenario.events[-1].fields["profile"].T)


@pytest.mark.parametrize(
    ("rows", "from_h"),
    [
        ("2026-03-29T00:00+01:00,0;2026-03-29T11:00+02:00,0.2;2026-03-29T12:00+02:00,0.4;2026-03-29T13:00+02:00,1", 12),
        ("2026-10-25T00:00+02:00,0;2026-10-25T11:00+01:00,0.2;2026-10-25T12:00+01:00,0.4;2026-10-25T13:00+01:00,1", 12),
        ("2026-03-08T00:00-05:00,0;2026-03-08T11:00-04:00,1", 5),
        ("2026-03-08T00:00-05:00,0;2026-03-08T03:30-04:00,1", 1),
        ("03/08/2026 00:00 -0500,0;03/08/2026 11:00 -0400,1;03/13/2026 11:00 -0400,1", 5),
    ],
)
def test_a_day_goes_by_the_clock_in_force_when_it_starts(tmp_path, rows, from_h):
    scenario = load(tmp_path, in_a_day(rows, f"from_h = {from_h}\nto_h = {from_h + 0.02}"))
    assert sun_at(scenario, 0) == pytest.approx(0.4) and scenario.starts_at_h == from_h


SYDNEY = "2026-12-20T13:00{0},0;2026-12-20T19:00{0},0;2026-12-21T02:00{0},1;2026-12-21T09:00{0},0"


def test_utc_in_a_day_needs_the_days_offset(tmp_path):
    assert "utc_offset_h" in str([*doubts(load(tmp_path, in_a_day(SYDNEY.format("Z"), "")))])
    assert "highest at about 2 h" in str([*doubts(load(tmp_path, in_a_day(SYDNEY.format(""), "")))])
    scenario = load(tmp_path, in_a_day(SYDNEY.format("Z"), "utc_offset_h = 11"))
    assert sun_at(scenario, [0, 7 * 3600]).tolist() == [0, 1] and not scenario.doubts


@pytest.mark.parametrize(
    ("times", "advice"),
    [
        (("2026-06-20 23:00", "2026-06-21 12:00", "2026-06-21 23:00"), "2026-06-21T12:00:00"),
        (("2026-06-20T23:00+02:00", "2026-06-21T12:00+02:00", "2026-06-21T23:00+02:00"), "2026-06-21T12:00:00+02:00"),
        (("6/20/26 11:00 PM", "6/21/26 12:00 PM", "6/21/26 11:00 PM"), "2026-06-21T12:00:00"),
        (("23:00;0:00", "12:00", "23:00"), "12:00:00"),
        (("", "2026-06-21 15:00", "2026-06-21 16:00"), "2026-06-21T15:00:00"),
        (("", "2026-06-21 08:00", "2026-06-21 09:00"), "2026-06-21T08:00:00"),
        (("", "01/06/2026 15:00", "01/06/2026 16:00"), '"01/06/2026 15:00:00"'),
    ],
)
def test_the_profile_start_that_is_advised_works(tmp_path, times, advice):
    before, noon, after = times
    rows = "".join(f"{time},0;" for time in before.split(";") if time) + f"{noon},0.9;{after},0"
    (problem,) = problems_of(tmp_path, in_a_day(rows))
    assert problem.endswith(f"profile_start = {advice}")
    assert sun_at(load(tmp_path, in_a_day(rows, more=f"profile_start = {advice}")), 0) == 0.9


@pytest.mark.parametrize(
    ("first", "second", "order"),
    [
        ("06/21/2026", "06/22/2026", ""),
        ("21/06/2026", "22/06/2026", ""),
        ("12/06/2026", "13/06/2026", ""),
        ("6/30/26", "7/1/26", ""),
        ("21-06-26", "22-06-26", ""),
        ("26/06/21", "26/06/22", ""),
        ("01.06.2026", "02.06.2026", ""),
        ("2026/6/1", "2026/6/2", ""),
        ("31-Dec-26", "01-Jan-27", ""),
        ("June 1 2026", "June 2 2026", ""),
        ("01/06/2026", "02/06/2026", "dmy"),
        ("06/01/2026", "06/02/2026", "MDY"),
    ],
)
@pytest.mark.parametrize("between", [" ", ","])
def test_dates_that_can_be_read_one_way_are(tmp_path, first, second, order, between):
    header = "timestamp" if between == " " else "date,time"
    text = f"{header},value\n{first}{between}23:30,0.5\n{first}{between}23:45,0.6\n{second}{between}00:00,0.4"
    more = f'profile_start = "{first} 23:30"\n' + f'date_order = "{order}"' * bool(order)
    (event,) = load(tmp_path, sun(text, more)).events
    assert list(event.fields) == ["profile"] and event.fields["profile"][:, 0].tolist() == [0, 900, 1800]


def test_a_spreadsheets_midnight_has_no_time(tmp_path):
    (event,) = load(tmp_path, sun("time,value\n6/21/2026,0\n6/21/2026 23:45,0.6\n6/22/2026,0.4")).events
    assert event.fields["profile"][:, 0].tolist() == [0, 85500, 86400]


@pytest.mark.parametrize(
    ("rows", "row"),
    [
        ("2026-06-01 12:00,0.8;2026-06-01 12:00,0;2026-06-01 12:01,0.8", 3),
        ("2026-06-01T12:00Z,0.8;2026-06-01T12:01Z,0.8;2026-06-01T14:00+02:00,0", 4),
        ("2026-10-25 01:00,0;2026-10-25 02:00,0.1;2026-10-25 02:00,0.2", 4),
    ],
)
def test_two_values_at_one_timestamp_are_refused(tmp_path, rows, row):
    (problem,) = problems_of(tmp_path, sun("time,value\n" + rows.replace(";", "\n")))
    assert f"row {row}, time: row" in problem and "same time" in problem


@pytest.mark.parametrize(
    ("rows", "doubted"),
    [
        ("0,1;5,1;5,0.3;9,0.3;9,1", False),
        ("12:00,1;12:00,1;12:00:05,0.3", False),
        ("0,0.8;0,0;5,0.8;5,0", True),
        ("0,0.8;5,0.8;0,0;5,0", True),
    ],
)
def test_stairs_and_repeated_rows_pass_but_two_series_are_doubted(tmp_path, rows, doubted):
    assert bool(load(tmp_path, sun("t_s,value\n" + rows.replace(";", "\n"))).doubts) == doubted
