"""In a conflict whose low side is spent, the high side spills sun, or charges, in place of absorbing vars.

The wires that the two sides share are mostly reactance, so vars drag the low bus down far more than a spill does. This
leaves the ratio table. The high side's own need still sets how much is spilled, so that bus stays near its edge.
"""

from fairvolt.compiled import F32, I64, Flag, clip, double, inlined, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import NEVER, TRADE
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, TRADE_FADE_PER_S
from fairvolt.control.sensing.reading import LOW
from fairvolt.units import TICK_S

_SPENT = 1.9
_WAIT_S = 3.0  # spent and still out, before any sun is spilled for it
_STEP_S = 1.0
_NOTICE_S = 1.5  # after it has heard that the low side has spent its headroom
_DEEP_PU = 0.055  # a bus this far out needs all that a trade can give, and soon
_RISE_PER_PU_S, _MOST_RISE_PER_S = 200, 0.25
_SLOWING_S = 8.0  # of crossing, at which it rises half as fast


class Trade(LaneState):
    vars: F32  # the ratio of vars that the high side gives up
    _unhelped_s: F32
    _spent_s: F32
    _old_mark: I64
    _allowed: Flag

    def start(self, terms: Terms) -> None:
        self._old_mark, self._allowed = NEVER, terms.trades[:]

    @inlined
    def step(self, claims: Claims, torn: bool) -> None:
        """It is a fading mark, which a low bus raises for as long as its own side cannot bring it in."""
        needs, plan, timetable, fade = claims.needs, claims.plan, claims.timetable, TRADE_FADE_PER_S * TICK_S
        held, low_need = timetable.left(plan, TRADE, fade) * plan.crossed, plan.capped_need(LOW)
        self._spent_s = (self._spent_s + double(TICK_S) * (low_need > _SPENT - 1)) * plan.crossed
        # A trade may be from beyond a healed cut, and needless with the whole zone's help. A real one is raised again.
        if self._spent_s < _NOTICE_S:
            self._old_mark = plan.marks[TRADE]
        fresh = plan.marks[TRADE] > self._old_mark
        self.vars = held * fresh * clip(3 * low_need - 2, 0, 1)  # no sun goes while the low side has vars
        strain_pu = needs.voltage.strain_pu[LOW]
        spent = _is_spent(needs.prior.reached, needs.effort.applied)
        spent |= low_need > _SPENT and needs.prior.reached > 1 and strain_pu > _DEEP_PU
        self._unhelped_s = self._unhelped_s + TICK_S if self._allowed and spent and strain_pu > PRESSED_PU else 0.0
        if torn and self._unhelped_s > (_STEP_S if held > 0 or strain_pu > _DEEP_PU else _WAIT_S):
            self._unhelped_s, excess_pu = 0.0, needs.unsuspected_pu(LOW) - EDGE_PU
            if excess_pu > 0:
                rise = minimum(_RISE_PER_PU_S * excess_pu, 1.0 if excess_pu > _DEEP_PU - EDGE_PU else _MOST_RISE_PER_S)
                slowed = double(rise) / (1 + timetable.crossing_s / _SLOWING_S) + TRADE_FADE_PER_S
                timetable.raise_to(plan, TRADE, fade, minimum(held + slowed * _STEP_S, 2))


@inlined
def _is_spent(reached: float, own: float) -> bool:
    """A bus that its neighbors do not bear out gets only their headroom, and spends the reserve alone."""
    return reached > _SPENT or (reached > _SPENT - 1 and own > _SPENT)
