"""A feeder's files, opened in OpenDSS and solved as shipped."""

import re
from collections.abc import Iterator, Sequence
from fnmatch import fnmatchcase
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.opendss.engine import ITERATIONS, Element, Engine
from fairvolt.opendss.plain_loads import make_plain
from fairvolt.opendss.script import Script
from fairvolt.opendss.syntax import joined, quoted
from fairvolt.opendss.ties import end_ties
from fairvolt.units import KW_SHARE

CONTROL_ITERATIONS = 200
LEAST_SOURCE_PU = 0.5
_DEFAULT_HZ = 60
COORDINATE_FILE = re.compile(r"coord|busxy|[_-]xy\b", re.I)


class Feeder(Engine):
    """`notes` collects, as sentences, whatever the import changes or leaves out, and `warnings` likely mistakes.

    Generators and negative loads whose names match a pattern of `as_solar` become PVSystems. `ties` go to `end_ties`.
    """

    def __init__(
        self, master: Path, coordinates: Path | None = None, as_solar: Sequence[str] = (), ties: Sequence[str] = ()
    ) -> None:
        for path in filter(None, (master, coordinates)):
            if not path.is_file():
                raise InputError(f"{path}: there is no such file")
        super().__init__(master)
        self.notes: list[str] = []
        self.warnings: list[str] = []
        self.buses_without_base: set[str] = set()
        self.as_solar: list[str] = []
        script = self._read()
        if hz := self._other_frequency_hz():
            script = self._read(hz)
            self._require_one_frequency(hz)
        # A series of solutions can take minutes, and matters only if its last taps and capacitors are kept.
        if script.skipped_series and self._holds_a_control():
            script = self._read(hz, with_series=True)
            self._end_series()
        if script.lacks_growth and self.dss.Solution.Year():
            missing = ", ".join(script.missing_shapes)
            raise InputError(f"{master}: it sets a Year, so its GrowthShapes need their files. Not found: {missing}")
        self.note("Files of shapes that were not found, and are not needed", script.missing_shapes)
        self.note("Commands that only show, write or run something, and are skipped", list(script.skipped))
        self.note("Coordinate files that were not found", script.missing_coordinates)
        self.note(
            "Not in the folder where OpenDSS looks, so taken from beside the script or the master file",
            list(dict.fromkeys(self.stage.found_elsewhere)),
        )
        end_ties(self, ties)
        for pattern in as_solar:
            self._turn_into_solar(pattern.lower())
        if script.ends_in_direct_mode:  # which takes loads for admittances, and ignores multipliers and controls
            self.command("set loadmodel=admittance loadmult=1 genmult=1 controlmode=off")
        make_plain(self)
        self._solve_as_shipped()
        self._load_coordinates(coordinates)

    def note(self, what: str, names: list[str]) -> None:
        if names:
            self.notes.append(f"{what} ({len(names)}): {', '.join(names)}")

    def sources(self) -> Iterator[Element]:
        """As `elements`, but those that are turned down come last: the first stands for the scenario's `source_pu`."""
        for is_down in (False, True):
            yield from (each for each in self.elements("vsource") if (self.number("pu") < LEAST_SOURCE_PU) == is_down)

    def _read(self, hz: float | None = None, with_series: bool = False) -> Script:
        self.command("clear")
        self.command(f"set defaultbasefrequency={hz or _DEFAULT_HZ}")
        script = Script(self, with_series)
        script.run(self.master)
        if not self.dss.Basic.NumCircuits():
            raise InputError(f"{self.master}: this file defines no circuit; give the feeder's master file")
        self.command("makebuslist")
        try:
            self.dss.Circuit.AllBusNames()
            self._list_elements()
        except UnicodeDecodeError:
            raise self.not_utf8() from None
        return script

    def _holds_a_control(self) -> bool:
        kinds = ("regcontrol", "capcontrol")
        return (
            (self.dss.Solution.ControlMode() < 0 and any(self.elements(*kinds)))
            or any(self.elements(*kinds, enabled=False))
            or any(self.number("maxtapchange") == 0 for _ in self.elements("regcontrol"))
        )

    def _end_series(self) -> None:
        """A change of mode resets the controls that are enabled, and with them their switches."""
        controls = [self.in_command(control.name) for control in self.elements(*self.classes("TControlClass"))]
        for command in (*(f"disable {c}" for c in controls), "set mode=snapshot", *(f"enable {c}" for c in controls)):
            self.command(command)

    def _other_frequency_hz(self) -> float | None:
        """What is defined before the frequency is set keeps 60 Hz, and a source of another frequency gives nothing."""
        stated = self._frequencies_hz()
        return None if len(stated) == 1 else max(stated, key=lambda each: each != _DEFAULT_HZ)

    def _require_one_frequency(self, hz: float) -> None:
        if len(stated := self._frequencies_hz()) > 1:
            raise InputError(
                f"{self.master}: its source and its solution are at {' and '.join(f'{each:g}' for each in stated)} Hz; "
                "keep one Set DefaultBaseFrequency, above New Circuit, and no other frequency"
            )
        self.notes.append(f"The whole feeder is at {hz:g} Hz, as if Set DefaultBaseFrequency stood above New Circuit")

    def _frequencies_hz(self) -> list[float]:
        self.dss.Vsources.First()
        return sorted({self.dss.Vsources.Frequency(), self.dss.Solution.Frequency()})

    def _turn_into_solar(self, pattern: str) -> None:
        found = {}
        for element in self.elements("generator", "load"):
            if any(fnmatchcase(name, pattern) for name in (element.name, element.name.partition(".")[2])):
                kw = self.number("kw") * (1 if element.kind == "generator" else -1)
                if kw > 0:
                    kva = max(self.number("kva"), kw) if element.kind == "generator" else kw / KW_SHARE
                    wiring = joined((key, self.text(key)) for key in ("phases", "bus1", "kv", "conn"))
                    found[element.name] = f"{wiring} kva={kva} pmpp={kw} %cutin=0 %cutout=0"
        if not found and not any(fnmatchcase(name, f"*{pattern}") for name in self.as_solar):
            raise InputError(f"--as-solar: {self.master} has no generator or negative load named {pattern!r}")
        for name, settings in found.items():
            self.command(f"disable {self.in_command(name)}")
            self.command(f"new {quoted('pvsystem.' + name.replace('.', '_'))} {settings}")
        self.command("makebuslist")
        self.as_solar += found

    def _solve_as_shipped(self) -> None:
        self.controls_are_off = self.dss.Solution.ControlMode() < 0
        self.command(f"set maxiterations={ITERATIONS} maxcontroliter={CONTROL_ITERATIONS}")
        self.command("makebuslist")
        self._ensure_bases()
        self.command(f"set controlmode={'off' if self.controls_are_off else 'static'}")
        try:
            self.solve()
        except InputError:
            if self.controls_are_off:
                raise
            self.command("set controlmode=off")
            self.solve()
            self.notes.append("The feeder's controls do not come to rest in OpenDSS; they may hunt here too")
        self.command("set controlmode=off")

    def _ensure_bases(self) -> None:
        """Buses that were defined after the feeder worked out its voltage bases have none, or it never did."""
        self.buses_without_base = {bus.Name().lower() for bus in self.buses() if not bus.kVBase()}
        if not self.buses_without_base:
            return
        levels = {self.number("basekv") * (1 if source.phases > 1 else 3**0.5) for source in self.elements("vsource")}
        for transformer in self.elements("transformer", "autotrans"):
            for kv, nodes in zip(self.numbers("kvs"), transformer.nodes, strict=False):
                levels.add(kv * 3**0.5 if transformer.phases == 1 and nodes.min() < 0 else kv)
        given = {bus.Name(): bus.kVBase() for bus in self.buses() if bus.kVBase()}
        self.command(f"set voltagebases={sorted(levels | {kv * 3**0.5 for kv in given.values()})}")
        self.command("calcvoltagebases")
        for name, kv in given.items():
            self.command(f"setkvbase bus={quoted(name)} kvln={kv}")
        self.notes.append("Some buses had no voltage base; theirs come from the ratings of sources and transformers")

    def _load_coordinates(self, path: Path | None) -> None:
        if path:
            self.command(f"buscoords {self.stage.copy(path)}")
            if not self._has_coordinates():
                raise InputError(f"{path}: no line names a bus of the feeder; each is bus, x, y, with commas or spaces")
            return
        for beside in sorted(self.master.parent.iterdir()):
            if COORDINATE_FILE.search(beside.name) and beside.is_file() and not self._has_coordinates():
                try:
                    self.command(f"buscoords {self.stage.copy(beside)}")
                except InputError:
                    continue
                if self._has_coordinates():
                    self.notes.append(f"Coordinates come from {beside.name}, which lies beside the master file")

    def _has_coordinates(self) -> bool:
        return any(bus.Coorddefined() for bus in self.buses())
