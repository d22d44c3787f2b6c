"""A quick restart finds its last command still in force. That is a better guess than neutral, until it hears a plan.

So is what an inverter's own curves gave, before a start or in a pause.
"""

from typing import Any

import numpy as np

from fairvolt.compiled import F32, Flag, clip, compiled, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.measured import Measured
from fairvolt.signals import NO_CURVE, ON_STANDBY, TAKES_NO_CURVE, Why
from fairvolt.table import LaneReach
from fairvolt.units import Array

HOLD_S = 5.0
_HANDOVER_S = 22.0  # it must have reached its zone's ratio before fairness is due

_TINY = 1e-3  # kW or kvar
# It doubts any breach until it has heard a neighbor.
_BY_OWN_VOLTAGE = tuple(map(int, (Why.FALLBACK, Why.DROOP, Why.DOUBTED)))


class Resumption(LaneState):
    holding: Flag
    _left_s: F32
    _has_own_curve: Flag
    _is_left_to_them: Flag  # by an order
    _own_kw: F32  # what its inverter's own curves last gave
    _own_kvar: F32
    _fading_s: F32  # counts down

    def start(self, settings: Array) -> None:
        self._left_s, self._has_own_curve = HOLD_S, settings["has_own_curve"]

    @inlined
    def note_own_curves(self, seen: Measured, idle: bool) -> None:
        """While they govern its inverter. After a pause it goes on from them as after a start."""
        governing = self._has_own_curve & holds_no_standby_curve(seen.shown_curve()) & (seen.position >= ON_STANDBY)
        self._own_kw = where(governing, seen.cmd_kw, self._own_kw)
        self._own_kvar = where(governing, seen.cmd_kvar, self._own_kvar)
        self._fading_s = where(governing, _HANDOVER_S, self._fading_s)
        self._is_left_to_them = governing & idle
        self._left_s = where(self._is_left_to_them, HOLD_S, self._left_s)

    @inlined
    def with_own_curves(self, kw: float, kvar: float, seen: Measured, passed_s: float) -> tuple[float, float]:
        """Those gave most where the voltage was worst, which no common ratio does. So that fades as a cloud would."""
        share = self._unfaded(seen)
        self._fading_s = maximum(self._fading_s - passed_s, 0)
        more_kw, more_kvar = minimum(self._own_kw - kw, 0) * (self._own_kw < 0), self._own_kvar - kvar
        return kw + share * more_kw, kvar + share * more_kvar * (more_kvar * self._own_kvar > 0)

    @inlined
    def curves_spill(self, seen: Measured, sun_kw: float) -> tuple[float, float]:
        """The share of that sun that they took, and how much of it `with_own_curves` still keeps."""
        spill = clip(-self._own_kw / maximum(sun_kw, _TINY), 0, 1)
        return spill, self._unfaded(seen) * ((spill > 0) & ~self._is_left_to_them)

    @inlined
    def _unfaded(self, seen: Measured) -> float:
        return minimum(self._fading_s / (_HANDOVER_S - HOLD_S), 1) * (self._own_kvar * (1 - seen.v_pu) > 0)

    @inlined
    def may_hold(self) -> bool:
        return (self._left_s != 0) | (self._fading_s != 0)

    @compiled
    def holds(
        self,
        power: tuple[float, float],
        ratio: float,
        why: int,
        member: bool,
        alone: bool,
        seen: Measured,
        passed_s: float,
    ) -> bool:
        """Whether the command in force is to stand in place of what the rule wants, since it knows no better yet."""
        (kw, kvar), held_kvar = power, seen.cmd_kvar
        # What it does by its own voltage starts from nothing, so that counts only once it is more, or the other way.
        overtaken = kvar * held_kvar < 0 or abs(kvar) > abs(held_kvar) + _TINY
        # With all its vars either way, only the kW can tell.
        overtaken |= abs(kvar - held_kvar) <= _TINY and (kw - seen.cmd_kw) * np.sign(held_kvar) > _TINY
        harmful = alone and held_kvar * (1 - seen.v_pu) <= 0
        over = overtaken if why in _BY_OWN_VOLTAGE else ratio != 0
        over |= harmful or (seen.cmd_kw == 0 and held_kvar == 0)
        self._left_s = maximum(self._left_s - passed_s, 0) * (not (over and member))
        self.holding = self._left_s > 0 and member and not self._is_left_to_them
        return self.holding


@inlined
def holds_no_standby_curve(digest: Any) -> Any:
    return (digest == NO_CURVE) | (digest == TAKES_NO_CURVE)


@compiled
def held_ratio(table: LaneReach, kw: float, kvar: float) -> float:
    """The ratio table, read backward."""
    head = clip(kvar / maximum(table.kvar, _TINY), -1, 1)
    first_kw = table.inject_kw if head > 0 else table.absorb_kw
    span_kw = (table.inject_limit_kw if head > 0 else table.absorb_limit_kw) - first_kw
    reserve = clip((kw * np.sign(head) - first_kw) / maximum(span_kw, _TINY), 0, 1)
    return head * (1 + reserve * (abs(head) > 0.99) * (span_kw > _TINY))
