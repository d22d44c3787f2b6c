"""buses.csv, devices.csv and links.csv, read and checked."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario import limits
from fairvolt.scenario.csv_table import Table, read_table
from fairvolt.scenario.model import DEVICE_DEFAULTS, NO_PROGRAM, PROGRAMS, RARE_DEVICE_NUMBERS, Buses, Devices
from fairvolt.scenario.own_curves import OwnCurve, curve_name
from fairvolt.scenario.problems import Problems, quoted
from fairvolt.scenario.tree import tops
from fairvolt.units import BATTERY, ROW_KINDS, SENSOR, SOLAR, Array

BUS_NUMBERS = ("kv", "r_ohm", "x_ohm", "x_m", "y_m", "load_kw", "load_kvar")
DEVICE_NUMBERS = ("kva", "kw", "kwh", "soc", "soc_min", "soc_max", "ramp_kw_s", "efficiency")
DEFAULT_EFFICIENCY = 0.95
OWNERS_WORDS = ("program", "vars_only", "vars_first")
_A_PROGRAM = f"{PROGRAMS[1]} or empty (a schedule is an event)"
_NOT_FOR_SOLAR = "is for batteries; a PV system that is not to be curtailed has a `most_spill` of 0"
_RARE_RANGES = {
    **dict.fromkeys(("soc_target", "soc_reserve", "most_spill"), (0, 1)),
    "kvar_gain": (-2, 2),
    "meter_error_pu": (0, limits.MAX_METER_ERROR_PU),
    **limits.TIMING_RANGES_S,
}
_YES = {"1", "1.0", "true", "yes", "y"}
_NO = {"0", "0.0", "false", "no", "n", ""}


def rows_by_name(names: Array) -> dict[str, int]:
    index = dict(zip(names.tolist(), range(len(names)), strict=True))
    index.pop("", None)
    return index


def read_buses(path: Path, problems: Problems) -> Buses:
    columns = ("bus", "parent", "feeder", *BUS_NUMBERS)
    table = read_table(path, columns, ["customer"], max_rows=limits.MAX_BUSES, problems=problems)
    if not len(table):
        raise InputError(f"{path}: there are no buses")
    name = table.names("bus")
    parent = table.lookup("parent", rows_by_name(name), "a bus, so this one is an orphan", optional=True)
    _check_loops(table, name, parent)
    return Buses(
        name=name,
        parent=parent,
        feeder=table.text("feeder"),
        kv=table.numbers("kv", 0.01, 1_200, advice="; it is in kilovolts, not volts"),
        r_ohm=table.numbers("r_ohm", 0, needed=parent >= 0),
        x_ohm=table.numbers("x_ohm", needed=parent >= 0),
        x_m=table.numbers("x_m"),
        y_m=table.numbers("y_m"),
        load_kw=table.numbers("load_kw", needed=False),
        load_kvar=table.numbers("load_kvar", needed=False),
        watched=_watched(table),
    )


def _watched(table: Table) -> Array:
    """A `customer` column that holds anything but yes and no is somebody's extra column, and is ignored."""
    words = table.text("customer")
    spellings = set(words)
    if spellings == {""} or not {word.lower() for word in spellings} <= _YES | _NO:
        return np.ones(len(table), bool)
    return np.array([word.lower() in _YES for word in words])


def _check_loops(table: Table, name: Array, parent: Array) -> None:
    top = tops(parent)
    loops: dict[int, list[int]] = {}
    seen: set[int] = set()
    for start in np.unique(top[parent[top] >= 0]).tolist():
        bus = start
        while bus not in seen:
            seen.add(bus)
            loops.setdefault(start, []).append(bus)
            bus = int(parent[bus])

    def describe(start: int) -> str:
        chain = " -> ".join(quoted(name[bus]) for bus in [*loops[start], start][:8])
        return f"the parents form a loop that reaches no source: {chain}{' ...' if len(loops[start]) >= 8 else ''}"

    table.complain("parent", np.isin(np.arange(len(name)), list(loops)), describe)


