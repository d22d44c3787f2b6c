"""Where this user last prepared the boxes of each scenario, which is known then though table and addresses are new."""

import hashlib
import os
from pathlib import Path

from fairvolt.saving import write_whole


def last_pilot(tables: Path, scenario: str) -> Path | None:
    try:
        return Path(os.fsdecode(_note(tables, scenario).read_bytes()))
    except OSError:
        return None


def note_pilot(tables: Path, scenario: str, out: Path) -> None:
    """An embedded scenario has no folder, and no real boxes."""
    if tables.is_dir():
        (note := _note(tables, scenario)).parent.mkdir(parents=True, exist_ok=True)
        write_whole(note, bytes(out.resolve()))


def _note(tables: Path, scenario: str) -> Path:
    state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return state / "fairvolt" / "pilots" / hashlib.sha256(bytes(tables.resolve()) + scenario.encode()).hexdigest()
