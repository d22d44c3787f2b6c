"""The linear feeder with ideal regulators: taps without steps or limits, which keep what each one senses unmoved."""

from collections.abc import Callable

import numpy as np
from scipy import sparse

from fairvolt.grid.unbalanced.circuit import OTHER_SIDE, Circuit
from fairvolt.grid.unbalanced.wishes import forward_sensed_v, placed
from fairvolt.units import Array

_NUDGE = 1e-4
_SAME_THING = 1e-3  # regulators whose effects differ by less than this share hold one voltage between them
_LEAST_HOLD = 0.3  # the share of a regulator's own move that a bus must make, to count as held by it


class IdealRegulators:
    """Each holds its forward-flow setting, unless it is fed from the side that it senses.

    Then a reversible one holds its other side at its reverse setting, and any other holds nothing.
    """

    def __init__(
        self,
        circuit: Circuit,
        place: Array,
        v: Array,
        positions: Array,
        solve: Callable[[Array], Array],
        read: sparse.csr_array,
    ) -> None:
        """`solve` takes currents into the nodes to their change of voltage, and `read` that to the buses'."""
        self._control, self._nodes = placed(circuit.regulators, place), place[circuit.switch_nodes]
        self._v, self._blocks, stepper = v, circuit.blocks(positions), circuit.regulators["switch"]
        down, up = (np.clip(positions + step, *circuit.switch_range.T) for step in (-1, 1))
        per_tap = (circuit.blocks(up) - circuit.blocks(down)) / np.maximum(up - down, 1)[:, None, None]

        moved_pu, sensed_v = np.zeros((read.shape[0], len(stepper))), np.zeros((len(stepper), len(stepper)))
        self._scale, taps = np.ones(len(stepper)), []  # from the volts at its terminal to those that it holds
        for row, (tapped, nodes) in enumerate(zip(stepper, self._nodes[stepper], strict=True)):
            current, alone = np.zeros(len(v) + 1, complex), np.zeros_like(per_tap)  # the last is the ground
            np.subtract.at(current, nodes, per_tap[tapped] @ np.append(v, 0)[nodes])
            alone[tapped] = per_tap[tapped]
            change = solve(current[:-1])
            taps.append((change, alone))
            moved_pu[:, row], sensed_v[:, row] = read @ change.view(float), self.sensed_change_v(change, alone)
        control, way_up = self._control, np.sign(self._control["step_v"])
        behind = (moved_pu * way_up).min(axis=0) < -control["step_pu"] / 2
        behind &= sensed_v.diagonal() / control["step_v"] < 1 / 2
        self.faces_back = behind & np.isfinite(control["reverse_kw"]) & (control["in_reverse"] == OTHER_SIDE)
        for name in ("target_v", "band_v", "drop", "drop_abs"):
            control[name][self.faces_back] = control[name][self.faces_back, ::-1]
        if behind.any():
            self._scale = (self.faces_back | ~behind) / self._turns(positions)
            sensed_v = np.column_stack([self.sensed_change_v(*tap) for tap in taps])
            held_v = self._scale * forward_sensed_v(control, self._blocks, self._nodes, v)
            sensed_v -= np.diag(self.faces_back * held_v * self._scale * control["step_pu"])
            sensed_v *= self._scale > 0
        # (buses, regulators): how far each bus moves when one regulator holds a volt more and the others hold still
        self.pu_per_v = moved_pu @ np.linalg.pinv(sensed_v, _SAME_THING)

    def sensed_change_v(self, change: Array, blocks_change: Array | float = 0.0) -> Array:
        """What the controls see of a small change in the nodes' voltages."""
        above, below = (
            forward_sensed_v(self._control, self._blocks + by * blocks_change, self._nodes, self._v + by * change)
            for by in (_NUDGE, -_NUDGE)
        )
        return self._scale * (above - below) / (2 * _NUDGE)

    def off_center_v(self, v: Array, blocks: Array, positions: Array) -> Array:
        """How far above its set-point each one rests in another solution; 0 where it cannot keep that set-point."""
        control = self._control
        off_v = forward_sensed_v(control, blocks, self._nodes, v) / self._turns(positions) - control["target_v"][:, 0]
        return off_v * (abs(off_v) <= (control["band_v"][:, 0] + abs(control["step_v"])) / 2)

    def per_resistance_v(self, v: Array, blocks: Array) -> Array:
        """How much more each one senses in another solution, for a unit more of the real part of its `drop`."""
        nudged = self._control.copy()
        nudged["drop"] += _NUDGE**2
        more_v, usual_v = (forward_sensed_v(each, blocks, self._nodes, v) for each in (nudged, self._control))
        return (more_v - usual_v) / _NUDGE**2

    def _turns(self, positions: Array) -> Array:
        """One that faces back works out the voltage of its other side from its tap."""
        return 1 + self.faces_back * positions[self._control["switch"]] * self._control["step_pu"]

    def holder(self) -> Array:
        """For each bus, the row of its nearest regulator upstream; -1 if it has none."""
        hold = np.abs(self.pu_per_v) * self._control["target_v"][:, 0]
        return np.column_stack([np.full(len(hold), _LEAST_HOLD), hold]).argmax(axis=1) - 1

    def band_pu(self) -> Array:
        bands_pu = np.abs(self.pu_per_v) * self._control["band_v"][:, 0]
        return np.column_stack([bands_pu, np.zeros(len(bands_pu))])[np.arange(len(bands_pu)), self.holder()]
