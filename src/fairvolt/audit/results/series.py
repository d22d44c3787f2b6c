"""A run once a second, for pictures."""

from collections import defaultdict
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt import files
from fairvolt.array_files import open_arrays
from fairvolt.audit.costs.totals import NAIVE_PER_DEVICE_S
from fairvolt.audit.fairness.promise import bounds
from fairvolt.audit.fairness.ratios import Span, nearest_zero
from fairvolt.audit.groups.grouping import Groups, Partition
from fairvolt.audit.groups.history import GroupChanges, GroupHistory, upgraded
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.errors import InputError, require_format
from fairvolt.record.joined import is_installed
from fairvolt.units import TICKS_PER_S, Array

FILE = "series.npz"
FORMAT = 3  # 2 had whole rows of group_labels, and 1 no messages_before
GROUP = np.dtype(
    [("t_s", "<f8"), ("zone", "<u4"), ("first_device", "<u4"), ("size", "<u4"), ("ratio", "<f4"), ("spread", "<f4")]
)

_GROUPS_PER_ZONE = 8
_BY_ZONE = ("ratio", "spread", "islands", "fair", "soc_min", "soc_mean", "soc_max")
_ROW_TYPES: dict[str, Any] = dict.fromkeys((*_BY_ZONE, "v_min_pu", "v_max_pu"), np.float32)
_ROW_TYPES |= {"t_s": float, "messages": int, "out_of_band_buses": int, "groups": GROUP}


@dataclass(frozen=True)
class Series:
    """One region. Each row covers the second that starts at its `t_s`: extremes and sums of it, else its last tick."""

    t_s: Array
    feeders: Array  # names
    v_min_pu: Array  # (seconds, feeders); NaN while all of one is dead
    v_max_pu: Array
    zones: Array  # names
    ratio: Array  # (seconds, zones): of the zone's largest group, from actual outputs
    spread: Array  # the widest disagreement inside any of its groups; 0.04 or less is fair
    islands: Array
    fair: Array  # share of group-ticks
    soc_min: Array
    soc_mean: Array
    soc_max: Array
    messages: Array  # (seconds,)
    messages_before: Array  # (seconds, ticks of a second): those of them that were sent before each tick
    naive_messages_per_s: int
    out_of_band_buses: Array
    groups: Array  # GROUP rows for each zone's largest groups; `zone` indexes `zones`
    group_history: GroupHistory


class _Roll:
    """The groups that are listed, zone after zone and the largest first."""

    def __init__(self, groups: Groups, zones: Array, ids: Array) -> None:
        self.groups, self.zone = groups, zones.searchsorted(groups.zone)
        order = np.lexsort((-groups.size, self.zone))
        rank = np.arange(len(order)) - self.zone[order].searchsorted(self.zone[order])
        self.largest, self.listed = order[rank == 0], order[rank < _GROUPS_PER_ZONE]
        self.islands, self.table = np.bincount(self.zone, minlength=len(zones)), np.zeros(len(self.listed), GROUP)
        self.table["zone"], self.table["size"] = self.zone[self.listed], groups.size[self.listed]
        self.table["first_device"] = ids[groups.first[self.listed]]


