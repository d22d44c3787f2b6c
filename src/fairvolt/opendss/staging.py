"""A private copy of a feeder's files for OpenDSS to read.

Feeders are mostly written on Windows, and their scripts show, export and save as they go. In the copy each file name
is resolved without regard to letter case or slash, and commands that write or display are blanked. Line numbers stay.
"""

import os
import re
import shutil
from pathlib import Path

from fairvolt.errors import InputError

_NAME = r"""(?:"([^"]+)"|'([^']+)'|\(([^)]+)\)|\[([^\]]+)\]|\{([^}]+)\}|([^\s,!)\]}"']+))"""
_SCRIPT = re.compile(r"\s*(?:red\w*|comp(?:i|il|ile)?)[\s,]+(?:file\s*=\s*)?" + _NAME, re.I)
_COORDINATES = re.compile(r"\s*(?:busc\w*|latl\w*)[\s,]+(?:file\s*=\s*)?" + _NAME, re.I)
_DATA = re.compile(r"\b(?:csv|pqcsv|sng|dbl)?file\s*=\s*" + _NAME, re.I)
_FOLDER = re.compile(r"\s*(?:cd\s+|set\s+datapath\s*=\s*)" + _NAME, re.I)
_OUTPUT = re.compile(
    r"\s*(?:sho?w?|ex|exp|expo\w*|sa|sav|save|pl|plot?|vis\w*|du|dump?|di_plot|comparecases|yearlycurves|fileedit"
    r"|formedit|doscmd|help|about|panel|alignfile|distribute|rephase|cvrtloadshapes|addbusmarker|clearbusmarkers"
    r"|closedi|vdiff|top|giscoords|uuids|guids|estimate|wait|abort)(?:\s|$)",
    re.I,
)
_SOLVE = re.compile(r"\s*solve(?:all)?\b([^!/]*)", re.I)
_WRITING_OPTION = re.compile(
    r"\b(?:demand\w*|di_?verbose|tracecontrol|debugtrace|recorder|querylog|log)\s*=\s*\S+", re.I
)
_PLUG_IN = re.compile(r"\b(?:userm\w*|shaftm\w*|dynadl\w*)\s*=", re.I)
_NEEDS_CARE = re.compile("!|//|file|action|demand|verbose|trace|recorder|log|userm|shaftm|dynadl")  # a quick sieve
_PADDING = "\0\x1a"  # what old editors leave at the end of a line or a file
_SUBJECT = re.compile(r"\s*(?:(?:new|edit|batchedit)[\s,]+(?:object\s*=\s*)?)?[\"']?([a-z]\w*)\.([^\s.\"']*)", re.I)
_SHAPES = ("loadshape", "tshape", "priceshape", "growthshape", "spectrum")  # a snapshot does not need their data
_SHAPE_DATA = re.compile(r"(?:[\w.]+\s*=\s*[(\[{\"']\s*)(?=\w*file\s*=)[^)\]}]*[)\]}]|" + _DATA.pattern, re.I)
_ACTION = re.compile(r"\baction\s*=\s*\w+", re.I)
_NEW_CIRCUIT = re.compile(r"\s*new[\s,]+(?:object\s*=\s*)?[\"']?circuit\.", re.I)
_SAVE_ACTION = re.compile(r"\baction\s*=\s*(?:dbl|sng)\w*", re.I)


