"""A feeder's scripts, carried out line by line.

OpenDSS never reads a script itself. Each line is split here, and what is known to be harmless is sent on with its
names spelled out and its values quoted, so OpenDSS cannot take it for anything else.
"""

import codecs
import re
from contextlib import suppress
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.opendss import harmless
from fairvolt.opendss.apart import now_reading
from fairvolt.opendss.engine import UNLIMITED_A, Engine
from fairvolt.opendss.plain_loads import clear_currents_of_opened
from fairvolt.opendss.staging import as_typed
from fairvolt.opendss.syntax import Setting, Vocabulary, joined, quoted, split

_PADDING = "\0\x1a"  # what old editors leave at the end of a line or a file
_SHAPES = ("loadshape", "tshape", "priceshape", "growthshape", "spectrum")  # a snapshot does not need their data
_VARIABLE = re.compile(r"""(?<![^ \t,=|(\[{"'])@[^ \t,=|)\]}"'.^]+""")
_ENDS_A_VALUE = re.compile(r"""[\s,="'()\[\]{}]""")
_ARRAY_FILES = Vocabulary(["file", "dblfile", "sngfile"])
_SERIES = {"da": "daily", "du": "dutycycle", "p": "peakday", "t": "time", "y": "yearly"}  # by how their names begin
_DEEPEST = 100  # of scripts within scripts, and of variables within variables


class _Located(InputError):
    """It names its file already."""


