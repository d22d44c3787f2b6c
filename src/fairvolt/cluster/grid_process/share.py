"""All that one grid process keeps of the fleet, so that its start and its memory depend on its own part alone.

`prepare` cuts it from the tables. A grid process that lacks the file does the same itself, which only takes longer.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fairvolt.cluster.grid_process.whole_fleet import WholeFleet, whole_fleet
from fairvolt.logs import log
from fairvolt.operator.request_labels import REQUEST_KINDS
from fairvolt.record.budget import region_sizes
from fairvolt.record.part import Tables
from fairvolt.scenario.links import rows_of_each
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.packing import read_packed, write_packed
from fairvolt.scenario.regions import Regions, subset
from fairvolt.units import Array
from fairvolt.wire.folder import ClusterFolder, edition_id

FORMAT = 1


@dataclass(frozen=True)
class GridShare:
    scenario: Scenario  # its regions together. They have every event, and the name of every zone
    host: Array  # of each of their devices
    bus_rows: list[Array]  # of each region of the fleet, and empty for those of the others
    hosts_of_earlier_regions: list[int]
    region_sizes: dict[str, int]  # of the fleet, as `budget.region_sizes`
    last_id: int  # of the fleet's tables
    selective_events: list[int]  # the numbers of those that leave out some device of the fleet
    requested: Scenario | None  # for the first grid process: the devices that the scenario's requests are for

    @cached_property
    def regions(self) -> Regions:
        return Regions(self.scenario, self.bus_rows if len(self.bus_rows) > 1 else None)

    @property
    def numbers(self) -> list[int]:
        return [number for number, rows in enumerate(self.bus_rows) if len(rows)]

    @property
    def is_whole(self) -> bool:
        return len(self.numbers) == len(self.bus_rows)

    @property
    def for_audit(self) -> Tables | None:
        tables = Tables(self.scenario, self.host, self.bus_rows, list(self.region_sizes), self.selective_events)
        return None if self.is_whole else tables


def cut_shares(fleet: WholeFleet, region_grids: list[int]) -> Callable[[int], GridShare]:
    regions, whole = fleet.regions, fleet.regions.scenario
    numbers = [rows.tolist() for rows in rows_of_each(np.array(region_grids))]
    parts, sizes = regions.together(numbers), region_sizes(regions)

    def cut(grid: int) -> GridShare:
        rows, host = parts.bus_rows[grid], fleet.host[parts.device_rows[grid]].astype(int)
        requests = [each.buses for each in whole.events if each.kind in REQUEST_KINDS and not grid and len(parts) > 1]
        return GridShare(
            scenario=parts[grid],
            host=host,
            bus_rows=[
                rows.searchsorted(own[: len(own) * (n in numbers[grid])]) for n, own in enumerate(regions.bus_rows)
            ],
            hosts_of_earlier_regions=np.unique(fleet.host[regions.of_device < numbers[grid][0]]).tolist(),
            region_sizes=sizes,
            last_id=int(whole.devices.id[-1]),
            selective_events=[each.number for each in whole.events if len(each.devices) < len(whole.devices)],
            requested=subset(whole, np.unique(np.concatenate(requests))) if requests else None,
        )

    return cut


def write_grid_share(folder: ClusterFolder, grid: int, share: GridShare) -> None:
    write_packed(folder.grid_share_path(grid), [_stamp(folder, grid), vars(share)])


def stored_share(folder: ClusterFolder, grid: int) -> GridShare | None:
    """Only if it is sound, and of this very edition and placement."""
    try:
        stamp, content = read_packed(folder.grid_share_path(grid))
        return GridShare(**content) if stamp == _stamp(folder, grid) else None
    except (OSError, ValueError, LookupError, TypeError):
        return None


def share_from_tables(folder: ClusterFolder, grid: int) -> GridShare:
    if "launched" not in (plan := folder.plan()):
        problem = f"{folder.grid_share_path(grid)} is missing, damaged or of another edition"
        log("reading_all_tables", level="warning", problem=problem, advice="`prepare` writes it, for a quicker start")
    return cut_shares(whole_fleet(folder), plan["region_grids"])(grid)


def _stamp(folder: ClusterFolder, grid: int) -> list[object]:
    plan = folder.seen_by("grid", grid).plan()
    edition = plan["edition"], edition_id(plan, plan["edition"]), plan["placement"]
    return [FORMAT, plan["cluster"], grid, *edition, plan.get("scenario_digests")]
