"""The figures that are shown for a year, and their prices."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fairvolt.errors import InputError
from fairvolt.launch.year.counts import Counts
from fairvolt.scenario.problems import hint, quoted
from fairvolt.units import Array


class Figure(NamedTuple):
    column: str  # in the CSV files
    title: str
    price: str  # its name in --price
    counted: str


FIGURES = (
    Figure("customer_hours_out", "Customer-hours out of band", "out-of-band", "customer_hours_out"),
    Figure("sun_lost_kwh", "PV energy lost, kWh", "sun", "lost_kwh"),
    Figure("battery_kwh", "Batteries' kWh, in and out", "battery", "battery_kwh"),
    Figure("losses_kwh", "Losses, kWh", "losses", "losses_kwh"),
    Figure("tap_moves", "Tap and capacitor moves", "tap", "tap_moves"),
    Figure("overload_hours", "Hours of overload", "overload", "overloaded_h"),
)
OUT_OF_BAND, SUN_LOST, BATTERY_KWH, LOSSES, TAP_MOVES, OVERLOADS = range(len(FIGURES))
BOX = "box"
PRICES = (*(figure.price for figure in FIGURES), BOX)


def totals(counts: Counts) -> Array:
    """(stretches, FIGURES)"""
    return np.column_stack([getattr(counts, figure.counted).sum(axis=1) for figure in FIGURES])


def read_prices(words: list[str]) -> dict[str, float]:
    """From words such as `sun=0.12`."""
    prices = {}
    for word in (each for text in words for each in text.split()):
        name, _, number = word.rstrip(",").partition("=")
        if name not in PRICES:
            raise InputError(f"price: {quoted(name)} is not one of {', '.join(PRICES)}{hint(name, PRICES)}")
        try:
            prices[name] = float(number.removeprefix("$"))
        except ValueError:
            raise InputError(f"price: write it like {name}=0.12, not {quoted(word)}") from None
        if not 0 <= prices[name] < 1e9:
            raise InputError(f"price: that of {name} must be from 0 to a billion, not {number}")
    return prices


def price_of_each(prices: Mapping[str, float]) -> Array:
    return np.array([prices.get(figure.price, 0.0) for figure in FIGURES])
