"""Reading a scenario folder. Every problem in it is reported at once, in one InputError."""

import re
import tomllib
import zipfile
import zlib
from collections.abc import Iterable, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.errors import InputError, require_format
from fairvolt.scenario import keys, limits, line_switches
from fairvolt.scenario.channels import CHANNELS
from fairvolt.scenario.day import SKIES, Day, with_day
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.elements import check_meters
from fairvolt.scenario.events import parse_events
from fairvolt.scenario.feeder_switches import with_operated_switches
from fairvolt.scenario.forks import cut_at_forks, uncut
from fairvolt.scenario.imported import WIRING, with_inverters_watched, with_shaped_loads
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.members import with_regulators, with_stepper_rows
from fairvolt.scenario.model import (
    REGULATOR_CONTROLS,
    Buses,
    Devices,
    Event,
    InverterSettings,
    RadioSettings,
    RegulatorSettings,
    Scenario,
)
from fairvolt.scenario.order_events import check_orders
from fairvolt.scenario.overrides import apply_overrides, with_overrides
from fairvolt.scenario.own_curves import curve_name, read_curves
from fairvolt.scenario.plausibility import check_units
from fairvolt.scenario.problems import Problems, quoted, read_text
from fairvolt.scenario.run_clock import RunClock
from fairvolt.scenario.selection import Selector
from fairvolt.scenario.supplies import PARTED, parted_by_supply
from fairvolt.scenario.switchgear import check_switchgear
from fairvolt.scenario.tables import read_buses, read_devices, read_links
from fairvolt.scenario.tie_links import with_tie_links
from fairvolt.units import TICK_S, Array

FORMAT = 1
_DEFAULTS = {"duration_s": 200.0, "seed": 1, "source_pu": 1.0, "solar": 1.0, "load": 1.0}
_SECTIONS = ("radio", "inverters", "regulators", "override", "curve", "day", "event")
_TOP_KEYS: dict[str, keys.Check] = {
    "format": keys.whole(1, 10**6),
    "name": keys.text,
    "duration_s": keys.duration,
    "starts_at_h": keys.number(0, 24 * 7),
    "seed": keys.seed,
    "source_pu": keys.number(0.5, 1.5, share=True),
    "solar": keys.LEVELS["solar"],
    "load": keys.LEVELS["load"],
    "band_pu": keys.band,
    "tables": keys.text,
    "zones": keys.list_of(keys.text),
    **dict.fromkeys(_SECTIONS, lambda section: section),
}
_RADIO_KEYS = {
    "neighbors": keys.whole(0, limits.MAX_DEVICES),
    "range_m": keys.number(0, 1e6),
    "far_loss": keys.LINK_KEYS["loss"],
    "channel": lambda value: "" if value == "" else keys.one_of(*CHANNELS, "none")(value).removeprefix("none"),
    **keys.LINK_KEYS,
}
_INVERTER_KEYS = {
    **{key: keys.number(*range_s) for key, range_s in limits.TIMING_RANGES_S.items()},
    "noise_pu": keys.number(0, 0.1),
    "step_pu": keys.number(0, 0.05),
    "trip_pu": lambda value: 0.0 if value == 0 else keys.number(1, 1.5, share=True)(value),
    "trip_s": keys.number(0, 600),
    **dict.fromkeys(("reenter_s", "reenter_ramp_s", "boot_s"), keys.number(0, 3600)),
    **dict.fromkeys(("cease", "vars_fade", "takes_curve"), keys.flag),
    "meter_error_pu": keys.number(0, limits.MAX_METER_ERROR_PU),
    "most_spill": keys.number(0, 1, share=True),
    "mode_change_s": keys.number(0, 300),
    **dict.fromkeys(("swing_error", "lag_error", "noise_error", "hops_error"), keys.number(0.01, 100)),
}
_DAY_KEYS = {
    "utc_offset_h": keys.number(-12, 14),
    "from_h": keys.number(0, 24),
    "to_h": keys.number(0, 24 * 7),
    "sky": keys.one_of(*SKIES),
    "shaped_loads": keys.flag,
}
_REGULATOR_KEYS = {
    "control": keys.one_of(*REGULATOR_CONTROLS),
    "patience_s": keys.number(0, 3600),
    "advised": keys.flag,
}


