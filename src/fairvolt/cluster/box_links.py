"""Which boxes of a pilot are neighbors. They hold each other's records, and one holder is too few."""

from collections import Counter
from collections.abc import Collection
from dataclasses import replace

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tie_links import with_tie_links
from fairvolt.units import Array

_LEAST_NEIGHBORS = 2  # then one lost disk does not take every trace of a replacement with it
_PLANNED_NEIGHBORS = 4  # then one of them may be down


def links_between(scenario: Scenario, rows: Collection[int]) -> Array:
    return scenario.links[np.isin(scenario.links, list(rows)).all(axis=1)]


def plan_links(scenario: Scenario, rows: Collection[int], few_neighbors: bool) -> tuple[Array, list[str]]:
    """With any warnings. A box keeps too few only if the user says so: outright, or by the boxes or links listed."""
    links, warnings, names = links_between(scenario, rows), [], scenario.devices.name
    if len(rows) > _LEAST_NEIGHBORS and not few_neighbors and (short := _short(links, rows)):
        if _are_drawn(scenario):
            for row in short:
                if added := _nearest_others(scenario, rows, links, row):
                    links = np.r_[links, [sorted((row, other)) for other in added]]
                    warnings.append(_check_reach(scenario, row, added))
            unmeant = _short(links, rows)
        else:
            unmeant = [row for row in short if _neighbors(links, row) != _neighbors(scenario.links, row)]
        if unmeant:
            raise InputError(
                f"{len(unmeant)} of the boxes, such as {names[unmeant[0]]!r}, would have under {_LEAST_NEIGHBORS} "
                "neighbors with a box, and could lose changes. Add links to links.csv or boxes within `range_m`, "
                "or give --few-neighbors"
            )
    consequences = (
        "no link to another: each acts on its own voltage, and keeps the only copy of its record",
        "a single neighbor: each takes no change while that one is down, may then need a visit, and can lose changes",
    )
    for count, consequence in enumerate(consequences):
        if boxes := [row for row in _short(links, rows) if len(_neighbors(links, row)) == count]:
            warnings.append(f"{len(boxes)} of the boxes, such as {names[boxes[0]]!r}, have {consequence}")
    return links, warnings


def _neighbors(links: Array, row: int) -> set[int]:
    return set(links[(links == row).any(axis=1)].ravel().tolist()) - {row}


def _short(links: Array, rows: Collection[int]) -> list[int]:
    counts = Counter(links.ravel().tolist())
    return [row for row in rows if counts[row] < _LEAST_NEIGHBORS]


def _are_drawn(scenario: Scenario) -> bool:
    """From the map. Listed ones say which radios reach each other."""
    drawn = installed_links(scenario.buses, scenario.devices, scenario.radio, scenario.events)
    drawn = with_tie_links(replace(scenario, links=drawn)).links
    return set(map(frozenset, drawn.tolist())) == set(map(frozenset, scenario.links.tolist()))


def _distances_m(scenario: Scenario, row: int) -> Array:
    places_m = (scenario.buses.x_m + 1j * scenario.buses.y_m)[scenario.devices.bus]
    return abs(places_m - places_m[row])


def _nearest_others(scenario: Scenario, rows: Collection[int], links: Array, row: int) -> list[int]:
    """Of any zone, and as many as it lacks."""
    neighbors, distances_m = _neighbors(links, row), _distances_m(scenario, row)
    others = sorted(set(rows) - neighbors - {row}, key=lambda other: (distances_m[other], other))
    reached = [other for other in others if distances_m[other] <= (scenario.radio.range_m or np.inf)]
    return reached[: max(_PLANNED_NEIGHBORS - len(neighbors), 0)]


def _check_reach(scenario: Scenario, row: int, added: list[int]) -> str:
    names = scenario.devices.name
    return (
        f"{names[row]!r} had too few neighbors, and is now linked to {', '.join(repr(names[each]) for each in added)}, "
        f"up to {_distances_m(scenario, row)[added].max():,.0f} m away; if it cannot reach them, write a links.csv"
    )
