"""The names with a cell's tag that were given from this folder. No other cell knows of them while that one is down."""

import json
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from fairvolt.files import append_lines

FILE_NAME = "tagged-names.jsonl"


def tagged_names(folder: Path) -> list[str]:
    """A line that is damaged is left out, since the names only add to what the cells say."""
    names, lines = [], []
    with suppress(OSError):
        lines = (folder / FILE_NAME).read_bytes().splitlines()
    for line in lines:
        with suppress(ValueError, TypeError, KeyError, RecursionError):
            names.append(str(json.loads(line)["device"]))
    return names


def note_tagged_names(folder: Path, names: Collection[str]) -> None:
    with suppress(OSError):  # the devices are installed, whether or not this folder can be written
        if names:
            append_lines(folder / FILE_NAME, ({"device": name} for name in names))
