"""A year's results in words and numbers."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fairvolt.launch.year.alternatives import TITLES, settings_notes
from fairvolt.launch.year.figures import (
    BATTERY_KWH,
    BOX,
    FIGURES,
    LOSSES,
    OUT_OF_BAND,
    OVERLOADS,
    SUN_LOST,
    TAP_MOVES,
    price_of_each,
)
from fairvolt.launch.year.study import Estimate, Year
from fairvolt.scenario.year_clock import DAYS
from fairvolt.units import BATTERY, SENSOR, TICK_S, Array


@dataclass(frozen=True)
class Result:
    estimate: Estimate
    prices: Mapping[str, float]

    @property
    def title(self) -> str:
        return self.estimate.alternative.title

    @cached_property
    def figures(self) -> Array:
        """(2, FIGURES): each, and its error."""
        return np.array(self.estimate.total(np.eye(len(FIGURES))))

    @property
    def boxes(self) -> int:
        row = self.estimate.alternative
        return int(row.scenario.devices.takes_part.sum()) * row.has_boxes

    @property
    def dollars(self) -> Array:
        """And their error."""
        fixed = self.boxes * self.prices.get(BOX, 0)
        return np.ravel(self.estimate.total(price_of_each(self.prices)[:, None])) + np.array([fixed, 0])

    @property
    def cycles(self) -> Array:
        """Of the mean battery, and their error."""
        devices = self.estimate.alternative.scenario.devices
        return self.figures[:, BATTERY_KWH] / max(2 * devices.kwh[devices.kind == BATTERY].sum(), 1e-9)

    @cached_property
    def members(self) -> dict[str, Array]:
        """A value for each inverter."""
        devices, days, yearly = self.estimate.alternative.scenario.devices, self.estimate.days, self.estimate.yearly
        rows = devices.kind < SENSOR
        sun_kwh, lost_kwh, battery_kwh = map(yearly, (days.sun_kwh, days.lost_kwh, days.battery_kwh))
        return {
            "device": devices.name[rows],
            "sun_kwh": sun_kwh,
            "sun_lost_kwh": lost_kwh,
            "sun_lost_share": lost_kwh / np.maximum(sun_kwh, 1e-9),
            "battery_cycles": battery_kwh / np.maximum(2 * devices.kwh[rows], 1e-9),
            "dollars": lost_kwh * self.prices.get("sun", 0) + battery_kwh * self.prices.get("battery", 0),
        }

    def has(self, figure: int) -> bool:
        """Whether the feeder has anything that this figure could count."""
        days, kind = self.estimate.days, self.estimate.alternative.scenario.devices.kind
        counted = {TAP_MOVES: days.tap_moves.size, BATTERY_KWH: (kind == BATTERY).any()}
        return bool((counted | dict.fromkeys((LOSSES, OVERLOADS), days.overloaded_h.size)).get(figure, True))


def table(results: list[Result]) -> tuple[list[str], list[list[str]]]:
    """Its headings, and a row for each figure."""
    rows = []
    for at, figure in enumerate(FIGURES):
        if at == BATTERY_KWH and results[0].has(at):
            rows.append(["Cycles of the mean battery", *(with_error(*each.cycles) for each in results)])
        elif results[0].has(at):
            rows.append([figure.title, *(with_error(*each.figures[:, at]) for each in results)])
        if at == SUN_LOST:
            members = [each.members for each in results]
            shares = (each["sun_lost_kwh"].sum() / max(each["sun_kwh"].sum(), 1e-9) for each in members)
            rows.append(["  share of all PV energy", *(f"{share:.2%}" for share in shares)])
            rows.append(
                ["  most of one customer's", *(f"{each['sun_lost_share'].max(initial=0):.1%}" for each in members)]
            )
    rows.append(["Boxes", *(f"{each.boxes:,}" for each in results)])
    if results[0].prices:
        rows.append(["Dollars", *(with_error(*each.dollars) for each in results)])
    return ["In a year", *(each.title for each in results)], rows


def with_error(value: float, error: float = np.nan) -> str:
    digits = int(0 < round(max(value, np.nan_to_num(error)), 1) < 10)
    return f"{value:,.{digits}f}" + (f" ± {error:,.{digits}f}" if np.isfinite(error) else "")


def conclusion(results: list[Result]) -> str:
    """The best with boxes, against the best without."""
    ranked = sorted(results, key=lambda each: each.figures[0, OUT_OF_BAND])
    ours, cheap = (next((each for each in ranked if bool(each.boxes) == boxed), None) for boxed in (True, False))
    said = []
    if ours and cheap:
        (ours_h, error_h), (cheap_h, other_error_h) = (each.figures[:, OUT_OF_BAND] for each in (ours, cheap))
        said.append(
            f'Customers are out of band for {with_error(ours_h)} hours under "{ours.title}", and for '
            f'{with_error(cheap_h)} under "{cheap.title}", the best that needs no boxes.'
        )
        if cheap_h <= ours_h:
            said.append("So this study shows no gain in voltage from boxes.")
        elif cheap_h - ours_h <= np.hypot(*np.nan_to_num([error_h, other_error_h])):
            said.append("That gain is within the study's errors, which more --days and --check-days would narrow.")
        more_kwh = ours.figures[0, SUN_LOST] - cheap.figures[0, SUN_LOST]
        said.append(
            f"With boxes, customers lose {abs(more_kwh):,.0f} kWh {'more' if more_kwh >= 0 else 'less'} PV energy."
        )
    else:
        said.append(f'"{ranked[0].title}" has the fewest customer-hours out of band.')
    if results[0].prices:
        said.append(f'At your prices, "{min(results, key=lambda each: each.dollars[0]).title}" costs least.')
    return " ".join(said)


def notes(study: Year, prices: Mapping[str, float]) -> list[str]:
    effort, rows = study.effort, [each.alternative for each in study.estimates]
    days = {True: effort.days, False: effort.days_without_boxes}
    days |= {each.alternative.has_boxes: len(each.sample.days) for each in study.estimates}
    if days[True] == days[False] or len({row.has_boxes for row in rows}) == 1:
        method = f"The figures are of {_days(days[rows[0].has_boxes])}"
    else:
        method = f"With boxes, the figures are of {_days(days[True])}, and with none of {_days(days[False])}"
    if effort.speed > 1:
        speeds = [(each.alternative.title, each.speed) for each in study.estimates if each.alternative.has_boxes]
        paces = " and ".join(f'{_pace(speed)} for "{title}"' for title, speed in speeds) or _pace(effort.speed)
        method = (
            f"With boxes, the figures are of {_days(days[True])}, with the weather {paces}. "
            f"With none, they are of {_days(days[False])}, in steps of "
            f"{effort.speed_without_boxes * TICK_S:g} s"
        )
    if effort.speed == 1:
        error = "The ± is an estimate of the error that the choice of days makes."
    elif effort.checked_days:
        error = (
            f"The ± is an estimate of the error, from the choice of days and from {24 * effort.checked_days} hours "
            "of other days that were also run at their true speed."
        )
    else:
        error = "Nothing was checked at its true speed, so the errors are not known."
    priced = ", ".join(f"{name}={price:g}" for name, price in prices.items())
    return [
        *study.weather.notes,
        *settings_notes(rows),
        f"{method}. {error}",
        *(f'On this feeder, "{row.title}" is the same as "{TITLES[row.same_as]}".' for row in rows if row.same_as),
        "All PV systems have the same sun, in quarter hours, so the seconds that a cloud costs are not counted. "
        "The scenario's own events and faults are left out.",
        f"The prices are {priced}; anything else counts as free." if prices else "Give --price to see dollars.",
    ]


def _pace(speed: float) -> str:
    return f"{speed:g} times as fast as it is" if speed > 1 else "at its true speed"


def _days(count: int) -> str:
    return f"all {DAYS} days" if count == DAYS else f"{count} days that stand for the year's {DAYS}"
