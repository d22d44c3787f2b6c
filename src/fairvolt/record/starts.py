"""When grid processes started again, as run.json has it."""

from collections.abc import Mapping
from typing import Any

_KEY, _MOST = "start_ticks", 1000


def with_start(info: Mapping[str, Any], grid: int, tick: int) -> dict[str, Any]:
    """What to add to run.json."""
    starts = info.get(_KEY, {})
    return {_KEY: starts | {str(grid): [*starts.get(str(grid), ()), tick][-_MOST:]}}


def grid_starts(info: Mapping[str, Any], region: int) -> list[int]:
    """A full record does not say which grid process has which region."""
    starts = info.get(_KEY, {})
    grids = [str(info["region_grids"][region])] if "region_grids" in info else starts
    return [tick for grid in grids for tick in starts.get(grid, ())]
