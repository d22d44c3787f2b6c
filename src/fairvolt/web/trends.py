"""The audit's series of all regions, joined for the charts, and thinned where a run is too long to draw in full."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from fairvolt.audit.results.series import Series
from fairvolt.units import TICK_S, TICKS_PER_S, Array
from fairvolt.web.film import rounded
from fairvolt.web.packing import pack, pack_times
from fairvolt.web.world import World

_MOST_POINTS = 1000
_LEAST_POINTS = 100
_MOST_CELLS = 40_000  # points times zones

# How each quantity is thinned, so that no extreme is lost. The others keep their last value.
_KEEP = {
    **dict.fromkeys(("v_min_pu", "ratio_low", "soc_min"), np.fmin),
    **dict.fromkeys(("v_max_pu", "ratio_high", "soc_max", "spread", "islands", "messages"), np.fmax),
}
_PER_UNIT = 100_000


def trends_for_page(world: World, regions: Sequence[Series]) -> dict[str, Any]:
    seconds = min(len(series.t_s) for series in regions)
    stride = _stride(seconds, max(len(world.zones), len(world.feeders)))

    def joined(quantity: str, names: Sequence[str], label: str) -> dict[str, Any]:
        place = {name: column for column, name in enumerate(names)}
        table = np.full((-(-seconds // stride), len(names)), np.nan)
        for series in regions:
            columns = [place[name] for name in getattr(series, label)]
            part = _thinned(quantity, _values(series, quantity)[:seconds], stride)
            table[:, columns] = _KEEP.get(quantity, np.fmax)(table[:, columns], part)
        return pack(table, 1 if quantity == "islands" else _PER_UNIT)

    by_zone = ("ratio", "ratio_low", "ratio_high", "spread", "islands", "soc_min", "soc_mean", "soc_max")
    t_s = _thinned("t_s", _last_tick_s(regions[0])[:seconds], stride)
    first_s, end_s = (float(regions[0].t_s[0]), float(t_s[-1]) + TICK_S) if seconds else (0.0, 0.0)
    batteries = pack(world.zone_batteries(np.rint(t_s * TICKS_PER_S), regions))
    return {
        "t_s": pack_times(t_s, 10),
        "from_s": pack_times(regions[0].t_s[:seconds:stride]),
        "feeders": {name: joined(name, world.feeders, "feeders") for name in ("v_min_pu", "v_max_pu")},
        "zones": {name: joined(name, world.zones, "zones") for name in by_zone} | {"batteries": batteries},
        "messages": pack(_thinned("messages", _messages(regions, seconds), stride)),
        "outages": [
            outage._replace(from_s=max(outage.from_s, first_s), to_s=min(outage.to_s, end_s))._asdict()
            for outage in world.outages
            if outage.from_s < end_s and outage.to_s > first_s
        ],
        "naive_per_s": sum(series.naive_messages_per_s for series in regions),
    }


def extremes_to_next_frame(
    world: World, regions: Sequence[Series], of_ticks: Sequence[Mapping[int, Array]], frames_s: Sequence[float]
) -> dict[str, Any]:
    """Each feeder's lowest and highest voltage from each frame up to the next.

    `of_ticks` has each region's at every tick of some seconds, which stand in for those of the series.
    """
    told, frames = {}, np.rint(np.array(frames_s) * TICKS_PER_S)
    for side, quantity in enumerate(("v_min_pu", "v_max_pu")):
        table = np.full((len(frames), len(world.feeders)), np.nan)
        for series, closely in zip(regions, of_ticks, strict=True):
            spans = dict(zip(np.rint(series.t_s * TICKS_PER_S).tolist(), getattr(series, quantity), strict=True))
            spans |= {tick: extremes[side] for tick, extremes in closely.items()}
            rows = (frames.searchsorted(list(spans), side="right") - 1).clip(0)
            columns = np.array([world.feeders.index(name) for name in series.feeders], int)
            values = np.reshape(list(spans.values()), (len(spans), len(columns)))
            _KEEP[quantity].at(table, (rows[:, None], columns), values)
        told[quantity] = pack(rounded(table, world.regions[0].band_pu), _PER_UNIT)
    return told


def overall_for_page(regions: Sequence[Series]) -> dict[str, Any]:
    """One line for each quantity, over all feeders and zones. Messages are a percentage of naive."""
    seconds = min(len(series.t_s) for series in regions)
    naive_per_s = max(sum(series.naive_messages_per_s for series in regions), 1)
    lines = {"t_s": _last_tick_s(regions[0])[:seconds], "messages": 100 * _messages(regions, seconds) / naive_per_s}
    for name in ("v_min_pu", "v_max_pu", "spread"):
        table = np.hstack([getattr(series, name)[:seconds] for series in regions])
        lines[name] = _KEEP[name].reduce(table, axis=1, initial=np.nan)
    stride = _stride(seconds, 1)
    return {
        name: pack(_thinned(name, line, stride), 10 if name == "t_s" else _PER_UNIT) for name, line in lines.items()
    }


def _last_tick_s(series: Series) -> Array:
    return series.t_s + 1 - TICK_S


def _messages(regions: Sequence[Series], seconds: int) -> Array:
    """In the busiest ten ticks that begin in each second, since the audit's worst second may begin at any tick."""
    whole = np.sum([series.messages[:seconds] for series in regions], axis=0)
    before = np.sum([series.messages_before[:seconds] for series in regions], axis=0)
    return whole + np.diff(before, axis=0, append=0).max(axis=1)


def _values(series: Series, quantity: str) -> Array:
    if quantity not in ("ratio_low", "ratio_high"):
        return getattr(series, quantity)
    table, groups = series.ratio.copy(), series.groups
    _KEEP[quantity].at(table, (np.searchsorted(series.t_s, groups["t_s"]), groups["zone"]), groups["ratio"])
    return table


def _stride(seconds: int, columns: int) -> int:
    points = min(max(_MOST_CELLS // max(columns, 1), _LEAST_POINTS), _MOST_POINTS)
    return max(-(-seconds // points), 1)


def _thinned(quantity: str, values: Array, stride: int) -> Array:
    if stride == 1:
        return values
    starts = np.arange(0, len(values), stride)
    if quantity in _KEEP:
        return _KEEP[quantity].reduceat(values, starts)
    return values[np.minimum(starts + stride, len(values)) - 1]
