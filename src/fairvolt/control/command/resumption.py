"""A quick restart finds its last command still in force. That is a better guess than neutral, until it hears a plan."""

import numpy as np

from fairvolt.compiled import F32, Flag, clip, compiled, inlined, maximum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.measured import Measured
from fairvolt.signals import Why
from fairvolt.table import LaneReach

HOLD_S = 5.0

_TINY = 1e-3  # kW or kvar
# It doubts any breach until it has heard a neighbor.
_BY_OWN_VOLTAGE = tuple(map(int, (Why.FALLBACK, Why.DROOP, Why.DOUBTED)))


class Resumption(LaneState):
    holding: Flag
    _left_s: F32

    def start(self) -> None:
        self._left_s = HOLD_S

    @inlined
    def may_hold(self) -> bool:
        return self._left_s != 0

    @compiled
    def holds(
        self, kvar: float, ratio: float, why: int, member: bool, alone: bool, seen: Measured, passed_s: float
    ) -> bool:
        """Whether the command in force is to stand in place of what the rule wants, since it knows no better yet."""
        held_kvar = seen.cmd_kvar
        # What it does by its own voltage starts from nothing, so that counts only once it is more, or the other way.
        overtaken = kvar * held_kvar < 0 or abs(kvar) > abs(held_kvar)
        harmful = alone and held_kvar * (1 - seen.v_pu) <= 0
        over = overtaken if why in _BY_OWN_VOLTAGE else ratio != 0
        over |= harmful or (seen.cmd_kw == 0 and held_kvar == 0)
        self._left_s = maximum(self._left_s - passed_s, 0) * (not (over and member))
        self.holding = self._left_s > 0 and member
        return self.holding


@compiled
def held_ratio(table: LaneReach, kw: float, kvar: float) -> float:
    """The ratio table, read backward."""
    head = clip(kvar / maximum(table.kvar, _TINY), -1, 1)
    first_kw = table.inject_kw if head > 0 else table.absorb_kw
    span_kw = (table.inject_limit_kw if head > 0 else table.absorb_limit_kw) - first_kw
    reserve = clip((kw * np.sign(head) - first_kw) / maximum(span_kw, _TINY), 0, 1)
    return head * (1 + reserve * (abs(head) > 0.99) * (span_kw > _TINY))
