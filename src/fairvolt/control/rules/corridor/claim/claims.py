"""How a lane changes the plan: it raises a side's needs, or resets them."""

from typing import NamedTuple

from fairvolt.compiled import compiled, inlined, maximum, minimum, single
from fairvolt.control.rules.corridor.agree.draft import Caps, Timetable
from fairvolt.control.rules.corridor.claim.values import Claimed
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.plan import GUARD, KNOTS, LIMIT, RESET, Plan, level
from fairvolt.control.rules.corridor.regulators.values import Pushes
from fairvolt.control.rules.corridor.thresholds import SLIDE_POLL_S
from fairvolt.control.sensing.reading import LOW
from fairvolt.units import RATIO_LIMIT, TICK_S

SLIDE_S = 8.0  # for which one may go on after a reset
_SPARE_SHARE = 0.12  # what a claim on the present has to spare, since a second would come late


class Claims(NamedTuple):
    """What every kind of claim works with, for one lane."""

    needs: Needs
    plan: Plan
    timetable: Timetable
    caps: Caps
    claimed: Claimed

    @compiled
    def make(self, side: int, guard: int, limit: int, first: int, last: int) -> None:
        """These levels, for the knots from `first` to `last`."""
        assert guard >= limit, "a guard lies inside its limit"
        for knot in range(first, min(last + 1, KNOTS)):
            self.plan.claim(side, GUARD, knot, guard)
            self.plan.claim(side, LIMIT, knot, limit)
        earlier = self.claimed.led_level[side] if self.made_lately(side) else 0
        self.claimed.led_tick[side], self.claimed.led_level[side] = self.timetable.tick, max(guard, earlier)

    @compiled
    def make_now(self, side: int, pushes: Pushes) -> None:
        """From the present on. Each raise is a flood, so it is made only when it matters."""
        plan, (guard, limit) = self.plan, pushes
        fades_at_once = self.needs.limits.counts_on_taps and guard > 0
        last = 1 if fades_at_once else self.timetable.horizon() + 1
        knots = max(last - 1, 2)
        opposed = plan.need(1 - side, GUARD, 1) >= -RATIO_LIMIT
        # A slow lane's first claims understate its limit, and a later guard of the other side would take from it.
        opposed |= limit >= RATIO_LIMIT and self.needs.own.anticipates()
        short = guard > plan.least_needed(side, GUARD, knots) or (
            opposed and limit > plan.least_needed(side, LIMIT, knots)
        )
        if short and guard > -maximum(plan.most_needed(1 - side, GUARD, KNOTS), 0):
            if guard > 0 and self.needs.terms.may_overshoot:
                spared = guard + _SPARE_SHARE * (guard + _SPARE_SHARE)
                guard = spared if guard > 1 and side == LOW else minimum(spared, maximum(guard, 1))
            self.make(side, level(guard), level(limit), 0, last)

    @inlined
    def make_now_as_gained(self, side: int, pushes: Pushes) -> None:
        """For pushes by `Limits.gain`, which on the low side have single precision."""
        if side == LOW:
            self.make_now(side, Pushes(single(pushes.guard), single(pushes.limit)))
        else:
            self.make_now(side, pushes)

    @inlined
    def guard_now(self, side: int, push: float) -> None:
        """A push that any bus of the other side may overrule."""
        self.make_now(side, Pushes(single(push), single(-RATIO_LIMIT)))

    @compiled
    def reset(self, side: int, rest_s: float) -> bool:
        """Voids a side's needs, unless the last reset is under a crossing and `rest_s` old. Says whether it did."""
        rested = self.since_reset_s(side) > self.timetable.crossing_s + rest_s
        if rested:
            self.plan.mark(RESET + side, self.timetable.tick)
        return rested

    @inlined
    def since_reset_s(self, side: int) -> float:
        return (self.timetable.tick - self.plan.marks[RESET + side]) * TICK_S

    @inlined
    def was_overtaken(self, side: int, within_s: float) -> bool:
        """A slide may have reset this side, and still be making room for its buses."""
        sees_slides = self.needs.own.anticipates() and self.needs.voltage.poll_s < SLIDE_POLL_S
        return sees_slides and self.since_reset_s(side) < within_s

    @inlined
    def is_receding(self, side: int) -> bool:
        """Since that reset its bus is still sliding away from this side, so any need would be outdated as it landed."""
        return self.needs.own.is_sliding[1 - side] and self.was_overtaken(side, SLIDE_S)

    @inlined
    def need_now(self, side: int, release: float) -> Pushes:
        """What its bus needs by the swing alone, if its slack counts `release` times."""
        return self.needs.pushes(side, self.needs.helped(side), 1, single(release))

    @inlined
    def is_leading(self, side: int) -> bool:
        """Its own claim may be the one in force."""
        return self.made_lately(side) and self.claimed.led_level[side] >= self.plan.levels[side, GUARD, 1]

    @inlined
    def made_lately(self, side: int) -> bool:
        since_s = (self.timetable.tick - self.claimed.led_tick[side]) * TICK_S
        return since_s < self.timetable.crossing_s + 3 * self.timetable.period_s
