"""Holds a record that rolls within its budget of disk. Each region has a share, so none can crowd out another."""

import math
import shutil
from collections import deque
from collections.abc import Iterable, Mapping
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.record import layout, rolling
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions

_BYTES_PER_DEVICE_TICK = 24  # in a storm; Harrowmere's cloud takes 18
_DEVICES_PER_REGION = 40  # what a region's files take by themselves, in devices
# The detail that waits: a lead-in, a period and its grace, and half a period while that is judged.
_WAITING_TICKS = rolling.LEAD_IN_TICKS + rolling.PERIOD_TICKS * 3 // 2 + rolling.GRACE_TICKS
_LOGS_SHARE = 0.1
_LEAST_MULTIPLE, _USUAL_MULTIPLE, _LEAST_USUAL_BYTES = 1.25, 7, 10**9


def region_sizes(regions: Regions) -> dict[str, int]:
    """How many devices each has, by the prefix of its files."""
    ids = regions.scenario.devices.id
    return {layout.prefix_of(ids[rows]): len(rows) for rows in regions.device_rows}


def budget_bytes(
    scenario: Scenario, kind: str | None, gigabytes: float | None, sizes: Mapping[str, int] | None = None
) -> int | None:
    """For the options of a run in real time. None if its record is full, and so does not roll.

    `sizes` are the fleet's `region_sizes`, if the scenario is only a part of it.
    """
    must_roll = scenario.is_endless or gigabytes is not None
    if kind == "full" and must_roll:
        raise InputError("--record full keeps every tick, so it goes with neither --record-gb nor duration_s = inf")
    if kind != "light" and not must_roll:
        return None
    waiting_bytes = sum(map(_waiting_bytes, (sizes or region_sizes(Regions(scenario))).values()))
    if gigabytes is None:
        return max(_USUAL_MULTIPLE * waiting_bytes, _LEAST_USUAL_BYTES)
    least_gb = math.ceil(_LEAST_MULTIPLE * waiting_bytes / 1e6) / 1000
    if not least_gb <= gigabytes <= 1e9:
        raise InputError(f"--record-gb: give a number of at least {least_gb:g} for this fleet, not {gigabytes:g}")
    return round(gigabytes * 1e9)


class Budget:
    def __init__(self, out: Path, sizes: Mapping[str, int], total_bytes: int) -> None:
        self._out, self.total_bytes = out, total_bytes
        self._waiting_bytes = {prefix: _waiting_bytes(devices) for prefix, devices in sizes.items()}
        self._multiple = total_bytes / sum(self._waiting_bytes.values())

    def trim(self, regions: list[str], logs: Iterable[Path], is_behind: bool = True) -> int:
        """Removes the oldest of what these regions and logs hold. Returns how many pieces of detail had to go.

        Those go only while the audit `is_behind` and the whole budget is spent: installations may outgrow a share.
        """
        out, lost = self._out, 0
        shelves = [rolling.pieces_on(shelf) for shelf in (out, out / rolling.BREACHES, out / rolling.DETAIL)]
        oldest_tick, free_share = math.inf, shutil.disk_usage(out).free / self.total_bytes
        details = {region: _Stack(shelves[-1][region]) for region in self._waiting_bytes}
        over_bytes = sum(each.size_bytes for each in details.values()) - self.total_bytes * (1 - _LOGS_SHARE)
        lent_bytes = sum(
            max(each.size_bytes - self._share_bytes([region]) * (1 - _LOGS_SHARE), 0)
            for region, each in details.items()
        )
        for region in regions:
            light, breaches, detail = stacks = [*(_Stack(shelf[region]) for shelf in shelves[:-1]), details[region]]
            room = self._share_bytes([region]) * (1 - _LOGS_SHARE)
            months_bytes = sum(map(rolling.size_bytes, rolling.month_paths(out, region)))
            # As much again for the months' accounts.
            left = room - lent_bytes * self._share_bytes([region]) / self.total_bytes
            spare = max(left - max(self._waiting_bytes[region], detail.size_bytes) - 2 * months_bytes, 0)
            # Where the disk has less than the budget, old ticks make way for the next period's, whose accounts count.
            on_disk = free_share * self._share_bytes([region]) + sum(stack.size_bytes for stack in stacks)
            spare = min(spare, max(on_disk - _LEAST_MULTIPLE * self._waiting_bytes[region], 0))
            while light.size_bytes + breaches.size_bytes > spare:
                (breaches if breaches.size_bytes > spare / 2 else light).remove_oldest()
            while is_behind and over_bytes > 0 and detail.size_bytes > room:
                over_bytes -= detail.remove_oldest()
                lost += 1
            oldest_tick = min(oldest_tick, *(stack.first_tick for stack in stacks))
        self._trim_logs(logs, self._share_bytes(regions) * _LOGS_SHARE, oldest_tick)
        return lost

    def _share_bytes(self, regions: list[str]) -> float:
        return self._multiple * sum(self._waiting_bytes[region] for region in regions)

    def _trim_logs(self, logs: Iterable[Path], room: float, oldest_tick: float) -> None:
        newest_first = sorted((part for log in logs for part in rolling.earlier_logs(self._out, log)), reverse=True)
        for tick, path in newest_first:
            room -= rolling.size_bytes(path)
            if (room < 0 or tick < oldest_tick) and tick < newest_first[0][0] - _WAITING_TICKS:
                path.unlink(missing_ok=True)


class _Stack:
    def __init__(self, pieces: list[rolling.Piece]) -> None:
        self._pieces = deque((piece, piece.size_bytes()) for piece in pieces)
        self.size_bytes = sum(size for _, size in self._pieces)

    @property
    def first_tick(self) -> float:
        return self._pieces[0][0].first_tick if self._pieces else math.inf

    def remove_oldest(self) -> int:
        """Returns its size."""
        piece, size = self._pieces.popleft()
        piece.remove()
        self.size_bytes -= size
        return size


def _waiting_bytes(devices: int) -> int:
    return (devices + _DEVICES_PER_REGION) * _BYTES_PER_DEVICE_TICK * _WAITING_TICKS