def read_devices(
    path: Path, buses: Buses | None, zones: tuple[str, ...], curves: Sequence[OwnCurve], problems: Problems
) -> tuple[Devices, tuple[str, ...], set[str]]:
    """The devices, `zones` with their others, and the zones that rows name. Without `buses`, checks what it can."""
    optional = ("zone", *DEVICE_NUMBERS, *DEVICE_DEFAULTS, "fleet_row")
    table = read_table(path, ("device", "bus", "kind"), optional, max_rows=limits.MAX_DEVICES, problems=problems)
    name = table.names("device")
    zone = written = table.text("zone")
    bus, recorded_bus = np.zeros((2, len(table)), int)
    if buses is not None:
        bus_rows = rows_by_name(buses.name)
        bus = table.lookup("bus", bus_rows, "in buses.csv")
        recorded_bus = table.lookup("recorded_bus", bus_rows, "in buses.csv", optional=True)
        zone = np.where(zone == "", buses.feeder[bus], zone)
    zone_index = {label: i for i, label in enumerate(dict.fromkeys([*zones, *zone]))}
    if len(zone_index) > limits.MAX_ZONES:
        raise InputError(f"{path}: {len(zone_index):,} zones; the limit is {limits.MAX_ZONES:,}")
    kind = table.choice("kind", ROW_KINDS)
    powered, battery = (kind < SENSOR) & (kind >= 0), kind == BATTERY
    devices = Devices(
        id=_ids(table),
        name=name,
        bus=bus,
        kind=kind.astype(np.int8),
        zone=np.fromiter(map(zone_index.get, zone), int, len(table)),
        kva=table.numbers("kva", 0, 1e6, needed=powered, advice="; it is in kVA, not VA") * powered,
        kw=table.numbers("kw", 0, 1e6, needed=powered, advice="; it is in kilowatts, not watts") * powered,
        kwh=table.numbers("kwh", 0, 1e7, needed=battery) * battery,
        soc=table.numbers("soc", 0, 1, needed=battery, share=True),
        soc_min=table.numbers("soc_min", 0, 1, needed=battery, share=True),
        soc_max=table.numbers("soc_max", 0, 1, needed=battery, share=True),
        ramp_kw_s=table.numbers("ramp_kw_s", 0, needed=powered),
        efficiency=table.numbers("efficiency", 0, 1, needed=False, default=DEFAULT_EFFICIENCY, share=True),
        **{name: _rare_numbers(table, name) for name in RARE_DEVICE_NUMBERS},
        takes_part=_yes_or_no(table, "takes_part") != 0,
        takes_curve=_yes_or_no(table, "takes_curve"),
        recorded_bus=recorded_bus,
        program=_programs(table) * battery,
        vars_only=_yes_or_no(table, "vars_only") == 1,
        vars_first=(_yes_or_no(table, "vars_first") == 1) & battery,
        meters=np.array([name.lower() for name in table.text("meters")], object),
        own_curve=_own_curves(table, [curve.name for curve in curves]),
    )
    table.complain("vars_only", devices.vars_only & (kind == SOLAR), _NOT_FOR_SOLAR)
    table.complain("meters", (devices.meters != "") & powered, "is for a sensor; give the meter a row of its own")
    outside = (devices.soc_target < devices.soc_min) | (devices.soc_target > devices.soc_max)
    table.complain("soc_target", battery & outside, "is not between soc_min and soc_max")
    table.complain("kwh", battery & (devices.kwh == 0), "must be above 0 for a battery")
    table.complain("efficiency", battery & (devices.efficiency == 0), "must be above 0 for a battery")
    table.complain("soc_min", battery & (devices.soc_min > devices.soc_max), "is above soc_max")
    devices.efficiency[devices.efficiency == 0] = DEFAULT_EFFICIENCY
    return devices, tuple(zone_index), set(written.tolist()) - {""}


