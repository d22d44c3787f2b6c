"""Writing a scenario as a folder that holds all of it and loads back equal."""

import csv
import json
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.files import Claim, require_new_folder, writing_to
from fairvolt.scenario import line_switches
from fairvolt.scenario.events import event_table
from fairvolt.scenario.load import FORMAT
from fairvolt.scenario.model import PROGRAMS, RARE_DEVICE_NUMBERS, Scenario
from fairvolt.scenario.own_curves import BUILT_IN
from fairvolt.scenario.selection import Selector
from fairvolt.scenario.tables import BUS_NUMBERS, DEVICE_NUMBERS
from fairvolt.units import ROW_KINDS, Array


@contextmanager
def new_folder(folder: Path) -> Iterator[Path]:
    """A draft to write in, whose files appear in a new or empty folder if all goes well."""
    require_new_folder(folder)
    with Claim(folder, ()) as claim, claim.replacing() as draft:
        yield draft


def write_scenario(scenario: Scenario, folder: str | Path) -> None:
    """Replaces the scenario that is in the folder, if any."""
    with writing_to(Path(folder)):
        _write_folder(scenario, Path(folder))


def _write_folder(scenario: Scenario, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    write_tables(scenario, folder)
    ends = scenario.devices.name[scenario.links]
    _write_csv(folder / "links.csv", {"a": ends[:, 0], "b": ends[:, 1]})
    _write_line_switches(scenario, folder / line_switches.FILE)
    if scenario.circuit is None:
        (folder / "circuit.npz").unlink(missing_ok=True)
    else:
        arrays: dict[str, Any] = dict(scenario.circuit)
        np.savez(folder / "circuit.npz", **arrays)
    top = {
        key: getattr(scenario, key) for key in ("name", "duration_s", "seed", "source_pu", "solar", "load", "band_pu")
    }
    if scenario.starts_at_h is not None:
        top["starts_at_h"] = scenario.starts_at_h
    if list(dict.fromkeys(scenario.devices.zone.tolist())) != list(range(len(scenario.zones))):
        top["zones"] = scenario.zones
    sections = [
        toml_keys({"format": FORMAT, **top}),
        "[radio]\n" + toml_keys(asdict(scenario.radio)),
        "[inverters]\n" + toml_keys(asdict(scenario.inverters)),
        "[regulators]\n" + toml_keys(asdict(scenario.regulators)),
        *curve_tables(scenario),
        *("[[override]]\n" + toml_keys(override) for override in scenario.overrides),
    ]
    selector = Selector(scenario.buses, scenario.devices)
    for place, event in enumerate(scenario.events, 1):
        table = event_table(event, selector)
        if "profile" in table:
            t_s, value = np.transpose(table["profile"])
            table["profile"] = f"profile-{place}.csv"
            _write_csv(folder / table["profile"], {"t_s": t_s, "value": value})
        sections.append("[[event]]\n" + toml_keys(table))
    (folder / "scenario.toml").write_text("\n".join(sections), encoding="utf-8")


def curve_tables(scenario: Scenario) -> list[str]:
    return ["[[curve]]\n" + toml_keys(asdict(curve)) for curve in scenario.curves[len(BUILT_IN) :]]


def write_tables(scenario: Scenario, folder: Path) -> None:
    """buses.csv and devices.csv."""
    buses, devices = scenario.buses, scenario.devices
    parent = np.where(buses.parent < 0, "", buses.name[buses.parent])
    columns = {"bus": buses.name, "parent": parent, "feeder": buses.feeder}
    columns |= {name: getattr(buses, name) for name in BUS_NUMBERS}
    if not buses.watched.all():
        columns["customer"] = buses.watched.astype(int)
    _write_csv(folder / "buses.csv", columns)
    columns = {
        "device": devices.name,
        "bus": buses.name[devices.bus],
        "kind": np.array(ROW_KINDS, object)[devices.kind],
    }
    columns["zone"] = np.array(scenario.zones, object)[devices.zone]
    columns |= {name: getattr(devices, name) for name in DEVICE_NUMBERS}
    for name, default in RARE_DEVICE_NUMBERS.items():
        empty = np.isclose(getattr(devices, name), default, rtol=0, atol=0, equal_nan=True)
        if not empty.all():
            columns[name] = np.where(empty, "", _cells(getattr(devices, name)))
    if not devices.takes_part.all():
        columns["takes_part"] = np.where(devices.takes_part, "yes", "no")
    if not (unsaid := np.isnan(devices.takes_curve)).all():
        columns["takes_curve"] = np.where(unsaid, "", np.where(devices.takes_curve, "yes", "no"))
    if (devices.own_curve >= 0).any():
        columns["own_curve"] = np.array([*(curve.name for curve in scenario.curves), ""], object)[devices.own_curve]
    if devices.program.any():
        columns["program"] = np.array(PROGRAMS, object)[devices.program]
    for name in ("vars_only", "vars_first"):
        if getattr(devices, name).any():
            columns[name] = np.where(getattr(devices, name), "yes", "no")
    if (devices.meters != "").any():
        columns["meters"] = devices.meters
    if (devices.recorded_bus >= 0).any():
        columns["recorded_bus"] = np.append(buses.name, "")[devices.recorded_bus]
    if not np.array_equal(devices.id, np.arange(len(devices))):
        columns["fleet_row"] = devices.id
    _write_csv(folder / "devices.csv", columns)


def _write_line_switches(scenario: Scenario, path: Path) -> None:
    switches, bus_name = scenario.line_switches, scenario.buses.name
    if not len(switches) or scenario.circuit is not None:
        path.unlink(missing_ok=True)
        return
    columns = {"switch": switches.name, "a": bus_name[switches.a], "b": bus_name[switches.b]}
    columns["normally"] = np.where(switches.normally_closed, "closed", "open")
    _write_csv(path, columns | {"r_ohm": switches.r_ohm, "x_ohm": switches.x_ohm})


def _write_csv(path: Path, columns: Mapping[str, Array]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(columns)
        writer.writerows(zip(*map(_cells, columns.values()), strict=True))


def _cells(column: Array) -> list[Any]:
    if column.dtype.kind != "f":
        return column.tolist()
    # Printing a float exactly is the slow part, and most columns hold few distinct values.
    values, which = np.unique(column, return_inverse=True)
    return np.array(list(map(repr, values.tolist())), object)[which].tolist()


def toml_keys(table: Mapping[str, Any]) -> str:
    """Flat values are spelled the same in JSON and TOML, but for infinity and for DEL, which TOML wants escaped."""
    spell = json.JSONEncoder(ensure_ascii=False, default=lambda value: value.tolist()).encode
    spelled = {key: "inf" if (text := spell(value)) == "Infinity" else text for key, value in table.items()}
    return "".join(f"{key} = {text}\n" for key, text in spelled.items()).replace("\x7f", "\\u007f")
