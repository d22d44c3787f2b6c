"""Where no one ratio keeps both limits, each side's neediest bus names its district, and lanes lean to the nearer."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Flag, cells, clip, compiled, double, inlined, integer
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.claim.capping import Capping
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.claim.leaning import Leaning
from fairvolt.control.rules.corridor.claim.sway import Sway
from fairvolt.control.rules.corridor.claim.trade import Trade
from fairvolt.control.rules.corridor.plan import LIMIT, PLACE, RESET, SOON_KNOTS
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, LAPSE_S
from fairvolt.control.sensing.reading import HIGH, LOW, BySide
from fairvolt.control.settings import DISTRICTS
from fairvolt.units import RATIO_LIMIT, TICK_S, TICKS_PER_S, Array

_RENEWAL_TICKS = 30
_NEEDY_PU = -0.009  # past the edge: from where a bus names its district,
_NEEDIEST_PU = 0.02  # and up to where it outranks others
_TICKS_PER_PU = 5000  # so that the neediest has the latest mark
_LEAN_WIDTH = 0.3  # in the log of how much more a lane moves one district than the other
_EDGE_WIDTH_PU = 0.003
_ROOM_PU = 0.002  # the most that one side's guard may cost the other's bus,
_ROOM_SHARE = 0.25  # or this share of how far out that bus is anyway
_AMPLE_PU = 0.01


class Conflict(LaneState):
    """A lane that `is_open` does `survey`, then the batch does `weigh`, and then that lane does `lean`."""

    _district: Annotated[Any, cells(np.uint8, 2)]
    _sway: Sway
    torn: Flag  # both sides have said where they are
    _holding_s: BySide
    trade: Trade
    _helps_spent: F32
    _leaning: Leaning
    _low_lead: F32  # the log of how much more it moves the low side than the high,
    _imbalance: F32  # how many times more it moves either than the other,
    _outswayed: F32  # and the log of how much more others move the high side

    def start(self, settings: Array, terms: Terms) -> None:
        self._district, self._helps_spent = settings["district"], terms.helps_spent_side[:]
        self._sway.start(settings)
        self.trade.start(terms)
        self._leaning.start(terms.helps_spent_side[:])

    @inlined
    def is_open(self, claims: Claims) -> bool:
        return claims.plan.crossed | (claims.plan.lean != 0)

    @compiled
    def survey(self, claims: Claims, capping: Capping) -> None:
        for side in range(2):
            self._name_district(claims, side, capping.holds(claims, side))
        self._sway.time(self.torn)
        low, _ = self._sway.over(claims, LOW)
        high, self._outswayed = self._sway.over(claims, HIGH)
        self._low_lead = low - high

    def weigh(self) -> None:
        """By NumPy, whose `exp` differs from the compiler's in its last bit."""
        self._imbalance = np.exp(abs(self._low_lead[:]))

    @inlined
    def _name_district(self, claims: Claims, side: int, holds_cap: bool) -> None:
        """A place's mark is the tick at which it lapses, `_until` at the edge, with the district in four bits."""
        plan, until, district = claims.plan, _until(claims), self._district[side]
        past_pu, named = claims.needs.voltage.strain_pu[side] - EDGE_PU, plan.marks[PLACE + side]
        mark = integer(until + clip(past_pu, _NEEDY_PU, _NEEDIEST_PU) * _TICKS_PER_PU)
        # A bus that was far out for a moment would outrank the others for long.
        # A cap's holder is the neediest now, once the others have had time to outbid it.
        self._holding_s[side] = self._holding_s[side] + TICK_S if holds_cap and plan.cap[side] < RATIO_LIMIT else 0.0
        ousts = self._holding_s[side] > claims.timetable.crossing_s and named % DISTRICTS != district
        if ousts and mark + _RENEWAL_TICKS < named < until + _NEEDIEST_PU * _TICKS_PER_PU:
            mark = named + DISTRICTS
        elif mark <= named + _RENEWAL_TICKS:
            return
        roomy = plan.apart or self.trade.vars > 0  # its need is real, although it is well inside
        needy = claims.needs.own.able and (past_pu > _NEEDY_PU or (roomy and claims.is_leading(side)))
        if needy and claims.need_now(side, 1.0).limit + plan.most_needed(1 - side, LIMIT, SOON_KNOTS) > 0:
            plan.mark(PLACE + side, mark // DISTRICTS * DISTRICTS + district)

    @compiled
    def lean(self, claims: Claims) -> None:
        """A side that has named no district since its reset is stale or cannot hear, so all follow the other."""
        plan, marks, voltage, helps = claims.plan, claims.plan.marks, claims.needs.voltage, self._helps_spent
        low_named, high_named = marks[PLACE + LOW] > marks[RESET + LOW], marks[PLACE + HIGH] > marks[RESET + HIGH]
        torn = low_named and high_named
        # Those in between help a side that has nothing more to ask for.
        low_spent, high_spent = plan.need(LOW, LIMIT, 0) >= RATIO_LIMIT, plan.need(HIGH, LIMIT, 0) >= RATIO_LIMIT
        by_wires = clip(self._low_lead / _LEAN_WIDTH + helps * low_spent - helps * high_spent, -1, 1)
        # Its need counts from its own ratio, so one whose bus is at the upper edge must lean that way to be heeded.
        at_edge = clip(1 + (voltage.strain_pu[HIGH] - PRESSED_PU) / _EDGE_WIDTH_PU, 0, 1)
        by_wires -= (1 + by_wires) * helps * at_edge
        lean = double(by_wires) if torn else double(low_named) - high_named
        # It keeps as much guard as costs the other side little, by how much less it moves that side.
        past_pu = (marks[PLACE + (HIGH if lean > 0 else LOW)] - _until(claims)) / _TICKS_PER_PU
        room_pu = clip(_ROOM_SHARE * past_pu, 0, _ROOM_PU) * self._imbalance
        if not (high_spent if lean > 0 else low_spent):
            room_pu += _ROOM_PU
        self.trade.step(claims, torn)
        trading = self.trade.vars != 0
        # While sun is spilled for a spent low side, the high side's guard would cost more of it.
        if trading and lean <= 0 and plan.capped_need(LOW) >= RATIO_LIMIT:
            room_pu = 0.0
        bounded = torn and (lean < 0 or not trading)  # batteries go on while sun is spilled for them
        room = room_pu / voltage.swing.inject if bounded else 2 * RATIO_LIMIT
        apart = torn and plan.crossed and room_pu > _AMPLE_PU
        lean = self._leaning.step(claims, lean, torn and self.torn, self.trade.vars, self._outswayed)
        self.torn = torn
        plan.take_sides(lean, room, apart)


@inlined
def _until(claims: Claims) -> float:
    return claims.timetable.tick + (claims.timetable.crossing_s + LAPSE_S) * TICKS_PER_S + 2 * _RENEWAL_TICKS
