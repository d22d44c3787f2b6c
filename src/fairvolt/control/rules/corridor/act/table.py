"""From a ratio to kW and kvar: by the promises' table, and the two ways in which a lane leaves it."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.reading import clip
from fairvolt.control.rule import View
from fairvolt.control.selection import which
from fairvolt.units import RATIO_LIMIT, Array


@dataclass(frozen=True)
class Table:
    spills_first: Array
    light: Array  # 1 unless its roof is too dark to spill much
    traded: Array  # the ratio of vars that the high side of a conflict gives up
    lean: Array
    spill_per_vars: Array
    is_battery: Array

    def power(self, view: View, ratio: Array) -> tuple[Array, Array]:
        kw, kvar = view.reach.power(ratio)
        if len(at := which(self.spills_first & (ratio < 0))):
            kw[at], kvar[at] = self._turned_round(view, at, ratio[at])
        if len(at := which((self.traded > 0) & ((view.sun > 0) | self.is_battery) & (view.silent_s <= SILENCE_S))):
            kw[at], kvar[at] = self._with_trade(view, at, ratio[at], kw[at], kvar[at])
        return kw, kvar

    def _turned_round(self, view: View, at: Array, ratio: Array) -> tuple[Array, Array]:
        """The sun goes first and the vars last.

        A spill leaves the feeder as a cloud would, so a crash is no worse than the sun's return.
        """
        kw = np.maximum(ratio / self.light[at], -1) * view.reach.absorb_limit_kw[at]
        return kw, (ratio + self.light[at]).clip(-1, 0) * view.reach.kvar[at]

    def _with_trade(self, view: View, at: Array, ratio: Array, kw: Array, kvar: Array) -> tuple[Array, Array]:
        spill_per_vars = self.spill_per_vars[at] / np.where(self.is_battery[at], 1, view.sun[at])
        limit_kw, head = view.reach.absorb_limit_kw[at], clip(ratio, -1, 1)
        # A battery that can take no more still gives up its vars, and the solar makes up for that.
        unspilled = np.where(self.is_battery[at], np.inf, clip(RATIO_LIMIT + ratio, 0, 1))
        # Those in between trade too, or they would give fewer vars than the lanes on either side of them.
        traded = self.traded[at] * clip(1 - self.lean[at], 0, 1)
        traded = np.minimum(traded, np.minimum(1 - head, unspilled / spill_per_vars))
        return np.maximum(kw - traded * spill_per_vars * limit_kw, -limit_kw), kvar + traded * view.reach.kvar[at]
