"""What each regulator's and capacitor's own control makes of a solution: the steps that it wants, and its delay.

Nodes are places in the solution. Controls are few and their rules branch, which suits compiled loops better than NumPy.
"""

from typing import Annotated, Any

import numpy as np

from fairvolt.array_types import GivenComplexes, IndexTable
from fairvolt.compiled import Doubles, array_of, clip, compiled, inlined, kernel
from fairvolt.grid.unbalanced.circuit import (
    BY_CURRENT,
    BY_VOLTAGE,
    CAPACITOR,
    GROUND,
    HIGHEST,
    LOCKED_NEUTRAL,
    LOWEST,
    MEAN,
    NEUTRAL,
    OTHER_SIDE,
    REGULATOR,
    UNPOWERED,
)
from fairvolt.units import Array

Regulators = Annotated[Array, array_of(REGULATOR)]
Capacitors = Annotated[Array, array_of(CAPACITOR)]
Blocks = Annotated[Array, array_of(complex, 3)]


@inlined
def _at(v: Array, node: int) -> complex:
    return 0j if node == GROUND else v[node]


@compiled
def _current(y: Array, nodes: Array, v: Array) -> complex:
    total = 0j
    for conductor in range(len(nodes)):
        total += y[conductor] * _at(v, nodes[conductor])
    return total


@compiled
def _phase_volts(control: Any, v: Array, phase: int) -> complex:
    ends = control["volt_nodes"]
    return (_at(v, ends[phase, 0]) - _at(v, ends[phase, 1])) * control["volt_scale"]


@compiled
def _sensed_v(control: Any, block: Array, nodes: Array, v: Array, way: int) -> tuple[float, float]:
    """On the phase that the regulator follows: with line drop compensation, and without."""
    phase, sign = 0, -1 if control["volt_pick"] == LOWEST else 1
    for other in (1, 2):
        if sign * abs(_phase_volts(control, v, other)) > sign * abs(_phase_volts(control, v, phase)):
            phase = other
    volts, current = _phase_volts(control, v, phase), _current(block[control["conductors"][phase]], nodes, v)
    return abs(volts + control["drop"][way] * current) - control["drop_abs"][way] * abs(current), abs(volts)


def forward_sensed_v(controls: Array, blocks: Array, switch_nodes: Array, v: Array) -> Array:
    """What each regulator compares with its set-point in forward flow. `blocks` has one for each stepper."""
    blocks, switch_nodes = np.ascontiguousarray(blocks, complex), np.ascontiguousarray(switch_nodes, np.intp)
    _sense_forward(controls, blocks, switch_nodes, v, sensed_v := np.empty(len(controls)))
    return sensed_v


@kernel
def _sense_forward(
    controls: Regulators, blocks: Blocks, switch_nodes: IndexTable, v: GivenComplexes, sensed_v: Doubles
) -> None:
    for row in range(len(controls)):
        stepper = controls[row]["switch"]
        sensed_v[row] = _sensed_v(controls[row], blocks[stepper], switch_nodes[stepper], v, 0)[0]


@compiled
def tap_wish(
    control: Any, block: Array, nodes: Array, v: Array, at: int, is_reversed: bool
) -> tuple[float, float, bool]:
    """The steps, the delay, and whether the flow is against the way that it faces."""
    way, back_kw = 1 if is_reversed else 0, np.float64(0)
    for conductor in range(control["terminal"][0], control["terminal"][1]):
        back_kw += (_at(v, nodes[conductor]) * _current(block[conductor], nodes, v).conjugate()).real
    turning = (-back_kw if way else back_kw) > control["reverse_kw"]
    if control["in_reverse"] == UNPOWERED:
        return 0.0, control["delay_s"], False
    if control["in_reverse"] == LOCKED_NEUTRAL or (way and control["in_reverse"] == NEUTRAL):
        return float(-at), control["tap_delay_s"], turning

    seen_v, terminal_v = _sensed_v(control, block, nodes, v, way)
    facing_back, band_v = way == 1 and control["in_reverse"] == OTHER_SIDE, control["band_v"][way]
    error_v = control["target_v"][way] - (seen_v / (1 + at * control["step_pu"]) if facing_back else seen_v)
    a, b = control["limit_nodes"][0], control["limit_nodes"][1]
    if a != control["volt_nodes"][0, 0] or b != control["volt_nodes"][0, 1]:  # it senses a remote bus
        terminal_v = abs(_at(v, a) - _at(v, b)) * control["limit_scale"]
    room_v = control["limit_v"] - terminal_v
    boost_v = room_v if room_v < 0 else error_v * (abs(error_v) > band_v / 2)
    haste = clip(2 * abs(error_v) / band_v, 1.0, 10.0) if control["inverse_time"] else 1.0
    return np.rint(boost_v / control["step_v"]) * (-1 if facing_back else 1), control["delay_s"] / haste, turning


@compiled
def _pick(a: complex, b: complex, c: complex, how: int) -> float:
    if how == MEAN:
        return (abs(a) + abs(b) + abs(c)) / 3
    return max(abs(a), abs(b), abs(c)) if how == HIGHEST else min(abs(a), abs(b), abs(c))


@compiled
def capacitor_wish(control: Any, probe_y: Array, probe_nodes: Array, v: Array) -> int:
    """1 to close, -1 to open, or 0. The probes have a row for each phase."""
    amps = (
        _current(probe_y[0], probe_nodes[0], v),
        _current(probe_y[1], probe_nodes[1], v),
        _current(probe_y[2], probe_nodes[2], v),
    )
    kvar = 0.0
    for phase in range(3):
        kvar += (_at(v, control["flow_nodes"][phase]) * amps[phase].conjugate()).imag
    a, b, c = _phase_volts(control, v, 0), _phase_volts(control, v, 1), _phase_volts(control, v, 2)
    volts, value, sense = _pick(a, b, c, control["volt_pick"]), kvar, 1
    if control["by"] == BY_VOLTAGE:
        value, sense = volts, -1
    elif control["by"] == BY_CURRENT:
        value = _pick(amps[0], amps[1], amps[2], control["amp_pick"]) * control["amp_scale"]
    by_setting = int(sense * (value - control["on"]) > 0) - int(sense * (value - control["off"]) < 0)
    return 1 if volts < control["low_v"] else -1 if volts > control["high_v"] else by_setting


def placed(controls: Array, place: Array) -> Array:
    """A table of controls, with each of its nodes as a place in the solution."""
    controls = controls.copy()
    for name in controls.dtype.names or ():
        if name.endswith("_nodes"):
            controls[name] = place[controls[name]]
    return controls
