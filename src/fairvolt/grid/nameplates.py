"""The numbers that an inverter keeps through a restart of the grid simulator, and their file."""

import os
import zipfile
from pathlib import Path

import numpy as np

from fairvolt.errors import InputError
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


def save(path: Path, nameplates: Array, tick: int) -> None:
    """Replaces the file whole, and returns once that would survive a power loss."""
    draft = path.with_name(f".{path.name}.draft")
    with draft.open("wb") as file:
        np.savez(file, format=FORMAT, tick=tick, nameplates=nameplates)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def load(path: Path) -> tuple[Array, int]:
    """The rows and the tick that were saved."""
    try:
        with np.load(path) as saved:
            version = int(saved["format"])
            if version == FORMAT:
                return saved["nameplates"], int(saved["tick"])
    except (OSError, ValueError, KeyError, EOFError, zipfile.BadZipFile) as error:
        raise InputError(f"{path}: cannot read the inverters' saved numbers: {error}") from error
    raise InputError(f"{path}: has format {version}, and this version of fairvolt reads only {FORMAT}")