class Script:
    """Only power flows are solved, since other studies write files, and series of them only `with_series`."""

    def __init__(self, engine: Engine, with_series: bool) -> None:
        self._with_series, self._mode = with_series, "snapshot"
        self.skipped_series = False  # while the controls were on
        self._engine, self._stage, self._dss = engine, engine.stage, engine.dss
        executive = self._dss.Executive
        self._commands = Vocabulary([*map(executive.Command, range(1, executive.NumCommands() + 1)), "guids"])
        self._options = Vocabulary(map(executive.Option, range(1, executive.NumOptions() + 1)))
        self._properties: dict[str, Vocabulary] = {}
        self._variables: dict[str, str] = {}
        self._reading: list[Path] = []
        self._line = 0
        self._without_data: set[tuple[str, str]] = set()  # shapes, by class and name
        self._has_equations = False
        self._opens_a_load = False
        self.skipped: dict[str, None] = {}
        self.missing_coordinates: list[str] = []
        self.missing_shapes: list[str] = []

    @property
    def ends_in_direct_mode(self) -> bool:
        return self._mode.lower().startswith("di")

    def run(self, path: Path) -> None:
        if path in self._reading or len(self._reading) > _DEEPEST:
            raise _Located(f"{path}: this file redirects to itself")
        content = path.read_bytes()
        if content.rstrip(b"\0").count(b"\0") > len(content) / 10:  # UTF-16, or not text at all
            raise _Located(f"{path}: this is not plain text; save it as UTF-8")
        self._reading.append(path)
        self._stage.folder, commented = path.parent, False
        for number, raw in enumerate(content.removeprefix(codecs.BOM_UTF8).splitlines(), 1):
            line = raw.decode("latin-1").strip(_PADDING)  # Latin-1 keeps every byte, whatever the file's encoding
            commented = commented or line.startswith("/*")
            if not commented and (settings := split(line)):
                self._line = number
                now_reading(path, number)
                try:
                    self._carry_out([(name, self._expanded(value)) for name, value in settings])
                except _Located:
                    raise
                except InputError as error:
                    raise _Located(f"{path}, line {number}: {error}") from None
            commented = commented and "*/" not in line
        self._reading.pop()
        now_reading(None)

    def _expanded(self, value: str) -> str:
        for _ in range(_DEEPEST):
            if "@" not in value or len(value) > 2**20:
                break
            value, before = _VARIABLE.sub(lambda name: self._variables.get(name[0].lower(), name[0]), value), value
            if value == before:
                break
        return value

    def _carry_out(self, settings: list[Setting]) -> None:
        (target, word), *rest = settings
        if target:
            element, _, name = target.rpartition(".")
            if element:
                self._send(f"set object={quoted(element)}")
            self._edit("~", self._active_class(), [(name, word), *rest])
            return
        match command := self._commands.full(word):
            case None:
                raise InputError(f"OpenDSS knows no command {as_typed(word)!r}")
            case "new" | "edit" | "batchedit":
                self._define(command, rest)
            case "more" | "m" | "~":
                self._edit("~", self._active_class(), rest)
            case "redirect" | "compile":
                for _, name in rest[:1]:
                    before, path = self._stage.folder, self._stage.need(name, self._reading[-1])
                    self.run(path)
                    self._stage.folder = path.parent if command == "compile" else before
            case "cd":
                self._set([("datapath", folder) for _, folder in rest[:1]])
            case "var":
                self._variables |= {name.lower(): value for name, value in rest}
            case "set":
                self._set(rest)
            case "solve" | "solveall":
                self._set([(name, value) for name, value in rest if name])
                self._solve()
            case "estimate" | "allocateloads":  # the first also exports
                self._calculate("allocateloads")
                self._mode = "snapshot"
            case "_solvenocontrol" | "_solvepflow":
                self._calculate(command)
            case "buscoords" | "latlongcoords":
                for _, name in rest[:1]:
                    if (found := self._find(name)) and found.is_file():
                        self._send(f"{command} {self._stage.copy(found)}")
                    else:
                        self.missing_coordinates.append(as_typed(name))
            case "reduce":
                self._require_plain_buses()
                self._send(f"reduce {joined(rest)}")
            case "?" | "get":
                self._send(f"{command} {joined(rest)}")
                self._variables["@result"] = self._engine.result().decode("latin-1")
            case _ if command in harmless.COMMANDS:
                self._send(f"{command} {joined(rest)}")
                self._opens_a_load |= command == "open" and self._active_class() == "load"
            case _:
                self.skipped[command] = None

    def _define(self, command: str, settings: list[Setting]) -> None:
        if not settings or not "object".startswith(settings[0][0].lower()):
            raise InputError(f"{command} must be followed by an element's class and name, such as Line.main")
        kind, dot, name = settings[0][1].partition(".")
        kind, name = (kind.lower(), self._expanded(name)) if dot else (self._active_class(), kind)
        head = f"{command} {quoted(f'{kind}.{name}')}"
        if kind != "circuit":
            self._edit(head, kind, settings[1:], name)
        elif command == "new":
            self._mode = "snapshot"
            self._edit(head, "vsource", settings[1:])
            # Or OpenDSS seeks each new name among all before it, which takes most of a large feeder's time.
            self._send("set allowduplicates=yes")

    def _edit(self, head: str, kind: str, settings: list[Setting], element: str | None = None) -> None:
        if kind not in self._properties:
            self._properties[kind] = Vocabulary(self._engine.property_names(kind))
        if kind in (*_SHAPES, "energymeter") and element is None:
            element = self._engine.active_name().decode("latin-1")
            if kind == "energymeter":  # the check of a reduction makes other elements active
                head = f"edit {quoted(f'{kind}.{element}')}"
        subject, passed = (kind, (element or "").lower()), []
        # The variables of an element's dynamic equations are set as if they were properties.
        self._has_equations |= kind == "dynamicexp"
        is_dynamic = self._has_equations and kind in ("generator", "pvsystem", "storage")
        for name, value in self._properties[kind].spell_out(settings, others_too=is_dynamic):
            if name == "normamps" and kind == "line" and not value.strip("0."):
                passed.append((name, str(UNLIMITED_A)))
            elif name == "action" and kind == "fuse" and value[0] in "oOcC":
                # For `action`, OpenDSS writes six states into an array of three.
                passed.append(("state", " ".join(value[0] * 3)))
            elif name in harmless.PROPERTIES and "=" not in value:
                passed.append((name, value))
            elif checked := self._checked(subject, name, value):
                passed.append((name, checked))
        self._send(f"{head} {joined(passed)}")

    def _checked(self, subject: tuple[str, str], name: str, value: str) -> str | None:
        """The value to pass on, or None to leave the property out."""
        if name in harmless.PROPERTIES:
            return self._with_file_staged(subject, value)
        if name in harmless.FILE_PROPERTIES:
            return self._staged(subject, name, value)
        if name == "action":
            actions = () if subject in self._without_data else harmless.ACTIONS.get(subject[0], ())
            action = next((action for action in actions if action[0] == value[0].lower()), None)
            if action == "reduce":
                self._require_plain_buses()
            return action
        if name in harmless.LIBRARY_PROPERTIES:
            if value.lower() != "none":
                raise InputError("fairvolt does not load user-written models; use a built-in one")
        elif name not in harmless.IDLE_PROPERTIES:
            raise InputError(f"fairvolt does not know the property {name!r} to be harmless, so it does not pass it on")
        return None

    def _require_plain_buses(self) -> None:
        """A reduction moves generators by commands into which it pastes their new buses, unquoted."""
        for bus in filter(_ENDS_A_VALUE.search, self._engine.buses_as_written()):
            raise InputError(f"the feeder cannot be reduced with the spaces or punctuation in its bus {bus!r}")

    def _with_file_staged(self, subject: tuple[str, str], array: str) -> str | None:
        """An array may name a file in place of its values."""
        (source, name), *rest = split(array) or [("", "")]
        if not (source := _ARRAY_FILES.full(source) or ""):
            return array
        copy = self._staged(subject, source, name)
        return copy and joined([(source, copy), *rest])

    @property
    def lacks_growth(self) -> bool:
        return any(kind == "growthshape" for kind, _ in self._without_data)

    def _staged(self, subject: tuple[str, str], source: str, name: str) -> str | None:
        if subject[0] in _SHAPES and not self._find(name):
            self.missing_shapes.append(as_typed(name))
            self._without_data.add(subject)
            return None
        return self._stage.copy(self._stage.need(name, self._reading[-1]), source not in ("sngfile", "dblfile"))

    def _set(self, settings: list[Setting]) -> None:
        for name, value in self._options.spell_out(settings):
            if name == "datapath":
                folder = self._find(value)
                self._stage.folder = folder if folder and folder.is_dir() else self._stage.folder
            elif name == "mode":  # any mode also puts switches back to their normal state
                series = [mode for start, mode in _SERIES.items() if value.lower().startswith(start)]
                self._mode = "snapshot" if value[0] in "sS" else series[0] if series else as_typed(value)
                self._send(f"set mode={series[0] if series and self._with_series else 'snapshot'}")
            elif name in harmless.OPTIONS:
                self._engine.allows_duplicates |= name == "allowduplicates" and value[0] in "yYtT"
                self._send(f"set {name}={quoted(self._with_file_staged(('', ''), value) or value)}")

    def _solve(self) -> None:
        self._send("makebuslist")
        is_series = self._mode in _SERIES.values()
        if is_series and self._with_series and self.missing_shapes:  # OpenDSS would crash
            raise InputError(f"the taps that this leaves are kept, so it needs the file {self.missing_shapes[0]!r}")
        if self._mode == "snapshot" or (is_series and self._with_series):
            with suppress(InputError):  # the last solution has higher limits, and tells what is still wrong
                self._calculate("solve")
            if not self._dss.Solution.Converged():
                self._send("init")
        else:
            self.skipped[f"solve mode={self._mode}"] = None
            if self._mode.lower().startswith("f"):  # a fault study leaves every fault disabled
                self._send("batchedit fault..* enabled=no")
            self.skipped_series |= is_series and self._dss.Solution.ControlMode() >= 0

    def _calculate(self, command: str) -> None:
        if self._opens_a_load:
            clear_currents_of_opened(self._engine)
        self._send(command)

    def _find(self, name: str) -> Path | None:
        return self._stage.find(name, self._reading[-1])

    def _active_class(self) -> str:
        return self._dss.ActiveClass.ActiveClassName().lower()

    def _send(self, command: str) -> None:
        raw = command.encode("latin-1")
        if not (raw.isascii() or self._engine.first_not_utf8) and raw.decode(errors="replace").encode() != raw:
            self._engine.first_not_utf8 = f"{self._reading[-1]}, line {self._line}"
        self._engine.send(raw)
