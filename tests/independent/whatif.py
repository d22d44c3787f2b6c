"""What a group could have done at one tick, with every other device as recorded."""

from functools import cached_property

import numpy as np
from scipy.optimize import linprog

HELD_PU = 0.005
HELD_EVERY_TICKS = 50
LINEAR_ERROR_PU = 0.001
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
        """The buses that are held upstream. "At rest" can be read with the regulators' dead bands or without.
        Either reading excuses a group. It counts against one (`surely`) only if no dead band lets the bus in."""
        key, s = row // HELD_EVERY_TICKS, self.s
        if not s.world.is_imported:  # only a source's own bus
            return (s.world.buses.parent == "").to_numpy()
        if key not in self._held:
            neutral = self._outputs_at(row, 0)
            lowered, raised = (s.wires.at_rest(row, neutral, self._outputs_at(row, ratio)) for ratio in (-2, 2))
            neutral_pu, limit_pu = np.where(s.bus_pu[row] > 1, lowered, raised)
            with_bands, ideal = abs(limit_pu - neutral_pu) < HELD_PU
            self._held[key] = with_bands | ideal, ideal & (with_bands | (s.outside(limit_pu[0]) != 0))
        return self._held[key][surely]

    def _counted(self, row):
        return self.buses & ~self.held(row)

    def excess_pu(self, row, pu):
        """How far the lowest of its buses is under the band, and the highest over it. Held ones do not count."""
        (low_pu, high_pu), pu = self.s.world.band_pu, pu[self._counted(row)]
        return low_pu - pu.min(initial=1), pu.max(initial=1) - high_pu

    def _outputs_at(self, row, ratio):
        s, (kw, kvar) = self.s, self.ratios.table(row, ratio)
        return np.where(self.inside, kw, s.p_kw[row]), np.where(self.inside, kvar, s.q_kvar[row])

    def at_ratio(self, row, ratio):
        kw, kvar = self._outputs_at(row, ratio)
        return self.s.wires.voltages([row], kw[None], kvar[None])[0]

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

    def _least_slack_pu(self, row, buses, low_pu, high_pu, loose):
        """By how much the limits of the `loose` buses must widen for some dispatch to fit. NaN if none does."""
        s, members = self.s, self.members
        effect = np.concatenate(s.wires.sensitivities(row, members))[:, buses].T
        now = np.r_[s.p_kw[row, members], s.q_kvar[row, members]]
        least, most = (np.concatenate([each[members] for each in self.ratios.table(row, u)]) - now for u in (-2, 2))
        pu, slack = s.bus_pu[row], -1.0 * loose[buses, None]
        result = linprog(
            np.r_[0 * now, 1],
            np.block([[effect, slack], [-effect, slack]]) * 1e3,
            np.r_[(high_pu - pu)[buses], (pu - low_pu)[buses]] * 1e3,
            bounds=[*zip(np.minimum(least, 0), np.maximum(most, 0), strict=True), (None, None)],
        )
        return result.fun if result.success else np.nan

    def least_excess_pu(self, row):
        """How far out of band the best unequal dispatch would leave the worst bus."""
        return self._least_slack_pu(row, self._counted(row), *self.s.world.band_pu, self.buses)

    def could_come_back(self, row, bus):
        """With room to spare, and without putting another out or making one that is out 0.005 pu worse."""
        (low_pu, high_pu), pu, alone = self.s.world.band_pu, self.s.bus_pu[row], np.arange(len(self.buses)) == bus
        least_pu = np.where((pu < low_pu) & ~alone, pu - HELD_PU, low_pu)
        most_pu = np.where((pu > high_pu) & ~alone, pu + HELD_PU, high_pu)
        return self._least_slack_pu(row, self.buses, least_pu, most_pu, alone) < -self._narrow_pu - LINEAR_ERROR_PU

    def is_best_possible(self, row):
        least_pu = self.least_excess_pu(row)
        return least_pu > -self._narrow_pu and max(self.excess_pu(row, self.s.bus_pu[row])) <= least_pu + HELD_PU
