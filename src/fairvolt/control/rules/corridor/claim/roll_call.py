"""After a shock every radio speaks. A lane that then misses many of its neighbors takes its zone to be in pieces.

Another piece may need help that it cannot ask for, and would otherwise spill sun for it. So this one spends all its
headroom, until that claim fades. In a crowd few speak, and deaths seldom part it.
"""

import numpy as np

from fairvolt.control.airtime import is_crowded
from fairvolt.control.reading import DIRECTION
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.selection import which
from fairvolt.control.settings import NOBODY
from fairvolt.units import RATIO_LIMIT, TICK_S

_CALL_S = 3.0  # in which urgent news is sent three times
_MISSING_SHARE, _LEAST_MISSING = 0.35, 3
_PUSHING = 0.1


class RollCall(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        self._links = lanes.neighbors.copy()
        self._unheard = np.zeros(self._links.shape, bool)
        too_many = np.maximum(_MISSING_SHARE * (self._links != NOBODY).sum(axis=1), _LEAST_MISSING)
        self._too_many = np.where(terms.calls_roll & ~is_crowded(lanes.settings), too_many, np.inf)

    def step(self, claims: Claims, news: News) -> None:
        needs, plan, since_s = claims.needs, claims.plan, claims.needs.sensed.since_shock_s
        if not len(at := which(since_s < _CALL_S + TICK_S / 2)):
            return
        shocked = at[since_s[at] == 0]
        self._unheard[shocked] = self._links[shocked] != NOBODY
        delivery, link = np.nonzero(self._links[news.lane] == news.sender[:, None])
        self._unheard[news.lane[delivery], link] = False
        # Without urgent news, its neighbors had no reason to speak.
        at = at[(since_s[at] > _CALL_S - TICK_S / 2) & (needs.prior.calm_s[at] < _CALL_S) & needs.able[at]]
        at = at[(self._unheard[at].sum(axis=1) >= self._too_many[at]) & ~plan.crossed[at]]
        for side, direction in enumerate(DIRECTION):
            lanes = at[direction * plan.ratio[at, 1] > _PUSHING]
            claims.make_now(lanes, side, np.tile([1.0, -RATIO_LIMIT], (len(lanes), 1)))
