"""Profiles whose times are not what they seem, or do not span the day."""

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
