"""Where no one ratio keeps both limits, each side's neediest bus names its district, and lanes lean to the nearer."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.claim.leaning import Leaning
from fairvolt.control.rules.corridor.claim.sway import Sway
from fairvolt.control.rules.corridor.claim.trade import Trade
from fairvolt.control.rules.corridor.plan import LIMIT, PLACE, RESET, VALUE
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import (
    EDGE_PU,
    LAPSE_S,
)
from fairvolt.control.selection import which
from fairvolt.control.settings import DISTRICTS
from fairvolt.units import RATIO_LIMIT, TICK_S, TICKS_PER_S, Array

_RENEWAL_TICKS = 30
_NEEDY_PU = (-0.009, 0.02)  # past the edge: from where a bus names its district, and up to where it outranks others
_TICKS_PER_PU = 5000  # so that the neediest has the latest mark
_LEAN_WIDTH = 0.3  # in the log of how much more a lane moves one district than the other
_EDGE_WIDTH_PU = 0.003
_ROOM_PU = 0.002  # the most that one side's guard may cost the other's bus,
_ROOM_SHARE = 0.25  # or this share of how far out that bus is anyway
_AMPLE_PU = 0.01


class Conflict(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        self._district, self._sway = lanes.settings["district"].copy(), Sway(lanes)
        self.torn = np.zeros(len(lanes.settings), bool)  # both sides have said where they are
        self._holding_s = np.zeros((len(lanes.settings), 2), np.float32)
        self.trade = Trade(lanes, terms)
        self._helps_spent = terms.helps_spent_side.astype(np.float32)
        self._leaning = Leaning(self._helps_spent > 0)

    def step(self, claims: Claims, holds_cap: Array) -> None:
        if len(at := which(claims.plan.crossed | (claims.plan.lean != 0))):
            timetable = claims.timetable
            until = timetable.tick[at] + (timetable.crossing_s[at] + LAPSE_S) * TICKS_PER_S + 2 * _RENEWAL_TICKS
            self._name_districts(claims, at, claims.needs.able[at], until, holds_cap[at])
            self._lean(claims, at, until)

    def _name_districts(self, claims: Claims, at: Array, able: Array, until: Array, holds_cap: Array) -> None:
        """A place's mark is the tick at which it lapses, `until` at the edge, with the district in four bits."""
        needs, plan = claims.needs, claims.plan
        roomy = plan.apart[at] | (self.trade.vars[at] > 0)  # its need is real, although it is well inside
        for side in (LOW, HIGH):
            past_pu = needs.voltage.strain_pu[at, side] - EDGE_PU
            mark = (until + clip(past_pu, *_NEEDY_PU) * _TICKS_PER_PU).astype(np.int64)
            due = able & ((past_pu > _NEEDY_PU[0]) | (roomy & claims.is_leading(at, side)))
            named = plan.marks[at, PLACE + side]
            # A bus that was far out for a moment would outrank the others for long.
            # A cap's holder is the neediest now, once the others have had time to outbid it.
            holding = holds_cap[:, side] & (plan.cap[at, side] < RATIO_LIMIT)
            holding_s = self._holding_s[at, side] = (self._holding_s[at, side] + TICK_S) * holding
            ousts = (holding_s > claims.timetable.crossing_s[at]) & (named > mark + _RENEWAL_TICKS)
            ousts &= (named % DISTRICTS != self._district[at, side]) & (named < until + _NEEDY_PU[1] * _TICKS_PER_PU)
            due &= (mark > named + _RENEWAL_TICKS) | ousts
            mark = np.where(ousts, named + DISTRICTS, mark)
            if len(lanes := at[due]):
                mark = mark[due] // DISTRICTS * DISTRICTS + self._district[lanes, side]
                own = needs.pushes(lanes, side, needs.helped(lanes, side), 1, 1)[:, LIMIT]
                crossing = own + VALUE.take(plan.levels[lanes, 1 - side, LIMIT, :3].max(axis=1)) > 0
                plan.mark(lanes[crossing], PLACE + side, mark[crossing])

    def _lean(self, claims: Claims, at: Array, until: Array) -> None:
        """A side that has named no district since its reset is stale or cannot hear, so all follow the other."""
        plan = claims.plan
        places = plan.marks[at, PLACE : PLACE + 2]
        strain_pu, tick = claims.needs.voltage.strain_pu[at], claims.timetable.tick[at]
        sway, outswayed = self._sway.step(at, places % DISTRICTS, tick, self.torn[at], strain_pu)
        low, high = sway.T
        low_named, high_named = (places > plan.marks[at, RESET : RESET + 2]).T
        # Those in between help a side that has nothing more to ask for.
        low_spent, high_spent = (VALUE.take(plan.levels[at, :, LIMIT, 0]) >= RATIO_LIMIT).T
        helps, torn = self._helps_spent[at], low_named & high_named
        by_wires = clip((low - high) / _LEAN_WIDTH + helps * low_spent - helps * high_spent, -1, 1)
        # Its need counts from its own ratio, so one whose bus is at the upper edge must lean that way to be heeded.
        at_edge = clip(1 + (strain_pu[:, HIGH] - PRESSED_PU) / _EDGE_WIDTH_PU, 0, 1)
        by_wires -= (1 + by_wires) * helps * at_edge
        lean = np.where(torn, by_wires, 1.0 * low_named - high_named)
        # It keeps as much guard as costs the other side little, by how much less it moves that side.
        past_pu = (np.where(lean > 0, places[:, HIGH], places[:, LOW]) - until) / _TICKS_PER_PU
        room_pu = clip(_ROOM_SHARE * past_pu, 0, _ROOM_PU) * np.exp(abs(low - high))
        room_pu += _ROOM_PU * ~np.where(lean > 0, high_spent, low_spent)
        self.trade.step(claims, at, torn)
        # While sun is spilled for a spent low side, the high side's guard would cost more of it.
        room_pu *= (lean > 0) | (self.trade.vars[at] == 0) | (plan.capped_need(at, LOW) < RATIO_LIMIT)
        bounded = torn & ((lean < 0) | (self.trade.vars[at] == 0))  # batteries go on while sun is spilled for them
        room = np.where(bounded, room_pu / claims.needs.voltage.swing.inject[at], 2 * RATIO_LIMIT)
        apart = torn & plan.crossed[at] & (room_pu > _AMPLE_PU)
        lean = self._leaning.step(claims, at, lean, torn & self.torn[at], self.trade.vars[at], outswayed)
        self.torn[at] = torn
        plan.take_sides(at, lean, room, apart)
