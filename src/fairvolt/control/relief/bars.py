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
_ALIKE = np.array([0.03, 0.03, 0.01, 0.01])  # bars that differ by no more are under a point of loading apart
_OF_FREEING = "freed_pu", "freed_per_spill_pu", "freed_from", "freed_own_share"
_EFFECTS = "lost_swing_pu", "lent_pu", "coming_pu", *_OF_FREEING, "barred_vars"


class Barred(NamedTuple):
    rows: Array  # which may repeat
    bars: Array
    relieves: Array  # with its kW, now or soon. An idle zone's radios must wake before that begins
    effects: Array  # on each one's bus, as the `_EFFECTS` of `LaneView`

    def show(self, views: LaneView) -> None:
        """Where elements are nested, the larger effect includes the smaller. So the largest is written last."""
        for name, effect in zip(_EFFECTS, self.effects.T, strict=True):
            order = effect.argsort()
            getattr(views, name)[self.rows[order]] = effect[order]
        views.relieves[self.rows[self.relieves]] = True

    def hide(self, views: LaneView) -> None:
        for name in (*_EFFECTS, "relieves"):
            getattr(views, name)[self.rows] = 0


def withheld_vars(bars: Array, ratio: Array) -> Array:
    """The share of its vars that a device would absorb at that ratio, and may not."""
    return (bars[:, ABSORBING] - 1 - ratio.clip(-1, 0)).clip(0)


def are_wider(bars: Array, others: Array) -> Array:
    return np.asarray((bars > others + _ALIKE).any(axis=1))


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
