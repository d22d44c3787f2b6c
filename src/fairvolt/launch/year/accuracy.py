"""Whether a few days of sped-up weather give the figures of an exact year. journal/decisions/a-year-in-minutes.md"""

import numpy as np

from fairvolt.launch.year.counts import Counts
from fairvolt.launch.year.figures import BATTERY_KWH, FIGURES, OUT_OF_BAND, OVERLOADS, SUN_LOST, TAP_MOVES
from fairvolt.scenario.model import Scenario
from fairvolt.units import BATTERY, SOLAR, Array

TOLERANCE = 0.1  # of a figure

_LEAST_SEEN = 0.25  # of a figure, that the checked hours must have if they are to vouch for it


def error_of_sum(missed: Array) -> Array:
    """From each checked stretch's part. Differences that happen to cancel do not show that there is no error."""
    return np.hypot(missed.sum(axis=0), missed.std(axis=0) * np.sqrt(len(missed)))


def negligible(scenario: Scenario, counts: Counts) -> Array:
    """For each of a year's FIGURES, an error that decides nothing."""
    devices, errors = scenario.devices, np.zeros(len(FIGURES))
    errors[OUT_OF_BAND] = 0.1 * counts.customer_hours_out.shape[1]
    errors[SUN_LOST] = 0.1 * devices.kw[devices.kind == SOLAR].sum()  # six minutes of full sun
    errors[BATTERY_KWH] = 2 * devices.kwh[devices.kind == BATTERY].sum()
    errors[TAP_MOVES] = 52 * counts.tap_moves.shape[1]
    errors[OVERLOADS] = 1
    return errors


def is_slow_enough(yearly: Array, exact: Array, quick: Array, negligible: Array) -> bool:
    """The middle two are (checked stretches, FIGURES): each one's part of the year. `yearly` may be far too high."""
    is_close = error_of_sum(exact - quick) <= np.maximum(TOLERANCE * np.minimum(yearly, exact.sum(axis=0)), negligible)
    is_seen = np.maximum(exact, quick).sum(axis=0) >= _LEAST_SEEN * yearly - negligible
    return bool((is_close & is_seen).all())


def has_days_enough(yearly: Array, missed: Array, negligible: Array) -> bool:
    """`missed` is (groups, FIGURES): what the year would gain if an unseen day stood for the rest of each group."""
    return bool((error_of_sum(missed) <= np.maximum(TOLERANCE * yearly, negligible)).all())
