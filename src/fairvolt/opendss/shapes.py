"""The feeder's load shapes, as the load multiplier of each bus through one day."""

from dataclasses import dataclass

import numpy as np

from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.loads import Loads
from fairvolt.scenario import keys
from fairvolt.units import Array

MIDSUMMER = 172
MOST_PROFILES = 2_000
_DAY_S = 86_400
_FINEST_S = 10


@dataclass(frozen=True)
class LoadProfile:
    rows: list[int]  # of the buses
    clock_s: Array  # since midnight
    value: Array


@dataclass(frozen=True)
class _Shape:
    clock_s: Array
    value: Array
    is_kw: bool


def read_load_profiles(feeder: Feeder, loads: Loads, day_of_year: int) -> list[LoadProfile]:
    """A load follows its daily shape, or else that day of its yearly one. Loads on one bus count by their kW."""
    shapes = {name: _read_shape(feeder, name, day_of_year) for name in sorted({*loads.shape.values()})}
    moving = loads.branches["follows"] & (loads.branches["kva"].real != 0)
    element, row, kw = loads.element[moving], loads.branches["row"][moving], loads.branches["kva"].real[moving]
    names, which = np.unique(element, return_inverse=True)
    whole_kw = dict(zip(names.tolist(), np.bincount(which, kw), strict=True))
    mixes: dict[int, dict[str, float]] = {}  # for each bus, the kW that follow each shape for a value of 1
    shaped_kw = np.zeros(row.max(initial=0) + 1)
    for name, bus, part_kw in zip(element.tolist(), row.tolist(), kw.tolist(), strict=True):
        if shape := shapes.get(label := loads.shape.get(name, "")):
            mix = mixes.setdefault(bus, {})
            mix[label] = mix.get(label, 0) + part_kw / (whole_kw[name] if shape.is_kw else 1)
            shaped_kw[bus] += part_kw
    alike: dict[tuple[tuple[str, float], ...], list[int]] = {}
    for bus, mix in mixes.items():
        if shaped_kw[bus]:
            shares = tuple(sorted((label, float(f"{part / shaped_kw[bus]:.4g}")) for label, part in mix.items()))
            alike.setdefault(shares, []).append(bus)
    unused = [name for name, shape in shapes.items() if shape is None]
    feeder.note("Load shapes that are constant or empty, so their loads follow a day of homes in day/", unused)
    if len(alike) > MOST_PROFILES:
        feeder.notes.append(f"Load shapes are left out, since they make over {MOST_PROFILES:,} different profiles")
        return []
    profiles = []
    for shares, rows in alike.items():
        parts = [(shape, share) for label, share in shares if (shape := shapes[label])]
        clock_s = np.unique(np.concatenate([shape.clock_s for shape, _ in parts]))
        value = np.sum([share * np.interp(clock_s, shape.clock_s, shape.value) for shape, share in parts], axis=0)
        profiles.append(LoadProfile(rows, clock_s, value.clip(*keys.LEVEL_RANGES["load"])))
    feeder.note("Load shapes that day/ follows, for kW and kvar alike", [name for name in shapes if name not in unused])
    return profiles


def _read_shape(feeder: Feeder, label: str, day_of_year: int) -> _Shape | None:
    """`label` is the shape's name after `daily ` or `yearly `. As in OpenDSS, a shape repeats."""
    use, _, name = label.partition(" ")
    shapes = feeder.dss.LoadShape
    shapes.Name(name)
    values, interval_s = np.array(shapes.PMult()), shapes.SInterval()
    if len(values) < 2 or not np.ptp(values):
        return None
    # The first point is that at the end of the first interval.
    times_s = interval_s * np.arange(1, len(values) + 1) if interval_s else 3600 * np.array(shapes.TimeArray())
    if times_s[-1] <= 0:
        return None
    step_s = max(np.diff(times_s).min(), _FINEST_S)
    clock_s = np.unique(np.append(np.arange(0, _DAY_S, min(step_s, 3600)), _DAY_S).round())
    from_s = (day_of_year - 1) * _DAY_S * (use == "yearly")
    return _Shape(clock_s, np.interp(from_s + clock_s, times_s, values, period=times_s[-1]), bool(shapes.UseActual()))