class Stage:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._originals: dict[Path, Path] = {}
        self._searched: list[Path] = []  # where relative names may start, the latest first
        self._reading: list[Path] = []
        self._subject = ("", "")  # the class and name of the element that the script is defining
        self._without_data: set[tuple[str, str]] = set()
        self._staged: dict[Path, list[str]] = {}
        self.missing_coordinates: list[str] = []
        self.missing_shapes: list[str] = []
        self.allows_duplicates = False  # by the script's own wish

    def script(self, path: Path) -> Path:
        """Copy a script and all that it names. Returns the copy."""
        if path in self._reading:
            raise InputError(f"{path}: this file redirects to itself")
        content = path.read_bytes()
        if content.rstrip(b"\0").count(b"\0") > len(content) / 10:  # UTF-16, or not text at all
            raise InputError(f"{path}: this is not plain text; save it as UTF-8")
        self._reading.append(path)
        self._searched.insert(0, path.parent)
        lines, commented = [], False
        # Latin-1 keeps every byte as it is, whatever the file's encoding.
        for number, raw in enumerate(content.removeprefix(b"\xef\xbb\xbf").splitlines(), 1):
            line = raw.decode("latin-1").strip(_PADDING)
            commented = commented or line.startswith("/*")
            lines.append("" if commented else self._line(line, path, number))
            if _NEW_CIRCUIT.match(lines[-1]):
                lines[-1] = self._without_name_search(lines[-1], path, number)
            commented = commented and "*/" not in line
        self._reading.pop()
        copy, self._staged[path] = self._place(path), lines
        copy.write_bytes("\n".join([*lines, ""]).encode("latin-1", "replace"))
        return copy

    def data(self, path: Path) -> Path:
        return shutil.copyfile(path, self._place(path))

    def as_users(self, message: str) -> str:
        """A message of OpenDSS, on one line and with the names of the user's files."""
        for copy, original in self._originals.items():
            message = message.replace(str(copy), str(original))
        return " ".join(message.split())

    def not_utf8(self) -> InputError:
        """For a name that OpenDSS hands back and that cannot be decoded."""
        for path, lines in self._staged.items():
            try:
                "\n".join(lines).encode("latin-1", "replace").decode()
            except UnicodeDecodeError as error:
                line = error.object.count(b"\n", 0, error.start) + 1
                return InputError(f"{path}, line {line}: a name is not UTF-8 text; save the feeder's files as UTF-8")
        return InputError("a name in the feeder is not UTF-8 text; save its files as UTF-8")

    def _without_name_search(self, line: str, path: Path, number: int) -> str:
        """OpenDSS seeks each new name among all before it, which takes most of a large feeder's time.

        The setting goes into a file of its own with the line, so that line numbers stay.
        """
        copy = self._place(path)
        copy.write_bytes(("\n" * (number - 1) + f"{line}\nset allowduplicates=yes\n").encode("latin-1", "replace"))
        return f"redirect {copy.name}"

    def _place(self, path: Path) -> Path:
        copy = self._folder / f"{len(self._originals)}.staged"
        self._originals[copy] = path
        return copy

    def _line(self, line: str, path: Path, number: int) -> str:
        def find(match: re.Match[str]) -> Path | None:
            return _find(_name(match), [path.parent, *self._searched])

        def need(match: re.Match[str]) -> Path:
            found = find(match)
            if found is None or not found.is_file():
                raise InputError(f"{path}, line {number}: there is no file {_name(match)!r}")
            return found

        def unless_missing(setting: re.Match[str]) -> str:
            data = _DATA.search(setting[0])
            if data is None or find(data):
                return setting[0]
            self.missing_shapes.append(_name(data))
            self._without_data.add(self._subject)
            return ""

        if _OUTPUT.match(line) or line.lstrip().startswith(("!", "//")):
            return ""
        if match := _SCRIPT.match(line):
            return f'redirect "{self.script(need(match))}"'
        if match := _COORDINATES.match(line):
            if found := find(match):
                return f'{line.split()[0]} "{self.data(found)}"'
            self.missing_coordinates.append(_name(match))
            return ""
        if match := _FOLDER.match(line):
            self._searched[:0] = filter(None, [find(match)])
            return ""
        if match := _SOLVE.match(line):  # the importer solves, with limits that suffice
            line = f"set {match[1]}" if "=" in match[1] else "makebuslist"
        if match := _SUBJECT.match(line):
            self._subject = match[1].lower(), match[2].lower()
        if "=" not in line:
            return line
        self.allows_duplicates |= "allowdup" in line.lower()
        if not _NEEDS_CARE.search(line.lower()):
            return line
        line = _SAVE_ACTION.sub("", _WRITING_OPTION.sub("", re.split(r"\s(?:!|//)", line)[0]))
        if _PLUG_IN.search(line):
            raise InputError(f"{path}, line {number}: fairvolt does not load user-written models; use a built-in one")
        if self._subject[0] in _SHAPES:
            line = _SHAPE_DATA.sub(unless_missing, line)
            line = _ACTION.sub("", line) if self._subject in self._without_data else line
        return _DATA.sub(lambda match: f"{match[0].split('=')[0]}={self.data(need(match)).name}", line)


def _name(match: re.Match[str]) -> str:
    return os.fsdecode(next(group for group in match.groups() if group).strip().encode("latin-1"))


def _find(name: str, folders: list[Path]) -> Path | None:
    """As Windows would. A full path of another machine is looked for by ever shorter tails."""
    parts = [part for part in re.split(r"[\\/]", name) if part]
    is_full = bool(re.match(r"[\\/]|[a-z]:", name, re.I))
    tries = [(Path("/"), parts)] if is_full else []
    tries += [(folder, parts[cut:]) for cut in range(len(parts) if is_full else 1) for folder in folders]
    for folder, tail in tries:
        for ending in ("", ".dss") if tail else ():
            if found := _descend(folder, [*tail[:-1], tail[-1] + ending]):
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
