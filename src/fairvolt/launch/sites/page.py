"""The chosen sites in words, and their files: a page, two CSV files, and the scenario with those boxes."""

from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.launch.sites.study import Sites
from fairvolt.launch.study_files import html_table, line_chart, study_page, write_csv
from fairvolt.launch.year.alternatives import TITLES
from fairvolt.launch.year.figures import FIGURES, OUT_OF_BAND, SUN_LOST, TAP_MOVES
from fairvolt.launch.year.table import with_error
from fairvolt.scenario.write import write_scenario
from fairvolt.units import ROW_KINDS, Array

PAGE, LIST, GAINS, SCENARIO = FILES = "sites.html", "sites.csv", "gains.csv", "scenario"

_SHOWN = (OUT_OF_BAND, SUN_LOST, TAP_MOVES)
_AS_WELL = 0.9  # of the boxes' gain


def write_sites(study: Sites, claim: files.Claim) -> None:
    """The claim is on FILES."""
    gains = [
        {"choice": name} | {figure.column: round(float(value), 4) for figure, value in zip(FIGURES, each, strict=True)}
        for name, each in _choices(study).items()
    ]
    with claim.replacing() as draft:
        (draft / PAGE).write_text(_page(study), encoding="utf-8")
        write_csv(draft / LIST, _listed(study))
        write_csv(draft / GAINS, gains)
        write_scenario(study.plan.scenario, draft / SCENARIO)


def conclusion(study: Sites) -> str:
    boxes, regulators = study.plan.boxes, len(study.plan.regulators)
    before_h, after_h = study.by_count[0][OUT_OF_BAND], study.by_count[boxes][OUT_OF_BAND]
    if not before_h:
        return "No customer leaves the band on these days, so this feeder needs no boxes for its voltage."
    where = f", {regulators} of them on regulators and capacitors" * bool(regulators)
    said = [
        f"With {boxes:,} {'box' if boxes == 1 else 'boxes'}{where}, customers are out of band for "
        f"{with_error(after_h)} hours a year, against {with_error(before_h)} with none."
    ]
    if after_h >= before_h:
        said.append("So these boxes gain nothing.")
    elif study.at_random:
        said.append(f"As many on homes at random leave {with_error(_median(study)[OUT_OF_BAND])}.")
    enough_h = before_h - _AS_WELL * max(before_h - after_h, 0)
    if 0 < (fewest := next(count for count, each in study.by_count.items() if each[OUT_OF_BAND] <= enough_h)) < boxes:
        said.append(f"The first {fewest:,} give nearly all of that gain.")
    if study.with_settings:
        name = min(study.with_settings, key=lambda each: study.with_settings[each][OUT_OF_BAND])
        alone_h = study.with_settings[name][OUT_OF_BAND]
        does_as_well = alone_h <= enough_h and alone_h < before_h
        verdict = "New settings alone do about as well or better" if does_as_well else "New settings alone do less"
        said.append(f'{verdict}: "{TITLES[name]}" leaves {with_error(alone_h)}, with no boxes.')
    return " ".join(said)


def table(study: Sites) -> tuple[list[str], list[list[str]]]:
    rows = [[name, *(with_error(each[at]) for at in _SHOWN)] for name, each in _choices(study).items()]
    return ["In a year", *(FIGURES[at].title for at in _SHOWN)], rows


def notes(study: Sites) -> list[str]:
    feeder, days = study.plan.feeder, study.question.days
    return [
        *study.weather.notes,
        *study.settings_notes,
        f"The sites were chosen on {days} days of the year, and the figures are of {days} others, which stand for all "
        "365. They are rough: `fairvolt year` on the scenario with these boxes gives them with their errors.",
        f"Radios reach {feeder.radio.range_m:,.0f} m. A PV system with no `most_spill` of its own is curtailed "
        "by at most a tenth. Any boxes that the scenario had were left out.",
    ]


def _choices(study: Sites) -> dict[str, Array]:
    boxes = study.plan.boxes
    choices = {f"The first {count:,}" if count else "No boxes": each for count, each in study.by_count.items()}
    if study.at_random:
        choices[f"{boxes:,} at random, the median of {len(study.at_random)}"] = _median(study)
    return choices | {f"No boxes, {TITLES[name]}": each for name, each in study.with_settings.items()}


def _median(study: Sites) -> Array:
    return np.median(study.at_random, axis=0)


def _listed(study: Sites) -> list[dict[str, Any]]:
    plan = study.plan
    devices, buses = plan.feeder.devices, plan.feeder.buses
    rows = [(name, "switch", "", "", "its steps") for name in plan.regulators]
    for row, is_relay in plan.homes:
        place = buses.name[devices.bus[row]], plan.feeder.zones[devices.zone[row]]
        rows.append((devices.name[row], ROW_KINDS[devices.kind[row]], *place, "radio" if is_relay else "voltage"))
    columns = ("rank", "device", "kind", "bus", "zone", "chosen_for")
    return [dict(zip(columns, (rank, *row), strict=True)) for rank, row in enumerate(rows, 1)]


def _page(study: Sites) -> str:
    counts, before_h = np.array(list(study.by_count)), study.by_count[0][OUT_OF_BAND]
    lines = {"these sites": before_h - np.array([each[OUT_OF_BAND] for each in study.by_count.values()])}
    levels = {f"{counts[-1]:,} at random": _median(study)} if study.at_random else {}
    levels |= {f"no boxes, {TITLES[name]}": each for name, each in study.with_settings.items()}
    lines |= {name: np.full(len(counts), before_h - each[OUT_OF_BAND]) for name, each in levels.items()}
    ticks = {float(count): f"{count:,}" for count in counts.tolist()}
    listed = _listed(study)
    parts = [
        line_chart("Customer-hours out of band that are saved in a year, by the number of boxes", counts, lines, ticks),
        html_table(*table(study), range(1, len(_SHOWN) + 1)),
        "<h2>The sites, in order</h2>",
        html_table(
            [name.replace("_", " ") for name in listed[0]], [list(map(str, row.values())) for row in listed], [0]
        ),
    ]
    return study_page(f"The first boxes for {study.plan.feeder.name}", conclusion(study), parts, notes(study))
