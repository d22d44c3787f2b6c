"""Years of weather that can be summed by hand."""

import numpy as np

from fairvolt.launch.year.weather import YearWeather
from fairvolt.scenario.year_clock import MIDDLES_S

HOUR = 3600


def even_year():
    """Every day is clear from 6 to 18 h, at the tables' load."""
    return YearWeather(np.sin(np.pi * (MIDDLES_S / HOUR % 24 - 6) / 12).clip(min=0), np.ones(len(MIDDLES_S)))


def uneven_year():
    clearness, demand = np.random.default_rng(5).uniform(0.2, 1, (2, 365)).repeat(96, axis=1)
    return YearWeather(even_year().sun * clearness, demand * (0.7 + 0.3 * np.cos((MIDDLES_S / HOUR - 19) * np.pi / 12)))


def write_year(folder, weather):
    """Returns the options that name its files."""
    for name, values in (("weather.csv", weather.sun), ("load.csv", weather.load)):
        np.savetxt(folder / name, values, "%.4f")
    return ["--sun", str(folder / "weather.csv"), "--load", str(folder / "load.csv")]
