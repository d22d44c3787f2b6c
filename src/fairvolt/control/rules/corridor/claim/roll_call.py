"""After a shock every radio speaks. A lane that then misses many of its neighbors takes its zone to be in pieces.

Another piece may need help that it cannot ask for, and would otherwise spill sun for it. So this one spends all its
headroom, until that claim fades. In a crowd few speak, and deaths seldom part it.
"""

from typing import Annotated

import numpy as np

from fairvolt.compiled import F64, array_of, compiled, double, inlined
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.mesh.airtime import all_speak
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Pushes
from fairvolt.control.sensing.reading import direction_of
from fairvolt.control.settings import NOBODY
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_CALL_S = 3.0  # in which urgent news is sent three times
_MISSING_SHARE, _LEAST_MISSING = 0.35, 3
_PUSHING = 0.1

Unheard = Annotated[Array, array_of(bool, 2)]


class RollCall(LaneState):
    _too_many: F64

    def start(self, lanes: Lanes, terms: Terms) -> None:
        self.links, self.unheard = lanes.neighbors.copy(), np.zeros(lanes.neighbors.shape, bool)  # of any width
        too_many = np.maximum(_MISSING_SHARE * (self.links != NOBODY).sum(axis=1), _LEAST_MISSING)
        self._too_many = np.where(terms.calls_roll[:] & all_speak(lanes.settings), too_many, np.inf)

    @inlined
    def step(self, claims: Claims, news: News, links: Array, unheard: Array) -> None:
        if claims.needs.sensed.since_shock_s < _CALL_S + TICK_S / 2:
            self._call(claims, news, links[self.row], unheard[self.row])

    @compiled
    def _call(self, claims: Claims, news: News, links: Array, unheard: Array) -> None:
        needs, plan, since_s = claims.needs, claims.plan, claims.needs.sensed.since_shock_s
        missing = 0
        for link, neighbor in enumerate(links):
            if since_s == 0:
                unheard[link] = neighbor != NOBODY
            if unheard[link]:
                for delivery in news.of(self.row):
                    unheard[link] &= news.told(delivery).sender != neighbor
            missing += unheard[link]
        # Without urgent news, its neighbors had no reason to speak.
        over = since_s > _CALL_S - TICK_S / 2 and needs.prior.calm_s < _CALL_S
        if over and missing >= self._too_many and needs.own.able and not plan.crossed:
            for side in range(2):
                if direction_of(side) * plan.ratio[1] > _PUSHING:
                    claims.make_now(side, Pushes(double(1), double(-RATIO_LIMIT)))
