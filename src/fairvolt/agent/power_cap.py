"""The next value of a roof's `WMax`, which outlasts its box and lifts no export limit of the home's own.

It holds the rating, and the export limit that has no end. No write of it moves the output past the ramp:

- It falls only once a command has ramped the output down to it.
- Where a command is safe, one holds the output while it rises, and then leads the output up.
- Elsewhere it rises by stairs of one step, until it no longer binds.
- There it also takes over from a command of 0 that has ended, once that has risen as high as is safe.

journal/decisions/a-limit-outlives-its-box.md
"""

import math
import time
from typing import NamedTuple

from fairvolt.agent.inverter import is_same_cap
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import answer_s
from fairvolt.control.registry.rating import METER_SHARE

# Of the spare writes, of which the rest are kept for derates and pauses. A limit lowers it while fewer are spent than
# the first, and raises it while fewer are than the second.
FALLING_WRITES, RISING_WRITES = 14, 18

_TAKING_OVER_WRITES = 10  # likewise at the end of a command of 0, which must leave one for a limit
_WAY_BACK = 2  # writes: the rise to the rating, and the fall to the lasting limit
_RATIONED_STAIRS = 2  # of a flight, or the end of one limit would leave no write for the next
# The other stairs wear its flash too. No limit lowers it while more than so many are yet to be regained.
_SPARE_STAIRS, _STAIR_EVERY_S = 48, 3600.0
_NOTED_STAIRS = 24  # at a time, since an installer's value that equals one of them would pass for an agent's
_LEAST_STAIR = 0.005  # of its rating, or it could not be told from the last one
_ROUNDING = 1.01
_SETTLING_LAGS = 3
_STUCK_S = 10.0


class Limited(NamedTuple):
    """Shares of a roof's rating."""

    in_force: float = 1.0
    lasting: float = 1.0  # that is in force once each limit with an end has run out
    is_known: bool = True  # else its disk may lack the limit that its `WMax` holds


class Roof(NamedTuple):
    """At one poll."""

    rating_kw: float  # of which a limit is a share
    rated_w: float  # the `WMax` that holds its rating
    shown_w: float
    grain_w: float  # of that register
    output_kw: float
    output_kva: float
    commanded_kw: float  # by this start's limit, and infinite with none
    may_command: bool  # its owner has said that no command lifts an export limit
    spent_writes: int
    is_stuck: bool = False  # it does not take the write
    is_retired: bool = False