def load_scenario(name_or_folder: str | Path, *, any_units: bool = False) -> Scenario:
    """The scenario in a folder (or beside a .toml file), or else the embedded one of that name.

    `day:SCENARIO` is a day of broken cloud in place of that scenario's events.

    `any_units` is for one that has already run: it opens as it ran, even if its numbers cannot be meant.
    """
    path = Path(name_or_folder)
    try:
        if path.suffix.lower() == ".toml" and path.is_file():
            return _load_folder(path, any_units)
        if path.is_dir() and _file(path, "scenario.toml").exists():
            return _load_folder(_file(path, "scenario.toml"), any_units)
        from fairvolt.scenario.embedded import embedded_scenario, is_embedded

        if str(name_or_folder).partition(":")[0] == "day":
            return _as_day(load_scenario(str(name_or_folder).partition(":")[2] or "small"))
        if path.is_dir() and not is_embedded(str(name_or_folder)):
            raise InputError(f"{path}: there is no scenario.toml in this folder")
    except OSError as error:
        raise InputError(f"{error.filename or path}: {error.strerror}") from None
    return embedded_scenario(str(name_or_folder))


def _as_day(scenario: Scenario) -> Scenario:
    return with_day(replace(scenario, name=f"{scenario.name}-day", events=(), starts_at_h=Day.from_h), Day())


def _read_day(document: Mapping[str, Any], where: str, problems: Problems) -> tuple[Day | None, float | None]:
    """The day, and how many seconds its clock is ahead of UTC."""
    if "day" not in document:
        return None, None
    given = keys.check_keys(document["day"], _DAY_KEYS, f"{where}, [day]", problems)
    offset_h = given.pop("utc_offset_h", None)
    day = Day(**given)
    if day.duration_s < TICK_S:
        problems.add(f"{where}, [day]: to_h must be after from_h; the next day's hours go on from 24")
    for key in sorted(document.keys() & {"duration_s", "solar", "load", "starts_at_h"}):
        problems.add(f"{where}, {key}: [day] sets this; leave it out")
    return day, None if offset_h is None else 3600 * offset_h


def _read_settings(document: Mapping[str, Any], where: str, problems: Problems) -> dict[str, Any]:
    """The checked keys of a scenario.toml, with defaults for those left out. Events stay as they were written."""
    top = _DEFAULTS | keys.check_keys(document, _TOP_KEYS, where, problems)
    require_format(where, top.pop("format", FORMAT), FORMAT)
    radio = keys.check_keys(top.get("radio", {}), _RADIO_KEYS, f"{where}, [radio]", problems)
    if radio.get("far_loss") and not radio.get("range_m"):
        problems.add(f"{where}, [radio], far_loss: needs range_m, the length of a link that loses this much more")
    curves = read_curves(top.pop("curve", []), where, problems)
    a_curve = keys.one_of(*(curve.name for curve in curves))
    inverter_keys = _INVERTER_KEYS | {"own_curve": lambda value: a_curve(curve_name(value))}
    inverters = keys.check_keys(top.get("inverters", {}), inverter_keys, f"{where}, [inverters]", problems)
    regulators = keys.check_keys(top.get("regulators", {}), _REGULATOR_KEYS, f"{where}, [regulators]", problems)
    return top | {
        "radio": RadioSettings(**radio),
        "inverters": InverterSettings(**inverters),
        "regulators": RegulatorSettings(**regulators),
        "curves": curves,
    }


def _with_the_tables_curves(document: dict[str, Any], path: Path) -> dict[str, Any]:
    """A devices.csv that several scenarios share names the curves of the scenario that lies beside it."""
    folder = path.parent / str(document.get("tables", ""))
    if "curve" in document or not folder.is_dir() or not (beside := _file(folder, "scenario.toml")).is_file():
        return document
    if beside.samefile(path) or "[[curve]]" not in read_text(beside, limits.MAX_TOML_BYTES):
        return document
    return document | {"curve": _read_toml(beside).get("curve", [])}


