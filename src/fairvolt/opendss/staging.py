"""The files that a feeder's scripts name: found as Windows would find them, and copied for OpenDSS to read."""

import codecs
import os
import re
from pathlib import Path

from fairvolt.errors import InputError


class Stage:
    """`folder` is where relative names start, as the scripts move it. Names are a script's bytes, as Latin-1."""

    def __init__(self, scratch: Path, master: Path) -> None:
        self._scratch, self._master = scratch, master
        self._originals: dict[str, Path] = {}
        self.folder = master.parent
        self.found_elsewhere: list[str] = []

    def find(self, name: str, script: Path) -> Path | None:
        name = as_typed(name)
        if found := _find(name, self.folder):
            return found
        for folder in (script.parent, self._master.parent):
            if found := _find(name, folder):
                self.found_elsewhere.append(str(found))
                return found
        return None

    def need(self, name: str, script: Path) -> Path:
        found = self.find(name, script)
        if found is None or not found.is_file():
            raise InputError(f"there is no file {as_typed(name)!r} in {self.folder}")
        return found

    def copy(self, path: Path, is_text: bool = True) -> str:
        """Returns the name by which OpenDSS finds the copy."""
        name, content = f"{len(self._originals)}.staged", path.read_bytes()
        self._originals[name] = path
        (self._scratch / name).write_bytes(content.removeprefix(codecs.BOM_UTF8) if is_text else content)
        return name

    def as_users(self, message: str) -> str:
        """A message of OpenDSS, on one line and with the names of the user's files."""
        message = message.replace(f"{self._scratch}{os.sep}", "")
        return " ".join(
            re.sub(r"\d+\.staged", lambda copy: str(self._originals.get(copy[0], copy[0])), message).split()
        )


def as_typed(text: str) -> str:
    return os.fsdecode(text.encode("latin-1").strip())


def _find(name: str, folder: Path) -> Path | None:
    """In any letter case and with either slash. A full path of another machine is looked for by ever shorter tails."""
    parts = [part for part in re.split(r"[\\/]", name) if part]
    is_full = bool(re.match(r"[\\/]|[a-z]:", name, re.I))
    tries = [(Path("/"), parts)] if is_full else []
    tries += [(folder, parts[cut:]) for cut in range(len(parts) if is_full else 1)]
    for start, tail in tries:
        for ending in ("", ".dss") if tail else ():
            if found := _descend(start, [*tail[:-1], tail[-1] + ending]):
                return found
    return None


def _descend(path: Path, parts: list[str]) -> Path | None:
    for part in parts:
        if (path / part).exists():
            path = path / part
        elif path.is_dir() and (alike := [p for p in sorted(path.iterdir()) if p.name.lower() == part.lower()]):
            path = alike[0]
        else:
            return None
    return path.resolve()