class PowerCap:
    """Other threads set `limited`, and ask what it holds."""

    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self.limited = Limited()
        self.free_kw = 0.0  # as in `Sun`: no command above that is safe by default
        self._step_kw, self._meter_kw = float(own["ramp_kw_s"]) * settings.poll_s, METER_SHARE * float(own["kw"])
        self._poll_s, self._settling_s = settings.poll_s, _SETTLING_LAGS * answer_s(settings)
        self._stairs_regained_s = -math.inf
        self.forget()

    def forget(self) -> None:
        self.stored_kw = math.inf  # as it shows
        self.hold_kw = math.inf  # to which a command must bring the output, or keep it, for the next write
        self.holds_limit = False  # it is below the rating's for an export limit, or on its way up from there
        self.is_falling = False  # for a limit, once the output is there
        self.is_rising = self.is_on_stairs = False
        self.rises_w: list[float] = []  # that it may need next, and so are best noted ahead
        self.stair_s = self._poll_s  # between two rises, at the least
        self._stairs, self._unreached_w, self._led_s = 0, 0.0, -math.inf
        self._highest_w = 0.0  # that it has shown to this start, so no limit that its disk may lack is lower
        self._roof: Roof | None = None
        self._bound_s, self._commanded_s, self._low_s = -math.inf, -math.inf, math.inf

    def next_w(self, roof: Roof) -> float:
        """Twice a poll."""
        shown_w, now_s = roof.shown_w, time.monotonic()
        is_below_rating = shown_w < roof.rated_w and not is_same_cap(shown_w, roof.rated_w)
        limited = Limited() if roof.is_retired else self.limited
        top_kw, takeover_w = self._takeover(roof, limited)
        is_for_limit = self.holds_limit or self.is_falling or limited.lasting < 1
        may_be_limits = is_for_limit or not (self._roof or limited.is_known)
        self.holds_limit = is_below_rating and may_be_limits
        has_moved = not self._roof or shown_w != self._roof.shown_w
        # The output trails the stairs, so it is clear of them only once it has stayed below an earlier one.
        is_reached = roof.output_kva > self._unreached_w / 1000 - max(self._step_kw, self._meter_kw)
        is_leaving_0 = self._led_s > -math.inf and limited.in_force > 0
        if is_reached or is_leaving_0 or not self._roof or shown_w < self._roof.shown_w:
            self._bound_s, self._unreached_w = now_s, shown_w
        is_low = self.holds_limit and not has_moved and _is_below(limited.in_force, roof)
        self._low_s = min(self._low_s, now_s) if is_low else math.inf
        if roof.commanded_kw < math.inf:
            self._commanded_s = now_s
        self._roof, self.stored_kw, self._highest_w = roof, shown_w / 1000, max(self._highest_w, shown_w)
        aim_w = min(self._aim_w(roof, limited), takeover_w, shown_w if is_leaving_0 else math.inf)
        self.is_rising = aim_w > shown_w and not is_same_cap(aim_w, shown_w)
        self.rises_w = [roof.rated_w] * (roof.may_command and aim_w < roof.rated_w)
        self.hold_kw, self.is_on_stairs, self.is_falling = top_kw, False, False
        if is_same_cap(aim_w, shown_w) or (aim_w < shown_w and aim_w == roof.rated_w):  # a derate has its own ramp
            return aim_w
        if aim_w < shown_w:
            self.hold_kw, self.is_falling = math.inf if roof.is_stuck else min(self.hold_kw, aim_w / 1000), True
            is_there = roof.output_kw <= aim_w / 1000 + self._step_kw or roof.commanded_kw <= _ROUNDING * aim_w / 1000
            return aim_w if is_there else min(shown_w, roof.rated_w)
        self.hold_kw = self.stored_kw if roof.may_command else self.hold_kw
        if roof.commanded_kw == math.inf and now_s < self._commanded_s + 2 * self._poll_s:
            return shown_w  # the end of a command has just taken the step
        is_led = roof.may_command and roof.commanded_kw <= _ROUNDING * self.stored_kw
        is_clear = now_s > self._bound_s + self._settling_s + self.stair_s - self._poll_s
        step_w = _in_grains(max(1000 * self._step_kw, _LEAST_STAIR * roof.rated_w), roof)
        self.stair_s = self._poll_s * max(step_w / (1000 * self._step_kw), 1)
        stairs_w = [stair_w for count in range(_NOTED_STAIRS) if (stair_w := shown_w + (count + 1) * step_w) < aim_w]
        self.is_on_stairs = bool(stairs_w) and not (is_led or is_clear)
        self.rises_w += [*stairs_w * self.is_on_stairs, aim_w]
        return stairs_w[0] if self.is_on_stairs else aim_w

    def holds(self, share: float) -> bool:
        """Whether the roof gives no more than that by this alone, or is being ramped down for it."""
        roof = self._roof
        return bool(roof and 1000 * min(self.stored_kw, self.hold_kw) <= _ROUNDING * _share_w(share, roof))

    def will_hold(self, lasting_share: float) -> bool:
        roof = self._roof
        return self.holds(lasting_share) or bool(roof and self._may_fall(roof) and not roof.is_stuck)

    def stays_below(self, share: float, is_lasting: bool) -> bool:
        """Whether it will keep the roof from such a limit, where no command is safe."""
        roof = self._roof
        if not (roof and self.holds_limit):
            return False
        if is_lasting or self.limited.lasting == 0:
            return share < 1 and roof.spent_writes >= RISING_WRITES and _is_below(share, roof)
        return share > self.limited.lasting

    @property
    def is_stuck_low(self) -> bool:
        """For an earlier limit than the one in force."""
        return time.monotonic() > self._low_s + _STUCK_S

    def count_write(self, spent_writes: int) -> bool:
        """Whether the next write counts against the spare ones. No flight of stairs may leave a derate without."""
        self._stairs = self._stairs + 1 if self.is_on_stairs else 0
        is_rationed = self.holds_limit and self._stairs <= _RATIONED_STAIRS and spent_writes < RISING_WRITES - 1
        if self.is_on_stairs and not is_rationed:
            self._stairs_regained_s = max(self._stairs_regained_s, time.monotonic()) + _STAIR_EVERY_S
        return is_rationed or not self.is_on_stairs

    def _takeover(self, roof: Roof, limited: Limited) -> tuple[float, float]:
        """As a command of 0 ends: the kW to which that rises, and the W that must hold the roof before it may go.

        The sun may have grown past any safe command. A dead box leaves these W, so they are as high as the ramp allows.
        """
        now_s, is_dark = time.monotonic(), not limited.in_force
        is_led = roof.commanded_kw < math.inf and (is_dark or now_s < self._led_s + _STUCK_S)
        if roof.may_command or roof.is_retired or not is_led:
            self._led_s = -math.inf
            return math.inf, math.inf
        if is_dark or (self._roof and roof.commanded_kw > self._roof.commanded_kw):
            self._led_s = now_s
        limit_kw = limited.in_force * roof.rating_kw
        top_kw = min(self.free_kw, limit_kw)
        if _is_within(top_kw + self._step_kw, roof):
            return math.inf if _is_within(roof.commanded_kw + self._step_kw, roof) else top_kw, math.inf
        if not self._may_fall(roof) or roof.spent_writes >= _TAKING_OVER_WRITES or roof.is_stuck:
            return math.inf, math.inf
        has_followed = not is_dark and roof.output_kw > top_kw - max(self._step_kw, self._meter_kw)
        return top_kw, _in_grains(1000 * min(top_kw + self._step_kw, limit_kw), roof) if has_followed else math.inf

    def _may_fall(self, roof: Roof) -> bool:
        has_spare_stairs = self._stairs_regained_s - time.monotonic() < _SPARE_STAIRS * _STAIR_EVERY_S
        return roof.spent_writes < FALLING_WRITES and has_spare_stairs

    def _aim_w(self, roof: Roof, limited: Limited) -> float:
        """A limit that has an end raises it only where a command can bring the lasting one back."""
        kept_w = min(roof.shown_w, roof.rated_w)
        is_overridden = (roof.may_command or limited.lasting == 0) and limited.in_force > limited.lasting
        is_free = limited.lasting >= 1 or is_overridden
        aim_w = roof.rated_w if is_free else _share_w(limited.lasting, roof)
        if is_overridden and roof.may_command:  # no further than it must, since a dead box leaves it there
            aim_w = max(_share_w(limited.in_force, roof), kept_w)
        if is_same_cap(aim_w, roof.shown_w):
            return aim_w
        if aim_w < roof.shown_w:
            return aim_w if self._may_fall(roof) else kept_w
        is_in_doubt = self.holds_limit and not (limited.is_known or is_overridden)
        if is_in_doubt and not is_same_cap(min(self._highest_w, aim_w), aim_w):
            return min(self._highest_w, roof.rated_w)
        if roof.may_command:
            return aim_w if roof.spent_writes < FALLING_WRITES - _WAY_BACK * is_overridden else roof.rated_w
        aim_w = min(aim_w, max(_share_w(limited.in_force, roof), kept_w))  # no command would hold that one
        return aim_w if roof.spent_writes < RISING_WRITES or aim_w == roof.rated_w else kept_w


def _is_within(kw: float, roof: Roof) -> bool:
    return roof.shown_w <= max(1000 * kw, roof.grain_w) or is_same_cap(roof.shown_w, 1000 * kw)


def _is_below(share: float, roof: Roof) -> bool:
    return _ROUNDING * roof.shown_w < _share_w(share, roof)


def _share_w(share: float, roof: Roof) -> float:
    return min(_in_grains(1000 * share * roof.rating_kw, roof), roof.rated_w) if share < 1 else roof.rated_w


def _in_grains(watts: float, roof: Roof) -> float:
    """Never 0, which stands for "not stated"."""
    return max(int(round(watts / roof.grain_w, 6)), 1) * roof.grain_w
