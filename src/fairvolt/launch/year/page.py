"""A year's files: one HTML page with the table and the charts, and CSV files."""

import calendar
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.launch.study_files import html_table, line_chart, study_page, write_csv
from fairvolt.launch.year.figures import FIGURES
from fairvolt.launch.year.study import Year
from fairvolt.launch.year.table import Result, conclusion, notes, table
from fairvolt.units import Array

PAGE, TOTALS, MONTHS, MEMBERS, OVERLOADS = FILES = "year.html", "year.csv", "months.csv", "members.csv", "overloads.csv"

_OVERLOAD_COLUMNS = ("row", "element", "hours", "peak_loading")
_MOST_LISTED = 10


def write_year(study: Year, prices: Mapping[str, float], claim: files.Claim) -> None:
    """The claim is on FILES."""
    results = [Result(each, prices) for each in study.estimates]
    with claim.replacing() as draft:
        (draft / PAGE).write_text(_page(study, results), encoding="utf-8")
        write_csv(draft / TOTALS, [_totals(each) for each in results])
        write_csv(draft / MONTHS, [row for each in results for row in _months(each)])
        members = [row for each in results for row in _rows(each, each.members)]
        write_csv(draft / MEMBERS, members, ["row", *results[0].members])
        write_csv(draft / OVERLOADS, [row for each in results for row in _overloads(each)], _OVERLOAD_COLUMNS)


def _page(study: Year, results: list[Result]) -> str:
    headings, rows = table(results)
    parts = [html_table(headings, rows, range(1, len(headings))), "<h2>Month by month</h2>"]
    months = np.arange(1, 13)
    names = {float(month): calendar.month_abbr[month] for month in months.tolist()}
    for at, figure in enumerate(FIGURES):
        if results[0].has(at):
            lines = {each.title: each.estimate.monthly[:, at] for each in results}
            parts.append(line_chart(figure.title, months, lines, names))
    parts.append("<h2>Customer by customer</h2>")
    parts += _member_chart(
        results, "PV energy lost, % of each system's", "sun_lost_share", 100, results[0].members["sun_kwh"] > 0
    )
    has_cycled = np.any([each.members["battery_cycles"] > 0 for each in results], axis=0)
    parts += _member_chart(results, "Cycles of each battery that is used", "battery_cycles", 1, has_cycled)
    worst = [
        [each.title, row["element"], f"{row['hours']:,.0f}", f"{row['peak_loading']:.0%}"]
        for each in results
        for row in _overloads(each)[:_MOST_LISTED]
    ]
    if worst:
        parts += [
            "<h2>The longest overloads</h2>",
            html_table(["", "line or transformer", "hours", "peak"], worst, (2, 3)),
        ]
    parts.append("<h2>How this was worked out</h2>")
    return study_page(f"A year of {study.scenario.name}", conclusion(results), parts, notes(study, results[0].prices))


def _member_chart(results: list[Result], title: str, column: str, scale: float, rows: Array) -> list[str]:
    if not (count := int(rows.sum())):
        return []
    # Each is a step of its own, so that a single one shows too.
    lines = {each.title: -np.sort(-scale * each.members[column][rows]).repeat(2) for each in results}
    ticks = {float(at): f"{at:,}" for at in np.linspace(0, count, 5).astype(int).tolist()}
    return [line_chart(f"{title}, the highest first", np.arange(count + 1).repeat(2)[1:-1], lines, ticks)]


def _totals(result: Result) -> dict[str, Any]:
    shown = {figure.column: result.figures[:, at] for at, figure in enumerate(FIGURES) if result.has(at)}
    shown |= {"battery_cycles": result.cycles} | ({"dollars": result.dollars} if result.prices else {})
    row: dict[str, Any] = {"row": result.estimate.alternative.name, "boxes": result.boxes}
    for column, (value, error) in shown.items():
        row |= {column: _plain(value), f"{column}_error": _plain(error)}
    return row


def _months(result: Result) -> Iterator[dict[str, Any]]:
    columns = {figure.column: result.estimate.monthly[:, at] for at, figure in enumerate(FIGURES) if result.has(at)}
    return _rows(result, {"month": np.arange(1, 13)} | columns)


def _overloads(result: Result) -> list[dict[str, Any]]:
    estimate = result.estimate
    hours, peak = estimate.yearly(estimate.days.overloaded_h), estimate.days.peak_loading.max(axis=0)
    worst = np.lexsort((-peak, -hours))[: np.count_nonzero(hours)]
    names = (estimate.alternative.scenario.circuit or {}).get("equipment_name", np.empty(0, str))
    return list(_rows(result, dict(zip(_OVERLOAD_COLUMNS[1:], (names[worst], hours[worst], peak[worst]), strict=True))))


def _rows(result: Result, columns: Mapping[str, Array]) -> Iterator[dict[str, Any]]:
    for values in zip(*(column.tolist() for column in columns.values()), strict=True):
        yield {"row": result.estimate.alternative.name} | dict(zip(columns, map(_plain, values), strict=True))


def _plain(value: Any) -> Any:
    return value if not isinstance(value, float) else round(float(value), 4) if np.isfinite(value) else None
