"""Regulators and switched capacitors: each one's admittance in every position, and its control's settings."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced import circuit
from fairvolt.grid.unbalanced.circuit import GROUND
from fairvolt.opendss.engine import Element
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.wires import Wires
from fairvolt.units import Array

_CAPACITOR_TYPES = {"voltage": circuit.BY_VOLTAGE, "current": circuit.BY_CURRENT, "kvar": circuit.BY_KVAR}
_PICKS = {"max": circuit.HIGHEST, "min": circuit.LOWEST, "avg": circuit.MEAN}
_WHOLE_MATRIX = 2
_ROUNDED_TAP_PU = 0.0005  # as when 1.03125 is written 1.031
Settings = dict[str, Any]


@dataclass(frozen=True)
class Stepper:
    element: Element
    control: str
    lowest: int
    highest: int
    start: int
    winding: int = 0  # the tapped one of a transformer
    taps_pu: tuple[float, ...] = ()  # from `lowest` to `highest`

    def position(self, feeder: Feeder) -> int:
        feeder.element(self.element.name)
        if self.winding:
            return self.lowest + int(np.abs(np.array(self.taps_pu) - feeder.numbers("taps")[self.winding - 1]).argmin())
        return _steps_closed(feeder, self.element)

    def move(self, feeder: Feeder, position: int) -> None:
        name = feeder.in_command(self.element.name)
        if self.winding:
            feeder.command(f"edit {name} wdg={self.winding} tap={self.taps_pu[position - self.lowest]!r}")
            return
        feeder.command(f"edit {name} states={[int(step < position) for step in range(self.highest)]}")
        feeder.command(f"{'close' if position else 'open'} {name} 1")  # as a control does


class Steppers:
    def __init__(self, feeder: Feeder, wires: Wires) -> None:
        self._feeder, self._wires = feeder, wires
        self.all: list[Stepper] = []
        self._probes: list[tuple[Array, Array]] = []
        self._held: dict[str, list[str]] = {}
        self._regulators = [found for c in feeder.elements("regcontrol") if (found := self._regulator(c))]
        self._capacitors = [found for c in feeder.elements("capcontrol") if (found := self._capacitor(c))]
        for what, names in self._held.items():
            feeder.note(what, names)

    def arrays(self) -> dict[str, Array]:
        """Moves every stepper through its positions in OpenDSS, and back."""
        feeder, width = self._feeder, max((stepper.element.nodes.size for stepper in self.all), default=1)
        blocks: list[list[Array]] = [[] for _ in self.all]
        for step in range(max((stepper.highest - stepper.lowest + 1 for stepper in self.all), default=0)):
            moving = [(s, found) for s, found in zip(self.all, blocks, strict=True) if s.lowest + step <= s.highest]
            for stepper, _ in moving:
                stepper.move(feeder, stepper.lowest + step)
            feeder.dss.Solution.BuildYMatrix(_WHOLE_MATRIX, False)
            for stepper, found in moving:
                y = self._wires.per_unit(feeder.element(stepper.element.name), feeder.siemens())
                found.append(np.pad(y, (0, width - len(y))))
        for stepper in self.all:
            stepper.move(feeder, stepper.start)
        wide = max((len(nodes) for nodes, _ in self._probes), default=1)
        return {
            "switch_name": np.array([stepper.element.name for stepper in self.all], str),
            "control_name": np.array([stepper.control for stepper in self.all], str),
            "switch_nodes": _padded(
                [self._wires.nodes(stepper.element).ravel() for stepper in self.all], width, GROUND
            ),
            "switch_range": np.array([(stepper.lowest, stepper.highest) for stepper in self.all], int).reshape(-1, 2),
            "switch_start": np.array([stepper.start for stepper in self.all], np.int16),
            "switch_y": np.array([y for found in blocks for y in found], complex).reshape(-1, width, width),
            "regulators": _table(self._regulators, circuit.REGULATOR),
            "capacitors": _table(self._capacitors, circuit.CAPACITOR),
            "probe_nodes": _padded([nodes for nodes, _ in self._probes], wide, GROUND),
            "probe_y": _padded([y for _, y in self._probes], wide, 0j),
        }

    def _can_act(self, control: Element, controlled: Element) -> bool:
        if self._feeder.controls_are_off:
            return self._hold("Held as shipped, since the feeder turns its controls off", control)
        if not controlled.nodes.size or (self._wires.nodes(controlled) == GROUND).all():
            return self._hold("Left out, since what they control is not energized", control)
        if any(stepper.element.name == controlled.name for stepper in self.all):
            return self._hold("Left out, since another control has the same element", control)
        return True

    def _hold(self, why: str, control: Element) -> bool:
        self._held.setdefault(why, []).append(control.name)
        return False

    def _regulator(self, control: Element) -> Settings | None:
        feeder, wires = self._feeder, self._wires
        own = feeder.properties()
        name = f"transformer.{own['transformer']}"
        transformer = feeder.element(name if feeder.exists(name) else f"autotrans.{own['transformer']}")
        if not self._can_act(control, transformer):
            return None
        if own["maxtapchange"] == "0":
            self._hold("Held as shipped, since their maxtapchange is 0", control)
            return None
        sensed, tapped = int(own["winding"]), int(own["tapwinding"])
        feeder.command(f"edit {feeder.in_command(transformer.name)} wdg={sensed}")
        delta, winding_kv = feeder.text("conn").startswith("d"), feeder.number("kv")
        feeder.command(f"edit {feeder.in_command(transformer.name)} wdg={tapped}")
        lowest, highest, tap = feeder.number("mintap"), feeder.number("maxtap"), feeder.number("tap")
        step_pu = (highest - lowest) / max(feeder.number("numtaps"), 1)
        if step_pu <= 0:
            return None
        if not lowest - _ROUNDED_TAP_PU <= tap <= highest + _ROUNDED_TAP_PU:
            # OpenDSS has left it there, and can never step back to it, so it is no position of this regulator.
            raise InputError(
                f"{feeder.master}: the tap of {transformer.name}, {tap:g}, is outside its mintap and maxtap"
                f" ({lowest:g} to {highest:g}). Change the tap or widen that range, or disable {control.name}"
            )
        low, high, start, taps_pu = _taps(lowest, highest, min(max(tap, lowest), highest), step_pu)
        self.all.append(Stepper(transformer, control.name, low, high, start, tapped, taps_pu))

        terminal, phases = wires.nodes(transformer)[sensed - 1], _phases(own["ptphase"], transformer.phases)
        other = [(phase + 1) % 3 if delta and transformer.phases == 3 else -1 for phase in phases]
        local = np.column_stack([terminal[phases], terminal[other]])
        base_v, ratio = wires.base_v[terminal.max()], float(own["ptratio"])
        pairs, scale, per_amp = local, base_v / ratio, 1000 / base_v / float(own["ctprim"])
        if own["bus"]:
            remote = self._bus_nodes(own["bus"])
            pairs = np.column_stack([remote[phases], remote[(np.array(phases) + 1) % 3] if delta else [GROUND] * 3])
            scale, per_amp = wires.base_v[remote.max()] / float(own["remoteptratio"]), 0
        drop = _both(own, "r", "revr") + 1j * _both(own, "x", "revx")
        drop *= drop[0] != 0  # OpenDSS compensates in reverse only if it does forward
        turns = "yes" in (own["reversible"], own["cogen"]) and not own["bus"]
        side = circuit.SAME_SIDE if own["cogen"] == "yes" else circuit.OTHER_SIDE
        winding_v = 1000 * winding_kv / (3**0.5 if transformer.phases > 1 and not delta else 1)
        return {
            "switch": len(self.all) - 1,
            "volt_nodes": pairs,
            "volt_scale": scale,
            "volt_pick": _PICKS.get(own["ptphase"], circuit.HIGHEST),
            "conductors": np.array(phases) + (sensed - 1) * len(terminal),
            "terminal": ((sensed - 1) * len(terminal), sensed * len(terminal)),
            "drop": drop * per_amp * (float(own["ldc_z"]) == 0),
            "drop_abs": _both(own, "ldc_z", "rev_z") * per_amp * (float(own["ldc_z"]) != 0),
            "target_v": _both(own, "vreg", "revvreg"),
            "band_v": np.maximum(_both(own, "band", "revband"), 1e-6),
            "in_reverse": circuit.NEUTRAL if own["revneutral"] == "yes" else side,
            "reverse_kw": float(own["revthreshold"]) if turns else np.inf,
            "reverse_delay_s": float(own["revdelay"]),
            "step_pu": step_pu,
            "step_v": step_pu * winding_v / ratio * (1 if sensed == tapped else -1),
            "limit_v": float(own["vlimit"]) or np.inf,
            "limit_nodes": (terminal[0], terminal[1 if delta else -1]) if own["bus"] else local[0],
            "limit_scale": base_v / ratio,
            "delay_s": float(own["delay"]),
            "tap_delay_s": float(own["tapdelay"]),
            "inverse_time": own["inversetime"] == "yes",
        }

    def _capacitor(self, control: Element) -> Settings | None:
        feeder, wires = self._feeder, self._wires
        own = feeder.properties()
        capacitor = feeder.element(f"capacitor.{own['capacitor']}")
        steps, start = len(feeder.numbers("states")), _steps_closed(feeder, capacitor)
        if not self._can_act(control, capacitor):
            return None
        if len(set(_open_phases(feeder, capacitor))) > 1:
            self._hold("Held as in the feeder's solution, since only some of the bank's phases are open", control)
            return None
        watched = feeder.element(own["element"]) if own["type"] in _CAPACITOR_TYPES else None
        if watched is None or (branch := self._branch(watched)) is None:
            self._hold("Held as in the feeder's solution: only control by a branch's volts, amps or kvar acts", control)
            return None
        self.all.append(Stepper(capacitor, control.name, 0, steps, start))

        (nodes, y), end = branch, int(own["terminal"]) - 1
        measured = _phases("all" if own["type"] == "kvar" else own["ctphase"], watched.phases)
        shares = 1 / np.bincount(measured)[measured] if own["type"] == "kvar" else np.ones(3)
        for phase, share in zip(measured, shares, strict=True):
            self._probes.append((nodes.ravel(), y[end * nodes.shape[1] + phase] * share))
        terminal = self._bus_nodes(own["vbus"]) if own["vbus"] and own["type"] != "voltage" else nodes[end]
        phases = _phases(own["ptphase"], watched.phases)
        feeder.element(capacitor.name)
        across = feeder.text("conn").startswith("d") and own["ptphase"] not in _PICKS and watched.phases > 1
        other = terminal[(np.array(phases) + 1) % watched.phases] if across else [GROUND] * 3
        override = own["voltoverride"] == "yes" and own["type"] != "voltage"
        return {
            "switch": len(self.all) - 1,
            "volt_nodes": np.column_stack([terminal[phases], other]),
            "volt_scale": wires.base_v[terminal.max()] / float(own["ptratio"]),
            "volt_pick": _PICKS.get(own["ptphase"], circuit.HIGHEST),
            "by": _CAPACITOR_TYPES[own["type"]],
            "flow_nodes": nodes[end, measured],
            "amp_scale": 1000 / wires.base_v[nodes[end].max()] / float(own["ctratio"]),
            "amp_pick": _PICKS.get(own["ctphase"], circuit.HIGHEST),
            "on": float(own["onsetting"]),
            "off": float(own["offsetting"]),
            "low_v": float(own["vmin"]) if override else -np.inf,
            "high_v": float(own["vmax"]) if override else np.inf,
            "on_delay_s": float(own["delay"]),
            "off_delay_s": float(own["delayoff"]),
            "dead_s": float(own["deadtime"]),
        }

    def _branch(self, watched: Element) -> tuple[Array, Array] | None:
        """The nodes and the admittance of the active element. A disabled line is a tie, which events may close."""
        feeder, wires = self._feeder, self._wires
        if watched.kind == "line" and not feeder.dss.CktElement.Enabled():
            nodes = wires.nodes_as_written()
            return None if nodes is None else (nodes, np.zeros((nodes.size, nodes.size), complex))
        if not watched.nodes.size or watched.kind in ("load", "generator"):
            return None
        return wires.nodes(watched), wires.per_unit(watched, feeder.siemens())

    def _bus_nodes(self, spec: str) -> Array:
        """Three nodes of a bus, from `name` or `name.2.3`."""
        bus, *numbers = spec.split(".")
        names = [f"{bus}.{number}" for number in [*numbers, *"123"[len(numbers) :]][:3]]
        return np.array([next(iter(np.flatnonzero(self._wires.name == name)), GROUND) for name in names])


def _taps(lowest: float, highest: float, tap: float, step_pu: float) -> tuple[int, int, int, tuple[float, ...]]:
    """The lowest, highest and present position, and each one's ratio.

    OpenDSS steps from wherever the tap stands, and its last step is cut short at the limit.
    """
    start = round((tap - 1) / step_pu)
    middle = tap - start * step_pu if abs(tap - 1 - start * step_pu) > _ROUNDED_TAP_PU else 1
    low = min(math.floor((lowest + _ROUNDED_TAP_PU - middle) / step_pu), start)
    high = max(math.ceil((highest - _ROUNDED_TAP_PU - middle) / step_pu), start)
    return low, high, start, tuple(min(max(middle + each * step_pu, lowest), highest) for each in range(low, high + 1))


def _open_phases(feeder: Feeder, capacitor: Element) -> list[bool]:
    return [feeder.dss.CktElement.IsOpen(1, phase) for phase in range(1, capacitor.phases + 1)]


def _steps_closed(feeder: Feeder, capacitor: Element) -> int:
    """Of the active bank. The command Open leaves its `states` as they were."""
    return 0 if all(_open_phases(feeder, capacitor)) else int(sum(feeder.numbers("states")))


def _both(settings: dict[str, str], forward: str, reverse: str) -> Array:
    return np.array([float(settings[forward]), float(settings[reverse])])


def _phases(setting: str, count: int) -> list[int]:
    """Three phases to sense: the numbered one each time, or all that there are."""
    if setting.isdigit():
        return [int(setting) - 1 if 0 < int(setting) <= count else 0] * 3
    return [phase % count for phase in range(3)]


def _padded(rows: list[Array], width: int, filler: complex) -> Array:
    table = np.full((len(rows), width), filler)
    for line, row in zip(table, rows, strict=True):
        line[: len(row)] = row
    return table


def _table(settings: list[Settings], dtype: np.dtype[Any]) -> Array:
    return np.array([tuple(each[name] for name in dtype.names or ()) for each in settings], dtype)
