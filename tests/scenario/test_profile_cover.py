"""Profiles whose times are not what they seem, or do not span the day."""

import numpy as np
import pytest
from rigs.grids.scenario_folders import load

from fairvolt.errors import InputError
from fairvolt.scenario.plausibility import doubts


def day(tmp_path, rows, kind="solar"):
    toml = f'[day]\nsky = "clear"\n[[event]]\nat_s = 0\nkind = "{kind}"\nprofile = "p.csv"\n'
    text = "time,value\n" + "".join(f"{time},{value}\n" for time, value in rows)
    return load(tmp_path, {"scenario.toml": toml, "p.csv": text})


@pytest.mark.parametrize(
    "spans",
    [
        [f"{hour:02}:00-{hour + 1:02}:00" for hour in range(23)],
        ["06:00-06:15", "06:15-06:30"],
        ["06:00-10:00", "10:00-11:30", "11:30-20:00"],
    ],
)
def test_the_end_of_a_span_is_not_taken_for_a_time_zone(tmp_path, spans):
    with pytest.raises(InputError, match="span of time"):
        day(tmp_path, [(f"2026-06-01 {span}", 0.5) for span in spans])


@pytest.mark.parametrize(
    ("kind", "hours", "edge", "doubt"),
    [
        ("solar", range(6, 14), 0.9, "it ends at 13:00:00, so 0.9 is held for 7.0 h of the [day]"),
        ("solar", range(11, 21), 0.9, "it starts at 11:00:00, so 0.9 is held for 5.0 h of the [day]"),
        ("load", range(6, 16), 0, "it ends at 15:00:00, so 0 is held for 5.0 h of the [day]"),
        ("solar", range(8, 18), 0, None),
        ("load", range(6, 20), 0.9, None),
    ],
)
@pytest.mark.parametrize("date", ["2026-06-01 ", ""])
def test_a_profile_that_leaves_part_of_the_day_open_is_doubted(tmp_path, date, kind, hours, edge, doubt):
    rows = [(f"{date}{hour:02}:00", edge if hour in (hours[0], hours[-1]) else 1) for hour in hours]
    assert [why for about, why in doubts(day(tmp_path, rows, kind)) if "profile" in about] == [doubt] * bool(doubt)


def bell(hour):
    return round(max(1 - ((hour % 24 - 12.5) / 6.5) ** 2, 0), 3)


def study(tmp_path, rows, more="", kind="solar", header="time", run='[day]\nsky = "clear"'):
    """The profile's value six hours into the run, and the doubts about it."""
    toml = f'{run}\n[[event]]\nat_s = 0\nkind = "{kind}"\nprofile = "p.csv"\n{more}'
    text = f"{header},value\n" + "".join(f"{time},{value}\n" for time, value in rows)
    scenario = load(tmp_path, {"scenario.toml": toml, "p.csv": text})
    return np.interp(6 * 3600, *scenario.events[-1].fields["profile"].T), " ".join(why for _, why in scenario.doubts)


def three_days(form="2026-06-{day} {hour:02}:00"):
    """The second has half of the sun."""
    return [(form.format(day=20 + h // 24, hour=h % 24), bell(h) / (1 + h // 24 % 2)) for h in range(72)]


@pytest.mark.parametrize("header", ["time", "Date/Time", "Date / Time"])
@pytest.mark.parametrize(
    ("form", "start"),
    [
        ("2026-06-{day} {hour:02}:00", "2026-06-21"),
        ("2026-06-{day}T{hour:02}:00-07:00", "2026-06-21"),
        ("2026-06-{day} {hour:02}:00", '"2026-06-21"'),
        ("6/{day}/2026 {hour}:00", '"6/21/2026"'),
        ("{day}.06.2026 {hour}:00", '"21.06.2026"'),
    ],
)
def test_a_date_alone_picks_the_day_and_leaves_the_hours(tmp_path, header, form, start):
    assert study(tmp_path, three_days(form), f"profile_start = {start}", header=header) == (bell(12) / 2, "")


@pytest.mark.parametrize("kind", ["solar", "load"])
@pytest.mark.parametrize(
    ("first_s", "start"),
    [(0, ""), (1782025200, "profile_start = 1782025200"), (None, "profile_start = 2026-06-21T00:00:00")],
)
def test_a_midnight_that_falls_on_the_morning_is_doubted(tmp_path, kind, first_s, start):
    rows = three_days() if first_s is None else [(first_s + 3600 * hour, bell(hour)) for hour in range(24)]
    assert "falls on 06:00:00" in study(tmp_path, rows, start, kind, "t_s")[1]


def test_the_advice_for_unix_seconds_keeps_noon_at_noon(tmp_path):
    rows = [(1782025200 + 3600 * hour, bell(hour)) for hour in range(24)]
    with pytest.raises(InputError) as refusal:
        study(tmp_path, rows, header="t_s")
    assert study(tmp_path, rows, str(refusal.value).rpartition("write ")[2], header="t_s") == (bell(12), "")


@pytest.mark.parametrize(
    ("kind", "missing", "doubt"),
    [
        ("solar", range(9, 16), "none between 08:00:00 and 16:00:00"),
        ("solar", range(5, 21), "none between 04:00:00 and 21:00:00"),
        ("solar", range(19), "it starts at 19:00:00"),
        ("load", range(18, 23), "none between 17:00:00 and 23:00:00"),
        ("solar", [*range(1, 6), *range(20, 30)], ""),
        ("load", range(33, 40), ""),
        ("load", [12], ""),
    ],
)
def test_rows_that_a_logger_missed_in_the_day_are_doubted(tmp_path, kind, missing, doubt):
    rows = [row for hour, row in enumerate(three_days()) if hour not in missing]
    said = study(tmp_path, rows, "profile_start = 2026-06-20", kind)[1]
    assert doubt in said and bool(said) == bool(doubt)


def test_a_gap_is_doubted_in_any_run_but_corners_are_not(tmp_path):
    logged, corners = [*range(20), *range(70, 100)], [0, 2, 5, 6, 10, 13, 20, 90]
    said = [
        study(tmp_path, [(t, t / 100) for t in ts], header="t_s", run="duration_s = 100")[1] for ts in (logged, corners)
    ]
    assert "none between 19 s and 70 s" in said[0] and not said[1]
