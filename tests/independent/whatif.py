"""What a group could have done at one tick, with every other device as recorded."""

from functools import cached_property

import numpy as np
from scipy.optimize import linprog

HELD_PU = 0.005
HELD_EVERY_TICKS = 50
HALVINGS = 12


class WhatIf:
    def __init__(self, s, ratios, era, members):
        self.s, self.ratios, self.era, self.members = s, ratios, era, members
        self.inside = np.isin(np.arange(len(s.world.devices)), members)
        self._held, self._conflict = {}, {}

    @cached_property
    def buses(self):
        return np.isin(self.era.nearest_member(self.s.world), self.members) & self.s.world.customer

    def held(self, row, surely=False):
        """The buses that are held upstream. "At rest" can be read with the regulators' dead bands or without:
        either reading excuses a group, and only both together (`surely`) can count against it."""
        key = row // HELD_EVERY_TICKS
        if key not in self._held:
            self._held[key] = self.s.wires.moves_at_rest(row, self.inside & self.s.solar) < HELD_PU
        return self._held[key].all(axis=0) if surely else self._held[key].any(axis=0)

    def _counted(self, row, pu):
        """Curtailing lowers a voltage, so only a high bus can be held."""
        return self.buses & ~(self.held(row) & (pu > 1))

    def excess_pu(self, row, pu):
        """How far the lowest of its buses is under the band, and the highest over it. Held ones do not count."""
        (low_pu, high_pu), pu = self.s.world.band_pu, pu[self._counted(row, pu)]
        return low_pu - pu.min(initial=1), pu.max(initial=1) - high_pu

    def at_ratio(self, row, ratio):
        s, (kw, kvar) = self.s, self.ratios.table(row, ratio)
        kw, kvar = np.where(self.inside, kw, s.p_kw[row]), np.where(self.inside, kvar, s.q_kvar[row])
        return s.wires.voltages([row], kw[None], kvar[None])[0]

    @cached_property
    def _narrow_pu(self):
        """A window of under three deviations of noise cannot be found."""
        return 1.5 * self.s.world.settings["inverters"]["noise_pu"]

    def in_conflict(self, row):
        """Whether the best common ratio leaves both a high and a low bus. It is asked once a second."""
        if row // 10 not in self._conflict:
            least, most = -2, 2
            for _ in range(HALVINGS):
                under_pu, over_pu = self.excess_pu(row, self.at_ratio(row, (least + most) / 2))
                if max(under_pu, over_pu) < -self._narrow_pu:
                    break
                least, most = ((least + most) / 2, most) if under_pu > over_pu else (least, (least + most) / 2)
            self._conflict[row // 10] = min(under_pu, over_pu) >= -self._narrow_pu
        return self._conflict[row // 10]

    def least_excess_pu(self, row):
        """How far out of band the best unequal dispatch would leave the worst bus. NaN if the program fails."""
        s, members, buses = self.s, self.members, self._counted(row, self.s.bus_pu[row])
        effect = np.concatenate(s.wires.sensitivities(row, members))[:, buses].T
        now = np.r_[s.p_kw[row, members], s.q_kvar[row, members]]
        least, most = (np.concatenate([each[members] for each in self.ratios.table(row, u)]) - now for u in (-2, 2))
        (low_pu, high_pu), pu, slack = s.world.band_pu, s.bus_pu[row, buses], -np.ones((buses.sum(), 1))
        result = linprog(
            np.r_[0 * now, 1],
            np.block([[effect, slack], [-effect, slack]]) * 1e3,
            np.r_[high_pu - pu, pu - low_pu] * 1e3,
            bounds=[*zip(np.minimum(least, 0), np.maximum(most, 0), strict=True), (None, None)],
        )
        return result.fun if result.success else np.nan

    def is_best_possible(self, row):
        least_pu = self.least_excess_pu(row)
        return least_pu > -self._narrow_pu and max(self.excess_pu(row, self.s.bus_pu[row])) <= least_pu + HELD_PU