def _rare_numbers(table: Table, column: str) -> Array:
    low, high = _RARE_RANGES.get(column, (0, 1e6))
    return table.numbers(column, low, high, needed=False, default=RARE_DEVICE_NUMBERS[column], share=high == 1)


def _yes_or_no(table: Table, column: str) -> Array:
    """1 or 0, and NaN for an empty cell."""
    words = table.text(column)
    meaning = {word: word.lower() in _YES or not word for word in set(words) if word.lower() in _YES | _NO}
    return np.where(words == "", np.nan, table.lookup(column, meaning, "yes or no", optional=True))


def owners_choices(description: Mapping[str, object], kind: int) -> dict[str, float]:
    """Those of a new device, as numbers. What is left at its default is left out."""
    program, vars_only, vars_first = (str(description.get(name) or "").strip().lower() for name in OWNERS_WORDS)
    if (number := _program_named(program)) is None:
        raise InputError(f"`program` must be {_A_PROGRAM}")
    for name, word in (("vars_only", vars_only), ("vars_first", vars_first)):
        if word not in _YES | _NO:
            raise InputError(f"`{name}` must be yes or no")
    if vars_only in _YES and kind == SOLAR:
        raise InputError(f"`vars_only` {_NOT_FOR_SOLAR}")
    chosen = zip(OWNERS_WORDS, (number, vars_only in _YES, vars_first in _YES), strict=True)
    return {name: int(value) for name, value in chosen if value and kind == BATTERY}


def _program_named(word: str) -> int | None:
    plain = re.sub(r"[\W_]+", "-", word.lower()).strip("-")
    return NO_PROGRAM if plain in {*_NO, "none"} else PROGRAMS.index(plain) if plain in PROGRAMS else None


def _programs(table: Table) -> Array:
    named = {word: _program_named(word) for word in {*table.text("program"), *PROGRAMS}}
    meaning = {word: program for word, program in named.items() if program is not None}
    return table.lookup("program", meaning, _A_PROGRAM, optional=True)


def _own_curves(table: Table, names: list[str]) -> Array:
    named = {word: curve_name(word) for word in {*table.text("own_curve"), *names} - {""}}
    meaning = {word: names.index(name) for word, name in named.items() if name in names}
    return table.lookup("own_curve", meaning, f"one of {', '.join(names[:12])}", optional=True)


def _ids(table: Table) -> Array:
    """A part of a larger scenario keeps its devices' rows in the whole, because they key every random draw."""
    if "fleet_row" not in table:
        return np.arange(len(table), dtype=np.uint32)
    ids = np.nan_to_num(table.numbers("fleet_row", 0, 2**31)).astype(np.int64)
    table.complain("fleet_row", np.diff(ids, prepend=-1) <= 0, "must rise from row to row")
    return ids.astype(np.uint32)


def read_links(path: Path, devices: Devices, problems: Problems) -> Array:
    """Each pair once, in the order of the file."""
    table = read_table(path, ("a", "b"), max_rows=limits.MAX_LINKS, problems=problems)
    index = rows_by_name(devices.name)
    a, b = (table.lookup(end, index, "in devices.csv") for end in "ab")
    table.complain("b", (a == b) & (a >= 0), lambda i: f"links {quoted(devices.name[a[i]])} to itself")
    _, first = np.unique(np.minimum(a, b) * len(devices) + np.maximum(a, b), return_index=True)
    links = np.column_stack([a, b])[np.sort(first)]
    links = links[links.min(axis=1) >= 0]
    count = np.bincount(links.ravel())
    problems.add_each(
        str(path),
        np.flatnonzero(count > limits.MAX_LINKS_PER_DEVICE).tolist(),
        lambda i: (
            f"{path}: {quoted(devices.name[i])} has {count[i]:,} links; the limit is {limits.MAX_LINKS_PER_DEVICE}"
        ),
    )
    return links
