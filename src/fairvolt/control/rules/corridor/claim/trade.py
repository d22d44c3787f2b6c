"""In a conflict whose low side is spent, the high side spills sun, or charges, in place of absorbing vars.

The wires that the two sides share are mostly reactance, so vars drag the low bus down far more than a spill does. This
leaves the ratio table. The high side's own need still sets how much is spilled, so that bus stays near its edge.
"""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import NEVER, TRADE
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import (
    EDGE_PU,
    TRADE_FADE_PER_S,
)
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_SPENT = 1.9
_WAIT_S = 3.0  # spent and still out, before any sun is spilled for it
_STEP_S = 1.0
_NOTICE_S = 1.5  # after it has heard that the low side has spent its headroom
_DEEP_PU = 0.055  # a bus this far out needs all that a trade can give, and soon
_RISE_PER_PU_S, _MOST_RISE_PER_S = 200, 0.25
_SLOWING_S = 8.0  # of crossing, at which it rises half as fast


class Trade(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        count = len(lanes.settings)
        self.vars = np.zeros(count, np.float32)  # the ratio of vars that the high side gives up
        self._unhelped_s, self._spent_s = np.zeros((2, count), np.float32)
        self._old_mark = np.full(count, NEVER)
        self._allowed = terms.trades.copy()

    def step(self, claims: Claims, at: Array, torn: Array) -> None:
        """It is a fading mark, which a low bus raises for as long as its own side cannot bring it in."""
        needs, plan, timetable = claims.needs, claims.plan, claims.timetable
        held, low_need = timetable.left(plan, at, TRADE, TRADE_FADE_PER_S) * plan.crossed[at], plan.capped_need(at, LOW)
        self._spent_s[at] = (self._spent_s[at] + TICK_S * (low_need > _SPENT - 1)) * plan.crossed[at]
        # A trade may be from beyond a healed cut, and needless with the whole zone's help. A real one is raised again.
        self._old_mark[at] = np.where(self._spent_s[at] < _NOTICE_S, plan.marks[at, TRADE], self._old_mark[at])
        fresh = plan.marks[at, TRADE] > self._old_mark[at]
        self.vars[at] = held * fresh * clip(2 * low_need - 1, 0, 1)  # no sun goes while the low side has vars
        strain_pu = needs.voltage.strain_pu[at, LOW]
        spent = _is_spent(needs.prior.reached[at], needs.effort.applied[at])
        spent |= (low_need > _SPENT) & (needs.prior.reached[at] > 1) & (strain_pu > _DEEP_PU)
        unhelped = self._allowed[at] & spent & (strain_pu > PRESSED_PU)
        unhelped_s = self._unhelped_s[at] = (self._unhelped_s[at] + TICK_S) * unhelped
        wait_s = np.where((held > 0) | (strain_pu > _DEEP_PU), _STEP_S, _WAIT_S)
        if len(rows := which(torn & (unhelped_s > wait_s))):
            at = at[rows]
            excess_pu = needs.unsuspected_pu(at, LOW) - EDGE_PU
            rise = clip(_RISE_PER_PU_S * excess_pu, 0, np.where(excess_pu > _DEEP_PU - EDGE_PU, 1, _MOST_RISE_PER_S))
            rise = rise / (1 + timetable.crossing_s[at] / _SLOWING_S) + TRADE_FADE_PER_S * (rise > 0)
            self._unhelped_s[at] = 0
            raised = np.minimum(held[rows] + rise * _STEP_S, 2)
            timetable.raise_to(plan, at[rise > 0], TRADE, TRADE_FADE_PER_S, raised[rise > 0])


def _is_spent(reached: Array, own: Array) -> Array:
    """A bus that its neighbors do not bear out gets only their headroom, and spends the reserve alone."""
    return (reached > _SPENT) | ((reached > _SPENT - 1) & (own > _SPENT))
