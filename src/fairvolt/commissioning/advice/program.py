"""The linear program that proposes a source, set-points and line drop compensation. See `aims` for its costs."""

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from fairvolt.commissioning.advice import aims
from fairvolt.commissioning.advice.levers import Levers
from fairvolt.commissioning.preflight.held import RATIOS, AtRest
from fairvolt.units import Array

_WORST_BUSES = 4  # of each regulator and zone, on each side, that it sees
_NEGLIGIBLE_PU = 0.0005


def proposal(levers: Levers, own: AtRest, tried: AtRest, change_pu: Array) -> Array:
    """The best change of each lever, going by what `change_pu` gave when it was `tried`.

    Each zone at each moment mixes the voltages of the ratios that were solved.
    """
    low_pu, high_pu = tried.scenario.band_pu
    lowest_pu, highest_pu = aims.allowed_neutral_pu(own)
    effects, mixes, limits, unaided, neutral_room, section_sizes, most_miss_pu = [], [], [], [], [], [], []
    for number, v_pu in enumerate(tried.v_pu):
        for zone in np.unique(tried.zone):
            zone_mixes = []
            for section in aims.sections_of(tried, zone):
                ranked = section[np.argsort(v_pu[:, section], axis=1)]
                worst = np.union1d(ranked[:, :_WORST_BUSES], ranked[:, -_WORST_BUSES:])
                effect, inside_pu = levers.effects(tried, number, worst), tried.margin_pu[worst] + aims.GUARD_PU
                unmoved_pu = v_pu[:, worst].T - (effect @ change_pu)[:, None]
                effects += [effect, -effect]
                zone_mixes += [unmoved_pu, -unmoved_pu]
                limits += [high_pu - inside_pu, -low_pu - inside_pu]
                neutral_pu = unmoved_pu[:, len(RATIOS) // 2]
                margin_pu = tried.margin_pu[worst]
                unaided += [high_pu - margin_pu - neutral_pu, neutral_pu - low_pu - margin_pu]
                neutral_room += [highest_pu[number, worst] - neutral_pu, neutral_pu - lowest_pu[number, worst]]
                section_sizes.append(2 * len(worst))
                most_miss_pu.append(max(aims.LEAST_SPARE_PU - own.spares_pu[number], 0) + _NEGLIGIBLE_PU)
            mixes.append(np.vstack(zone_mixes))
    if not mixes:
        return change_pu
    # Unknowns: each lever's rise and fall, each section's lesser guard, miss and unaided excess; each mix's weights.
    count, sections, effect = len(change_pu), len(section_sizes), np.vstack(effects)
    moves = sparse.coo_array(np.hstack([effect, -effect]))
    short = -sparse.block_diag([np.ones((size, 1)) for size in section_sizes])
    weights = sparse.block_diag([np.ones((1, len(RATIOS)))] * len(mixes))
    of_sections = aims.COST_OF_LESS_GUARD, aims.COST_OF_MISS, aims.COST_OF_OUT_UNAIDED
    costs = np.r_[levers.costs, np.repeat(of_sections, sections)]
    rows = [
        [moves, short, short, None, sparse.block_diag(mixes)],
        [moves, None, None, short, None],
        [moves, None, None, None, None],
    ]
    most = np.r_[levers.room_pu, np.full(sections, aims.GUARD_PU - aims.LEAST_SPARE_PU), most_miss_pu]
    found = linprog(
        np.r_[costs, np.tile(aims.ratio_costs(), len(mixes))],
        sparse.block_array(rows),
        np.concatenate(limits + unaided + neutral_room),
        sparse.hstack([sparse.coo_array((len(mixes), len(costs))), weights]),
        np.ones(len(mixes)),
        [(0, bound) for bound in np.r_[most, np.ones(sections + weights.shape[1])]],
    )
    return found.x[:count] - found.x[count : 2 * count] if found.success else change_pu
