"""What settings are worth at rest, in one measure that the linear program and the search share.

A fleet that has to work in steady weather winds up the taps, which a crash then leaves there. So settings come first,
the fleet's headroom next, and the room that controllers keep inside the band is given up last.
"""

import numpy as np

from fairvolt.commissioning.preflight.held import RATIOS, AtRest, finer
from fairvolt.units import Array

GUARD_PU = 0.012  # what the default rule keeps between a bus and the limit. With less it would fight the taps
LEAST_SPARE_PU = 0.004  # so that rounding the settings leaves some
MOST_LEANING_PU = 0.01  # how far a customer may be moved to where it needs the fleet, whose batteries run out
# Against changing one setting by 1 pu: a section that misses the least spare by 1 pu, and one that misses the guard.
COST_OF_MISS, COST_OF_LESS_GUARD = 1000.0, 30.0
COST_OF_RATIO = 0.2
COST_OF_OUT_UNAIDED = 30.0  # a section that is 1 pu out of band with all boxes dead


def ratio_costs() -> Array:
    """For a zone at one moment, at each of RATIOS."""
    return COST_OF_RATIO * (abs(RATIOS) + RATIOS**2)


def unease(rest: AtRest) -> float:
    """Summed over moments and zones, each zone at its best ratio."""
    total = 0.0
    for v_pu in rest.v_pu:
        excess_pu, unaided_pu = rest.excess_pu(finer(v_pu)), rest.excess_pu(v_pu[len(RATIOS) // 2]).clip(0)
        for zone in np.unique(rest.zone):
            sections = sections_of(rest, zone)
            total += COST_OF_OUT_UNAIDED * sum(unaided_pu[section].max() for section in sections)
            worst_pu = np.array([excess_pu[:, section].max(axis=1) for section in sections])
            costs = COST_OF_LESS_GUARD * (worst_pu + GUARD_PU).clip(0, GUARD_PU - LEAST_SPARE_PU)
            costs += COST_OF_MISS * (worst_pu + LEAST_SPARE_PU).clip(0)
            total += (costs.sum(axis=0) + finer(ratio_costs()[:, None])[:, 0]).min()
    return float(total)


def sections_of(rest: AtRest, zone: int) -> list[Array]:
    """The zone's customers, by the regulator that holds them."""
    inside = rest.zone == zone
    return [np.flatnonzero(inside & (rest.holder == holder)) for holder in np.unique(rest.holder[inside])]


def allowed_neutral_pu(own: AtRest) -> tuple[Array, Array]:
    """(moments, buses): the lowest and highest that other settings may give with no help from the fleet."""
    low_pu, high_pu = own.scenario.band_pu
    return np.minimum(own.neutral_pu - MOST_LEANING_PU, low_pu), np.maximum(own.neutral_pu + MOST_LEANING_PU, high_pu)