def _load_folder(path: Path, any_units: bool) -> Scenario:
    problems = Problems()
    document = _with_the_tables_curves(_read_toml(path), path)
    settings = _read_settings(document, str(path), problems)
    day, utc_offset_s = _read_day(document, str(path), problems)
    clock = RunClock(np.inf if any_units else settings["duration_s"])
    if day:
        clock, settings["starts_at_h"] = RunClock(day.duration_s, 3600 * day.from_h, utc_offset_s), day.from_h
    settings.pop("day", None)
    settings.setdefault("name", path.resolve().parent.name)
    folder = path.parent / settings.pop("tables", "")
    if not folder.is_dir():
        raise InputError(*problems.found, f"{path}, tables: there is no folder {folder}")
    buses = devices = links = circuit = None
    zones = settings.pop("zones", ())
    with problems.collecting():
        buses = read_buses(_file(folder, "buses.csv"), problems)
    with problems.collecting():
        devices, zones, named = read_devices(_file(folder, "devices.csv"), buses, zones, settings["curves"], problems)
        if _file(folder, "links.csv").exists():
            links = read_links(_file(folder, "links.csv"), devices, problems)
    with problems.collecting():
        circuit = _read_circuit(_file(folder, "circuit.npz"))
        circuit, settings["overrides"] = apply_overrides(circuit, settings.pop("override", []), str(path), problems)
        if (
            buses is not None
            and devices is not None
            and circuit is not None
            and {"wires", "row_name"} <= circuit.keys()
        ):
            if "source_pu" not in document:
                settings["source_pu"] = _feeders_source_pu(circuit, _file(folder, "scenario.toml"), problems)
            if not any_units:  # a run's customers stay those that it had
                buses = with_inverters_watched(buses, devices, circuit)
            if day and day.shaped_loads and "day_loads" in circuit:
                buses, circuit = with_shaped_loads(buses, circuit)
        if buses is not None and devices is not None and settings["regulators"].control == "member":
            devices, zones = with_stepper_rows(buses, devices, zones, circuit)
    with problems.collecting():
        if buses is not None and (table := _file(folder, line_switches.FILE)).exists():
            if circuit is not None:
                raise InputError(f"{table}: an imported feeder has the switches of its OpenDSS files; remove this one")
            settings["line_switches"] = line_switches.read_line_switches(table, buses, problems)
    selector = None if buses is None or devices is None else Selector(buses, devices)
    with problems.collecting():
        events = parse_events(settings.pop("event", []), selector, str(path), [path.parent, folder], problems, clock)
        settings["doubts"] = tuple(clock.doubts)
    problems.raise_any()
    assert buses is not None and devices is not None
    is_whole = circuit is None or circuit.keys() >= WIRING  # or else the network refuses it
    if is_whole and not any_units:  # a run's zones stay those that it had
        written = zones
        devices, zones = parted_by_supply(buses, devices, zones, circuit)
        settings["doubts"] += tuple((f"zone {quoted(zone)}", PARTED) for zone in sorted({*written} - {*zones}))
    is_listed = links is not None
    if links is None:
        links = _drawn_links(buses, devices, settings["radio"], events, path)
    scenario = Scenario(
        **settings, buses=buses, devices=devices, zones=zones, links=links, events=events, circuit=circuit
    )
    scenario = with_operated_switches(scenario)
    check_switchgear(scenario, str(path))
    scenario = scenario if any_units else cut_at_forks(scenario, named)
    check_meters(scenario, str(folder / "devices.csv"), problems)
    problems.raise_any()
    check_orders(scenario, events, str(path))
    scenario = line_switches.with_spare_zones(scenario if is_listed else with_tie_links(scenario))
    if day:
        scenario = with_day(scenario, day)
    if not any_units:
        check_units(scenario, folder, problems)
        problems.raise_any()
    return with_regulators(with_channel(scenario, scenario.radio.channel), scenario.regulators.control)


