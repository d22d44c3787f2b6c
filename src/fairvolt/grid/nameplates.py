"""The numbers that an inverter keeps through a restart of the grid simulator, and the file of all that it keeps."""

import os
import zipfile
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fairvolt.errors import InputError, require_format
from fairvolt.grid.lasting import Memory
from fairvolt.units import Array

FORMAT = 1
NAMEPLATE = np.dtype(
    [
        ("device", "<u4"),
        ("epoch", "<u4"),
        ("start", "<u4"),
        ("version", "<u4"),
        ("scale", "<f4"),
        ("enrolled", "?"),
        ("in_kwh", "<f8"),  # the charge follows from the two counters
        ("out_kwh", "<f8"),
    ]
)


class Saved(NamedTuple):
    nameplates: Array
    tick: int
    memory: Memory  # of switches and trip relays


def save(path: Path, saved: Saved) -> None:
    """Replaces the file whole, and returns once that would survive a power loss."""
    draft = path.with_name(f".{path.name}.draft")
    arrays: dict[str, Any] = {"format": FORMAT, "tick": saved.tick, "nameplates": saved.nameplates, **saved.memory}
    with draft.open("wb") as file:
        np.savez(file, **arrays)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def load(path: Path) -> Saved:
    try:
        with np.load(path) as file:
            arrays = dict(file)
        require_format(path, int(arrays.pop("format")), FORMAT)
        return Saved(arrays.pop("nameplates"), int(arrays.pop("tick")), arrays)
    except InputError:
        raise
    except (OSError, ValueError, KeyError, EOFError, zipfile.BadZipFile) as error:
        raise InputError(f"{path}: cannot read the inverters' saved numbers: {error}") from error
