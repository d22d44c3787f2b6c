"""A year's sun and load, as planners have them."""

import re
from argparse import ArgumentParser
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
from rigs.grids.tiny_grids import tiny

from fairvolt.cli.year_options import add_year_options, chosen_weather
from fairvolt.errors import InputError
from fairvolt.launch.year.series import NO_ZONE, read_series
from fairvolt.launch.year.weather import Sources, year_weather
from fairvolt.launch.year.weather_files import Roof

HOURS = np.arange(8760)
SUN = np.sin(np.pi * (HOURS % 24 - 5.5) / 12).clip(min=0).round(3)
LOAD = (0.5 + 0.2 * np.cos(2 * np.pi * (HOURS % 24 - 19) / 24) + HOURS // 24 / 3650).round(4)
FEEDER = tiny([-1, 0], [{"bus": 1, "kind": "solar"}], load_kw=100)


@pytest.fixture
def read(tmp_path):
    def weather(load=None, sun=None, **options):
        (tmp_path / "sun.csv").write_text(sun or lines("", SUN))
        (tmp_path / "load.csv").write_text(load or lines("", LOAD))
        return year_weather(FEEDER, Sources(tmp_path / "sun.csv", tmp_path / "load.csv", **options))

    return weather


def lines(header, *columns, between=","):
    return (
        header + "\n" * bool(header) + "".join(between.join(map(str, row)) + "\n" for row in zip(*columns, strict=True))
    )


def stamps(form="%Y-%m-%d %H:%M", year=2025, later_h=0.5, count=8760):
    return [(datetime(year, 1, 1) + timedelta(hours=hour + later_h)).strftime(form) for hour in range(count)]


def hourly(weather, which=1):
    return weather.at(3600 * HOURS + 1800)[which]


LEAP_LOAD = np.insert(LOAD, 59 * 24, np.full(24, 1.9))
QUARTERS = np.interp(np.arange(35_040) / 4 - 0.375, HOURS, LOAD, period=8760)
FROM_JULY = 181 * 24


def from_july(header, *forms, later_h=0.5):
    """As a fiscal year is exported."""
    times = (stamps(form, later_h=FROM_JULY + later_h) for form in forms)
    return lines(header, *times, np.roll(LOAD, -FROM_JULY))


QUARTERS_AT = np.datetime64("2025-01-01T00:07:30") + np.arange(35_040) * np.timedelta64(900, "s")
JULY_S = 1_751_328_000  # when it began in UTC
LATE_S = np.random.default_rng(0).uniform(0, 20, 8760)
SAME_LOAD = {
    "months by name": (from_july("Read,Hour,value", '"%b %d, %Y",%H'), {}),
    "a short calendar": (from_july("Yr,Mo,Dy,Hr,value", "%Y,%m,%d,%H"), {}),
    "days of the year": (from_july("DOY,Hour,value", "%j,%H"), {}),
    "a calendar of letters": (from_july("YYYY,MM,DD,HH,value", "%Y,%m,%d,%H"), {}),
    **{
        f"dates as {form}": (from_july("Read,Hour,value", f'"{form}",%H'), {})
        for form in ("%m%d%Y", "%d%m%Y", "%y%m%d", "%d%b%Y", "%A, %B %d, %Y")
    },
    **{f"times as {form}": (from_july("Read,value", form), {}) for form in ("%Y%m%dT%H%M%S", "%Y%m%d %H%M")},
    "Unix time in nanoseconds": (
        lines("epoch,value", (JULY_S + 3600 * HOURS + 19_800) * 10**9, np.roll(LOAD, -FROM_JULY)),
        {"utc_offset_h": -5},
    ),
    "packed dates": (from_july("read_date,hour,value", "%Y%m%d,%H"), {}),
    "packed dates with a point": (from_july("read_date,hour,value", "%Y%m%d.0,%H"), {}),
    "packed times": (from_july("date,value", "%Y%m%d%H%M"), {}),
    "Unix time": (
        lines("epoch,value", JULY_S + 3600 * HOURS + 19_800, np.roll(LOAD, -FROM_JULY)),
        {"utc_offset_h": -5},
    ),
    "a spreadsheet's days": (lines("when,value", 45_839 + (HOURS + 0.5) / 24, np.roll(LOAD, -FROM_JULY)), {}),
    "beside a meter's number": (lines("meter,value", [JULY_S] * 8760, LOAD), {}),
    "UTC by its date's name": (from_july("Date (UTC),Time,value", "%Y-%m-%d,%H:%M", later_h=5.5), {"utc_offset_h": -5}),
    "kWh of quarter hours, but of hours for some weeks": (
        lines("time,kWh", stamps()[5000:6000], 200 * LOAD[5000:6000])
        + lines("", *(np.delete(each, np.s_[20_000:24_000]) for each in (QUARTERS_AT, 50 * QUARTERS))),
        {},
    ),
    "times under any name": (from_july("Interval Start,value", "%Y-%m-%d %H:%M"), {}),
    "date and time under any names": (from_july("Read Date,Read Time,value", "%m/%d/%Y", "%H:%M"), {}),
    "a calendar": (from_july("Year,Month,Day,Hour,Feeder 7", "%Y,%m,%d,%H"), {}),
    "a calendar with minutes": (from_july("Month,Day,Hour,Minute,value", "%m,%d,%H,%M"), {}),
    "hours by their ends": (lines("Date,Hour Ending,MW", stamps("%m/%d/%Y"), HOURS % 24 + 1, LOAD / 5), {}),
    "UTC by its name": (from_july("datetime_utc,value", "%Y-%m-%d %H:%M", later_h=5.5), {"utc_offset_h": -5}),
    "local beside UTC": (lines("time,local_time,value", stamps(later_h=5.5), stamps(), LOAD), {}),
    "a unit with no blank": (lines("time,LoadMW", stamps(), LOAD / 5), {}),
    "MVA": (lines("time,MVA", stamps(), LOAD * np.hypot(200, FEEDER.buses.load_kvar.sum()) / 1000), {}),
    "MWh of quarter hours": (lines("MWh", QUARTERS / 20), {}),
    "a zone in the name": (lines("Time (UTC-5),value", stamps(), LOAD), {"utc_offset_h": -5}),
    "UTC by the option": (lines("time,value", stamps(later_h=6.5), LOAD), {"utc_offset_h": -6}),
    "beside solar": (lines("time,Demand,Solar", stamps(), LOAD, SUN), {}),
    "kW beside solar's": (lines("time,PV kW,Feeder kW", stamps(), SUN, 200 * LOAD), {}),
    "bare": (lines("", LOAD), {}),
    "a header": (lines("Load", LOAD), {}),
    "numbered": (lines("Hour,Mult", HOURS + 1, LOAD), {}),
    "dated": (lines("Timestamp,Feeder 7", stamps(), LOAD), {}),
    "date and time": (lines("Date,Time,value", stamps("%m/%d/%Y"), stamps("%I:%M %p"), LOAD), {}),
    "decimal commas": (lines("time;value", stamps("%d.%m.%Y %H:%M"), LOAD, between=";").replace(";0.", ";0,"), {}),
    "kW": (lines("time,Load (kW)", stamps(), 200 * LOAD), {}),
    "MW": (lines("time,MW", stamps(), LOAD / 5), {}),
    "amperes": (lines("time,amps", stamps(), 400 * LOAD), {"peak_load": LOAD.max()}),
    "one of two": (lines("time,North,South", stamps(), 0 * LOAD + 1, LOAD), {"load_column": "South"}),
    "remarks": (lines("time,Remarks,kW", stamps(), ["fine"] * 8760, 200 * LOAD), {}),
    "backward": (lines("time,value", stamps()[::-1], LOAD[::-1]), {}),
    "UTC": (lines("time,value", stamps("%Y-%m-%dT%H:%MZ", later_h=5.5), LOAD), {"utc_offset_h": -5}),
    "its own zone": (lines("time,value", stamps("%Y-%m-%dT%H:%M-05:00"), LOAD), {}),
    "a leap year": (lines("time,value", stamps(year=2024, count=8784), LEAP_LOAD), {}),
    "a bare leap year": (lines("", LEAP_LOAD), {}),
    "quarter hours": (lines("", QUARTERS), {}),
    **{
        f"{name} of quarter hours": (lines(f"index,{name}", range(35_040), scale * QUARTERS), {})
        for name, scale in {"Energy (kW-hr)": 50, "MWHr": 0.05, "kWh/h": 200, "Load (W)": 2e5, "Wh": 5e4}.items()
    },
    "megawatts": (lines("index,Watts Bar (megawatts)", HOURS, LOAD / 5), {}),
    "a unit in each row": (lines("value,UOM", QUARTERS / 20, ["MWh"] * 35_040), {}),
    "a unit beside a plant's unit": (lines("unit,uom,value", ["T1"] * 8760, ["kW"] * 8760, 200 * LOAD), {}),
    "a dash for some units": (lines("value,unit", 200 * LOAD, ["-", *["kW"] * 8759]), {}),
    "a level of voltage": (lines("index,Low voltage load", HOURS, LOAD), {}),
    "a spreadsheet's times, some seconds late": (
        lines("Stamp,value", np.roll(44_562 + (HOURS + 0.5) / 24 + LATE_S / 86_400, 4380), np.roll(LOAD, 4380)),
        {},
    ),
    "beside vars": (lines("index,Load MVAR,Load MW", HOURS, LOAD, LOAD / 5), {}),
    "beside a register": (lines("register,kW", 40_000 + np.cumsum(LOAD) / 10, 200 * LOAD), {}),
    "hours of the year, sorted by load": (lines("Hour,value", np.argsort(LOAD) + 1, np.sort(LOAD)), {}),
    "days of the year, sorted by hour": (
        lines("DOY,Hour,value", HOURS % 365 + 1, HOURS // 365, LOAD.reshape(365, 24).T.ravel()),
        {},
    ),
    "months alone": (lines("Month,value", stamps("%b"), LOAD), {}),
    "a named zone": (lines("Time (EST),value", stamps(), LOAD), {"utc_offset_h": -5}),
    "a zone in each row": (lines("time,tz,value", stamps(), ["EST"] * 8760, LOAD), {"utc_offset_h": -5}),
    "no zone beside UTC": (lines("time_utc,time,value", stamps(later_h=5.5), stamps(), LOAD), {"utc_offset_h": -5}),
    "beside the time of the export": (lines("Updated,Read,value", stamps(later_h=30), stamps(), LOAD), {}),
    "intervals by their starts": (lines("Start Time,value", stamps(later_h=0), LOAD), {}),
    "intervals by their ends": (lines("Hour Ending,value", stamps(later_h=1), LOAD), {}),
    "hours by their ends, with minutes": (
        lines("Date,HE,Minute,value", stamps("%Y-%m-%d"), HOURS % 24 + 1, [30] * 8760, LOAD),
        {},
    ),
    "dates at midnight": (lines("Date,Hour,value", stamps("%Y-%m-%d 00:00:00"), HOURS % 24, LOAD), {}),
}


@pytest.mark.parametrize("form", SAME_LOAD)
def test_each_form_gives_the_same_load(read, form):
    text, options = SAME_LOAD[form]
    assert hourly(weather := read(text, **options)) == pytest.approx(LOAD, abs=0.007)
    assert bool(weather.doubts) == ("for some weeks" in form)


def in_june(values, instead):
    return np.where(np.arange(len(values)) * 12 // len(values) == 5, instead, values)


DOUBTS = {
    "is only 0.4% of the tables' load": lines("kW", LOAD),
    "it is 0 or stands still for 7": lines("", in_june(LOAD, 0)),
    "stands still for 696 hours": lines("", in_june(LOAD, 0.5)),
    "500 rows have another row's time": lines("time,value", stamps() + stamps(count=500), [*LOAD, *LOAD[:500] / 2]),
    "for 30 days its readings come at another pace": lines(
        "time,kWh", QUARTERS_AT, in_june(50 * QUARTERS, np.where(np.arange(35_040) % 2, "", "25"))
    ),
}


@pytest.mark.parametrize("doubt", DOUBTS)
def test_a_doubt_is_named_before_the_study_and_in_its_notes(read, tmp_path, capsys, doubt):
    assert doubt in read(DOUBTS[doubt]).notes[1]
    add_year_options(parser := ArgumentParser(), "out")
    chosen_weather(FEEDER, parser.parse_args(["x", f"--sun={tmp_path}/sun.csv", f"--load={tmp_path}/load.csv"]))
    assert doubt in capsys.readouterr().err


@pytest.mark.parametrize(("forward", "back"), [(249, 94), (95, 298)], ids=["Chile", "Mexico"])
def test_any_country_s_summer_shows_by_its_short_and_its_long_day(read, forward, back):
    after, before = 24 * forward + 2 <= HOURS, 24 * back + 1 > HOURS
    times = np.where(after & before if forward < back else after | before, stamps(later_h=1.5), stamps())
    assert np.sort(abs(hourly(read(lines("time,value", times, LOAD))) - LOAD))[-4] < 0.007


def test_clocks_that_change_with_no_zone_are_read(read):
    times = stamps()
    times[70 * 24 : 305 * 24] = stamps(later_h=1.5)[70 * 24 : 305 * 24]
    assert hourly(read(lines("time,value", times, LOAD))).sum() == pytest.approx(LOAD.sum(), rel=1e-3)


SUMMERS = {"America": (67, 305), "Europe": (88, 298), "Australia": (277, 95), "New Zealand": (270, 95)}  # days of 2025


@pytest.mark.parametrize("keeps_both", [True, False])
@pytest.mark.parametrize("place", SUMMERS)
def test_daylight_saving_is_moved_to_standard_time(read, place, keeps_both):
    forward, back = SUMMERS[place]
    after, before = 24 * forward + 2 <= HOURS, 24 * back + 1 > HOURS
    times = np.where(after & before if forward < back else after | before, stamps(later_h=1.5), stamps())
    kept = HOURS if keeps_both else np.unique(times, return_index=True)[1]
    weather = read(lines("time,value", times[kept], LOAD[kept]))
    assert np.sort(abs(hourly(weather) - LOAD))[-4] < 0.007 and "daylight saving" in weather.notes[1]


@pytest.mark.parametrize("seed", range(10))
def test_scattered_gaps_are_not_taken_for_daylight_saving(read, seed):
    kept = np.random.default_rng(seed).random(8760) > 0.01
    assert "daylight saving" not in read(lines("time,value", np.array(stamps())[kept], LOAD[kept])).notes[1]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_shifted", [True, False])
def test_nor_do_they_hide_it(read, seed, is_shifted):
    is_summer = ((HOURS >= 24 * 67 + 2) & (HOURS < 24 * 305 + 1)).repeat(4) & is_shifted
    times = QUARTERS_AT + is_summer * np.timedelta64(1, "h")
    kept = np.random.default_rng(seed).random(35_040) > 0.02
    assert ("daylight saving" in read(lines("time,value", times[kept], QUARTERS[kept])).notes[1]) == is_shifted


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_shifted", [True, False])
def test_nor_do_rows_that_an_export_has_twice_feign_or_hide_it(read, seed, is_shifted):
    is_summer = ((HOURS >= 24 * 67 + 2) & (HOURS < 24 * 305 + 1)).repeat(4) & is_shifted
    times, drawn = QUARTERS_AT + is_summer * np.timedelta64(1, "h"), np.random.default_rng(seed).random(35_040)
    rows = np.arange(35_040).repeat(1 + (drawn > 0.99) - (drawn < 0.03))
    values = QUARTERS * (1 + drawn / 100)
    assert ("daylight saving" in read(lines("time,value", times[rows], values[rows])).notes[1]) == is_shifted


@pytest.mark.parametrize("missing", [0.2, 0.35])
def test_many_missing_kwh_are_neither_a_slower_meter_nor_daylight_saving(tmp_path, missing):
    kept = np.random.default_rng(1).random(35_040) > missing
    (path := tmp_path / "load.csv").write_text("time,kWh\n" + "".join(f"{at},50\n" for at in QUARTERS_AT[kept]))
    series = read_series(path, "load")
    assert series.values == pytest.approx(50) and series.clock == NO_ZONE


def test_a_date_in_utc_needs_the_offset(read):
    with pytest.raises(InputError, match="its times are in UTC"):
        read(from_july("Date (UTC),Time,value", "%Y-%m-%d,%H:%M"))


@pytest.mark.parametrize("later_h", [0.5, 6.5])
def test_the_sun_itself_shows_whether_the_offset_is_meant_for_it(read, later_h):
    weather = read(sun=lines("time,value", stamps(later_h=later_h), SUN), utc_offset_h=-6)
    assert weather.sun == pytest.approx(read().sun)


def test_an_offset_that_the_sun_needs_leaves_the_load_local_and_names_the_doubt(read):
    sun, load = lines("utc,value", stamps(later_h=6.5), SUN), lines("time,value", stamps(), LOAD)
    weather = read(load, sun, utc_offset_h=-6)
    assert weather.load == pytest.approx(read().load) and "taken for the sun alone" in weather.notes[1]


def test_the_notes_name_the_column_unit_and_clock(read):
    note = read(lines("time,Load MW", stamps("%Y-%m-%dT%H:%M-05:00"), LOAD / 5)).notes[1]
    assert "load_mw" in note and "whole feeder's MW" in note and "UTC-5" in note


def test_a_missing_week_takes_the_days_beside_it_and_is_named(read):
    sun = SUN.astype(object)
    sun[100 * 24 + 12 : 107 * 24 + 12] = ""
    weather = read(sun=lines("time,value", stamps(), sun))
    assert hourly(weather, 0) == pytest.approx(hourly(read(), 0), abs=1e-9)
    assert "169 hours that it lacks" in weather.notes[0]


def test_irradiance_is_scaled_by_full_sun(read):
    assert read(sun=lines("GHI", 1000 * SUN), full_sun=1000).sun == pytest.approx(read().sun)


REFUSED = {
    "a month": ({"load": lines("", LOAD[:744])}, "has 744 values and no dates"),
    "a dated month": ({"load": lines("time,value", stamps(count=744), LOAD[:744])}, "no readings for 92%"),
    "two years": ({"load": lines("time,value", stamps(count=17_520), np.tile(LOAD, 2))}, "keep one year"),
    "two columns": ({"load": lines("time,a,b", stamps(), LOAD, LOAD)}, "name it with --load-column"),
    "solar alone": ({"load": lines("time,Solar", stamps(), SUN)}, "no name for the load"),
    "solar and another": ({"load": lines("time,Solar,Heat", stamps(), SUN, LOAD)}, "--load-column"),
    "no unit": ({"load": lines("", 400 * LOAD)}, "--peak-load"),
    "net load": ({"load": lines("", LOAD - SUN)}, "without their solar's output"),
    "UTC": ({"load": lines("time,value", stamps("%Y-%m-%dT%H:%MZ"), LOAD)}, "--utc-offset-h"),
    "dates alone": ({"load": lines("date,value", stamps("%Y-%m-%d"), LOAD)}, "many rows have the same time"),
    "a word": ({"load": lines("value", [*LOAD[1:], "lots"])}, "row 8761, value: 'lots' is not a number"),
    "UTC by its name": ({"load": lines("Time (GMT),value", stamps(), LOAD)}, "--utc-offset-h"),
    "a stray peak": ({"load": lines("", [*LOAD[1:], 9999]), "peak_load": 1}, "stray peak on day 365"),
    "vars": ({"load": lines("index,Load MVAR", HOURS, LOAD)}, "no name for the load"),
    "a register": ({"load": lines("kWh", np.cumsum(LOAD)), "peak_load": 1}, "only rise"),
    "two units": ({"load": lines("value,unit", LOAD, ["kW", "MW"] * 4380)}, "different units"),
    "rows of vars": ({"load": lines("value,unit", LOAD, ["kW", "kvar"] * 4380)}, "different units"),
    "UTC in each row": ({"load": lines("time,tz,value", stamps(), ["UTC"] * 8760, LOAD)}, "--utc-offset-h"),
    "an unknown calendar": ({"load": from_july("Monat,Tag,value", "%m,%d")}, "'07' under 'monat'"),
    "watts": ({"sun": lines("", 1000 * SUN)}, "--full-sun"),
    "sun at night": ({"sun": lines("", np.roll(SUN, 7))}, "highest at about 19 h"),
    "negative sun": ({"sun": lines("", -SUN)}, "output must be positive"),
}


@pytest.mark.parametrize("fault", REFUSED)
def test_a_file_that_could_be_misread_is_refused_with_its_cause(read, fault):
    files, words = REFUSED[fault]
    with pytest.raises(InputError, match=re.escape(words)):
        read(**files)


@pytest.fixture(scope="module")
def greensboro():
    pvlib = pytest.importorskip("pvlib", reason="the extra `year` is not installed")
    path = Path(pvlib.__file__).parent / "data" / "723170TYA.CSV"
    return path, pvlib.iotools.read_tmy3(path)[0]


def test_a_typical_year_gives_a_roof_s_usual_yield_and_follows_its_aspect(greensboro):
    south, west = (year_weather(FEEDER, Sources(greensboro[0], roof=Roof(25, each))).sun for each in (None, 270))
    assert 1550 < south.sum() / 4 < 1750 > 1.1 * west.sum() / 4
    noon_h, later_h = (np.average(np.arange(35_040) % 96 / 4 + 0.125, weights=each) for each in (south, west))
    assert noon_h == pytest.approx(12.33, abs=0.15)  # it lies 5 degrees west of its time zone's middle
    assert later_h > noon_h + 0.3


@pytest.mark.parametrize("zone_h", [-5, 0])
def test_nsrdb_gives_what_tmy3_does_in_local_time_or_in_utc(greensboro, read, zone_h):
    path, data = greensboro
    times = stamps("%Y,%m,%d,%H,%M", later_h=0.5 + zone_h + 5)
    head = f"Source,Latitude,Longitude,Time Zone,Elevation,Local Time Zone\nNSRDB,36.1,-79.95,{zone_h},273,-5\n"
    columns = data.ghi, data.dni, data.dhi, data.temp_air, data.wind_speed
    text = lines(head + "Year,Month,Day,Hour,Minute,GHI,DNI,DHI,Temperature,Wind Speed", times, *columns)
    assert read(sun=text).sun == pytest.approx(year_weather(FEEDER, Sources(path)).sun, abs=0.01)


def nsrdb(data, later_h=0.5, zone_h=-5, **changed):
    columns = {"GHI": data.ghi, "DNI": data.dni, "DHI": data.dhi, "Temperature": data.temp_air} | changed
    columns = {name: each for name, each in ({"Wind Speed": data.wind_speed} | columns).items() if each is not None}
    head = f"Source,Latitude,Longitude,Time Zone,Elevation,Local Time Zone\nNSRDB,36.1,-79.95,{zone_h},273,{zone_h}\n"
    times = stamps("%Y,%m,%d,%H,%M", later_h=later_h)
    return lines(f"{head}Year,Month,Day,Hour,Minute,{','.join(columns)}", times, *columns.values())


def test_a_weather_file_with_global_irradiance_alone_is_read(greensboro, read):
    whole, weather = (read(sun=nsrdb(greensboro[1], **each)) for each in ({}, {"DNI": None, "DHI": None}))
    assert weather.sun.sum() == pytest.approx(whole.sun.sum(), rel=0.03) and "from its GHI" in weather.notes[0]


@pytest.mark.parametrize(
    ("column", "name", "mark"), [("Temperature", "temp_air", 99.9), ("Wind Speed", "wind_speed", 999)]
)
def test_marks_for_no_reading_are_not_weather(greensboro, read, column, name, mark):
    data, in_june = greensboro[1], HOURS // 720 == 5
    whole, weather = (read(sun=nsrdb(data, **each)) for each in ({}, {column: np.where(in_june, mark, data[name])}))
    assert hourly(weather, 0)[in_june].sum() == pytest.approx(hourly(whole, 0)[in_june].sum(), rel=0.02)
    assert "in 720 rows" in weather.notes[0]


def test_a_weather_file_s_clock_is_held_against_its_sun(greensboro, read):
    data = greensboro[1]
    right = pytest.approx(read(sun=nsrdb(data)).sun, abs=0.01)
    assert read(sun=nsrdb(data, later_h=5.5)).sun == right
    assert read(sun=nsrdb(data, later_h=5.5, zone_h=0), utc_offset_h=-5).sun == right
    with pytest.raises(InputError, match="--utc-offset-h"):
        read(sun=nsrdb(data, later_h=5.5, zone_h=0))
    with pytest.raises(InputError, match="3 h from the noon"):
        read(sun=nsrdb(data, later_h=-2.5))


def test_a_weather_file_that_is_cut_short_is_refused(greensboro, read):
    with pytest.raises(InputError, match="no readings for"):
        read(sun="".join(greensboro[0].read_text().splitlines(True)[:2000]))


@pytest.mark.parametrize("row", [0, 4000])
def test_numbered_times_with_an_empty_cell_are_not_read_from_january(tmp_path, row):
    rows = from_july("when,value", "%Y%m%d%H%M").splitlines()
    rows[1 + row] = rows[1 + row][len("YYYYmmddHHMM") :]
    (path := tmp_path / "load.csv").write_text("\n".join(rows))
    with pytest.raises(InputError, match=f"data row {row + 1:,} has no time"):
        read_series(path, "load")
