"""The linear feeder with ideal regulators: taps without steps or limits, which keep what each one senses unmoved."""

from collections.abc import Callable

import numpy as np
from scipy import sparse

from fairvolt.grid.unbalanced.circuit import LOWEST, Circuit
from fairvolt.units import Array

_NUDGE = 1e-4
_SAME_THING = 1e-3  # regulators whose effects differ by less than this share hold one voltage between them
_LEAST_HOLD = 0.3  # the share of a regulator's own move that a bus must make, to count as held by it


class IdealRegulators:
    """Each is taken to hold its forward-flow setting."""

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
        self._control = control = circuit.regulators
        switch = control["switch"]
        self._nodes, self._volt_nodes = place[circuit.switch_nodes[switch]], place[control["volt_nodes"]]
        self._v, self._blocks = np.append(v, 0), circuit.blocks(positions)[switch]
        down, up = (np.clip(positions + step, *circuit.switch_range.T) for step in (-1, 1))
        per_tap = (circuit.blocks(up) - circuit.blocks(down))[switch] / np.maximum(up - down, 1)[switch, None, None]

        moved_pu, sensed_v = np.zeros((read.shape[0], len(switch))), np.zeros((len(switch), len(switch)))
        for tapped, nodes in enumerate(self._nodes):
            current, alone = np.zeros(len(self._v), complex), np.zeros_like(per_tap)
            np.subtract.at(current, nodes, per_tap[tapped] @ self._v[nodes])
            alone[tapped] = per_tap[tapped]
            change = solve(current[:-1])
            moved_pu[:, tapped], sensed_v[:, tapped] = read @ change.view(float), self.sensed_change_v(change, alone)
        # (buses, regulators): how far each bus moves when one regulator holds a volt more and the others hold still
        self.pu_per_v = moved_pu @ np.linalg.pinv(sensed_v, _SAME_THING)

    def sensed_change_v(self, change: Array, blocks_change: Array | float = 0.0) -> Array:
        """What the controls see of a small change in the nodes' voltages."""
        nudge = np.append(change, 0) * _NUDGE
        above, below = (
            self._sensed_v(self._v + sign * nudge, self._blocks + sign * _NUDGE * blocks_change) for sign in (1, -1)
        )
        return (above - below) / (2 * _NUDGE)

    def off_center_v(self, v: Array, blocks: Array) -> Array:
        """How far above its set-point each one rests in another solution; 0 where it cannot keep that set-point."""
        control = self._control
        off_v = self._sensed_v(np.append(v, 0), blocks[control["switch"]]) - control["target_v"][:, 0]
        return off_v * (abs(off_v) <= (control["band_v"][:, 0] + abs(control["step_v"])) / 2)

    def holder(self) -> Array:
        """For each bus, the row of its nearest regulator upstream; -1 if it has none."""
        hold = np.abs(self.pu_per_v) * self._control["target_v"][:, 0]
        return np.column_stack([np.full(len(hold), _LEAST_HOLD), hold]).argmax(axis=1) - 1

    def band_pu(self) -> Array:
        bands_pu = np.abs(self.pu_per_v) * self._control["band_v"][:, 0]
        return np.column_stack([bands_pu, np.zeros(len(bands_pu))])[np.arange(len(bands_pu)), self.holder()]

    def _sensed_v(self, v: Array, blocks: Array) -> Array:
        control, each = self._control, np.arange(len(self._control))
        volts = (v[self._volt_nodes[..., 0]] - v[self._volt_nodes[..., 1]]) * control["volt_scale"][:, None]
        phase = np.where(control["volt_pick"] == LOWEST, np.abs(volts).argmin(axis=1), np.abs(volts).argmax(axis=1))
        current = (blocks[each, control["conductors"][each, phase]] * v[self._nodes]).sum(axis=1)
        return np.abs(volts[each, phase] + control["drop"][:, 0] * current) - control["drop_abs"][:, 0] * abs(current)
