"""The regions that one grid process simulates, as one set of devices that it sorts to and from their hosts."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import numpy as np

from fairvolt.cluster.grid_process.arrivals import Arrivals
from fairvolt.grid.block import Block
from fairvolt.grid.lasting import Memory, recall, remembered
from fairvolt.grid.motion import Motion, as_table
from fairvolt.grid.nameplates import Saved
from fairvolt.grid.simulator import Grid
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.links import rows_of_each
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.signals import MEASUREMENT
from fairvolt.units import Array

_PHYSICAL_KINDS = ("solar", "load", "source", "sensor")
_MOTION = "motion"


class Part:
    """`numbers` are its places among the scenario's `Regions`. The part's devices stand region after region."""

    def __init__(
        self,
        scenario: Scenario,
        host: Array,
        numbers: list[int],
        sink: Callable[[int, Block], None],
        first_tick: int,
        every_region: Regions | None = None,
    ) -> None:
        self._scenario, self._host = scenario, host
        self._every_region = every_region = every_region or Regions(scenario)
        self.regions = {number: every_region[number] for number in numbers}
        self._hosts = {number: self.hosts_of(region) for number, region in self.regions.items()}
        self._grids = {n: Grid(region, partial(sink, n), first_tick=first_tick) for n, region in self.regions.items()}
        self._index()

    def _index(self) -> None:
        ids = np.concatenate([region.devices.id for region in self.regions.values()])
        host = np.concatenate(list(self._hosts.values()))
        self.ids = ids
        by_id = ids.argsort(kind="stable")
        self._sorted_ids, self._sorted_hosts = ids[by_id], host[by_id]
        self._arrivals, self._measured = Arrivals(ids, host), np.zeros(len(ids), MEASUREMENT)
        self._region_ends = np.cumsum([len(region.devices) for region in self.regions.values()])[:-1]
        self.host_rows = {int(host[by_id[group[0]]]): by_id[group] for group in rows_of_each(host[by_id])}

    def __len__(self) -> int:
        return len(self._sorted_ids)

    def hosts_of(self, some: Scenario) -> Array:
        return self._host[self._scenario.devices.id.searchsorted(some.devices.id)]

    def hosts_by_id(self, ids: Array) -> Array:
        return self._sorted_hosts[self._sorted_ids.searchsorted(ids)]

    @property
    def commits(self) -> int:
        return sum(grid.commits for grid in self._grids.values())

    @property
    def refused(self) -> Counter[str]:
        return sum((grid.refused for grid in self._grids.values()), Counter())

    @property
    def urgent_state(self) -> tuple[int, bytes]:
        """Differs after each commit and each step of a stepper, which are saved at once."""
        return self.commits, b"".join(grid.steppers.tobytes() for grid in self._grids.values())

    def state(self, tick: int) -> Saved:
        memory = {key: values for n, grid in self._grids.items() for key, values in remembered(grid, f"{n}.").items()}
        return Saved(_joined([grid.nameplates() for grid in self._grids.values()]), tick, memory)

    def restore(self, saved: Saved) -> None:
        for number, grid in self._grids.items():
            grid.restore(saved.nameplates)
            recall(grid, saved.memory, f"{number}.")

    def motion(self) -> Memory:
        """Regions of one kind share their columns, since each further array slows the save."""
        kinds: dict[tuple, list[Motion]] = {}
        for columns in (grid.motion_columns() for grid in self._grids.values()):
            kinds.setdefault(tuple((name, each.shape[:-1]) for name, each in columns.items()), []).append(columns)
        return {
            f"{_MOTION}{number}.{name}": np.concatenate([columns[name] for columns in alike], axis=-1)
            for number, alike in enumerate(kinds.values())
            for name in alike[0]
        }

    def go_on_from(self, saved: Saved) -> None:
        if motions := _motion_tables(saved.memory):
            for grid in self._grids.values():
                grid.go_on_from(motions, saved.tick)

    def lacks_first_command(self) -> Array:
        return np.concatenate([grid.lacks_first_command for grid in self._grids.values()])

    def disinherit(self) -> None:
        for grid in self._grids.values():
            grid.disinherit()

    def add(self, event: Event) -> None:
        """An event of the whole scenario."""
        if event.kind in _PHYSICAL_KINDS:
            shares = self._every_region.share_out(event)
            for number, grid in self._grids.items():
                grid.add(shares[number])

    def wait_for_disk(self) -> None:
        for grid in self._grids.values():
            grid.wait_for_disk()

    def take_saved(self, nameplates: Array) -> None:
        has_grown = not np.array_equal(nameplates["device"], self.ids)
        for grid, own in zip(self._grids.values(), np.split(nameplates, self._region_ends), strict=True):
            grid.take_saved(nameplates if has_grown else own)

    def presume(self, nameplates: Array) -> None:
        for grid in self._grids.values():
            grid.presume(nameplates)

    def catch_up(self, shown: Array) -> int:
        """As `Grid.catch_up`."""
        return max(grid.catch_up(shown) for grid in self._grids.values())

    def skip_to(self, tick: int) -> None:
        for grid in self._grids.values():
            grid.skip_to(tick)

    def by_region(self, joins: Sequence[Join]) -> dict[int, list[Join]]:
        number_of = {id_: n for n, region in self.regions.items() for id_ in region.devices.id.tolist()}
        gained: dict[int, list[Join]] = {}
        for join in joins:
            number_of[join.id] = number = number_of[join.neighbors[0]]
            gained.setdefault(number, []).append(join)
        return gained

    def grow(self, joins: Sequence[Join]) -> set[int]:
        """Returns the numbers of the regions that have gained devices."""
        gained = self.by_region(joins)
        for number, own in gained.items():
            self.regions[number] = with_device(self.regions[number], *own)
            self._hosts[number] = np.append(self._hosts[number], [join.host for join in own])
            self._grids[number].grow(self.regions[number])
        earlier = self._arrivals
        self._index()
        self._arrivals.take_over(earlier)
        return set(gained)

    def hear(self, answers: Array, host: int) -> None:
        """They wait for `accept`."""
        self._arrivals.add(answers, host)

    def accept(self) -> None:
        for layer in self._arrivals.take(self._region_ends):
            for grid, rows in zip(self._grids.values(), layer, strict=True):
                if len(rows):
                    grid.accept(rows["command"], rows["report"], rows["command"]["tick"])

    def step(self, lag_s: float = 0.0) -> Array:
        """The measurements are valid until the next step."""
        for grid, own in zip(self._grids.values(), np.split(self._measured, self._region_ends), strict=True):
            grid.step(lag_s, into=own)
        return self._measured

    def for_hosts(self, measured: Array, shown: Array) -> Iterator[tuple[int, Array]]:
        all_shown = shown.all()
        for host, own in self.host_rows.items():
            if len(rows := own if all_shown else own[shown[own]]):
                yield host, measured.take(rows)

    def close(self) -> None:
        for grid in self._grids.values():
            grid.close()


def _motion_tables(memory: Memory) -> list[Array]:
    """Up to 0.4.0 they were saved as tables, whose keys name no column."""
    kinds: dict[str, dict[str, Array]] = {}
    for key in (key for key in memory if key.startswith(_MOTION)):
        kind, _, name = key.partition(".")
        kinds.setdefault(kind, {})[name] = memory[key]
    return [columns[""] if "" in columns else as_table(columns) for columns in kinds.values()]


def _joined(parts: list[Array]) -> Array:
    """`np.concatenate` would copy structured rows field by field."""
    return parts[0] if len(parts) == 1 else np.concatenate([part.view("u1") for part in parts]).view(parts[0].dtype)
