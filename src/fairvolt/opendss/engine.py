"""An OpenDSS engine of its own for one feeder: commands, solutions, and its elements' properties."""

import re
import tempfile
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.opendss.staging import Stage
from fairvolt.opendss.syntax import quoted
from fairvolt.units import Array

ITERATIONS = 500
UNLIMITED_A = 1e12  # stands for a line's normamps=0, since OpenDSS also gives 0 to one whose wires have no rating
TRIES = ((1e-7, False), (1e-4, False), (1e-4, True), (1e-3, True))  # tolerance, and whether to start anew
_WHOLE_MATRIX = 2  # OpenDSS's number for that way to build it


class NoSolution(InputError):
    """OpenDSS's own iteration does not converge."""


@dataclass(frozen=True)
class Element:
    """`nodes` is (terminals, conductors), with -1 for the ground."""

    name: str
    phases: int
    nodes: Array

    @property
    def kind(self) -> str:
        return self.name.partition(".")[0]


class Engine:
    def __init__(self, master: Path) -> None:
        try:
            import opendssdirect
        except ImportError:
            raise InputError('this needs OpenDSS: in the checkout, run pip install ".[opendss]"') from None
        self.master = master.resolve()
        self._errors = opendssdirect.DSSException
        opendssdirect.dss.Basic.AllowChangeDir(False)
        self.dss = opendssdirect.dss.NewContext()
        for allow in (self.dss.Basic.AllowEditor, self.dss.Basic.AllowForms, self.dss.Basic.AllowDOScmd):
            allow(False)
        self._by_index = self.dss.to_dss_python().ActiveCircuit.CktElements
        self._listed = 0
        self._index: dict[str, int] = {}
        self._spelling: list[str] = []
        self._of_kind: dict[str, list[tuple[int, str]]] = {}
        self._scratch = tempfile.TemporaryDirectory(prefix="fairvolt-")
        self.stage = Stage(Path(self._scratch.name), self.master)
        self.allows_duplicates = False  # by the script's own wish
        self.first_not_utf8 = ""  # a file and a line
        self.dss.Basic.DataPath(self._scratch.name)

    def command(self, text: str) -> None:
        """One of fairvolt's own. Whatever it holds of the feeder's names must be `quoted`."""
        try:
            self.send(text.encode())
        except InputError as error:
            raise InputError(f"{self.master}: {error}") from None

    def send(self, command: bytes) -> None:
        try:
            self.dss.Text.Command(command)
        except UnicodeDecodeError as error:
            raise InputError(f"OpenDSS says: {self.stage.as_users(error.object.decode(errors='replace'))}") from None
        except self._errors as error:
            raise InputError(f"OpenDSS says: {self.stage.as_users(str(error))}") from None

    def result(self) -> bytes:
        return _as_bytes(self.dss.Text.Result)

    def active_name(self) -> bytes:
        return _as_bytes(self.dss.ActiveClass.Name)

    def property_names(self, kind: str) -> list[str]:
        """OpenDSS tells them only of an element, so one is made in a circuit apart."""
        if kind not in map(str.lower, self.dss.Basic.Classes()):
            raise InputError(f"OpenDSS knows no class {kind!r}")
        apart = self.dss.NewContext()
        apart.Text.Command("new circuit.apart")
        with suppress(self._errors):  # a control complains that it has nothing to control
            apart.Text.Command(f"new {kind}.sample")
        apart.Basic.SetActiveClass(kind)
        apart.ActiveClass.First()
        return apart.Element.AllPropertyNames()

    def not_utf8(self) -> InputError:
        """For a name that OpenDSS hands back and that cannot be decoded."""
        where = self.first_not_utf8 or self.master
        return InputError(f"{where}: a name is not UTF-8 text; save the feeder's files as UTF-8")

    def solve(self) -> None:
        """A load that sits on a jump in its curve makes OpenDSS chatter, and then a looser tolerance has to do."""
        for tolerance_pu, afresh in TRIES:
            if afresh:
                self.dss.Solution.SolveDirect()
            self.dss.Solution.Convergence(tolerance_pu)
            self.command("solve")
            if self.dss.Solution.Converged():
                return
        self.dss.Solution.SolveDirect()  # or what it strayed to would spoil the next case
        raise NoSolution(f"{self.master}: OpenDSS finds no solution in {ITERATIONS} iterations")

    def build_matrix(self, with_voltages: bool = True) -> None:
        """As a solution would, which also makes room for the voltages."""
        try:
            self.dss.Solution.BuildYMatrix(_WHOLE_MATRIX, with_voltages)
        except self._errors as error:
            raise InputError(f"OpenDSS says: {self.stage.as_users(str(error))}") from None

    def volts(self) -> Array:
        """Complex, for each node."""
        return np.array(self.dss.Circuit.YNodeVArray()).view(complex)

    def live_volts(self) -> Array:
        """The engine's own array, from which its next solution starts."""
        size = 16 * (self.dss.Circuit.NumNodes() + 1)
        return np.frombuffer(self.dss._api_util.ffi.buffer(self.dss.YMatrix.VVector(), size), complex)[1:]

    def node_names(self) -> list[str]:
        return [name.lower() for name in self.dss.Circuit.YNodeOrder()]

    def buses(self) -> Iterator[Any]:
        """OpenDSS's view of each bus in turn."""
        for index in range(self.dss.Circuit.NumBuses()):
            self.dss.Circuit.SetActiveBusi(index)
            yield self.dss.Bus

    def buses_as_written(self) -> Iterator[str]:
        """At each terminal of each element, with the nodes."""
        for index in range(self.dss.Circuit.NumCktElements() if self.dss.Basic.NumCircuits() else 0):
            try:
                yield from self._by_index[index].BusNames
            except UnicodeDecodeError:
                raise self.not_utf8() from None

    def classes(self, parent: str) -> list[str]:
        """Those under one of OpenDSS's base classes."""
        found = []
        for kind in self.dss.Basic.Classes():
            self.dss.Circuit.SetActiveClass(kind)
            if self.dss.ActiveClass.ActiveClassParent() == parent:
                found.append(kind.lower())
        return found

    def elements(self, *kinds: str, enabled: bool = True) -> Iterator[Element]:
        """Each is the active element while it is looked at."""
        self._list_elements()
        for kind in kinds:
            for index, name in self._of_kind.get(kind, ()):
                if self._by_index[index].Enabled == enabled:
                    yield self._active(name)

    def element(self, name: str) -> Element:
        """Make it the active element."""
        self.activate(name)
        return self._active(name.lower())

    def activate(self, name: str) -> None:
        """By its number, since OpenDSS's search by name slows down with the size of the feeder."""
        self._list_elements()
        self._by_index[self._index[name.lower()]]

    def in_command(self, name: str) -> str:
        """An element's name, as a command needs it. OpenDSS ignores an edit of one that it does not find."""
        self._list_elements()
        if name not in self._index:
            raise InputError(f"{self.master}: there is no {name} in this feeder")
        return quoted(self._spelling[self._index[name]])

    def _list_elements(self) -> None:
        if self._listed != self.dss.Circuit.NumCktElements():
            self._spelling = self.dss.Circuit.AllElementNames()
            names = [name.lower() for name in self._spelling]
            self._listed, self._index, self._of_kind = len(names), {}, {}
            for index, name in enumerate(names):
                if self._index.setdefault(name, index) != index and not self.allows_duplicates:
                    raise InputError(f"{self.master}: {name} is defined twice; rename one, or use Edit for the second")
                self._of_kind.setdefault(name.partition(".")[0], []).append((index, name))

    def _active(self, name: str) -> Element:
        active = self.dss.CktElement
        wired = active.Enabled() and not name.partition(".")[0].endswith(("control", "controller", "dispatcher"))
        try:
            nodes = (
                np.array(active.NodeRef()).reshape(active.NumTerminals(), -1) - 1 if wired else np.empty((0, 0), int)
            )
        except self._errors:
            nodes = np.empty((0, 0), int)
        return Element(name, active.NumPhases(), nodes)

    def siemens(self) -> Array:
        """The active element's primitive admittance matrix."""
        values = np.array(self.dss.CktElement.YPrim()).view(complex)
        return values.reshape(2 * (round(len(values) ** 0.5),)).T

    def text(self, name: str) -> str:
        """A property of the active element."""
        try:
            return self.dss.Properties.Value(name).lower()
        except UnicodeDecodeError:
            raise self.not_utf8() from None

    def properties(self) -> dict[str, str]:
        return {name.lower(): self.text(name) for name in self.dss.CktElement.AllPropertyNames()}

    def exists(self, name: str) -> bool:
        return name.lower() in self._index

    def number(self, name: str) -> float:
        return float(self.text(name))

    def numbers(self, name: str) -> list[float]:
        return [float(word) for word in re.findall(r"[^\s\[\](),]+", self.text(name))]

    def curve_at(self, name: str, x: float) -> float:
        """The value of the XYCurve that a property of the active element names; 1 if it names none."""
        if not (curve := self.text(name)):
            return 1.0
        active, curves = self.dss.CktElement.Name(), self.dss.XYCurves
        curves.Name(curve)
        curves.X(x)
        value = curves.Y()
        self.activate(active)
        return value

    def flag(self, name: str) -> bool:
        return self.text(name).startswith(("y", "t"))


def _as_bytes(get: Callable[[], str]) -> bytes:
    try:
        return get().encode()
    except UnicodeDecodeError as error:
        return error.object