class SeriesBuilder:
    _v_min: Array
    _v_max: Array
    _fair: Array
    _group_ticks: Array
    _messages: Array
    _buses_out: int

    def __init__(self, plant: Plant, zones: Array) -> None:
        """`zones` are those that have devices at any time, in ascending order."""
        self._plant = plant
        buses, self._zones = plant.scenario.buses, zones
        self._feeders = np.unique(buses.feeder[buses.watched].astype(str))
        self.note_customers()
        self._rows = defaultdict[str, bytearray](bytearray)  # an array for each second would take five times as much
        self._history = GroupChanges()
        self._shown: Groups | None = None
        self._roll: _Roll | None = None
        self._begin_second()

    def note_customers(self) -> None:
        buses = self._plant.scenario.buses
        feeder = buses.feeder.astype(str)
        charted = buses.watched & np.isin(feeder, self._feeders)
        live_feeders = np.unique(feeder[charted])
        self._charted = self._feeders.searchsorted(live_feeders)
        self._by_feeder = Partition(np.where(charted, live_feeders.searchsorted(feeder), -1))
        zone = self._zones.searchsorted(self._plant.scenario.devices.zone)
        self._charged, battery_zone = np.unique(zone[self._plant.batteries], return_inverse=True)
        self._by_zone = Partition(battery_zone)

    def feed(self, stretch: Stretch, fair: Array, buses_out: int) -> None:
        groups, voltages = stretch.groups, stretch.voltages
        if self._roll is None or groups is not self._roll.groups:
            self._roll = _Roll(groups, self._zones, self._plant.scenario.devices.id)
        charted, by_feeder = self._charted, self._by_feeder
        self._v_min[charted] = np.fmin(self._v_min[charted], by_feeder.reduce(np.minimum, voltages.lowest_pu))
        self._v_max[charted] = np.fmax(self._v_max[charted], by_feeder.reduce(np.maximum, voltages.highest_pu))
        self._fair += np.bincount(self._roll.zone, fair.sum(axis=0), len(self._zones))
        self._group_ticks += self._roll.islands * len(stretch)
        self._messages[stretch.first_tick % TICKS_PER_S :][: len(stretch)] = stretch.messages
        self._buses_out = max(self._buses_out, buses_out)
        if (stretch.ticks[-1] + 1) % TICKS_PER_S == 0:
            self._end_second(stretch, self._roll)
            self._begin_second()

    def series(self) -> Series:
        rows = {name: np.frombuffer(self._rows[name].copy(), kind) for name, kind in _ROW_TYPES.items()}
        scenario = self._plant.scenario
        widths = dict.fromkeys(_BY_ZONE, len(self._zones)) | dict.fromkeys(("v_min_pu", "v_max_pu"), len(self._feeders))
        seconds = len(rows["t_s"])
        messages = rows["messages"].reshape(seconds, TICKS_PER_S)
        return Series(
            t_s=rows["t_s"],
            feeders=self._feeders,
            zones=np.array([scenario.zones[zone] for zone in self._zones], str),
            messages=messages.sum(axis=1),
            messages_before=messages.cumsum(axis=1) - messages,
            naive_messages_per_s=NAIVE_PER_DEVICE_S * len(scenario.devices),
            out_of_band_buses=rows["out_of_band_buses"],
            groups=rows["groups"],
            group_history=self._history.history(),
            **{name: rows[name].reshape(seconds, width) for name, width in widths.items()},
        )

    def forget(self) -> None:
        self._rows.clear()
        self._history, self._shown = GroupChanges(), None

    def _begin_second(self) -> None:
        self._v_min, self._v_max = np.full((2, len(self._feeders)), np.nan)
        self._fair, self._group_ticks = np.zeros((2, len(self._zones)))
        self._messages, self._buses_out = np.zeros(TICKS_PER_S, int), 0

    def _end_second(self, stretch: Stretch, roll: _Roll) -> None:
        groups, second = stretch.groups, stretch.first_tick // TICKS_PER_S
        low = high = np.zeros(len(groups), np.float32)
        if stretch.active.any():
            span = stretch.outputs.exact
            low, high = bounds(groups, Span(span.low[-1], span.high[-1]))
        ratio, spread, table = nearest_zero(low, high), np.maximum(low - high, 0), roll.table
        table["t_s"], table["ratio"], table["spread"] = second, ratio[roll.listed], spread[roll.listed]

        by_zone = dict(zip(_BY_ZONE, np.full((len(_BY_ZONE), len(self._zones)), np.nan, np.float32), strict=True))
        by_zone["ratio"][roll.zone[roll.largest]], by_zone["islands"][:] = ratio[roll.largest], roll.islands
        np.fmax.at(by_zone["spread"], roll.zone, spread)
        np.divide(self._fair, self._group_ticks, out=by_zone["fair"], where=self._group_ticks > 0)
        is_there = is_installed(self._plant.scenario, stretch.block, -1).take(self._plant.batteries)
        soc = np.where(is_there, stretch.block.soc[-1].take(self._plant.batteries), np.nan)
        total, count = (self._by_zone.reduce(np.add, each) for each in (np.nan_to_num(soc), is_there.astype(soc.dtype)))
        by_zone["soc_min"][self._charged] = self._by_zone.reduce(np.fmin, soc)
        by_zone["soc_mean"][self._charged] = total / np.where(count, count, np.nan)
        by_zone["soc_max"][self._charged] = self._by_zone.reduce(np.fmax, soc)
        row = {"t_s": second, "v_min_pu": self._v_min, "v_max_pu": self._v_max, "messages": self._messages}
        row |= {"out_of_band_buses": self._buses_out, "groups": table}
        for name, value in (row | by_zone).items():
            self._rows[name] += np.asarray(value, _ROW_TYPES[name]).tobytes()
        if groups is not self._shown:
            self._shown = groups
            self._history.note(groups.tick, groups.label)


def write_series(folder: Path, regions: list[Series]) -> None:
    arrays: dict[str, Any] = {"format": FORMAT, "regions": len(regions)}
    for number, series in enumerate(regions):
        arrays |= {f"{number}/{name}": value for name, value in vars(series).items()}
    with files.replacing_file(folder / FILE, "series", set_aside=True) as draft, draft.open("wb") as file:
        np.savez_compressed(file, **arrays)


def read_series(folder: Path | str) -> list[Series]:
    """One for each of the record's regions, in their order."""
    path = Path(folder) / FILE
    try:
        with open_arrays(path.read_bytes()) as stored:
            arrays = dict[str, Any](stored)
            require_format(path, arrays["format"].tolist(), 1, 2, FORMAT)
            regions = []
            for number in range(int(arrays["regions"])):
                if arrays["format"] == 1:
                    arrays[f"{number}/messages_before"] = np.zeros((len(arrays[f"{number}/t_s"]), TICKS_PER_S), int)
                values = {column.name: arrays[f"{number}/{column.name}"] for column in fields(Series)}
                if arrays["format"] < 3:
                    values["group_history"] = values["group_history"], arrays[f"{number}/group_labels"]
                values["group_history"] = upgraded(values["group_history"])
                values["naive_messages_per_s"] = int(values["naive_messages_per_s"])
                regions.append(Series(**values))
            return regions
    except InputError:
        raise
    except (OSError, KeyError, ValueError) as error:
        raise InputError(f"{path}: is missing or damaged; `fairvolt check` writes it") from error
