"""From a ratio to kW and kvar: by the promises' table, and the two ways in which a lane leaves it."""

from math import inf

import numpy as np

from fairvolt.compiled import F32, Flag, Floats, Lane, clip, inlined, kernel, maximum, minimum, tiles, where, width
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.view import LaneView
from fairvolt.units import RATIO_LIMIT, Array


class Table(Lane):
    has_own_spill: Flag  # its zone has given up
    spill: F32  # the part of a negative ratio that it then takes from its reserve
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
                any_leaves |= lane.has_own_spill | (lane.traded > 0)
            for i in range(width(self, tile) if any_leaves else 0):
                lane, seen, row = self[tile, i], view[tile, i], self[tile, i].row
                if lane.has_own_spill and ratio[row] < 0:
                    kw[row], kvar[row] = lane._with_own_spill(seen, ratio[row])
                if lane.traded > 0 and (seen.sun > 0 or lane.is_battery) and seen.silent_s <= SILENCE_S:
                    kw[row], kvar[row] = lane._with_trade(seen, ratio[row], kw[row], kvar[row])

    @inlined
    def _with_own_spill(self, view: LaneView, ratio: float) -> tuple[float, float]:
        kw, kvar = view.reach.power(clip(ratio + self.spill, -1, 0))
        return kw - self.spill * (view.reach.absorb_limit_kw + kw), kvar

    @inlined
    def _with_trade(self, view: LaneView, ratio: float, kw: float, kvar: float) -> tuple[float, float]:
        spill_per_vars = self.spill_per_vars / where(self.is_battery, 1.0, view.sun)
        limit_kw, head = view.reach.absorb_limit_kw, clip(ratio, -1, 1)
        # A battery that can take no more still gives up its vars, and the solar makes up for that.
        unspilled = where(self.is_battery, inf, clip(RATIO_LIMIT + ratio, 0, 1))
        # Those in between trade too, or they would give fewer vars than the lanes on either side of them.
        traded = minimum(self.traded * clip(1 - self.lean, 0, 1), minimum(1 - head, unspilled / spill_per_vars))
        return maximum(kw - traded * spill_per_vars * limit_kw, -limit_kw), kvar + traded * view.reach.kvar
