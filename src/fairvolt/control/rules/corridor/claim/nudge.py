"""A raise of the present that is too small to be unfair. A bus that waits for the plan has one in each crossing."""

from fairvolt.compiled import compiled, inlined, minimum
from fairvolt.control.reading import direction_of
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import GUARD, level

_STEP = 0.025  # rounded up to a level, it is still under the 0.04 by which two devices may differ


@inlined
def may_nudge(claims: Claims) -> bool:
    needs = claims.needs
    is_near = needs.voltage.worst_pu() > needs.terms.nudges_from_pu
    return is_near & needs.own.able & (needs.prior.calm_s > claims.timetable.crossing_s) & ~claims.plan.at_odds


@compiled
def nudge(claims: Claims) -> None:
    plan = claims.plan
    if plan.urgent or plan.is_unsettled():  # another's may have come in this tick, and two would be unfair
        return
    for side in range(2):
        if claims.needs.unsuspected_pu(side) > claims.needs.terms.nudges_from_pu:
            needed = claims.need_now(side, 1.0).guard
            for knot in range(claims.timetable.horizon()):
                push = minimum(direction_of(side) * plan.ratio[knot] + _STEP, needed)
                if push > 0:
                    plan.claim(side, GUARD, knot, level(push))
