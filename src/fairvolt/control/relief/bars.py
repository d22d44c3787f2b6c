"""A *bar* is the end of the ratio table that a device may not use. All behind one bottleneck have the same bars."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.compiled import Floats, Indices, array_of, clip, kernel
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.view import LaneView
from fairvolt.units import RATIO_LIMIT, Array

# Vars are barred from 1 down to 0, and kW from one end of the table as far as the other.
ABSORBING, INJECTING, FEEDING, DRAWING = range(4)
WIDEST = np.array([1, 1, 2 * RATIO_LIMIT, 2 * RATIO_LIMIT])
VARS, KW = slice(ABSORBING, FEEDING), slice(FEEDING, None)


class Barred(NamedTuple):
    rows: Array  # which may repeat
    bars: Array
    lost_swing_pu: Array  # as in `LaneView`

    def show(self, views: LaneView) -> None:
        """Of nested elements, the larger effect includes the smaller."""
        order = self.lost_swing_pu.argsort()
        views.lost_swing_pu[self.rows[order]] = self.lost_swing_pu[order]
        views.relieves[self.rows[self.bars[:, KW].any(axis=1)]] = True

    def hide(self, views: LaneView) -> None:
        views.relieves[self.rows] = views.lost_swing_pu[self.rows] = 0


def vars_within(bars: Array, ratio: Array) -> Array:
    return np.minimum(np.maximum(ratio, bars[:, ABSORBING] - 1), 1 - bars[:, INJECTING])


def kw_within(bars: Array, ratio: Array) -> Array:
    return np.minimum(np.maximum(ratio, bars[:, DRAWING] - RATIO_LIMIT), RATIO_LIMIT - bars[:, FEEDING])


@kernel
def keep_within(
    rows: Indices, bars: Annotated[Array, array_of(np.float32, 2)], views: LaneView, kw: Floats, kvar: Floats
) -> None:
    for at, row in enumerate(rows):
        view, own, reach = views[row], bars[at], views[row].reach
        kvar[row] = clip(kvar[row], (own[ABSORBING] - 1) * reach.kvar, (1 - own[INJECTING]) * reach.kvar)
        least_kw, most_kw = reach.power(own[DRAWING] - RATIO_LIMIT)[0], reach.power(RATIO_LIMIT - own[FEEDING])[0]
        if view.silent_s > SILENCE_S:  # alone, it must not push its bus away from 1.0 pu
            least_kw = least_kw if view.v_pu < 1 else min(least_kw, 0.0)
            most_kw = most_kw if view.v_pu > 1 else max(most_kw, 0.0)
        kw[row] = min(max(kw[row], least_kw), most_kw)
