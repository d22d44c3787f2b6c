"""The settings that are a choice: how a capacitor is switched, and what a regulator makes of vars and backflow."""

from collections.abc import Iterator

import numpy as np

from fairvolt.commissioning.preflight.held import AtRest
from fairvolt.grid.unbalanced.circuit import BY_VOLTAGE, SAME_SIDE, Circuit
from fairvolt.scenario.overrides import Override, amps_per_kva, senses_its_terminal
from fairvolt.units import Array

_CAPACITOR_INSIDE_PU = 0.025, 0.0  # closes this far above the low limit, and opens this far below the high one


def plain_regulators(own: AtRest) -> list[Override]:
    """Compensation of vars takes absorption for load, and reversing takes solar's backflow for a supply."""
    circuit, found = own.network.circuit, list[Override]()
    for control, faces_back in zip(circuit.regulators, own.network.ideal_regulators.faces_back, strict=True):
        settings: dict[str, float] = {}
        if senses_its_terminal(control) and (control["drop"].imag.any() or control["drop_abs"].any()):
            r_v_per_a = (control["drop"][0].real + control["drop_abs"][0]) / amps_per_kva(circuit.node_base_v, control)
            settings = {"r_v_per_a": float(f"{r_v_per_a:.3g}"), "x_v_per_a": 0.0}
        if np.isfinite(control["reverse_kw"]) and control["in_reverse"] != SAME_SIDE:
            settings["reversible"] = False
        if settings and not faces_back:
            found.append({"element": str(circuit.switch_name[control["switch"]]), **settings})
    return found


def capacitors_by_voltage(own: AtRest) -> list[Override]:
    """Those that would close on the fleet's absorption or on lower set-points, or that never rest."""
    circuit, (low_pu, high_pu) = own.network.circuit, own.scenario.band_pu
    limits_pu = low_pu + _CAPACITOR_INSIDE_PU[0], high_pu - _CAPACITOR_INSIDE_PU[1]
    found = list[Override]()
    for control, (on_v, off_v) in zip(circuit.capacitors, np.outer(_base_v(circuit), limits_pu).round(1), strict=True):
        is_calm = control["by"] == BY_VOLTAGE and control["on"] <= on_v and control["switch"] not in own.hunts
        if on_v < off_v and not is_calm:
            name = str(circuit.switch_name[control["switch"]])
            found.append({"element": name, "on_v": float(on_v), "off_v": float(off_v)})
    return found


def held_capacitors(own: AtRest, hunts: list[int]) -> Iterator[list[Override]]:
    """Open, and closed: those that hunt, or else all."""
    circuit = own.network.circuit
    steppers = circuit.capacitors["switch"]
    steppers = steppers[np.isin(steppers, hunts)] if np.isin(steppers, hunts).any() else steppers
    for positions in circuit.switch_range[steppers].T.tolist() if len(steppers) else ():
        names = circuit.switch_name[steppers].tolist()
        yield [{"element": name, "hold_at": at} for name, at in zip(names, positions, strict=True)]


def _base_v(circuit: Circuit) -> Array:
    """An override turns any other control into one by voltage, on 120 V."""
    control = circuit.capacitors
    a, b = np.append(circuit.node_pu, 0)[control["volt_nodes"][:, 0]].T
    return np.where(control["by"] == BY_VOLTAGE, control["volt_scale"] * abs(a - b) / np.maximum(abs(a), abs(b)), 120)
