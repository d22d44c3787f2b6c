"""Which customers each regulator answers for, and where taps rest when they serve those customers."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.units import Array

_MOVED_SHARE = 0.35  # of its largest step: above what other phases feel, below the half that an open delta shares
_LEAST_STEP_SHARE = 0.2  # of its nominal step; a regulator that moves nobody this far has no customers
_MOST_ROUNDS = 12
BALANCE_STEPS = 1.5  # by which one side must be worse than the other before a tap trades between them


def tap_margin_pu(patience_s: float) -> float:
    """How far inside the band taps try to keep their customers, without the inverters' help."""
    return float(
        np.interp(math.log(max(patience_s, 1)), np.log([1, 3, 20, 120, 1000]), [0.02, 0.015, 0.01, 0.007, 0.005])
    )


@dataclass(frozen=True)
class Sections:
    """Arrays are (steppers, buses), but for `above`. A capacitor feeds nobody."""

    step_pu: Array  # how far one position up moves each bus
    feeds: Array  # the bus moves with the regulator
    above: Array  # (steppers, steppers): the first feeds the second

    @property
    def nearest(self) -> Array:
        """It feeds the bus, with no other regulator between. An open delta has two such for some buses."""
        return self.feeds & (self.above.astype(np.float32) @ self.feeds == 0)


def find_sections(
    circuit: Circuit, voltages_at: Callable[[Array], Array], positions: Array, watched: Array, source_side: Array
) -> Sections:
    """Moves each stepper by one position and sees who feels it. So how a regulator is wired does not matter."""
    base_pu, step_pu = voltages_at(positions), np.zeros((len(positions), len(watched)), np.float32)
    for stepper, highest in enumerate(circuit.switch_range[:, 1]):
        way = 1 if positions[stepper] < highest else -1
        if positions[stepper] + way >= circuit.switch_range[stepper, 0]:
            moved = positions + way * (np.arange(len(positions)) == stepper)
            step_pu[stepper] = way * (voltages_at(moved) - base_pu)
    feeds = np.zeros(step_pu.shape, bool)
    for stepper, nominal_pu in zip(circuit.regulators["switch"], circuit.regulators["step_pu"], strict=True):
        felt_pu = step_pu[stepper] * watched
        largest_pu = felt_pu[abs(felt_pu).argmax()]
        if abs(largest_pu) > _LEAST_STEP_SHARE * nominal_pu:
            feeds[stepper] = step_pu[stepper] / largest_pu > _MOVED_SHARE
    served = (feeds & watched).astype(np.float32)
    count = served.sum(axis=1)
    covers = (served @ served.T >= 0.95 * count) & (count > 0)
    above = covers & (~covers.T | (feeds[:, source_side] & ~feeds[:, source_side].T))
    return Sections(step_pu, feeds, above)


def centered(
    circuit: Circuit,
    voltages_at: Callable[[Array], Array],
    positions: Array,
    sections: Sections,
    watched: Array,
    aim_pu: tuple[float, float],
) -> Array:
    """The positions once each regulator, from the source down, has its customers inside `aim_pu` or evenly outside."""
    positions, customers = positions.copy(), sections.nearest & watched
    order = [stepper for stepper in np.argsort(sections.above.sum(axis=0), kind="stable") if customers[stepper].any()]
    for _ in range(_MOST_ROUNDS):
        v_pu, before = voltages_at(positions), positions.copy()
        for stepper in order:
            at, (lowest, highest) = customers[stepper], circuit.switch_range[stepper]
            step_pu = sections.step_pu[stepper, at]
            for _ in range(highest - lowest):
                low_pu, high_pu = aim_pu[0] - v_pu[at].min(), v_pu[at].max() - aim_pu[1]
                way = int(np.sign((low_pu - high_pu) * step_pu.mean()))
                content = max(low_pu, high_pu) <= 0 or abs(low_pu - high_pu) <= BALANCE_STEPS * abs(step_pu).max()
                if content or not lowest <= positions[stepper] + way <= highest:
                    break
                positions[stepper] += way
                v_pu = v_pu + way * sections.step_pu[stepper]
        if np.array_equal(positions, before):
            break
    return positions
