"""Where a year's sun and load come from."""

import argparse
import sys
from pathlib import Path

from fairvolt.launch.year.weather import Sources, YearWeather, year_weather
from fairvolt.launch.year.weather_files import Roof
from fairvolt.scenario.model import Scenario


def add_year_options(parser: argparse.ArgumentParser, out: str) -> None:
    add = parser.add_argument
    add("scenario", help="a folder or an embedded name; only its tables and settings count")
    add("--out", type=Path, default=Path(out), metavar="DIR", help="the output folder (default: %(default)s)")
    add("--jobs", type=int, metavar="N", help="cores to use (default: all)")
    add = parser.add_argument_group("the year's sun and load").add_argument
    add("--sun", type=Path, metavar="FILE", help="TMY3, NSRDB, EPW or CSV (default: the feeder's yearly shape)")
    add("--load", type=Path, metavar="FILE", help="CSV (default: the feeder's yearly shapes, or one day of homes)")
    add("--sun-column", metavar="NAME", help="the column to read, if the CSV file has several")
    add("--load-column", metavar="NAME", help="the same for the load")
    add("--full-sun", type=float, metavar="VALUE", help="the CSV value that means rated PV output (default: 1)")
    add("--peak-load", type=float, metavar="MULTIPLE", help="scale the load's peak to this times the tables' load")
    add("--utc-offset-h", type=float, metavar="H", help="of the feeder's clock, for a file in UTC")
    add("--tilt", type=float, default=Roof().tilt, metavar="DEGREES", help="of the panels (default: %(default)g)")
    add("--azimuth", type=float, metavar="DEGREES", help="east of north (default: toward the equator)")


def chosen_weather(scenario: Scenario, args: argparse.Namespace) -> YearWeather:
    """Its doubts are told at once, since a study takes long."""
    columns, scales = (args.sun_column, args.load_column), (args.full_sun, args.peak_load)
    sources = Sources(args.sun, args.load, *columns, *scales, args.utc_offset_h, Roof(args.tilt, args.azimuth))
    weather = year_weather(scenario, sources)
    for doubt in weather.doubts:
        print(f"warning: {doubt}", file=sys.stderr)
    return weather
