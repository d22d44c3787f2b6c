"""The feeder's yearly shapes, as one for all its load and one for all its sun."""

from collections import defaultdict

import numpy as np

from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.shapes import is_no_reading
from fairvolt.scenario.year_clock import MIDDLES_S, YEAR_S, in_quarter_hours
from fairvolt.units import Array

_LEAST_S = 0.99 * YEAR_S


def read_year_shapes(feeder: Feeder) -> dict[str, Array]:
    """Optional arrays of circuit.npz: the multiple of the loads as shipped, and the share of full sun."""
    dss = feeder.dss
    loads = [(each.Yearly(), each.kW(), each.kW()) for each in dss.Loads]
    roofs = [(each.yearly(), each.Pmpp(), each.Pmpp() * each.Irradiance()) for each in dss.PVsystems]
    found = {"year_load": _weighted(feeder, loads), "year_sun": _weighted(feeder, roofs)}
    return {name: shape.astype(np.float32) for name, shape in found.items() if shape is not None}


def _weighted(feeder: Feeder, users: list[tuple[str, float, float]]) -> Array | None:
    """Each user has a shape's name, a size in kW, and the kW that a 1 in that shape gives it."""
    sums: dict[str, Array] = defaultdict(lambda: np.zeros(3))
    for name, size_kw, for_one_kw in users:
        if name and size_kw > 0:
            sums[name] += size_kw, for_one_kw, 1
    shapes, sum_kw, whole_kw = feeder.dss.LoadShape, np.zeros(len(MIDDLES_S)), 0.0
    for name, (size_kw, for_one_kw, count) in sums.items():
        shapes.Name(name)
        values, interval_s = np.array(shapes.PMult()), shapes.SInterval()
        t_s = interval_s * np.arange(1, len(values) + 1) if interval_s else 3600 * np.array(shapes.TimeArray())
        if len(values) > 1 and t_s[-1] >= _LEAST_S and (kept := (t_s <= YEAR_S) & ~is_no_reading(values)).any():
            sum_kw += in_quarter_hours(t_s[kept], values[kept]) * (count if shapes.UseActual() else for_one_kw)
            whole_kw += size_kw
    return sum_kw / whole_kw if whole_kw else None
