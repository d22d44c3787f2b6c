"""Checked scenarios, and what holds them, as a file that loads back equal with no parsing. It can run no code."""

import json
from collections.abc import Mapping
from dataclasses import fields, is_dataclass
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.array_files import open_arrays
from fairvolt.scenario import model
from fairvolt.scenario.own_curves import OwnCurve
from fairvolt.units import Array

_SETTINGS = model.RadioSettings, model.InverterSettings, model.RegulatorSettings, OwnCurve
_CLASSES = {
    each.__name__: each
    for each in (model.Scenario, model.Buses, model.Devices, model.LineSwitches, model.Event, *_SETTINGS)
}


def write_packed(path: Path, content: object) -> None:
    arrays: dict[str, Any] = {}
    names: dict[object, str] = {}

    def stored(array: Array) -> str:
        """Events with no selector share one array, and most of the others hit nothing in a part of a fleet."""
        name = names.setdefault(id(array) if array.size else (array.dtype, array.shape), str(len(names)))
        arrays[name] = array
        return name

    def packed(value: Any) -> Any:
        if isinstance(value, np.ndarray):
            return {"texts": value.tolist()} if value.dtype == object else {"array": stored(value)}
        if is_dataclass(value):
            return {type(value).__name__: [[each.name, packed(getattr(value, each.name))] for each in fields(value)]}
        if isinstance(value, Mapping):
            return {"dict": [[key, packed(each)] for key, each in value.items()]}
        if isinstance(value, tuple):
            return {"tuple": [*map(packed, value)]}
        if isinstance(value, list):
            return [*map(packed, value)]
        return value.item() if isinstance(value, np.generic) else value

    text = json.dumps(packed(content)).encode()
    np.savez(path, content=np.frombuffer(text, np.uint8), **arrays)


def read_packed(path: Path) -> Any:
    with open_arrays(path.read_bytes()) as saved:
        arrays = dict(saved)

    def unpacked(entry: dict[str, Any]) -> Any:
        ((kind, value),) = entry.items()
        if kind in _CLASSES:
            return _CLASSES[kind](**dict(value))
        if kind == "array":
            return arrays[value]
        return np.array(value, object) if kind == "texts" else {"dict": dict, "tuple": tuple}[kind](value)

    return json.loads(arrays["content"].tobytes(), object_hook=unpacked)
