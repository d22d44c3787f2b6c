"""installed.json in a pilot's folder: which of the prepared boxes exist. Without it, all are taken to."""

import json
from pathlib import Path
from typing import NamedTuple

from fairvolt.errors import InputError, require_format
from fairvolt.saving import write_whole

FORMAT, FILE_NAME = 1, "installed.json"


class Installed(NamedTuple):
    devices: frozenset[str] = frozenset()
    started_early: frozenset[str] = frozenset()  # those that were let start without some neighbors
    unbriefed: frozenset[str] = frozenset()  # those that have yet to be handed their zone's orders


def read_installed(folder: Path) -> Installed | None:
    if not (path := folder / FILE_NAME).exists():
        return None
    try:
        fields = {"unbriefed": (), **json.loads(path.read_bytes())}
        require_format(path, fields["format"], FORMAT)
        return Installed(*(frozenset(map(str, fields[name])) for name in Installed._fields))
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise InputError(f"{path}: cannot be read ({error}); put it back from a backup") from error


def write_installed(folder: Path, installed: Installed) -> None:
    fields = {name: sorted(names) for name, names in installed._asdict().items()}
    write_whole(folder / FILE_NAME, json.dumps({"format": FORMAT, **fields}, indent=0).encode())
