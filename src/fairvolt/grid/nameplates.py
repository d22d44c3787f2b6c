"""The numbers that an inverter keeps through a restart of the grid simulator, and the file of all that it keeps."""

import io
import zipfile
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.lib import format as npy

from fairvolt.array_files import open_arrays
from fairvolt.errors import InputError, require_format
from fairvolt.grid.lasting import Memory
from fairvolt.saving import read_whole, set_aside, write_whole
from fairvolt.units import Array

FORMAT = 1
FILE_NAME = "inverters.npz"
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
SHOWN = np.dtype([*NAMEPLATE.descr, ("tick", "<u4")])  # as a host last saw them


class Damaged(InputError):
    """The file can be read, but is not as it was written."""


class Saved(NamedTuple):
    nameplates: Array
    tick: int
    memory: Memory  # of steppers and trip relays


def save(path: Path, saved: Saved) -> None:
    """Replaces the file whole, and returns once that would survive a power loss."""
    arrays: dict[str, Any] = {"format": FORMAT, "tick": saved.tick, "nameplates": saved.nameplates, **saved.memory}
    # As `np.savez`, which would copy each row field by field, and keep the tick's thread waiting meanwhile.
    with zipfile.ZipFile(content := io.BytesIO(), "w") as archive:
        for name, values in arrays.items():
            values = np.asarray(values, order="C")
            with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
                npy.write_array_header_1_0(member, npy.header_data_from_array_1_0(values))
                member.write(values.reshape(-1).view(np.uint8).data)
    write_whole(path, content.getvalue())


def load(path: Path) -> Saved | None:
    if (content := read_whole(path)) is None:
        return None
    try:
        with open_arrays(content) as file:
            arrays = dict(file)
        require_format(path, int(arrays.pop("format")), FORMAT)
        return Saved(arrays.pop("nameplates"), int(arrays.pop("tick")), arrays)
    except InputError:
        raise
    except (ValueError, LookupError, TypeError) as error:
        raise Damaged(f"{path}: cannot read the inverters' saved numbers: {error}") from error


def recover(path: Path) -> Saved | None:
    """None if it is missing or damaged, since grid processes and hosts give each other back what they have lost."""
    try:
        return load(path)
    except Damaged as error:
        set_aside(path, str(error.__cause__))
        return None
