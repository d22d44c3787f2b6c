"""The feeder's yearly shapes, as one for all its load and one for all its sun."""

from collections import defaultdict

import numpy as np

from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.shapes import is_no_reading
from fairvolt.scenario.year_clock import MIDDLES_S, YEAR_S, in_quarter_hours
from fairvolt.units import Array

_LEAST_S = 0.99 * YEAR_S
_VARIABLE = 0  # the status of a load that follows the multiplier


def read_year_shapes(feeder: Feeder) -> dict[str, Array]:
    """Optional arrays of circuit.npz: the multiple of the loads as shipped, and the share of full sun."""
    dss = feeder.dss
    follows = [(each.Yearly() or each.Daily(), each.kW()) for each in dss.Loads if each.Status() == _VARIABLE]
    roofs = [(each.yearly(), each.Pmpp(), each.Pmpp() * each.Irradiance()) for each in dss.PVsystems]
    found = {
        "year_load": _weighted(feeder, [(name, kw, kw) for name, kw in follows], of_all=True),
        "year_sun": _weighted(feeder, roofs, of_all=False),
    }
    return {name: shape.astype(np.float32) for name, shape in found.items() if shape is not None}


def _weighted(feeder: Feeder, users: list[tuple[str, float, float]], of_all: bool) -> Array | None:
    """Each user has a shape's name, a size in kW, and the kW that a 1 in that shape gives it.

    None unless some shape lasts a year. Roofs share one sky, so only such shapes count for them. In a mean `of_all`,
    a shorter shape repeats and a user with none keeps its size, as in OpenDSS.
    """
    sums: dict[str, Array] = defaultdict(lambda: np.zeros(3))
    for name, size_kw, for_one_kw in users:
        if size_kw > 0:
            sums[name] += size_kw, for_one_kw, 1
    shapes, sum_kw, whole_kw, has_a_year = feeder.dss.LoadShape, np.zeros(len(MIDDLES_S)), 0.0, False
    for name, (size_kw, for_one_kw, count) in sums.items():
        shape, lasts_a_year = _through_a_year(feeder, name) if name else (None, False)
        if lasts_a_year or of_all:
            sum_kw += size_kw if shape is None else shape * (count if shapes.UseActual() else for_one_kw)
            whole_kw += size_kw
        has_a_year |= lasts_a_year
    return sum_kw / whole_kw if has_a_year else None


def _through_a_year(feeder: Feeder, name: str) -> tuple[Array | None, bool]:
    """Makes the shape the active one. The second is whether it lasts that long without repeating."""
    shapes = feeder.dss.LoadShape
    shapes.Name(name)
    values, interval_s = np.array(shapes.PMult()), shapes.SInterval()
    if len(values) < 2:
        return None, False
    t_s = interval_s * np.arange(1, len(values) + 1) if interval_s else 3600 * np.array(shapes.TimeArray())
    if t_s[-1] <= 0 or not (kept := (t_s <= YEAR_S) & ~is_no_reading(values)).any():
        return None, False
    if t_s[-1] >= _LEAST_S:
        return in_quarter_hours(t_s[kept], values[kept]), True
    return np.interp(MIDDLES_S, t_s[kept], values[kept], period=t_s[-1]), False
