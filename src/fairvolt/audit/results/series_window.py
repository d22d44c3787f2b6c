"""A series over given seconds, so that regions whose records begin, break off or end apart can be drawn together."""

from dataclasses import replace
from typing import Any

import numpy as np

from fairvolt.audit.results.series import Series
from fairvolt.units import TICKS_PER_S, Array

_NOT_BY_SECOND = ("t_s", "feeders", "zones", "naive_messages_per_s", "groups", "group_history")


def messages_by_tick(series: Series) -> Array:
    return np.diff(series.messages_before, append=series.messages[:, None]).ravel()


def between(series: Series, ticks: range) -> Series:
    """A second that it lacks has NaN, or a count of 0."""
    t_s = np.arange(ticks.start // TICKS_PER_S, ticks.stop // TICKS_PER_S, dtype=float)
    _, rows, own_rows = np.intersect1d(t_s, series.t_s, return_indices=True)
    columns: dict[str, Any] = {}
    for name, own in vars(series).items():
        if name not in _NOT_BY_SECOND:
            columns[name] = np.full((len(t_s), *own.shape[1:]), np.nan if own.dtype.kind == "f" else 0, own.dtype)
            columns[name][rows] = own[own_rows]
    return replace(series, t_s=t_s, groups=series.groups[np.isin(series.groups["t_s"], t_s)], **columns)
