"""A quick restart finds its last command still in force. That is a better guess than neutral, until it hears a plan."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.signals import Why
from fairvolt.table import Reach
from fairvolt.units import Array

HOLD_S = 5.0

_REZONED_HOLD_S = 1.5
_TINY = 1e-3  # kW or kvar
_BY_OWN_VOLTAGE = (Why.FALLBACK, Why.DROOP, Why.DOUBTED)  # it doubts any breach until it has heard a neighbor


class Resumption(RowState):
    def __init__(self, rows: int) -> None:
        self._left_s = np.full(rows, HOLD_S, np.float32)
        self._restarted = np.ones(rows, bool)
        self.holding = np.zeros(rows, bool)  # after a restart

    def note_rezoned(self, rows: Array) -> None:
        """Their new plan starts from nothing, so they hold on too. What they did is no plan for that zone."""
        self._restarted[rows] &= self._left_s[rows] > 0
        self._left_s[rows] = np.maximum(self._left_s[rows], _REZONED_HOLD_S)

    def held_ratio(self, table: Reach, measured: Array) -> Array | None:
        """The ratio table, read backward."""
        if not np.count_nonzero(self.holding):
            return None
        head = (measured["cmd_kvar"] / np.maximum(table.kvar, _TINY)).clip(-1, 1)
        first_kw = np.where(head > 0, table.inject_kw, table.absorb_kw)
        span_kw = np.where(head > 0, table.inject_limit_kw, table.absorb_limit_kw) - first_kw
        reserve = ((measured["cmd_kw"] * np.sign(head) - first_kw) / np.maximum(span_kw, _TINY)).clip(0, 1)
        return (head * (1 + reserve * (abs(head) > 0.99) * (span_kw > _TINY)) * self.holding).astype(np.float32)

    def hold(
        self,
        kw: Array,
        kvar: Array,
        ratio: Array,
        why: Array,
        member: Array,
        alone: Array,
        measured: Array,
        passed_s: Array,
    ) -> None:
        """Puts the command in force in place of what the rule wants, for rows that know no better yet."""
        if not len(at := self._left_s.nonzero()[0]):
            return
        held_kw, held_kvar = measured["cmd_kw"][at], measured["cmd_kvar"][at]
        on_its_own = np.isin(why[at], _BY_OWN_VOLTAGE)
        # What it does by its own voltage starts from nothing, so that counts only once it is more, or the other way.
        overtaken = (kvar[at] * held_kvar < 0) | (abs(kvar[at]) > abs(held_kvar))
        harmful = alone[at] & (held_kvar * (1 - measured["v_pu"][at]) <= 0)
        restarted = self._restarted[at]
        over = np.where(on_its_own, overtaken, ratio[at] != 0) & restarted
        over |= harmful | ((held_kw == 0) & (held_kvar == 0))
        self._left_s[at] = np.maximum(self._left_s[at] - passed_s[at], 0) * ~(over & member[at])
        # By the ratio, since a command that hurries a fall may change its sign.
        lets_go = (ratio[at] * held_kvar >= 0) & (kvar[at] * held_kvar < held_kvar**2)
        holding = (self._left_s[at] > 0) & member[at] & (restarted | lets_go)
        self.holding[at] = holding & restarted
        kw[at[holding]], kvar[at[holding]] = held_kw[holding], held_kvar[holding]
