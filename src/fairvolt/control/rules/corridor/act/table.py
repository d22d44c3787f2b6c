"""From a ratio to kW and kvar: by the promises' table, and the two ways in which a lane leaves it."""

from math import inf

import numpy as np

from fairvolt.compiled import F32, Flag, Floats, Lane, clip, inlined, kernel, maximum, minimum, tiles, where, width
from fairvolt.control.droop import SILENCE_S
from fairvolt.control.view import LaneView
from fairvolt.units import RATIO_LIMIT, Array


class Table(Lane):
    spills_first: Flag
    light: F32  # 1 unless its roof is too dark to spill much
    traded: F32  # the ratio of vars that the high side of a conflict gives up
    lean: F32
    spill_per_vars: F32
    is_battery: Flag

    def power(self, view: LaneView, ratio: Array) -> tuple[Array, Array]:
        kw, kvar = np.empty(len(self), np.float32), np.empty(len(self), np.float32)
        self._power(view, np.ascontiguousarray(ratio, np.float32), kw, kvar)
        return kw, kvar

    @kernel
    def _power(self, view: LaneView, ratio: Floats, kw: Floats, kvar: Floats) -> None:
        for tile in range(tiles(self)):
            any_leaves = False
            for i in range(width(self, tile)):
                lane = self[tile, i]
                kw[lane.row], kvar[lane.row] = view[tile, i].reach.power(ratio[lane.row])
                any_leaves |= lane.spills_first | (lane.traded > 0)
            for i in range(width(self, tile) if any_leaves else 0):
                lane, seen, row = self[tile, i], view[tile, i], self[tile, i].row
                if lane.spills_first and ratio[row] < 0:
                    kw[row], kvar[row] = lane._turned_round(seen, ratio[row])
                if lane.traded > 0 and (seen.sun > 0 or lane.is_battery) and seen.silent_s <= SILENCE_S:
                    kw[row], kvar[row] = lane._with_trade(seen, ratio[row], kw[row], kvar[row])

    @inlined
    def _turned_round(self, view: LaneView, ratio: float) -> tuple[float, float]:
        """The sun goes first and the vars last.

        A spill leaves the feeder as a cloud would, so a crash is no worse than the sun's return.
        """
        kw = maximum(ratio / self.light, -1) * view.reach.absorb_limit_kw
        return kw, clip(ratio + self.light, -1, 0) * view.reach.kvar

    @inlined
    def _with_trade(self, view: LaneView, ratio: float, kw: float, kvar: float) -> tuple[float, float]:
        spill_per_vars = self.spill_per_vars / where(self.is_battery, 1.0, view.sun)
        limit_kw, head = view.reach.absorb_limit_kw, clip(ratio, -1, 1)
        # A battery that can take no more still gives up its vars, and the solar makes up for that.
        unspilled = where(self.is_battery, inf, clip(RATIO_LIMIT + ratio, 0, 1))
        # Those in between trade too, or they would give fewer vars than the lanes on either side of them.
        traded = minimum(self.traded * clip(1 - self.lean, 0, 1), minimum(1 - head, unspilled / spill_per_vars))
        return maximum(kw - traded * spill_per_vars * limit_kw, -limit_kw), kvar + traded * view.reach.kvar
