"""When grid processes started again, and what they found then, as run.json has it."""

from collections.abc import Mapping
from typing import Any, NamedTuple

_STARTS, _RESTORES, _MOST = "start_ticks", "restores", 1000


class Restore(NamedTuple):
    """The disks of a grid process and of all its hosts went back together."""

    held_tick: int  # the last that any of them had
    first_tick: int  # of that start

    def takes_back(self, tick: int) -> bool:
        return self.held_tick < tick < self.first_tick


def with_start(info: Mapping[str, Any], grid: int, tick: int) -> dict[str, Any]:
    """What to add to run.json."""
    return _with_one_more(info, _STARTS, grid, tick)


def with_restore(info: Mapping[str, Any], grid: int, restore: Restore) -> dict[str, Any]:
    return _with_one_more(info, _RESTORES, grid, restore)


def grid_starts(info: Mapping[str, Any], region: int) -> list[int]:
    return _of_region(info, _STARTS, region)


def restores(info: Mapping[str, Any], region: int | None = None) -> list[Restore]:
    return [Restore(*each) for each in _of_region(info, _RESTORES, region)]


def _with_one_more(info: Mapping[str, Any], key: str, grid: int, entry: object) -> dict[str, Any]:
    noted = info.get(key, {})
    return {key: noted | {str(grid): [*noted.get(str(grid), ()), entry][-_MOST:]}}


def _of_region(info: Mapping[str, Any], key: str, region: int | None) -> list[Any]:
    """An earlier release's full record does not say which grid process has which region."""
    noted = info.get(key, {})
    grids = [str(info["region_grids"][region])] if "region_grids" in info and region is not None else noted
    return [entry for grid in grids for entry in noted.get(grid, ())]