def as_if_loaded(scenario: Scenario) -> Scenario:
    """A program has replaced some settings. What loading works out from those follows, unless the links were listed."""

    def shaping(each: Scenario) -> tuple[object, ...]:
        fleet = each.devices.takes_part.tolist(), each.devices.zone.tolist()
        return each.radio.neighbors, each.radio.range_m, *fleet, len(each.line_switches)

    def linked(each: Scenario) -> Scenario:
        links = _drawn_links(each.buses, uncut(each).devices, each.radio, each.events, each.name)
        return with_regulators(with_tie_links(replace(each, links=links)), each.regulators.control)

    def pairs(each: Scenario) -> set[frozenset[int]]:
        return set(map(frozenset, each.links.tolist()))

    scenario = with_operated_switches(with_overrides(scenario, scenario.overrides))
    check_switchgear(scenario, scenario.name)
    devices, zones = parted_by_supply(scenario.buses, scenario.devices, scenario.zones, scenario.circuit)
    scenario = line_switches.with_spare_zones(replace(scenario, devices=devices, zones=zones))
    scenario = with_channel(scenario, scenario.radio.channel)
    was, now = scenario.as_loaded, with_regulators(replace(scenario, as_loaded=None), scenario.regulators.control)
    if was and shaping(was) != shaping(scenario) and pairs(scenario) == pairs(was) == pairs(linked(was)):
        return linked(now)
    return now


def _drawn_links(
    buses: Buses, devices: Devices, radio: RadioSettings, events: Iterable[Event], path: Path | str
) -> Array:
    return installed_links(buses, devices, replace(radio, neighbors=_neighbors(radio.neighbors, devices, path)), events)


def _feeders_source_pu(circuit: Mapping[str, Array], beside: Path, problems: Problems) -> float:
    """The earliest imports hold it only in the scenario beside their tables."""
    if "source_pu" in circuit:
        return float(circuit["source_pu"][0])
    given = {key: value for key, value in _read_toml(beside).items() if key == "source_pu"} if beside.exists() else {}
    return (_DEFAULTS | keys.check_keys(given, _TOP_KEYS, str(beside), problems))["source_pu"]


def _neighbors(asked: int, devices: Devices, path: Path | str) -> int:
    """A number past the size of every zone only means that everyone hears everyone."""
    others = int(np.bincount(devices.zone).max(initial=1)) - 1
    if asked > limits.MAX_NEIGHBORS and others > limits.MAX_LINKS_PER_DEVICE:
        raise InputError(
            f"{path}, [radio], neighbors: at most {limits.MAX_NEIGHBORS} in a zone of over "
            f"{limits.MAX_LINKS_PER_DEVICE + 1} devices"
        )
    if len(devices) * min(asked, others) > limits.MAX_LINKS:
        raise InputError(f"{path}, [radio], neighbors: gives more than the limit of {limits.MAX_LINKS:,} links")
    return min(asked, others)


def _read_toml(path: Path) -> dict[str, Any]:
    text = read_text(path, limits.MAX_TOML_BYTES)
    if text.count("[[event]]") > 2 * limits.MAX_EVENTS:  # parsing comes first otherwise, and takes seconds
        raise InputError(f"{path}: more than the limit of {limits.MAX_EVENTS:,} events")
    try:
        document = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        place = re.search(r"at line (\d+)", str(error))
        line = ": " + quoted(text.split("\n")[int(place[1]) - 1]) if place else ""
        raise InputError(f"{path}: not valid TOML: {error}{line}") from None
    if not document:
        raise InputError(f"{path}: is empty; give at least duration_s")
    return document


def _file(folder: Path, name: str) -> Path:
    """The file of that name in any letter case, so that a folder reads the same on every system."""
    exact = folder / name
    return exact if exact.exists() else next((p for p in sorted(folder.iterdir()) if p.name.lower() == name), exact)


def _read_circuit(path: Path) -> dict[str, Array] | None:
    if not path.exists():
        return None
    try:
        with zipfile.ZipFile(path) as archive:
            size = sum(member.file_size for member in archive.infolist())
        if size <= limits.MAX_CIRCUIT_BYTES:
            with np.load(path, allow_pickle=False) as arrays:
                return dict(arrays)
    except (OSError, ValueError, EOFError, zipfile.BadZipFile, zlib.error) as error:
        raise InputError(f"{path}: damaged ({error}); import the feeder again") from None
    raise InputError(f"{path}: unpacks to more than the limit of {limits.MAX_CIRCUIT_BYTES // 2**20} MiB")
